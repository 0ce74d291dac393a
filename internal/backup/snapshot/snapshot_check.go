package snapshot

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The check of a snapshot has three parts. The early check reads the previous cut during the barrier and the export. COMMIT
// reads the rest if that is quick. Otherwise the check is pending, and continues after COMPLETE (journal/fast-commit.md).

const (
	// These are the fault points around the early check, and before the other two parts. A failure at PointCommitCheck
	// stands for a check that does not end in time.
	PointEarlyCheck    = "snapshot.check.early"
	PointEarlyCheckEnd = "snapshot.check.early_end"
	PointCommitCheck   = "snapshot.check.commit"
	PointPendingCheck  = "snapshot.check.pending"

	// commitCheckTimeout leaves time to cancel the reads, so that the check delays COMPLETE by at most 250 ms.
	commitCheckTimeout = 230 * time.Millisecond
	// Exports share the repository with these checks, so few nodes read for them. A pending check that starts within
	// frequentCheckInterval of the previous one has only frequentCheckNodeCount.
	earlyCheckNodeCount    = 4
	pendingCheckNodeCount  = 16
	frequentCheckNodeCount = 2
	frequentCheckInterval  = time.Minute
	// pendingCheckWaitTimeout is how long a deletion waits for the pending checks.
	pendingCheckWaitTimeout = pieceCheckTimeout + 2*time.Second
)

// earlyCheck reads the cut on which one attempt builds. result and intactKeys are valid once done is closed.
type earlyCheck struct {
	attemptID  string
	startTime  time.Time
	cancel     context.CancelFunc
	done       chan struct{}
	result     checkResult
	intactKeys map[pieceKey]bool
}

// runEarlyChecks starts one for each attempt at a snapshot, and cancels it when that ends. It returns when the term ends.
func (c *coordinator) runEarlyChecks() {
	var attemptID string
	cancel := func() {}
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool {
		previousID := attemptID
		attemptID = c.manager.GetRunningSnapshotID()
		return attemptID != previousID
	}) == nil {
		cancel()
		// A safety snapshot has its own check.
		if attemptID != "" && !c.system.GetTopology().IsReplacing {
			cancel = c.startEarlyCheck(attemptID).cancel
		}
	}
}

func (c *coordinator) startEarlyCheck(attemptID string) *earlyCheck {
	ctx, cancel := context.WithCancel(c.ctx)
	check := &earlyCheck{attemptID: attemptID, startTime: time.Now(), cancel: cancel, done: make(chan struct{}), intactKeys: map[pieceKey]bool{}}
	c.earlyCheck.Store(check)
	go func() {
		defer func() { _ = fault.Inject(PointEarlyCheckEnd) }()
		defer close(check.done)
		stored := c.getCatalog()
		store, head, err := c.openStatement(ctx, stored.GetTarget(), stored.Head)
		if cmp.Or(err, fault.Inject(PointEarlyCheck)) != nil || head.Manifest == nil || head.Manifest.Generation != stored.Generation {
			return
		}
		if len(stored.PendingChecks) > 0 && hasLargeTables(*head.Manifest) {
			return // The pending check is reading the same chains.
		}
		scope := fullCheckScope
		scope.maxNodeCount, scope.intactKeys = earlyCheckNodeCount, check.intactKeys
		scope.isShardSkipped = func(shard base.ShardID) bool { // The attempt builds on no chain that has ended.
			if shard == repository.ParentShard {
				return stored.Parent == nil
			}
			return int(shard) > len(stored.DecidedIndexes) || stored.DecidedIndexes[shard-1] == 0
		}
		check.result = c.findCorruptPacksInTime(ctx, cacheSmallTables(store, *head.Manifest), *head.Manifest, scope)
	}()
	return check
}

// finishEarlyCheck lets the early check of attemptID continue until stopTime, and waits for its end until deadline. It
// returns the damaged packs, and a map of the caller's own with the pieces that were intact a short time ago.
func (c *coordinator) finishEarlyCheck(attemptID string, stopTime, deadline time.Time) (damage cutDamage, intactKeys map[pieceKey]bool) {
	check, intactKeys := c.earlyCheck.Load(), map[pieceKey]bool{}
	if check == nil || check.attemptID != attemptID {
		return cutDamage{}, intactKeys
	}
	defer time.AfterFunc(time.Until(stopTime), check.cancel).Stop()
	select {
	case <-check.done:
	case <-time.After(time.Until(deadline)):
		check.cancel()
		return cutDamage{}, intactKeys
	}
	if time.Since(check.startTime) < pieceCheckTimeout {
		maps.Copy(intactKeys, check.intactKeys)
	}
	return check.result.damage, intactKeys
}

