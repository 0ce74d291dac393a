package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A safety snapshot builds on objects that may not have been read for a day. So each node keeps the files of its replaced
// replicas until the coordinator has had that snapshot read in full. If it is damaged, they become a salvage copy,
// and the nodes save what is readable of the shards that this copy does not have whole.

const (
	// keptGenerationsKey holds a list of KeptGeneration, oldest first. It needs base.FeatureRestoreChecks.
	keptGenerationsKey = system.KeptGenerationsKey
	// The delay after a failed verification or copy doubles up to maxVerificationRetryDelay.
	maxVerificationRetryDelay = time.Minute
)

// KeptGeneration is a replaced generation that the nodes must keep.
type KeptGeneration struct {
	Generation base.Generation `json:"generation"`
	// OperationID is the restore that has replaced it, and SnapshotID the safety snapshot of that.
	OperationID uint64 `json:"operation_id"`
	SnapshotID  string `json:"snapshot_id"`
}

func readKeptGenerations(current *topology.Topology) (kept []KeptGeneration, err error) {
	if value := current.Documents[keptGenerationsKey]; value != nil {
		err = json.Unmarshal(value, &kept)
	}
	return kept, err
}

func findKeptGeneration(current *topology.Topology, generation base.Generation) (_ KeptGeneration, isFound bool, err error) {
	kept, err := readKeptGenerations(current)
	if index := slices.IndexFunc(kept, func(other KeptGeneration) bool { return other.Generation == generation }); index >= 0 {
		return kept[index], true, err
	}
	return KeptGeneration{}, false, err
}

// repeatFences makes a majority of each shard log that the fence is committed, so that their kept replicas are complete,
// also after a crash. A replica logs the commit index only with the next entry, and a fenced shard has no other.
func (c *Coordinator) repeatFences(ctx context.Context, operation Operation, generation base.Generation) error {
	request := ShardQueryRequest{Generation: generation, Epoch: operation.ID, Action: actionRepeatFence}
	return c.queryShards(ctx, request, fenceTimeout, (*shardQueryResult).isEveryShardSeen).checkFenced(nil)
}

// releaseKeptGenerations erases this node's copies of the replaced generations that current does not list.
func (c *Core) releaseKeptGenerations(current *topology.Topology) error {
	kept, err := readKeptGenerations(current)
	if err != nil {
		return err
	}
	return c.Storage.ReleaseKeptGenerations(func(generation base.Generation) bool {
		return generation < current.Generation && !slices.ContainsFunc(kept, func(other KeptGeneration) bool { return other.Generation == generation })
	})
}

// verifySafetySnapshots releases each kept generation once the repository has an intact copy. It returns when the term ends.
func (c *Coordinator) verifySafetySnapshots() {
	ctx, copyCount := c.term.Context(), 0
	for delay := retryDelay; ctx.Err() == nil; {
		changed := c.changes.Changes()
		list, err := readKeptGenerations(c.term.GetTopology())
		for _, kept := range list {
			err = cmp.Or(c.verifySafetySnapshot(ctx, kept, &copyCount), err)
		}
		if err == nil || ctx.Err() != nil {
			delay = retryDelay
			_ = c.Wait(ctx, changed)
			continue
		}
		c.Logger.Warn("the nodes still keep the data that a restore has replaced", "error", err)
		waitAtMost(ctx, c, delay, changed)
		delay = min(2*delay, maxVerificationRetryDelay)
	}
}

// verifySafetySnapshot does nothing while the restore of kept is running. copyCount numbers the directories of salvage copies.
func (c *Coordinator) verifySafetySnapshot(ctx context.Context, kept KeptGeneration, copyCount *int) error {
	state, err := c.loadState()
	if running := state.getRunning(); err != nil || running != nil && running.ID == kept.OperationID {
		return err
	}
	verifyErr := c.Snapshots.VerifySafetySnapshot(ctx, kept.SnapshotID, 0)
	if repository.IsDamage(verifyErr) {
		c.Logger.Error("a safety snapshot is damaged, so the replaced data is saved again", "restore", kept.OperationID, "snapshot", kept.SnapshotID, "error", verifyErr)
		operation := cmp.Or(state.findOperation(kept.OperationID), &Operation{ID: kept.OperationID})
		if err := c.saveKeptGeneration(ctx, *operation, kept.Generation, copyCount); err != nil {
			return fmt.Errorf("save the data of the damaged safety snapshot %s, or give it up with `snapshot delete %[1]s`: %w", kept.SnapshotID, err)
		}
	} else if verifyErr != nil {
		return fmt.Errorf("read the safety snapshot %s: %w", kept.SnapshotID, verifyErr)
	}
	delete(c.intactCopies, kept.Generation)
	return c.updateState(func(change *stateChange) error {
		change.kept = slices.DeleteFunc(change.kept, func(other KeptGeneration) bool { return other == kept })
		if operation := change.findOperation(kept.OperationID); operation != nil {
			operation.KeepsReplacedData = false
		}
		return nil
	})
}

