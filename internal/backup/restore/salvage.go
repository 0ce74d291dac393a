package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// maxDamagedCopyCount salvage copies may be damaged before a restore fails.
	maxDamagedCopyCount = 3
	// salvageReadTimeout is how long the read of a salvage copy may make no progress.
	salvageReadTimeout = 15 * time.Second
	// salvageExportTimeout is the same for its export behind a fence. The resends of a failing upload are progress until it
	// has waited salvageResendTimeout. That includes the third try of a stalled part, which starts after 12 s.
	salvageExportTimeout = 15 * time.Second
	salvageResendTimeout = 15 * time.Second
)

// errDamagedCopy means that a salvage copy was not read back intact.
var errDamagedCopy = errors.New("the copy is damaged")

// writtenCopy is the salvage copy snapshotID, which was published under the repository at repositoryURL.
type writtenCopy struct {
	Salvage
	snapshotID, repositoryURL string
	// incompleteSources has the source of each stale or missing shard. The Node of a missing one is 0.
	incompleteSources []ReplicaState
}

// ReplicaState describes a replica that a salvage copy could read.
type ReplicaState struct {
	Shard        base.ShardID
	Node         base.NodeID
	AppliedIndex uint64
	// IsLeader is set if a quorum confirmed that the replica leads, so that it has every acknowledged write. In a kept
	// generation, the fence proves that.
	IsLeader bool
}

// SalvageRequest asks a node to export some of its replicas.
type SalvageRequest struct {
	Repository string
	SnapshotID string
	Generation base.Generation
	Recipients []string
	// Sources describes the replicas as they were selected.
	Sources []ReplicaState
	// SavesLocally asks for saveKeptReplicas instead of an export. Only a kept generation has it, so it needs base.FeatureRestoreChecks.
	SavesLocally bool `json:",omitempty"`
}

// newUnreadableReplicaError returns an error that errors.Is finds in the result of a call, for this replica only.
func newUnreadableReplicaError(replica ReplicaState) error {
	return base.NewError(fmt.Sprintf("restore.unreadable_replica.%d.%d", replica.Shard, replica.Node), fmt.Sprintf("the replica of shard %d is unreadable", replica.Shard))
}

// salvageUntilStable repeats the copy while shards that had no majority regain it. Such a shard can take
// writes until its nodes learn of the fence, so it is fenced through its log and copied again.
func (c *Coordinator) salvageUntilStable(ctx context.Context, operation Operation, planned storedPlacement) (salvage Salvage, err error) {
	request := ShardQueryRequest{Action: actionFence, Generation: planned.ReplacedGeneration, Epoch: operation.ID}
	var unreadable []ReplicaState
	damagedCount := 0
	for round := 0; ctx.Err() == nil; round++ {
		found := c.queryShards(ctx, request, fenceTimeout, (*shardQueryResult).isEveryNodeTried)
		unfenced := slices.DeleteFunc(slices.Clone(planned.UnavailableShards), func(shard base.ShardID) bool { return found.isSeen[shard-1] })
		if round > 0 && len(unfenced) == len(planned.UnavailableShards) {
			break
		}
		planned.UnavailableShards = unfenced
		for isRepeated := true; isRepeated; c.salvageCopyCount++ {
			knownCount := len(unreadable)
			var written writtenCopy
			written, err = c.salvageShards(ctx, operation, planned, c.salvageCopyCount, &unreadable)
			salvage, isRepeated = written.Salvage, len(unreadable) > knownCount
			if errors.Is(err, errDamagedCopy) {
				c.Logger.Error("a salvage copy is damaged", "restore", operation.ID, "error", err)
				damagedCount++
				isRepeated = damagedCount < maxDamagedCopyCount
			}
		}
		if err != nil {
			return salvage, fmt.Errorf("the salvage copy failed (--safety-snapshot never restores without it): %w", err)
		}
	}
	return salvage, ctx.Err()
}

