package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/catalog"
	"github.com/lirawell/stillpoint/internal/fault"
	"github.com/lirawell/stillpoint/internal/syncutil"
	"github.com/lirawell/stillpoint/internal/topology"
)

const (
	// nodeTimeout is how long a staging node may be unreachable. It allows for a restart.
	nodeTimeout = 15 * time.Second
	// stallTimeout is how long a staging node may make no progress, as with a hung repository.
	stallTimeout = 2 * time.Minute
	// fenceTimeout bounds the wait for the leaders of the old shards, to fence or to unfence them.
	fenceTimeout = 10 * time.Second
	// serveTimeout bounds the wait for the leaders of the new shards.
	serveTimeout = time.Minute
	// minBaseSnapshotBytes is the staged size per node from which a snapshot precedes the fence. The
	// safety snapshot builds on it, so clients are not refused for the length of a full export.
	minBaseSnapshotBytes = 64 << 20
	callTimeout          = 3 * time.Second
	retryDelay           = 200 * time.Millisecond
)

// runOperations advances the running operation, if there is one, until the term ends.
func (t *coordinatorTerm) runOperations() {
	termContext := t.coordinator.Context()
	for termContext.Err() == nil {
		changed := t.changes.Changes()
		// A phase is interrupted by any other change of the state, which can only be a cancellation.
		ctx, cancel := context.WithCancel(termContext)
		go func() {
			select {
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}()
		state, err := t.loadState()
		if running := state.getRunning(); err == nil && running != nil {
			err = t.advanceOperation(ctx, *running)
		} else if err == nil {
			<-ctx.Done()
		}
		if err != nil && ctx.Err() == nil {
			t.Logger.Error("cannot advance the restore", "error", err)
			_ = syncutil.Sleep(ctx, time.Second)
		}
		cancel()
	}
}

// advanceOperation runs the phase of the operation's state, and records the next state.
func (t *coordinatorTerm) advanceOperation(ctx context.Context, operation Operation) error {
	planned, err := t.loadPlacement()
	if err != nil {
		return err
	}
	previous := operation.State
	if err = fault.Inject("restore.coordinator." + string(previous)); err == nil {
		err = t.runPhase(ctx, &operation, planned)
	}
	if err == nil && operation.State == StateStarting {
		err = t.checkStagedMajorities(ctx, planned.Layout)
	}
	if err == nil {
		err = t.changeState(previous, operation, &planned.Layout)
	}
	if err == nil || ctx.Err() != nil || !previous.canRollBack() {
		return err
	}
	operation.State, operation.Reason = StateRollingBack, err.Error()
	return t.changeState(previous, operation, nil)
}

// runPhase sets operation.State to the next state if it succeeds.
func (t *coordinatorTerm) runPhase(ctx context.Context, operation *Operation, planned storedPlacement) (err error) {
	switch operation.State {
	case StateStaging:
		if err := t.setHold(ctx, *operation, true); err != nil {
			return fmt.Errorf("protect snapshot %s from deletion: %w", operation.SnapshotID, err)
		}
		if operation.Progress, err = t.stageShards(ctx, *operation, planned.Layout); err != nil {
			return err
		}
		if operation.Request.DryRun {
			operation.State, operation.EndTime = StateComplete, fault.Now()
			return t.setHold(ctx, *operation, false)
		}
		if operation.needsSafetySnapshot() && operation.StagedBytes >= int64(operation.NodeCount)*minBaseSnapshotBytes {
			if _, err := t.takeSnapshot(ctx, *operation, "base"); err != nil {
				return err
			}
			// The next barrier may have to wait this long, which must not happen behind the fence.
			_ = syncutil.Sleep(ctx, barrier.MinHoldInterval)
		}
		operation.State, operation.FenceTime = StateFencing, fault.Now()

	case StateFencing:
		if err := t.fenceShards(ctx, operation, planned); err != nil {
			return err
		}
		operation.State = StateStarting
		if operation.needsSafetySnapshot() || operation.needsSalvage() {
			operation.State = StateSafetySnapshot
		}

	case StateSafetySnapshot:
		if operation.needsSalvage() {
			if operation.Salvage, err = t.salvageShards(ctx, *operation, planned); err != nil {
				return fmt.Errorf("the salvage copy failed (--safety-snapshot never restores without it): %w", err)
			}
		} else if operation.SafetySnapshotID, err = t.takeSnapshot(ctx, *operation, "fenced"); err != nil {
			return err
		}
		operation.State = StateStarting

	case StateStarting:
		// Waiting for every node too means that none still routes clients by the old placement.
		found := t.surveyShards(ctx, surveyRequest{Generation: operation.Generation}, serveTimeout, func(found *survey) bool {
			return found.isEveryShardSeen() && found.isEveryNodeTried()
		})
		operation.State, operation.EndTime, operation.UnservedShardCount = StateComplete, fault.Now(), len(found.listUnseenShards())
		return errors.Join(ctx.Err(), t.setHold(ctx, *operation, false))

	case StateRollingBack:
		// Each leader unfences its shards by itself. This only delays the answer until they serve.
		if !operation.FenceTime.IsZero() {
			request := surveyRequest{Generation: planned.ReplacedGeneration, Epoch: operation.ID, Action: actionUnfence}
			t.surveyShards(ctx, request, fenceTimeout, func(found *survey) bool { return found.findUnseenShard(planned.UnavailableShards) == 0 })
		}
		operation.State, operation.EndTime = StateFailed, fault.Now()
		return errors.Join(ctx.Err(), t.setHold(ctx, *operation, false))

	case StateComplete, StateFailed:
	}
	return nil
}

// setHold protects the operation's snapshot from deletion, or ends that. Only the cluster that took
// a snapshot can hold it.
func (t *coordinatorTerm) setHold(ctx context.Context, operation Operation, isHeld bool) error {
	if !strings.HasPrefix(operation.SnapshotID, t.coordinator.GetTopology().ClusterID+"-") {
		return nil
	}
	reason := fmt.Sprintf("restore %d", operation.ID)
	if isHeld {
		return t.Snapshots.Hold(ctx, operation.SnapshotID, reason)
	}
	return t.Snapshots.ReleaseHold(ctx, operation.SnapshotID, reason)
}

func (o Operation) needsSafetySnapshot() bool {
	return o.HasKeys && o.UnavailableShardCount == 0 && o.Request.SafetySnapshot != SafetyNever
}

func (o Operation) needsSalvage() bool {
	return o.UnavailableShardCount > 0 && o.Request.SafetySnapshot != SafetyNever
}

// takeSnapshot takes one snapshot for each operation and purpose, also across coordinators.
func (t *coordinatorTerm) takeSnapshot(ctx context.Context, operation Operation, purpose string) (string, error) {
	outcome, err := t.Snapshots.CreateSnapshot(ctx, fmt.Sprintf("restore-%d-%d-%s", operation.ID, operation.StartTime.UnixNano(), purpose), 0)
	if err == nil && outcome.State != catalog.StateComplete {
		err = fmt.Errorf("state %s: %s", outcome.State, outcome.Reason)
	}
	if err != nil {
		return "", fmt.Errorf("the safety snapshot failed (--safety-snapshot never restores without it): %w", err)
	}
	return outcome.ID, nil
}

func (t *coordinatorTerm) fenceShards(ctx context.Context, operation *Operation, planned storedPlacement) error {
	request := surveyRequest{Generation: planned.ReplacedGeneration, Epoch: operation.ID, Action: actionFence}
	found := t.surveyShards(ctx, request, fenceTimeout, func(found *survey) bool {
		return found.isEveryShardSeen() || (found.findUnseenShard(planned.UnavailableShards) == 0 && found.isEveryNodeTried())
	})
	if shard := found.findUnseenShard(planned.UnavailableShards); shard != 0 {
		return fmt.Errorf("shard %d could not be fenced within %v, because it has no leader; run the restore again", shard, fenceTimeout)
	}
	operation.HasKeys = found.hasKeys
	if found.hasKeys && !operation.Request.Replace {
		return errHasKeys
	}
	return fault.Inject("restore.coordinator.fenced")
}

func newStageRequest(operation Operation, shards []assignedShard) stageRequest {
	return stageRequest{
		OperationID: operation.ID, Generation: operation.Generation, Repository: operation.Repository,
		SnapshotID: operation.SnapshotID, ManifestHash: operation.ManifestHash, ShardCount: operation.ShardCount, Shards: shards,
	}
}

// stageShards returns once every node of layout has durably staged all of its shards. A node that
// missed one could not be told apart from a node that is still writing it after the switch.
func (t *coordinatorTerm) stageShards(ctx context.Context, operation Operation, layout topology.Layout) (Progress, error) {
	var mutex sync.Mutex
	var slotCount int64
	var progress Progress
	nodes, nodesContext := errgroup.WithContext(ctx)
	for node, shards := range listShardsByNode(layout) {
		nodes.Go(func() error {
			var last stageResponse
			return t.followStaging(nodesContext, node, newStageRequest(operation, shards), func(response stageResponse) {
				mutex.Lock()
				defer mutex.Unlock()
				slotCount += response.SlotCount - last.SlotCount
				progress.StagedBytes += response.ByteCount - last.ByteCount
				progress.KeyCount += response.KeyCount - last.KeyCount
				progress.StagedPercent = int(100 * slotCount / int64(base.SlotCount*operation.ReplicaCount))
				last = response
				t.setProgress(operation.ID, progress)
			})
		})
	}
	err := nodes.Wait()
	return progress, err
}

func (t *coordinatorTerm) followStaging(ctx context.Context, node base.NodeID, request stageRequest, onProgress func(stageResponse)) error {
	var last stageResponse
	contactTime, progressTime := time.Now(), time.Now()
	for ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := stageMethod.Call(callContext, t.Transport, node, request)
		cancel()
		if err != nil {
			if time.Since(contactTime) > nodeTimeout {
				return fmt.Errorf("node %d did not respond for %v; run the restore again to place the shards without it: %w", node, nodeTimeout, err)
			}
			_ = syncutil.Sleep(ctx, retryDelay)
			continue
		}
		if contactTime = time.Now(); response != last {
			last, progressTime = response, contactTime
			onProgress(response)
		}
		switch {
		case response.Failure != "":
			return fmt.Errorf("node %d: %s", node, response.Failure)
		case response.IsDone:
			return nil
		case time.Since(progressTime) > stallTimeout:
			return fmt.Errorf("node %d staged nothing for %v; check its disk and its access to repository %s", node, stallTimeout, request.Repository)
		}
	}
	return ctx.Err()
}

// checkStagedMajorities refuses the switch if nodes have failed since staging and left a new shard
// without a majority.
func (t *coordinatorTerm) checkStagedMajorities(ctx context.Context, layout topology.Layout) error {
	findWeakShard := func(found *survey) int {
		return slices.IndexFunc(layout.Shards, func(nodes []base.NodeID) bool {
			responsiveCount := 0
			for _, node := range nodes {
				if found.isResponsive[node] {
					responsiveCount++
				}
			}
			return 2*responsiveCount <= len(nodes)
		})
	}
	found := t.surveyShards(ctx, surveyRequest{Action: actionPing}, fenceTimeout, func(found *survey) bool { return findWeakShard(found) < 0 })
	if index := findWeakShard(found); index >= 0 {
		return fmt.Errorf("restored shard %d would have no majority on nodes %v; run the restore again to place the shards on live nodes",
			index+1, layout.Shards[index])
	}
	return fault.Inject("restore.coordinator.switch")
}
