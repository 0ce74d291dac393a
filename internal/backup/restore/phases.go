package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// fenceTimeout bounds the wait for the leaders of the old shards, to fence or to unfence them.
	fenceTimeout = 10 * time.Second
	// serveTimeout bounds the wait for the leaders of the new shards.
	serveTimeout = time.Minute
	// minBaseSnapshotBytes is the staged size per node from which a cut precedes the fence. The
	// safety snapshot builds on it, so clients are not refused for the length of a full export.
	minBaseSnapshotBytes = 64 << 20
	callTimeout          = 3 * time.Second
	retryDelay           = 200 * time.Millisecond
)

// Run advances the running operation, if there is one, until the term ends.
func (c *Coordinator) Run() {
	termContext := c.term.Context()
	c.Go(c.verifySafetySnapshots)
	for termContext.Err() == nil {
		changed := c.changes.Changes()
		// A phase is interrupted by any other change of the state, which can only be a cancellation.
		ctx, cancel := context.WithCancel(termContext)
		c.Go(func() {
			_ = c.Wait(ctx, changed)
			cancel()
		})
		state, err := c.loadState()
		if err == nil && c.isMisaligned(state) {
			err = c.updateState(func(*stateChange) error { return nil })
		} else if running := state.getRunning(); err == nil && running != nil {
			err = c.advanceOperation(ctx, *running)
		} else if err == nil && state.Retained != nil {
			err = c.expireRetained(ctx, *state.Retained)
		} else if err == nil && c.term.GetTopology().Documents[ReplacedWatchesKey] != nil {
			err = c.expireReplacedWatches(ctx)
		} else if err == nil {
			_ = c.Wait(ctx)
		}
		if err != nil && ctx.Err() == nil {
			c.Logger.Error("cannot advance the restore", "error", err)
			sleep(ctx, c, time.Second)
		}
		cancel()
	}
}

// advanceOperation runs the phase of the operation's state, and records the next state.
func (c *Coordinator) advanceOperation(ctx context.Context, operation Operation) error {
	planned, err := c.loadPlacement(placementKey)
	if err != nil {
		return err
	}
	previous := operation.State
	err = fault.Inject("restore.coordinator." + string(previous))
	if err == nil {
		err = c.runPhase(ctx, &operation, planned)
	}
	if err == nil && operation.State == StateStarting {
		err = c.switchGeneration(ctx, previous, operation, planned)
	} else if err == nil {
		err = c.changeState(previous, operation, planned)
	}
	// A term can outlast ErrNotCoordinator, as in an election that this node wins again. Run then repeats the phase.
	if err == nil || ctx.Err() != nil || errors.Is(err, system.ErrNotCoordinator) || !previous.canRollBack() {
		return err
	}
	operation.State, operation.Reason = StateRollingBack, err.Error()
	return c.changeState(previous, operation, planned)
}