// selectSalvageRecipients returns the recipients that the cluster has after the restore. It fails if the
// cluster's repository would refuse such a cut. The copy is a repository of its own, which would not.
func (c *Coordinator) selectSalvageRecipients(ctx context.Context, plan Plan) ([]string, error) {
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	settings, err := c.Snapshots.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	if len(settings.Recipients) == 0 {
		settings.Recipients = plan.Recipients
	}
	return settings.Recipients, c.Snapshots.CheckProtection(ctx, len(settings.Recipients) > 0)
}

// salvageShards is writeSalvageCopy, and reads the copy back. A kept generation does not change, so after a read
// without a verdict the next call for it repeats only that read.
func (c *Coordinator) salvageShards(ctx context.Context, operation Operation, planned storedPlacement, copyNumber int, unreadable *[]ReplicaState) (written writtenCopy, err error) {
	current := c.term.GetTopology()
	isKept := planned.ReplacedGeneration < current.Generation
	if isKept {
		written = c.unreadCopies[planned.ReplacedGeneration]
		delete(c.unreadCopies, planned.ReplacedGeneration)
	}
	if written.snapshotID == "" || written.repositoryURL != current.RepositoryURL {
		if written, err = c.writeSalvageCopy(ctx, operation, planned, copyNumber, unreadable); err != nil {
			return written, err
		}
	}
	err = c.Snapshots.VerifySalvage(ctx, written.Repository, written.snapshotID, salvageReadTimeout)
	switch {
	case err == nil:
		return written, nil
	case repository.IsDamage(err):
		err = fmt.Errorf("%w: %w", errDamagedCopy, err)
	case errors.Is(err, repository.ErrEmpty), errors.Is(err, driver.ErrNoDirectory): // Nothing of the copy is left.
	case isKept:
		c.unreadCopies[planned.ReplacedGeneration] = written
	}
	return written, fmt.Errorf("read %s back: %w", written.Repository, err)
}

// writeSalvageCopy copies the most recent reachable replica of each replaced shard, other than those in
// unreadable. If it fails on another such replica, it adds that one.
func (c *Coordinator) writeSalvageCopy(ctx context.Context, operation Operation, planned storedPlacement, copyNumber int, unreadable *[]ReplicaState) (salvage writtenCopy, err error) {
	recipients, err := c.selectSalvageRecipients(ctx, operation.Plan)
	if err != nil {
		return salvage, err
	}
	sources, err := c.selectSources(ctx, planned, *unreadable)
	if err != nil {
		return salvage, err
	}
	// Objects cannot be overwritten, so each copy has a new directory.
	current, startTime := c.term.GetTopology(), c.GetWallTime()
	name := fmt.Sprintf("salvage/%s-restore%d-term%d-%d", current.ClusterID, operation.ID, c.term.GetTerm(), copyNumber)
	salvage.Repository = repository.JoinLocation(current.RepositoryURL, name)
	request := SalvageRequest{
		Repository: salvage.Repository, SnapshotID: repository.FormatID(current.ClusterID+repository.SalvageSuffix, operation.ID),
		Generation: planned.ReplacedGeneration, Recipients: recipients,
	}
	var missingShards []base.ShardID
	sourcesByNode := map[base.NodeID][]ReplicaState{}
	for index, source := range sources {
		if source.Node == 0 {
			salvage.MissingShardCount++
			missingShards = append(missingShards, base.ShardID(index+1))
			salvage.incompleteSources = append(salvage.incompleteSources, ReplicaState{Shard: base.ShardID(index + 1)})
			continue
		}
		if slices.Contains(planned.UnavailableShards, source.Shard) {
			salvage.StaleShardCount++
			source.IsLeader = false // A sole replica still leads after it has halted on damage.
			salvage.incompleteSources = append(salvage.incompleteSources, source)
		}
		sourcesByNode[source.Node] = append(sourcesByNode[source.Node], source)
	}
	exports, err := c.exportShards(ctx, request, sourcesByNode)
	if err != nil {
		if index := slices.IndexFunc(sources, func(source ReplicaState) bool { return errors.Is(err, newUnreadableReplicaError(source)) }); index >= 0 {
			*unreadable = append(*unreadable, sources[index])
		}
		return salvage, err
	}
	manifest := repository.Manifest{
		ID: request.SnapshotID, Generation: request.Generation, ShardCount: len(sources), Recipients: request.Recipients,
		CutTime: startTime, CutStartTime: operation.StartTime, CutEndTime: c.GetWallTime(),
		MayHavePartialTransactions: true,
	}
	publishContext, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	salvage.snapshotID, salvage.repositoryURL = manifest.ID, current.RepositoryURL
	return salvage, c.Repositories.PublishSalvage(publishContext, salvage.Repository, manifest, exports, missingShards)
}

