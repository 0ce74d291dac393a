package restore

import (
	"context"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// verificationWaitDuration, from the start of staging, is how long a restore from checkpoints waits for the full reads of
// its source and of the cut on which its safety snapshot builds. Those of a large cluster end after the switch.
const verificationWaitDuration = 3 * time.Second

// fencedReadTimeout is how long the read of a safety snapshot may make no progress while clients are refused.
const fencedReadTimeout = 5 * time.Second

// verification reads those two cuts while the nodes are staging.
type verification struct {
	// deadline ends after verificationWaitDuration.
	deadline context.Context
	cancel   func()
	// latestCutErr is the result of Snapshots.VerifyLatestCut, and is valid once done is closed.
	done         chan struct{}
	latestCutErr error
}

// startVerification follows announceStaging. The caller cancels the result.
func (c *Coordinator) startVerification(ctx context.Context, operation Operation) *verification {
	ctx, cancelReads := context.WithCancel(ctx)
	deadline, cancelDeadline := c.WithTimeout(ctx, verificationWaitDuration)
	started := &verification{deadline: deadline, cancel: func() { cancelDeadline(); cancelReads() }, done: make(chan struct{})}
	c.Go(func() {
		defer close(started.done)
		if operation.Request.DryRun {
			return
		}
		parentContext := deadline // Later cuts wait for the verdict.
		if operation.needsSafetySnapshot() && !c.canKeepReplacedData() {
			parentContext = ctx
		}
		_ = c.Snapshots.WaitForParents(parentContext)
		if operation.needsSafetySnapshot() {
			started.latestCutErr = c.Snapshots.VerifyLatestCut(ctx)
		}
	})
	return started
}

// waitForVerification reports whether the chains on which the safety snapshot would build are damaged. It waits for the
// whole read unless the restore is meant to be fast, and the nodes can keep the replaced data until later.
func (c *Coordinator) waitForVerification(ctx context.Context, operation Operation, started *verification) (hasDamagedChains bool, err error) {
	canKeepReplacedData := c.canKeepReplacedData()
	if canKeepReplacedData && operation.CheckpointReplicaCount > 0 {
		_ = c.Wait(started.deadline, started.done)
		started.cancel()
	}
	if err := c.Wait(ctx, started.done); err != nil {
		return false, err
	}
	if repository.IsDamage(started.latestCutErr) {
		return true, nil
	}
	if !canKeepReplacedData && started.latestCutErr != nil {
		return false, wrapSafetyError(started.latestCutErr)
	}
	return false, nil
}

func (c *Coordinator) canKeepReplacedData() bool {
	return c.term.GetTopology().ClusterVersion.Supports(base.FeatureRestoreChecks)
}

// takeSafetySnapshot also reads the snapshot in full if the switch will erase the replaced data. Clients are refused
// meanwhile, but the pieces that this coordinator has verified during staging are not read again.
func (c *Coordinator) takeSafetySnapshot(ctx context.Context, operation Operation) (string, error) {
	if err := c.adoptRecipientsEarly(ctx, operation.Plan); err != nil { // The first id can be younger than the plan.
		return "", err
	}
	id, err := takeSnapshot(ctx, operation, "fenced", c.Snapshots.CreateSafetySnapshot)
	if err != nil || c.canKeepReplacedData() {
		return id, err
	}
	if err := c.Snapshots.VerifySafetySnapshot(ctx, id, fencedReadTimeout); err != nil {
		return "", wrapSafetyError(fmt.Errorf("read %s back: %w", id, err))
	}
	return id, nil
}