// checkSnapshotBriefly is checkCutObjects within commitCheckTimeout. It does not wait for a check that cannot end by then.
func (c *coordinator) checkSnapshotBriefly(ctx context.Context, store *repository.Repository, manifest repository.Manifest) (isPending bool, err error) {
	const cancellationTimeout = 10 * time.Millisecond
	deadline := time.Now().Add(commitCheckTimeout)
	if hasLargeTables(manifest) || fault.Inject(PointCommitCheck) != nil {
		deadline = time.Now()
	}
	earlyDamage, intactKeys := c.finishEarlyCheck(manifest.ID, deadline, deadline.Add(cancellationTimeout))
	var result checkResult
	if timeout := time.Until(deadline); timeout > 0 {
		result = c.inspectCut(ctx, store, manifest, checkScope{duration: timeout, timeout: timeout, maxNodeCount: pendingCheckNodeCount, intactKeys: intactKeys})
	}
	if !result.isFinished && !result.hasDamage() {
		result = checkResult{damage: earlyDamage}
	}
	return !result.isFinished, c.handleCutDamage(ctx, store, result.damage, result.err, c.resetChains)
}

// runPendingChecks checks the newest snapshot whose check is pending, which stands for the earlier ones because it
// has most of their pieces. It returns when the term ends.
func (c *coordinator) runPendingChecks() {
	var checks []catalog.PendingCheck
	var failureCount int
	var previousEndTime time.Time
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool {
		checks = c.manager.GetHeader().PendingChecks
		return len(checks) > 0
	}) == nil {
		nodeCount := pendingCheckNodeCount
		if time.Since(previousEndTime) < frequentCheckInterval {
			nodeCount = frequentCheckNodeCount
		}
		err := c.checkPublishedSnapshots(checks, nodeCount)
		previousEndTime = time.Now()
		if err != nil && c.isRepositoryReadable(c.ctx) { // An outage only postpones the check.
			failureCount++
		}
		if failureCount == pieceCheckTryCount {
			c.logFailure("the check of a new snapshot keeps failing, and leaves the rest to the scrub", err)
			err = nil
		}
		if err == nil { // The scrub fails the damaged snapshots, which requests their replacements.
			failureCount = 0
			err = c.waitUntil(c.ctx, func() bool { return len(c.manager.GetHeader().SuspectedPaths) == 0 })
		}
		if err == nil {
			_, err = c.update(c.ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.FinishChecks(now, checks), nil })
		}
		if err != nil {
			c.logFailure("cannot finish the check of a new snapshot", err)
			_ = syncutil.Sleep(c.ctx, suspicionRetryInterval)
		}
	}
}

// checkPublishedSnapshots asks for a scrub of the damaged objects of the newest listed snapshot among checks.
func (c *coordinator) checkPublishedSnapshots(checks []catalog.PendingCheck, maxNodeCount int) error {
	if err := fault.Inject(PointPendingCheck); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	stored := c.getCatalog()
	store, err := c.openRepository(ctx, stored.Repository)
	if err != nil {
		return err
	}
	for _, check := range slices.Backward(checks) {
		if _, isListed := stored.FindSnapshot(check.ID); isListed {
			return c.checkPublishedSnapshot(ctx, store, check.ID, maxNodeCount)
		}
	}
	return nil
}

func (c *coordinator) checkPublishedSnapshot(ctx context.Context, store *repository.Repository, id string, maxNodeCount int) error {
	manifest, err := store.ReadFailedManifest(ctx, id)
	result := checkResult{err: err}
	if err == nil {
		scope := fullCheckScope
		scope.maxNodeCount, scope.listingCycle = maxNodeCount, c.newBackgroundDutyCycle()
		result = c.inspectCut(ctx, store, manifest, scope)
	}
	if !result.hasDamage() && result.err != nil {
		return result.err
	}
	// The snapshot's chains may have ended since, so the scrub decides which shards need full copies.
	if err := c.handleCutDamage(ctx, store, result.damage, result.err, nil); err != nil && !repository.IsDamage(err) {
		return err
	}
	return c.addSuspectedPaths(ctx, result.failingPaths)
}

// waitForPendingChecks returns the checks that are pending now, when they have ended or after pendingCheckWaitTimeout.
func (c *coordinator) waitForPendingChecks(ctx context.Context) []catalog.PendingCheck {
	ctx, cancel := context.WithTimeout(ctx, pendingCheckWaitTimeout)
	defer cancel()
	checks := c.getHeader().PendingChecks
	_ = c.waitUntil(ctx, func() bool { // The caller's next step reports the end of the term.
		header := c.manager.GetHeader()
		return !slices.ContainsFunc(checks, func(check catalog.PendingCheck) bool { return header.IsCheckPending(check.ID) })
	})
	return checks
}