// selectSources returns the replica to copy for each shard, which is zero if none is reachable.
// It waits for the leader of each fenced shard, because a follower can lag behind the fence, and for
// each node that is up and has a replica of another shard, because that may be the most recent one.
func (c *Coordinator) selectSources(ctx context.Context, planned storedPlacement, unreadable []ReplicaState) ([]ReplicaState, error) {
	for deadline := c.GetElapsed() + fenceTimeout; ctx.Err() == nil; sleep(ctx, c, retryDelay) {
		sources := make([]ReplicaState, len(planned.Layout.Shards))
		hasLeader := make([]bool, len(sources))
		replicas, locateErr := c.locateReplicas(ctx, planned)
		for _, replica := range replicas {
			if slices.ContainsFunc(unreadable, func(other ReplicaState) bool { return other.Shard == replica.Shard && other.Node == replica.Node }) {
				continue
			}
			index := replica.Shard - 1
			if source := sources[index]; source.Node == 0 || replica.AppliedIndex > source.AppliedIndex ||
				replica.AppliedIndex == source.AppliedIndex && replica.IsLeader {
				sources[index] = replica
			}
			hasLeader[index] = hasLeader[index] || replica.IsLeader
		}
		shard := (&shardQueryResult{isSeen: hasLeader}).findUnseenShard(planned.UnavailableShards)
		switch {
		case shard == 0 && locateErr == nil:
			return sources, nil
		case c.GetElapsed() <= deadline:
		case shard == 0:
			return nil, locateErr
		default:
			return nil, fmt.Errorf("shard %d has had no leader for %v; run the restore again", shard, fenceTimeout)
		}
	}
	return nil, ctx.Err()
}

// locateReplicas returns the replaced replicas on the nodes that respond. It also returns an error if a
// node that is up, and has a replica of an unavailable shard, does not.
func (c *Coordinator) locateReplicas(ctx context.Context, planned storedPlacement) (replicas []ReplicaState, locateErr error) {
	ctx, cancel := c.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mutex sync.Mutex
	current := c.term.GetTopology()
	_ = runForEach(ctx, c, current.Nodes, func(ctx context.Context, node *topology.Node) error {
		isNeeded := slices.ContainsFunc(planned.UnavailableShards, func(shard base.ShardID) bool {
			// current does not have the placement of a kept generation.
			return planned.ReplacedGeneration < current.Generation || current.GetShard(shard).FindReplica(node.ID) != 0
		})
		// A node that has just returned is still marked as down.
		if node.IsDown && !isNeeded {
			return nil
		}
		located, err := c.Peers.Locate(ctx, node.ID, planned.ReplacedGeneration)
		mutex.Lock()
		defer mutex.Unlock()
		replicas = append(replicas, located...)
		if err != nil && isNeeded && !node.IsDown {
			locateErr = fmt.Errorf("node %d is up and may have the last copy of a shard, but does not list its replicas; run the restore again: %w", node.ID, err)
		}
		return nil
	})
	return replicas, locateErr
}

