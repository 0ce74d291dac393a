package multiraft

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTaggedBatchWaitsForTheHandler(t *testing.T) {
	c := newTestCluster(t)
	_, leader := c.write(1)
	var callCount atomic.Int64
	mayReturn := make(chan struct{})
	c.nodes[leader].HandleBarrierTags(func(tag []byte) {
		if string(tag) == "tag" {
			callCount.Add(1)
			<-mayReturn
		}
	})
	for id, host := range c.nodes {
		if id != leader {
			host.SetBarrierTag([]byte("tag"))
		}
	}
	c.waitUntil("the tags of both followers", func() bool { return callCount.Load() == 2 })
	term, _ := c.nodes[leader].GetServingTerm(testGroup)
	confirmed := make(chan error, 1)
	go func() { confirmed <- c.nodes[leader].ConfirmTerm(testGroup, term) }()
	select {
	case err := <-confirmed:
		if err == nil {
			t.Error("a quorum check succeeded before the handler had returned")
		}
	case <-time.After(50 * time.Millisecond):
	}
	close(mayReturn)
	c.write(1)
	if count := callCount.Load(); count != 2 {
		t.Errorf("call count = %d, expected one for each follower", count)
	}
}

func TestRestartedNodeReportsAHigherSequenceBeforeAnyItem(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader, follower := c.nodes[0], c.nodes[1]
	c.isCut = isolateNode(3)
	confirmed := follower.ListLogSequences()[follower.id]
	follower.startCore()
	leader.ReportPeerDown(follower.id)
	c.runUntil(3*time.Second, "the restarted follower to take part", func() bool { return leader.IsPeerUp(follower.id) })
	if seen := leader.ListLogSequences()[follower.id]; seen <= confirmed {
		t.Errorf("seen sequence = %d, expected more than %d", seen, confirmed)
	}
}

func TestLeaderServesOnlyAfterItHasAppliedItsOwnTerm(t *testing.T) {
	host, hosted := &Host{config: Config{Node: 1}}, &hostedReplica{}
	hosted.appliedTerm.Store(4)
	if !host.isServing(hosted, &ReplicaStatus{Leader: 1, Term: 4}) || host.isServing(hosted, &ReplicaStatus{Leader: 1, Term: 5}) {
		t.Error("a leader that has applied an entry of term 4 must serve in that term, and not in term 5")
	}
}

func FuzzSplitBarrierTag(f *testing.F) {
	f.Add(appendBarrierTag(make([]byte, batchHeaderBytes), []byte("tag")))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if tag, rest := SplitBarrierTag(payload); len(tag) > 0 && (len(rest) < batchHeaderBytes || len(rest)+len(tag)+1 != len(payload)) {
			t.Errorf("lengths = %d and %d, expected a header and a total of %d", len(tag), len(rest), len(payload)-1)
		}
	})
}
