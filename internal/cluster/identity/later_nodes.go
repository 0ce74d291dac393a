package identity

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

// The next timeline supersedes the nodes that joined after the state of an accepted disk. Until then they acknowledge writes
// that are lost, so those that call are told to exit before the admission.
const (
	// laterNodeTimeout exceeds the interval at which a running node dials an absent peer.
	laterNodeTimeout = 2 * time.Second
	maxLaterNodeWait = 10 * time.Second
)

// laterNodeTable tracks the callers whose ids the topology has not assigned. It is safe for concurrent use.
type laterNodeTable struct {
	// isExcluding is set during stopLaterNodes.
	isExcluding atomic.Bool
	// callTime is that of the last such call, or nil.
	callTime atomic.Pointer[time.Time]
}

// checkLaterNode returns the result of Guard.CheckPeer for a node whose id the topology has not assigned.
func (c *checker) checkLaterNode(node base.NodeID) error {
	c.laterNodes.callTime.Store(new(time.Now()))
	switch {
	case c.laterNodes.isExcluding.Load():
		return fmt.Errorf("%w, because the cluster has returned to disks from before it joined: %w", newExclusionError(node), system.ErrLost)
	case c.AreShardsSuspended.Load() && c.hasCoordinator():
		// It would take the topology of that coordinator for its own, and rejoin. Without one, its invitation refuses `shard recover`.
		return fmt.Errorf("node %d may have joined after the state of this accepted disk", node)
	}
	return nil
}

func (c *checker) hasCoordinator() bool {
	if c.Engine.Load() == nil {
		return false
	}
	status, _ := c.Host.GetStatus(base.SystemGroup)
	return status.Leader != 0
}

// stopLaterNodes precedes the admission of an accepted disk. It tells the later nodes to exit only if a majority of the system
// group is rolled back, because they could otherwise belong to a cluster that continues.
func (c *checker) stopLaterNodes(ctx context.Context) {
	later := &c.laterNodes
	later.isExcluding.Store(c.start.isBehind && len(c.start.selectByAnswer(c.start.voters, answerBehind, answerRolledBack)) >= c.start.voterQuorum)
	defer later.isExcluding.Store(false)
	c.Transport.RecheckPeers()
	for deadline := time.Now().Add(maxLaterNodeWait); later.isExcluding.Load() && time.Now().Before(deadline); {
		if callTime := later.callTime.Load(); callTime == nil || time.Since(*callTime) >= laterNodeTimeout || syncutil.Sleep(ctx, roundInterval) != nil {
			return
		}
	}
}
