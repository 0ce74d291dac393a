package frontend

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// With four nodes and four shards, key b (slot 3300) is in shard 1, c (7365) in shard 2, of which
// node 1 has no replica, and a (15495) in shard 4.
func newFourNodeFixture(t *testing.T) *fixture {
	return newFixture(t, newFakeCluster(4, 4), Limits{}, auth.Security{})
}

func TestRedirectsNameOnlyKnownLeaders(t *testing.T) {
	f := newFourNodeFixture(t)
	client := f.connect()
	client.send("SET b 1", "GET c", "TXN a SET b 1", "MGET a b").expect("+OK", "-MOVED 7365 node2.invalid:7000", "-MOVED 15495 node4.invalid:7000", "-CROSSSLOT")
	client.send("MULTI", "SET c 1", "EXEC").expect("+OK", "-MOVED 7365", "-EXECABORT")

	f.cluster.setLeader(1, 0, 4)
	f.cluster.setLeader(4, 0, 4)
	startTime := time.Now()
	client.send("SET b 1", "SET a 1").expect("-TRYAGAIN", "-TRYAGAIN")
	if elapsed := time.Since(startTime); elapsed < multiraft.ProposeTimeout {
		t.Errorf("TRYAGAIN came after %v, expected a wait of %v", elapsed, multiraft.ProposeTimeout)
	}

	editor := f.cluster.GetTopology().Edit()
	for _, id := range []base.NodeID{2, 4} {
		editor.UpdateNode(id, func(node *topology.Node) { node.IsDown = true })
	}
	f.cluster.topology.Store(editor.Topology)
	client.send("SET c 1", "SET b 1").expect("-CLUSTERDOWN Shard 2 has 1 of 3", "-TRYAGAIN")
}

func TestRouteWaitsForElection(t *testing.T) {
	f := newFourNodeFixture(t)
	f.cluster.setLeader(4, 0, 4)
	time.AfterFunc(10*time.Millisecond, func() { f.cluster.setLeader(4, 2, 4) })
	_, err := f.server.router.waitForRoute(15495, time.Now().Add(testTimeout))
	if expected := replyError("MOVED 15495 node2.invalid:7000"); !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func TestLeadershipLostAfterSubmissionRedirects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFourNodeFixture(t)
		f.store.hold()
		client := f.connect().send("SET b 1")
		f.expectHeld(1)
		f.cluster.setLeader(1, 3, 0)
		f.store.update(func() { f.store.err = multiraft.ErrNotLeader })
		f.store.release()
		client.expect("-MOVED 3300 node3.invalid:7000")
	})
}

func TestServiceErrorsBecomeSpecifiedCodes(t *testing.T) {
	f := newFourNodeFixture(t)
	client := f.connect()
	for err, codes := range map[error][2]string{
		multiraft.ErrUnknown:     {"-UNKNOWN ", "-TRYAGAIN "},
		multiraft.ErrNotProposed: {"-TRYAGAIN ", "-TRYAGAIN "},
		multiraft.ErrNotLeader:   {"-TRYAGAIN ", "-TRYAGAIN "}, // Never a redirect to this node.
		storage.ErrUnreadable:    {"-TRYAGAIN ", "-TRYAGAIN "},
		base.ErrCorrupt:          {"-UNKNOWN ", "-TRYAGAIN "},
		multiraft.ErrDiskFull:    {"-TRYAGAIN ", "-TRYAGAIN "},
		kv.ErrConflict:           {"-TRYAGAIN ", "-TRYAGAIN "},
		kv.ErrLoading:            {"-LOADING ", "-LOADING "},
	} {
		f.store.update(func() { f.store.err = fmt.Errorf("shard 1: %w", err) })
		client.send("SET b 1", "TXN b SET a 1", "GET b").expect(codes[0], codes[0], codes[1])
	}
	f.server.router.isAttached.Store(false)
	client.send("GET b", "CLUSTER SLOTS", "PING").expect("-LOADING", "-LOADING", "+PONG")
	f.cluster.topology.Store(nil)
	client.send("GET b", "DBSIZE", "CLUSTER INFO").expect("-CLUSTERDOWN", "-CLUSTERDOWN", `"cluster_state:fail`)
}

