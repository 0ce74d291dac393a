package barrier

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func newChecksumCluster(t *testing.T, serverCount int, mode ChecksumMode) *testCluster {
	c := newTestCluster(t, serverCount)
	c.plan.Attempt.Checksum = mode
	return c
}

func (c *testCluster) finishSum(server *testServer, action ComputeSum) {
	if len(action.Leaders) != c.plan.ShardCount {
		c.t.Errorf("leaders = %v, expected one for each of %d shards", action.Leaders, c.plan.ShardCount)
	}
	if !slices.ContainsFunc(action.Leaders, func(leader base.NodeID) bool { return !c.getServer(leader).hasStatePin }) {
		c.execute(server, server.node.OnSumComputed(c.now, action.Attempt, record.Checksum(server.id)))
	}
}

func (c *testCluster) expectTotal(status *Status) {
	c.t.Helper()
	if expected := record.Checksum(len(c.servers) * (len(c.servers) + 1) / 2); status.Failure != nil || status.Checksum == nil || *status.Checksum != expected {
		c.t.Fatalf("total = %v with the failure %v, expected %v", status.Checksum, status.Failure, expected)
	}
}

func TestStatePinsOutlastTheExportsUntilTheLastSum(t *testing.T) {
	c := newChecksumCluster(t, treeServerCount, ChecksumWithExport)
	c.getServer(3).sumDelay = 3 * pollInterval // The others repeat their sums meanwhile.
	c.expectTotal(c.expectSuccess())
}

func TestLongExportKeepsNoStatePin(t *testing.T) {
	c := newChecksumCluster(t, 3, ChecksumWithExport)
	slow := c.getServer(2)
	slow.export = func(Export) {}
	c.startAttempt()
	c.runFor(2 * pollInterval)
	if !slow.isPinned || slow.hasStatePin {
		t.Errorf("pinned for the export = %t, state pinned = %t, expected only the first", slow.isPinned, slow.hasStatePin)
	}
}

func TestRestartAfterTheExportFailsOnlyAnAttemptThatLacksASum(t *testing.T) {
	for _, isSumPending := range []bool{false, true} {
		c := newChecksumCluster(t, 3, ChecksumWithExport)
		slow, restarted := c.getServer(2), c.getServer(3)
		slow.export = func(action Export) {
			c.schedule(3*time.Second, func() { c.finishExport(slow, action.Attempt, action.Leaderships) })
		}
		c.schedule(500*time.Millisecond, func() { restarted.node, restarted.hasStatePin = NewNode(3, 2), false })
		if isSumPending {
			slow.sumDelay = 3 * time.Second
			c.expectFailure(PhaseExport, CauseMemberLost, 3)
		} else {
			c.expectTotal(c.expectSuccess())
		}
	}
}

func TestChecksumRoundExportsNothing(t *testing.T) {
	c := newChecksumCluster(t, treeServerCount, ChecksumOnly)
	for _, server := range c.servers {
		server.export = func(Export) { t.Errorf("server %d exports, expected only a sum", server.id) }
	}
	c.expectTotal(c.runAttempt())
}

func TestSiblingsShareTheHoldInterval(t *testing.T) {
	first := NewNode(2, 1)
	nodes, holdCount := []*Node{first, first.NewSibling()}, 0
	for round, kind := range []Kind{KindPrepare, KindProbe, KindAcquire} {
		for _, node := range nodes {
			request := Message{Kind: kind, Attempt: AttemptID{Term: 1, Number: 1, Coordinator: 1}, Round: uint32(round + 1),
				HoldTimeout: DefaultHoldTimeout, Assignments: []Assignment{{Node: 2, Incarnation: 1}}}
			for _, action := range node.Receive(0, 1, request) {
				if _, isHold := action.(CloseGate); isHold {
					holdCount++
				}
			}
		}
	}
	if holdCount != 1 {
		t.Errorf("hold count = %d, expected 1", holdCount)
	}
}

func TestChecksumFieldsRoundTrip(t *testing.T) {
	message := fullMessage
	message.Attempt.Checksum, message.Sum, message.Leaders = ChecksumOnly, new(^record.Checksum(0)), []base.NodeID{400, 1}
	if decoded, err := DecodeMessage(message.Encode()); err != nil || !reflect.DeepEqual(decoded, message) {
		t.Fatalf("decoded = %+v, %v, expected %+v", decoded, err, message)
	}
}
