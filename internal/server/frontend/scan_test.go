package frontend

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestScanFailsAtLocalReplicaWithoutLeader(t *testing.T) {
	f := newFourNodeFixture(t)
	client := f.connect()
	client.send("SCAN 0").expect(`*["0" *["1"]]`)
	f.cluster.setLeader(4, 0, 4)
	reply, err := client.send("SCAN 0").replies.ReadReply()
	if err != nil || string(reply.Elements[0].Text) == "0" {
		t.Fatalf("reply = %s, %v, expected a cursor at the shard without a leader", reply, err)
	}
	nextCall := "SCAN " + string(reply.Elements[0].Text)
	client.send(nextCall).expect("-TRYAGAIN")
	f.cluster.setLeader(4, 1, 4)
	client.send(nextCall).expect(`*["0" *["4"]]`)
}

// The replica that the map lists cannot know of that, and omits the shard once another replica leads it.
func TestNodeCoversTheLeaderlessShardsOfItsSlotMap(t *testing.T) {
	for _, leaderOfFirstShard := range []base.NodeID{1, 3} {
		f := newFourNodeFixture(t)
		f.cluster.setLeader(1, leaderOfFirstShard, 0)
		editor := f.cluster.GetTopology().Edit()
		editor.UpdateNode(2, func(node *topology.Node) { node.IsDown = true })
		f.cluster.topology.Store(editor.Topology)
		client := f.connect()
		if reply, err := client.send("CLUSTER SLOTS").replies.ReadReply(); err != nil || !strings.Contains(reply.String(), "node1.invalid") {
			t.Fatalf("CLUSTER SLOTS = %s, %v, expected it to list node 1", reply, err)
		}
		if !f.server.router.coverage.overlaps(base.GetSlotRange(2, 4)) || f.server.router.coverage.overlaps(base.GetSlotRange(3, 4)) {
			t.Fatal("expected the SCAN of node 1 to cover shard 2, which has no leader, and not shard 3")
		}
	}
}

func TestCoverageLastsTenMinutesAndSurvivesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coverage, restarted, truncated := &scanCoverage{origin: time.Now()}, &scanCoverage{origin: time.Now()}, &scanCoverage{origin: time.Now()}
		coverage.setSlot(7, coverageDuration)
		time.Sleep(10 * time.Minute)
		restarted.decode(coverage.encode())
		truncated.decode(nil)
		if !restarted.overlaps(7, 8) || restarted.overlaps(0, 7) || restarted.overlaps(8, base.SlotCount) || !truncated.overlaps(0, 1) {
			t.Fatal("after 10 minutes, expected the stored coverage to be slot 7, and that of a truncated file every slot")
		}
		time.Sleep(coverageDuration)
		if coverage.overlaps(0, base.SlotCount) || restarted.overlaps(0, base.SlotCount) {
			t.Fatal("a slot is still covered after coverageDuration")
		}
	})
}

func TestEvictedCursorResumesAtStartOfItsSlot(t *testing.T) {
	var cursors cursorCache
	position := kv.ScanPosition{Slot: base.SlotCount - 1, Key: make([]byte, kv.MaxKeyBytes)}
	slow := cursors.add(position)
	for range 100_000 {
		cursors.take(cursors.add(position))
	}
	if cursors.take(slow).Key == nil {
		t.Error("a fast scan evicted the cursor of a slow one")
	}
	evicted, kept := cursors.add(position), uint64(0)
	for range maxCursorBytes / kv.MaxKeyBytes {
		kept = cursors.add(position)
	}
	if actual := cursors.take(evicted); actual.Slot != position.Slot || actual.Key != nil {
		t.Errorf("evicted cursor resumes in slot %d at a key of %d bytes, expected the start of slot %d", actual.Slot, len(actual.Key), position.Slot)
	}
	if actual := cursors.take(kept); len(actual.Key) != len(position.Key) || kept >= 1<<53 {
		t.Errorf("cursor %d resumes at a key of %d bytes, expected a cursor below 2^53 and %d bytes", kept, len(actual.Key), len(position.Key))
	}
}
