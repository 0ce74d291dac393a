package txn

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestExtendedCommandEqualsThatOfOneFlush(t *testing.T) {
	for startingMask := 1; startingMask < 1<<6; startingMask += 2 {
		proposeActions := func(flushInterval int) *batch {
			n := newTestCluster(t, 0, 1).nodes[0]
			for index := range 6 {
				action := kv.Action{Kind: kv.ActionRefuse + kv.ActionKind(index%3), Key: kv.AttemptKey{Sequence: uint64(index)}}
				n.core.proposer.addAction(n.machine.GetGroup(), &action, request{}, startingMask>>index&1 != 0, 0)
				n.now += TickInterval
				if (index+1)%flushInterval == 0 {
					n.core.proposer.flush()
				}
			}
			if len(n.proposals) != 1 {
				t.Fatalf("mask %b: %d proposals, expected 1", startingMask, len(n.proposals))
			}
			return n.core.proposer.queues[n.machine.GetGroup()].last
		}
		expected, actual := proposeActions(6), proposeActions(2)
		if !bytes.Equal(actual.command, expected.command) || !slices.Equal(actual.requests, expected.requests) ||
			actual.finishingBytes != expected.finishingBytes || actual.finishingRequestCount != expected.finishingRequestCount {
			t.Errorf("mask %b: batch = %+v, expected %+v", startingMask, actual, expected)
		}
	}
}