func TestSlotMapShowsLocalFailoverAtOnce(t *testing.T) {
	f := newFourNodeFixture(t)
	client := f.connect()
	formatRange := func(first, last int, node base.NodeID) string {
		return fmt.Sprintf(`*[:%d :%d *["node%d.invalid" :7000 %q]]`, first, last, node, formatNodeName(f.cluster.GetTopology(), node))
	}
	unchanged := "*[" + formatRange(0, 4095, 1) + " " + formatRange(4096, 8191, 2) + " "
	client.send("CLUSTER SLOTS").expect(unchanged + formatRange(8192, 12287, 3) + " " + formatRange(12288, 16383, 4) + "]")
	f.cluster.setLeader(4, 0, 4)
	client.send("CLUSTER SLOTS").expect(unchanged + formatRange(8192, 12287, 3) + " " + formatRange(12288, 16383, 1) + "]")
	f.cluster.setLeader(4, 3, 4)
	client.send("CLUSTER SLOTS").expect(unchanged + formatRange(8192, 16383, 3) + "]")
}

func TestSlotMapsAreCompactAndCachedAt400Nodes(t *testing.T) {
	router := &newFixture(t, newFakeCluster(400, 12_000), Limits{}, auth.Security{}).server.router
	for _, format := range []slotMapFormat{formatSlots, formatShards, formatNodes} {
		key := encodingKey{format, resp.Version2}
		first, err := router.encodeSlotMap(key)
		second, _ := router.encodeSlotMap(key)
		t.Logf("format %d: %d bytes", format, len(first))
		if err != nil || len(first) > 300_000 || &first[0] != &second[0] {
			t.Errorf("format %d: %d bytes, error %v, expected one shared encoding under 300 kB", format, len(first), err)
		}
	}
}

func TestShardFencedByTheTopologyAnswersLoading(t *testing.T) {
	f := newFourNodeFixture(t)
	editor := f.cluster.GetTopology().Edit()
	editor.UpdateShard(1, func(shard *topology.Shard) { shard.IsFenced = true })
	f.cluster.topology.Store(editor.Topology)
	f.connect().send("GET b", "SET b 1", "TXN b SET b 1", "SCAN 0").expect("-LOADING", "-LOADING", "-LOADING", "-LOADING")
}

func TestCutOffNodeSendsClientsToOtherNodesAndCountsItsSlotsAsFailed(t *testing.T) {
	cluster := newFakeCluster(2, 4)
	cluster.downPeer = 2
	clear(cluster.leaders)
	client := newFixture(t, cluster, Limits{}, auth.Security{}).connect()
	client.send("SET b 1", "CLUSTER SLOTS", "CLUSTER SHARDS").expect("-CLUSTERDOWN", "-CLUSTERDOWN", "-CLUSTERDOWN")
	if reply, err := client.send("CLUSTER INFO").replies.ReadReply(); err != nil || !strings.Contains(reply.String(), "cluster_slots_fail:16384") {
		t.Fatalf("CLUSTER INFO = %s, %v, expected 16384 failed slots", reply, err)
	}
}

func TestNodeWithoutATopologyRefusesTransactions(t *testing.T) {
	f := newFourNodeFixture(t)
	f.cluster.topology.Store(nil)
	client := f.connect()
	client.send("TXN id PEXPIREAT a 4000000000000", "TXN id SET a 1", "TXN id GET a", "WATCH a").expect("-CLUSTERDOWN", "-CLUSTERDOWN", "-CLUSTERDOWN", "-CLUSTERDOWN")
	f.connect().send("MULTI", "SET a 1", "SET b 1", "EXEC", "PING").expect("+OK", "", "", "-", "+PONG")
}