func (c *Coordinator) exportShards(ctx context.Context, request SalvageRequest, sourcesByNode map[base.NodeID][]ReplicaState) (exports [][]byte, err error) {
	var mutex sync.Mutex
	err = runForEach(ctx, c, slices.Sorted(maps.Keys(sourcesByNode)), func(ctx context.Context, node base.NodeID) error {
		nodeRequest := request
		nodeRequest.Sources = sourcesByNode[node]
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		c.Go(func() { cancel(c.waitForSilence(ctx, node)) })
		exported, err := c.Peers.Salvage(ctx, node, nodeRequest)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return fmt.Errorf("node %d: %w", node, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		exports = append(exports, exported)
		return nil
	})
	return exports, err
}

// waitForSilence returns an error once node has not answered for nodeTimeout, or ctx has ended.
func (c *Coordinator) waitForSilence(ctx context.Context, node base.NodeID) error {
	for deadline := c.GetElapsed() + nodeTimeout; ctx.Err() == nil; sleep(ctx, c, time.Second) {
		callContext, cancel := c.WithTimeout(ctx, deadline-c.GetElapsed())
		_, err := c.Peers.ShardQuery(callContext, node, ShardQueryRequest{Action: actionPing})
		cancel()
		if err == nil {
			deadline = c.GetElapsed() + nodeTimeout
		} else if c.GetElapsed() >= deadline {
			return fmt.Errorf("node %d has not answered for %v", node, nodeTimeout)
		}
	}
	return ctx.Err()
}

// HandleLocate lists this node's replicas of generation.
func (c *Core) HandleLocate(ctx context.Context, generation base.Generation) ([]ReplicaState, error) {
	if err := fault.Inject("restore.member.locate"); err != nil {
		return nil, err
	}
	if kept, isKept, err := findKeptGeneration(c.Member.GetTopology(), generation); err != nil {
		return nil, err
	} else if isKept {
		return c.Storage.ListKeptReplicas(kept)
	}
	var mutex sync.Mutex
	isLeader := map[base.ShardID]bool{}
	_ = runForEach(ctx, c, c.listLedShards(generation), func(_ context.Context, replica multiraft.ReplicaStatus) error {
		isConfirmed := c.Host.ConfirmTerm(replica.Group, replica.Term) == nil
		mutex.Lock()
		defer mutex.Unlock()
		isLeader[replica.Group.Shard()] = isConfirmed
		return nil
	})
	replicas, err := c.describeReplicas(generation)
	for index := range replicas {
		replicas[index].IsLeader = isLeader[replicas[index].Shard]
	}
	return replicas, err
}

func (c *Core) describeReplicas(generation base.Generation) (replicas []ReplicaState, err error) {
	for _, replica := range c.Host.ListReplicas() {
		// A replica without voters is still waiting for its first state transfer.
		if replica.Group == base.SystemGroup || replica.Group.Generation() != generation || len(replica.Voters) == 0 {
			continue
		}
		appliedIndex, err := c.Storage.GetAppliedIndex(replica.Group)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, ReplicaState{Shard: replica.Group.Shard(), Node: c.Member.GetID(), AppliedIndex: appliedIndex})
	}
	return replicas, nil
}

// HandleSalvage exports the replicas of request once each has applied as much as when it was
// selected. A node that has restarted since then is behind until it has replayed its log.
func (c *Core) HandleSalvage(ctx context.Context, request SalvageRequest) ([]byte, error) {
	if request.SavesLocally || request.Generation < c.Member.GetTopology().Generation { // The replicas of a kept generation do not change.
		return c.Storage.ExportReplicas(ctx, request)
	}
	for deadline := c.GetElapsed() + fenceTimeout; ctx.Err() == nil; sleep(ctx, c, retryDelay) {
		replicas, err := c.describeReplicas(request.Generation)
		if err != nil {
			return nil, err
		}
		appliedIndexes := map[base.ShardID]uint64{}
		for _, replica := range replicas {
			appliedIndexes[replica.Shard] = replica.AppliedIndex
		}
		index := slices.IndexFunc(request.Sources, func(source ReplicaState) bool { return appliedIndexes[source.Shard] < source.AppliedIndex })
		if index < 0 {
			return c.Storage.ExportReplicas(ctx, request)
		}
		if source := request.Sources[index]; c.GetElapsed() > deadline {
			return nil, fmt.Errorf("shard %d has applied index %d, expected at least %d; run the restore again",
				source.Shard, appliedIndexes[source.Shard], source.AppliedIndex)
		}
	}
	return nil, ctx.Err()
}
