package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The copies of three in eight runs are from one instant. In every other run, one shard of a transaction can lack its write set.
func TestRedoOfCopiesCompletesOrListsEveryTransaction(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, seed)
				c.paddingLength = int(seed%2) * 5000
				if seed%8 == 0 {
					c.version = versionWithoutWriteSets
				}
				checkRandomCopies(c, seed%8 < 3)
			})
		})
	}
}

func checkRandomCopies(c *testCluster, isAligned bool) {
	payments, _ := c.sendRandomPayments(nil)
	c.version = base.MaxClusterVersion
	c.pending = topology.PendingRedo{Generation: 1, Epoch: 1, Shards: []base.ShardID{1, 2, 3, 4}}
	for _, original := range c.nodes {
		entryCount := len(original.log)
		if original.isLost = true; !isAligned {
			entryCount = max(entryCount-c.random.IntN(1<<c.random.IntN(7)), 0)
		}
		copied := c.startNode(original.id, original.term+1, original.log[:entryCount])
		copied.core.SetRecoveryTermSource(func(base.GroupID) uint64 { return 0 })
	}
	acknowledged := slices.DeleteFunc(slices.Clone(payments), func(sent *payment) bool { return !sent.isCommitted })
	c.resendRandomPayments(payments)
	var report Report
	run := c.newRedoRun(&report, math.MaxInt)
	c.mustSucceed(run.completeTransactions(c.t.Context()))
	c.mustSucceed(run.listUnrecorded(c.t.Context(), nil))
	if c.pending = (topology.PendingRedo{}); len(report.Transactions) > 0 && (isAligned || c.paddingLength == 0) || isAligned && len(report.CompletedIDs) > 0 {
		c.t.Fatalf("report = %+v, expected no partial transaction", report)
	}
	c.runFor(8 * time.Second)
	for _, sent := range acknowledged {
		if counters := c.readCounters(sent); isAligned && slices.Contains(counters, "") {
			c.t.Errorf("acknowledged transaction %s has the counters %q, expected 1 each", sent.id, counters)
		}
	}
	c.expectAtomicReplay(slices.DeleteFunc(payments, func(sent *payment) bool {
		return slices.ContainsFunc(report.Transactions, func(suspect Suspect) bool { return string(suspect.ID) == string(sent.id) })
	}))
}

func TestOnlyAShardWithoutARunningOriginalIsCopied(t *testing.T) {
	editor := topology.New("test", 3, "")
	for id := range base.NodeID(4) {
		editor.Nodes = append(editor.Nodes, &topology.Node{ID: id + 1, IsDown: id == 1})
	}
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3, 4}}})
	copied, final := markerState{LastNodeID: 3}, markerState{LastNodeID: 3, IsFinal: true}
	for _, test := range []struct {
		states           markerStates
		isCopyExpected   bool
		expectedSilentID base.NodeID
	}{
		{markerStates{1: copied, 2: copied, 3: copied}, true, 0},
		{markerStates{1: copied, 2: copied, 3: {}}, false, 0},
		{markerStates{1: copied, 3: copied, 4: {}}, true, 0},
		{markerStates{1: copied, 2: copied}, true, 3},
		{markerStates{1: copied, 2: copied, 3: {isStarting: true}}, true, 0},
		{markerStates{}, false, 0},
		{markerStates{1: final, 3: final}, false, 0},
		{markerStates{1: final, 3: copied}, true, 0},
		{markerStates{1: final}, false, 3},
	} {
		if isCopied, silentID := test.states.classifyShard(editor.Topology, 1); isCopied != test.isCopyExpected || silentID != test.expectedSilentID {
			t.Errorf("classifyShard of %v = %t, %d, expected %t, %d", test.states, isCopied, silentID, test.isCopyExpected, test.expectedSilentID)
		}
	}
}

func TestCopiedShardMayHaveServedOnARunningNodeWithoutAMarker(t *testing.T) {
	editor := topology.New("test", 3, "")
	for id := range base.NodeID(4) {
		editor.Nodes = append(editor.Nodes, &topology.Node{ID: id + 1, IsDown: id == 2})
	}
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}, {1, 2, 4}}})
	states := markerStates{1: {LastNodeID: 3}, 2: {LastNodeID: 3}}
	if states.mayHaveServed(editor.Topology, []base.ShardID{1}) {
		t.Error("shard 1 has only copies and a node that is down, so it has been silent")
	}
	if !states.mayHaveServed(editor.Topology, []base.ShardID{1, 2}) {
		t.Error("node 4 has no marker, and may have led shard 2")
	}
}

func TestMarkerStateOfANodeBehindADeadLinkIsReadThroughARelay(t *testing.T) {
	editor := topology.New("test", 3, "")
	for id := range base.NodeID(3) {
		editor.Nodes = append(editor.Nodes, &topology.Node{ID: id + 1})
	}
	states := queryMarkerStates(editor.Topology, 1, []base.NodeID{1, 2, 3}, func(relay, node base.NodeID) (markerState, error) {
		if node == 3 && relay != 2 {
			return markerState{}, context.DeadlineExceeded
		}
		return markerState{LastNodeID: 3}, nil
	})
	if len(states) != 3 {
		t.Errorf("states = %v, expected those of all 3 nodes", states)
	}
}