// saveKeptGeneration returns nil once each shard of generation is whole in a verified salvage copy, or every node has
// saved its replica of that shard without meeting damage. A repetition writes no further copy.
func (c *Coordinator) saveKeptGeneration(ctx context.Context, operation Operation, generation base.Generation, copyCount *int) (err error) {
	current, written := c.term.GetTopology(), c.intactCopies[generation]
	if written.snapshotID == "" || written.repositoryURL != current.RepositoryURL {
		if written, err = c.salvageKeptReplicas(ctx, operation, generation, copyCount); err != nil {
			return err
		}
		c.intactCopies[generation] = written
		c.Logger.Warn("a salvage copy has the replaced data", "restore", operation.ID, "repository", written.Repository,
			"stale_shard_count", written.StaleShardCount, "missing_shard_count", written.MissingShardCount)
	}
	if operation.Salvage != written.Salvage {
		err = c.updateState(func(change *stateChange) error {
			if stored := change.findOperation(operation.ID); stored != nil {
				stored.Salvage = written.Salvage
			}
			return nil
		})
	}
	if err != nil || len(written.incompleteSources) == 0 {
		return err
	}
	// The failure of one node must not cancel the others, whose files may be all that the operator gets.
	var mutex sync.Mutex
	request := SalvageRequest{Generation: generation, SavesLocally: true}
	_ = runForEach(ctx, c, c.term.GetTopology().Nodes, func(ctx context.Context, node *topology.Node) error {
		_, nodeErr := c.exportShards(ctx, request, map[base.NodeID][]ReplicaState{node.ID: written.incompleteSources})
		mutex.Lock()
		defer mutex.Unlock()
		err = cmp.Or(err, nodeErr)
		return nil
	})
	return cmp.Or(err, ctx.Err())
}

// findOperation returns nil if id has left the history.
func (s *storedState) findOperation(id uint64) *Operation {
	if index := slices.IndexFunc(s.Operations, func(operation Operation) bool { return operation.ID == id }); index >= 0 {
		return &s.Operations[index]
	}
	return nil
}

// salvageKeptReplicas copies the most recent readable replica of each shard of a kept generation.
func (c *Coordinator) salvageKeptReplicas(ctx context.Context, operation Operation, generation base.Generation, copyCount *int) (salvage writtenCopy, err error) {
	planned := storedPlacement{ReplacedGeneration: generation, Layout: topology.Layout{Shards: make([][]base.NodeID, c.term.GetTopology().GetShardCount())}}
	var unreadable []ReplicaState
	for isRepeated := true; isRepeated; *copyCount++ {
		if planned.UnavailableShards, err = c.listIncompleteShards(ctx, generation, unreadable); err != nil {
			return salvage, err
		}
		knownCount := len(unreadable)
		salvage, err = c.salvageShards(ctx, operation, planned, *copyCount, &unreadable)
		isRepeated = len(unreadable) > knownCount
	}
	return salvage, err
}

// listIncompleteShards returns the shards of a kept generation of which no replica outside unreadable has applied the
// fence. It fails if there is one, and a node that may have such a replica does not answer.
func (c *Coordinator) listIncompleteShards(ctx context.Context, generation base.Generation, unreadable []ReplicaState) ([]base.ShardID, error) {
	ctx, cancel := c.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	var mutex sync.Mutex
	var callErr error
	current := c.term.GetTopology()
	isComplete := make([]bool, current.GetShardCount())
	_ = runForEach(ctx, c, current.Nodes, func(ctx context.Context, node *topology.Node) error {
		var replicas []ReplicaState
		response, err := c.Peers.ShardQuery(ctx, node.ID, ShardQueryRequest{Action: actionPing})
		if err == nil && response.Generation <= generation {
			err = fmt.Errorf("it has generation %d, expected more than %d", response.Generation, generation)
		} else if err == nil {
			replicas, err = c.Peers.Locate(ctx, node.ID, generation)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, replica := range replicas {
			isUnreadable := slices.ContainsFunc(unreadable, func(other ReplicaState) bool { return other.Shard == replica.Shard && other.Node == replica.Node })
			isComplete[replica.Shard-1] = isComplete[replica.Shard-1] || replica.IsLeader && !isUnreadable
		}
		if err != nil {
			callErr = fmt.Errorf("node %d may have the last copy of a shard: %w", node.ID, err)
		}
		return nil
	})
	shards := (&shardQueryResult{isSeen: isComplete}).listUnseenShards()
	if len(shards) == 0 {
		return nil, nil
	}
	return shards, callErr
}
