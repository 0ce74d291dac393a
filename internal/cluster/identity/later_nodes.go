package identity

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// A later node counts as stopped once it has not called for laterNodeTimeout, and has not renewed its record for
// laterRecordTimeout. A running one dials its absent peers, and writes its record, more often.
const (
	laterNodeTimeout   = 2 * listingTimeout
	laterRecordTimeout = 3 * absenceRecordInterval
)

// errJoinedLater accompanies the exclusion of a later node by an accepted disk.
var errJoinedLater = base.NewError("joined_later", "the cluster has returned to disks from before this node joined")

// laterNodeTable has the nodes that joined the cluster after the state of this disk. They can be the majority of a
// shard, so they must stop before a rolled-back disk serves. It is safe for concurrent use.
type laterNodeTable struct {
	// excludingVersion is the topology version in which later nodes are refused as lost. It is 0 again after the admission.
	excludingVersion atomic.Uint64
	// awaitedCallers has each transport.Caller that no topology has listed within listingTimeout.
	awaitedCallers sync.Map

	// areRecordsQuiet is set once watchLaterRecords has ended, and hasFenceEnded once fenceLaterNodes has.
	areRecordsQuiet, hasFenceEnded atomic.Bool
	watchOnce, fenceOnce           sync.Once
	// hasHistories is set once fenceLaterNodes has found a history that needs a fence.
	hasHistories atomic.Bool
	// hasCaller is set if a later node has called during its current attempt.
	hasCaller atomic.Bool
	// fenceObstacle is set while it needs another acceptance.
	fenceObstacle atomic.Pointer[waitReason]
	localNodes    atomic.Pointer[[]base.NodeID]

	mutex     sync.Mutex
	callTimes map[base.NodeID]time.Time
}

// recordCall ignores a node whose id current has assigned.
func (t *laterNodeTable) recordCall(current *topology.Topology, node base.NodeID) {
	if node <= current.LastNodeID {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callTimes == nil {
		t.callTimes = map[base.NodeID]time.Time{}
	}
	t.callTimes[node] = time.Now()
	t.hasCaller.Store(true)
}

func (t *laterNodeTable) listRunningNodes(current *topology.Topology) []base.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.callTimes, func(node base.NodeID, callTime time.Time) bool {
		return node <= current.LastNodeID || time.Since(callTime) >= laterNodeTimeout
	})
	return slices.Sorted(maps.Keys(t.callTimes))
}

// isExcluded is false after any change of the topology, because the accepted cluster then assigns the same ids again.
func (t *laterNodeTable) isExcluded(current *topology.Topology, node base.NodeID) bool {
	return node > current.LastNodeID && current.Version == t.excludingVersion.Load()
}

// isLocalNode reports whether node is this one, or a witness that has answered it.
func (t *laterNodeTable) isLocalNode(node base.NodeID) bool {
	nodes := t.localNodes.Load()
	return nodes != nil && slices.Contains(*nodes, node)
}

// hasSilentMajority reports whether the nodes of current that have not answered are enough for the majority of a shard,
// which may have moved to them after the state of the disk.
func (s *start) hasSilentMajority(current *topology.Topology) bool {
	return s.countSilentNodes(current) > current.ReplicationFactor/2
}

// countSilentNodes also counts the nodes of current that are no witnesses.
func (s *start) countSilentNodes(current *topology.Topology) (silentCount int) {
	for _, node := range current.Nodes {
		if node.ID != s.self && node.Mode != topology.ModeLost && !s.hasAnswered(node.ID) {
			silentCount++
		}
	}
	return silentCount
}

// stopLaterNodes precedes the admission of a disk, and returns the zero value once no later node can serve. They are told to
// stop only if a majority of the system group is rolled back, because they could otherwise belong to a cluster that continues.
func (c *checker) stopLaterNodes() wait {
	if !c.start.isBehind {
		return wait{}
	}
	current, later := c.GetTopology(), &c.laterNodes
	isMajorityBehind := len(c.start.selectByAnswer(c.start.voters, answerBehind, answerRolledBack)) >= c.start.voterQuorum
	if isMajorityBehind && later.excludingVersion.Swap(current.Version) != current.Version {
		c.Transport.RecheckPeers()
	}
	later.localNodes.Store(new(append(filterNodes(mergeNodes(c.start.peers, c.start.voters), c.start.hasAnswered), c.GetID())))
	nodes := later.listRunningNodes(current)
	recorded := filterNodes(c.recordedNodes, func(node base.NodeID) bool { return node > current.LastNodeID })
	if len(recorded) > 0 {
		later.watchOnce.Do(func() {
			c.Routines.Go(func() {
				c.watchLaterRecords(c.Context, c.recorder.getStore(), laterRecordTimeout)
				later.areRecordsQuiet.Store(true)
			})
		})
	}
	needsFence := later.excludingVersion.Load() != 0 && (len(recorded) > 0 || c.start.isRecordRead[c.GetID()])
	if needsFence {
		fence := &laterFence{checker: c, accepted: current, hasRecordedNodes: len(recorded) > 0, hasRepository: c.start.isRecordRead[c.GetID()]}
		fence.hasSilentMajority, fence.hasSilentNode = c.start.hasSilentMajority(current), c.start.countSilentNodes(current) > 0
		// The excluded nodes may have replaced or removed the survivor of a recovery.
		fence.hasSilentNode = fence.hasSilentNode || c.fenceAuthor != 0 && !c.start.hasAnswered(c.fenceAuthor) && c.fenceAuthor != c.start.self
		later.fenceOnce.Do(func() { c.Routines.Go(fence.fenceLaterNodes) })
	}
	isFencing := needsFence && !later.hasFenceEnded.Load()
	if isFencing || !later.areRecordsQuiet.Load() {
		nodes = mergeNodes(nodes, recorded)
	}
	switch obstacle := later.fenceObstacle.Load(); {
	case isFencing && obstacle != nil:
		return wait{reason: *obstacle}
	case len(nodes) > 0 || isFencing && later.hasHistories.Load():
		return wait{reasonLaterNodes, nodes}
	case isFencing:
		return wait{reason: reasonLaterSearch}
	}
	return wait{}
}

// watchLaterRecords returns once each unlisted node has recorded its stop, or has not renewed its record for timeout. A later
// node that is cut off from this one gets its leases from the repository, and so would go on serving.
func (c *checker) watchLaterRecords(ctx context.Context, store witness.Store, timeout time.Duration) {
	sequences := map[string]uint64{}
	for changeTime := time.Now(); ; {
		readTime := time.Now()
		tokens, err := store.ListRecordTokens(ctx)
		hasUnstoppedNode := err != nil
		for _, token := range tokens {
			if c.GetTopology().FindToken(token) != nil {
				continue
			}
			record, err := store.ReadRecord(ctx, token)
			hasUnstoppedNode = hasUnstoppedNode || !record.IsStopped
			if err == nil && !record.IsStopped && record.Sequence != sequences[token] {
				sequences[token], changeTime = record.Sequence, time.Now()
			}
		}
		if !hasUnstoppedNode || readTime.Sub(changeTime) >= timeout || syncutil.Sleep(ctx, system.RetryInterval) != nil {
			return
		}
	}
}
