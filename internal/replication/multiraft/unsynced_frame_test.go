package multiraft

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// One node is stopped, so every commit and election needs the faulted node, whose sync blocks or fails.
func TestPeersHearNothingOfAnUnsyncedFrame(t *testing.T) {
	for _, isLeaderStopped := range []bool{false, true} {
		for _, isBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("isLeaderStopped=%t,isBlocked=%t", isLeaderStopped, isBlocked), func(t *testing.T) {
				t.Parallel()
				testUnsyncedFrame(t, isLeaderStopped, isBlocked)
			})
		}
	}
}

func testUnsyncedFrame(t *testing.T, isLeaderStopped, isBlocked bool) {
	c := newTestCluster(t)
	_, leader := c.write(1)
	faultedID, stoppedID, peerID := leader%3+1, (leader+1)%3+1, leader
	if isLeaderStopped {
		stoppedID, peerID = peerID, stoppedID
	}
	var isFaulty, isTriggered atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	c.stopNode(faultedID)
	c.logFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSyncData || !isFaulty.Load() {
			return nil
		}
		if isTriggered.Store(true); !isBlocked {
			return errorfs.ErrInjected
		}
		<-released
		return nil
	}))
	faultedNode, peer := c.startNode(faultedID), c.nodes[peerID]
	count, _ := c.write(1)
	c.waitForCount(faultedID, count)

	isFaulty.Store(true)
	var maxSyncedTerm uint64
	faultedNode.run(func(core *Core) { maxSyncedTerm = core.replicas[testGroup].hardState.Term })
	if isLeaderStopped {
		// The faulted node then cannot win an election, and has to vote.
		faultedNode.run(func(core *Core) { core.isLeaseMissing = true })
	}
	c.stopNode(stoppedID)
	var isAcknowledged atomic.Bool
	for _, node := range c.nodes {
		go func() {
			for ; t.Context().Err() == nil && !isAcknowledged.Load(); time.Sleep(5 * time.Millisecond) {
				if _, err := node.Execute(testGroup, []byte{1}); err == nil {
					isAcknowledged.Store(true)
				}
			}
		}()
	}
	c.waitUntil("a sync of the faulted node", isTriggered.Load)
	// firstUnsynced is a lower bound of the sequences that the faulted node's disk lacks.
	var firstUnsynced uint64
	faultedNode.coreMutex.Lock()
	firstUnsynced = faultedNode.core.current.sequence
	if !faultedNode.core.current.isSignificant {
		firstUnsynced++
	}
	faultedNode.coreMutex.Unlock()
	for end := time.Now().Add(stallTimeout); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if isAcknowledged.Load() {
			t.Fatal("a write was acknowledged with one durable copy")
		}
		if status := peer.ListReplicas()[0]; status.Leader != 0 && status.Term > maxSyncedTerm {
			t.Fatalf("node %d leads term %d, although the faulted node has synced no term after %d", status.Leader, status.Term, maxSyncedTerm)
		}
		if sequence := max(peer.GetSeenSequence(faultedID), faultedNode.GetLogSequence()); sequence >= firstUnsynced {
			t.Fatalf("reported log sequence = %d, expected less than %d", sequence, firstUnsynced)
		}
	}
	if release(); isBlocked {
		faultedNode.run(func(core *Core) { core.isLeaseMissing = false })
		c.waitUntil("a write after the sync has returned", isAcknowledged.Load)
	} else if err := <-faultedNode.Failed(); !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("failure of the faulted node = %v, expected the error of the sync", err)
	}
}