// runPhase sets operation.State to the next state if it succeeds.
func (c *Coordinator) runPhase(ctx context.Context, operation *Operation, planned storedPlacement) (err error) {
	switch operation.State {
	case StateStaging:
		if err := c.setHold(ctx, *operation, true); err != nil {
			return fmt.Errorf("protect snapshot %s from deletion: %w", operation.SnapshotID, err)
		}
		if err := c.announceStaging(ctx, *operation); err != nil {
			return err
		}
		started := c.startVerification(ctx, *operation)
		defer started.cancel()
		operation.Progress, err = c.stageShards(ctx, *operation, planned)
		if lost, isLost := errors.AsType[lostNodeError](err); isLost {
			err = c.replanStaging(ctx, operation, planned, lost)
			if err == nil {
				return nil
			}
		}
		if err != nil {
			c.Snapshots.ReportReadFailure(ctx, err)
			_, isPermanent := errors.AsType[permanentError](err)
			operation.IsResumable = !isPermanent && !operation.Request.DryRun
			return err
		}
		if operation.Request.DryRun {
			operation.State, operation.EndTime = StateComplete, c.GetWallTime()
			return c.setHold(ctx, *operation, false)
		}
		if err := c.checkStagedMajorities(ctx, planned.Layout); err != nil {
			operation.IsResumable = true
			return err
		}
		hasDamagedChains, err := c.waitForVerification(ctx, *operation, started)
		if err == nil {
			err = c.checkSource(ctx, operation.Plan)
		}
		if err != nil {
			c.Snapshots.ReportReadFailure(ctx, err)
			return err
		}
		if operation.TakeOver != nil {
			if err := c.Sources.CheckSourceUnchanged(ctx, *operation.TakeOver); err != nil {
				operation.IsResumable = true
				return err
			}
		}
		if err := c.prepareSafetySnapshot(ctx, *operation, hasDamagedChains); err != nil {
			return err
		}
		operation.State, operation.FenceTime = StateFencing, c.GetWallTime()

	case StateFencing:
		if err := c.fenceShards(ctx, operation, planned); err != nil {
			return err
		}
		if operation.needsSafetySnapshot() || operation.needsSalvage() {
			operation.State = StateSafetySnapshot
		} else {
			operation.enterLastPhase()
		}
		if operation.needsSafetySnapshot() && c.canKeepReplacedData() {
			return c.repeatFences(ctx, *operation, planned.ReplacedGeneration)
		}

	case StateSafetySnapshot:
		if operation.needsSalvage() {
			operation.Salvage, err = c.salvageUntilStable(ctx, *operation, planned)
		} else {
			operation.SafetySnapshotID, err = c.takeSafetySnapshot(ctx, *operation)
		}
		if err != nil {
			return err
		}
		operation.enterLastPhase()

	case StateTakingOver:
		if err := c.takeOver(ctx, *operation, planned); err != nil {
			operation.IsResumable = true
			return err
		}
		operation.State = StateStarting

	case StateStarting:
		// Waiting for every node too means that none still routes clients by the old placement.
		found := c.queryShards(ctx, ShardQueryRequest{Generation: operation.Generation}, serveTimeout, func(found *shardQueryResult) bool {
			return found.isEveryShardSeen() && found.isEveryNodeTried()
		})
		operation.State, operation.EndTime, operation.UnservedShardCount = StateComplete, c.GetWallTime(), len(found.listUnseenShards())
		warning, err := c.Snapshots.RecordRestore(ctx, operation.describeRecord())
		if warning != "" {
			operation.Warnings = append(operation.Warnings, warning)
		}
		return errors.Join(ctx.Err(), err, c.setHold(ctx, *operation, false))

	case StateRollingBack:
		// Each leader unfences its shards by itself. This only delays the answer until they serve.
		if !operation.FenceTime.IsZero() {
			request := ShardQueryRequest{Generation: planned.ReplacedGeneration, Epoch: operation.ID, Action: actionUnfence}
			c.queryShards(ctx, request, fenceTimeout, func(found *shardQueryResult) bool { return found.findUnseenShard(planned.UnavailableShards) == 0 })
		}
		operation.State, operation.EndTime = StateFailed, c.GetWallTime()
		return errors.Join(ctx.Err(), c.Snapshots.SetStagedRestore(ctx, snapshot.StagedRestore{}), c.setHold(ctx, *operation, false))

	case StateComplete, StateFailed:
	}
	return nil
}

// checkSource refuses a cut that is known to be damaged. Checkpoints could still give its contents.
func (c *Coordinator) checkSource(ctx context.Context, plan Plan) error {
	return c.Snapshots.CheckRestoreSource(ctx, plan.Repository, plan.SnapshotID, plan.CutTime)
}

// setHold protects the operation's snapshot from deletion, or ends that. Only the cluster that took
// a snapshot can hold it.
func (c *Coordinator) setHold(ctx context.Context, operation Operation, isHeld bool) error {
	if status, err := c.Snapshots.GetStatus(ctx); err != nil || !strings.HasPrefix(operation.SnapshotID, status.Series+"-") {
		return err
	}
	reason := fmt.Sprintf("restore %d", operation.ID)
	if isHeld {
		return c.Snapshots.Hold(ctx, operation.SnapshotID, reason)
	}
	return c.Snapshots.ReleaseHold(ctx, operation.SnapshotID, reason)
}

func (o Operation) needsSafetySnapshot() bool {
	return (o.HasKeys || o.HasIDs) && o.UnavailableShardCount == 0 && o.Request.SafetySnapshot != SafetyNever
}

func (o Operation) needsSalvage() bool {
	return o.UnavailableShardCount > 0 && o.Request.SafetySnapshot != SafetyNever
}

// prepareSafetySnapshot does the work and the waiting that would otherwise happen behind the fence.
func (c *Coordinator) prepareSafetySnapshot(ctx context.Context, operation Operation, hasDamagedChains bool) error {
	if !operation.needsSafetySnapshot() {
		return nil
	}
	if err := c.adoptRecipientsEarly(ctx, operation.Plan); err != nil {
		return err
	}
	status, err := c.Snapshots.GetStatus(ctx)
	if err != nil {
		return err
	}
	// Only a safety snapshot may build on the unverified source of the previous restore.
	if (hasDamagedChains || operation.StagedBytes >= int64(operation.NodeCount)*minBaseSnapshotBytes) && !status.IsVerifyingRestoredCut {
		_, err = takeSnapshot(ctx, operation, "base", c.Snapshots.CreatePoint)
	} else {
		err = wrapSafetyError(c.Snapshots.CheckUploads(ctx))
	}
	if err == nil && !c.canKeepReplacedData() {
		err = wrapSafetyError(c.Snapshots.VerifyLatestCut(ctx)) // It reads the uploads since the start of staging.
	}
	if err != nil {
		return err
	}
	return c.Snapshots.ReserveBarrier(ctx)
}

// wrapSafetyError returns nil for a nil err.
func wrapSafetyError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the safety snapshot failed (--safety-snapshot never restores without it): %w", err)
}

// takeSnapshot takes one snapshot for each operation and purpose, also across coordinators.
func takeSnapshot(ctx context.Context, operation Operation, purpose string, create func(context.Context, string, int) (catalog.Outcome, error)) (string, error) {
	outcome, err := create(ctx, fmt.Sprintf("restore-%d-%d-%s", operation.ID, operation.StartTime.UnixNano(), purpose), 0)
	if err == nil && !outcome.State.HasCut() {
		err = fmt.Errorf("state %s: %s", outcome.State, outcome.Reason)
	}
	if err != nil {
		return "", wrapSafetyError(err)
	}
	return outcome.ID, nil
}

func (c *Coordinator) fenceShards(ctx context.Context, operation *Operation, planned storedPlacement) error {
	request := ShardQueryRequest{Generation: planned.ReplacedGeneration, Epoch: operation.ID, Action: actionFence}
	found := c.queryShards(ctx, request, fenceTimeout, func(found *shardQueryResult) bool {
		return found.isEveryShardSeen() || (found.findUnseenShard(planned.UnavailableShards) == 0 && found.isEveryNodeTried())
	})
	if err := found.checkFenced(planned.UnavailableShards); err != nil {
		return err
	}
	operation.HasKeys = found.hasKeys
	if found.hasKeys && !operation.Request.Replace {
		return errHasKeys
	}
	c.findUnsavedIDs(ctx, &operation.Plan, planned.ReplacedGeneration, operation.ID)
	if len(planned.UnavailableShards) > 0 {
		if err := c.term.FenceAbsentNodes(ctx, nil, operation.Request.SafetySnapshot == SafetyNever); err != nil {
			return fmt.Errorf("the shards without a majority could not be fenced (--safety-snapshot never restores without that): %w", err)
		}
	}
	return fault.Inject("restore.coordinator.fenced")
}

// checkFenced fails if a shard outside unavailableShards has not answered a request to log the fence.
func (r *shardQueryResult) checkFenced(unavailableShards []base.ShardID) error {
	if shard := r.findUnseenShard(unavailableShards); shard != 0 {
		return fmt.Errorf("shard %d could not be fenced within %v, because it has no leader; run the restore again", shard, fenceTimeout)
	}
	return nil
}

// switchGeneration records the decision. A node that was replaced or removed since staging is left
// out of its shards, which package cluster then gives another replica.
func (c *Coordinator) switchGeneration(ctx context.Context, previous State, next Operation, planned storedPlacement) error {
	replacedWatches, err := c.collectReplacedWatches(ctx, next, planned)
	if err != nil {
		return err
	}
	next.KeepsReplacedData = next.SafetySnapshotID != "" && c.canKeepReplacedData()
	if err := c.checkSource(ctx, next.Plan); err != nil {
		return err
	}
	staged := planned.Layout
	if len(next.Recipients) > 0 {
		if err := c.Snapshots.AdoptRecipients(ctx, next.Recipients); err != nil {
			return fmt.Errorf("keep the restored contents encrypted: %w", err)
		}
	}
	hasLeft := func(node base.NodeID) bool { return c.term.GetTopology().GetNode(node) == nil }
	for {
		if err := c.checkStagedMajorities(ctx, staged); err != nil {
			return err
		}
		if err := fault.Inject("restore.coordinator.switch"); err != nil {
			return err
		}
		layout := topology.Layout{Generation: staged.Generation}
		for _, nodes := range staged.Shards {
			layout.Shards = append(layout.Shards, slices.DeleteFunc(slices.Clone(nodes), hasLeft))
		}
		next.SwitchTime = c.GetWallTime()
		// The update is refused if one more node leaves just before it.
		if err := c.changeState(previous, next, storedPlacement{Layout: layout, ReplacedGeneration: planned.ReplacedGeneration, replacedWatches: replacedWatches}); err == nil || !slices.ContainsFunc(slices.Concat(layout.Shards...), hasLeft) {
			return err
		}
	}
}

// checkStagedMajorities refuses the switch if nodes have failed or were drained since planning, and left
// a new shard without a majority. A drained node may stop at any time.
func (c *Coordinator) checkStagedMajorities(ctx context.Context, layout topology.Layout) error {
	findShardWithoutQuorum := func(found *shardQueryResult) int {
		return slices.IndexFunc(layout.Shards, func(nodes []base.NodeID) bool {
			responsiveCount := 0
			for _, node := range nodes {
				if listed := c.term.GetTopology().GetNode(node); found.isResponsive[node] && listed != nil && listed.Mode != topology.ModeDrained && listed.Mode != topology.ModeLeadersDrained {
					responsiveCount++
				}
			}
			return 2*responsiveCount <= len(nodes)
		})
	}
	found := c.queryShards(ctx, ShardQueryRequest{Action: actionPing}, fenceTimeout, func(found *shardQueryResult) bool { return findShardWithoutQuorum(found) < 0 })
	if index := findShardWithoutQuorum(found); index >= 0 {
		return fmt.Errorf("restored shard %d would have no majority on nodes %v; run the restore again to place the shards on live, active nodes",
			index+1, layout.Shards[index])
	}
	return nil
}
