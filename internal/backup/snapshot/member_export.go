package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// A member with minStaggeredBytes of full copies starts at a random time within staggerPerNode times the node count,
	// at most maxStagger, so that neither the replicas of a shard nor the repository see a burst (journal/fast-commit.md).
	minStaggeredBytes = 8 << 20
	staggerPerNode    = 40 * time.Millisecond
	maxStagger        = time.Second
	// maxUncoordinatedDelay spreads the pins of the nobarrier build.
	maxUncoordinatedDelay = 300 * time.Millisecond
	// diskFullGracePeriod lets a short export finish on a disk that was nearly full when it began.
	diskFullGracePeriod = 10 * time.Second
	diskCheckInterval   = 250 * time.Millisecond
)

var errDiskFull = errors.New("the disk is filling up, and the export keeps space from being freed")

func (m *member) StartExport(action barrier.Export) {
	ctx, cancel := context.WithCancel(m.ctx)
	pin, clocks, dueKeys := m.takeExportPin(action), m.clocks, m.dueKeys
	m.cancelExport = cancel
	m.routines.Go(func() {
		err := m.runExport(ctx, action, pin, clocks, dueKeys)
		pin.Close()
		cause := barrier.CauseRepository
		if errors.Is(err, errDiskFull) || errors.Is(err, storage.ErrUnreadable) || m.config.Engine.Err() != nil {
			cause = barrier.CauseStorage
		} else if errors.Is(err, multiraft.ErrNotLeader) {
			cause = barrier.CauseLeadershipChanged
		} else if errors.Is(err, kv.ErrClockBehind) {
			cause = barrier.CauseSlowMember
		} else if err != nil {
			err = fmt.Errorf("export to the repository: %w", err)
		}
		m.handle(func(now time.Duration) []barrier.Action {
			return m.node.OnExportFinished(now, action.Attempt, cause, err)
		})
	})
}

func (m *member) runExport(ctx context.Context, action barrier.Export, pin *storage.Pin, clocks kv.CutClocks, dueKeys *kv.DueKeyListing) (err error) {
	defer window.BeginExport()()
	var plan catalog.UploadPlan
	if err := json.Unmarshal(action.Plan, &plan); err != nil {
		return fmt.Errorf("decode the export plan: %w", err)
	}
	termEnds := map[base.GroupID][]base.TermEnd{}
	for _, group := range barrier.ListGroups(action.Generation, action.Leaderships) {
		termEnds[group] = m.config.Host.ListTermEnds(group) // The replica can move away during the upload.
	}
	stagger := computeStagger(m.estimateFullCopyBytes(action, pin), len(m.config.Member.GetTopology().Nodes))
	if m.config.Store.AreFenced(barrier.ListGroups(action.Generation, action.Leaderships)) {
		stagger, plan.IsUnpaced = 0, true // Clients are refused until this export has ended.
	}
	if err := syncutil.Sleep(ctx, rand.N(stagger+1)); err != nil {
		return err
	}
	if !isBarrierEnabled {
		time.Sleep(rand.N(maxUncoordinatedDelay))
		pin, err = m.config.Engine.Pin(barrier.ListGroups(action.Generation, action.Leaderships))
		if err != nil {
			return err
		}
		defer pin.Close()
	}
	ranges, pieces, totalBytes := m.selectRanges(action, pin, plan.MaxBytes)
	var processedBytes atomic.Int64
	report := func(pieces []barrier.Piece) {
		m.handle(func(now time.Duration) []barrier.Action {
			return m.node.OnExportProgress(now, action.Attempt, barrier.Progress{ProcessedBytes: processedBytes.Load(), TotalBytes: totalBytes}, pieces)
		})
	}
	if err := injectFault(action.Attempt.IsRecoveryPoint, PointMemberExport); err != nil {
		return err
	}
	request := export.Request{Pin: pin, Generation: action.Generation, Priority: pace.PriorityChanges, Ranges: ranges, GetDueKeys: dueKeys.WaitForRecord}
	request.OnProgress = func(byteCount int) {
		processedBytes.Add(int64(byteCount))
		report(nil)
	}
	results, err := m.upload(ctx, plan, request, true)
	if err != nil {
		return err
	}
	for _, result := range results {
		group := base.NewGroupID(action.Generation, result.ID)
		result.ClockMillis, err = clocks.WaitForTime(ctx, group)
		if err != nil {
			return err
		}
		pieces = append(pieces, barrier.Piece{Shard: result.ID, Term: result.Term, Descriptor: plan.EncodeExport(result, termEnds[group])})
	}
	report(pieces)
	return injectFault(action.Attempt.IsRecoveryPoint, PointMemberPack)
}

// needsState reports whether the changes in pin cannot extend the shard's chain.
func needsState(pin *storage.Pin, generation base.Generation, leadership barrier.Leadership) bool {
	startIndex, err := pin.GetChangeLogStart(base.NewGroupID(generation, leadership.Shard))
	return leadership.AfterIndex == 0 || err != nil || leadership.AfterIndex < startIndex
}

// computeStagger returns the longest delay of an export that includes fullCopyBytes of full copies.
func computeStagger(fullCopyBytes int64, nodeCount int) time.Duration {
	if fullCopyBytes < minStaggeredBytes {
		return 0
	}
	return min(staggerPerNode*time.Duration(nodeCount), maxStagger)
}

func (m *member) estimateFullCopyBytes(action barrier.Export, pin *storage.Pin) (byteCount int64) {
	for _, leadership := range action.Leaderships {
		if needsState(pin, action.Generation, leadership) {
			byteCount += m.config.Engine.EstimateGroupBytes(base.NewGroupID(action.Generation, leadership.Shard))
		}
	}
	return byteCount
}

// selectRanges returns the shards that fit in maxBytes, unless that is 0, and defers the others.
func (m *member) selectRanges(action barrier.Export, pin *storage.Pin, maxBytes int64) (ranges []export.Range, deferred []barrier.Piece, totalBytes int64) {
	sizes := make([]int64, len(action.Leaderships))
	for index, leadership := range action.Leaderships {
		if group := base.NewGroupID(action.Generation, leadership.Shard); needsState(pin, action.Generation, leadership) {
			sizes[index] = max(m.config.Engine.EstimateGroupBytes(group), 1) // The estimate can be 0 just after a flush.
		} else {
			sizes[index] = pin.EstimateChangeBytes(group, leadership.AfterIndex)
		}
		totalBytes += sizes[index]
	}
	// One deferred shard fails the attempt, so anything that this member uploaded would be wasted.
	isDeferred := maxBytes > 0 && (totalBytes > maxBytes || injectFault(action.Attempt.IsRecoveryPoint, PointMemberDefer) != nil)
	for index, leadership := range action.Leaderships {
		if isDeferred && sizes[index] > 0 {
			deferred = append(deferred, barrier.Piece{Shard: leadership.Shard, Term: leadership.Term, DeferredBytes: sizes[index]})
		} else {
			// A shard that was rolled back to before its chain's end reports only its position.
			applied, _ := pin.GetApplied(base.NewGroupID(action.Generation, leadership.Shard)) // PinShards has pinned it.
			ranges = append(ranges, export.Range{Shard: leadership.Shard, AfterIndex: min(leadership.AfterIndex, applied.Index)})
		}
	}
	return ranges, deferred, totalBytes
}

// upload completes request from plan and this node's configuration, and runs it. isAwaited is set if the next cut waits for it.
func (s *Service) upload(ctx context.Context, plan catalog.UploadPlan, request export.Request, isAwaited bool) (results []export.Result, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request.Repository, err = s.openRepository(ctx, plan.Repository)
	if err != nil {
		return nil, err
	}
	request.SnapshotID, request.Recipients = plan.ID, plan.Recipients
	request.Node, request.Engine, request.Pacer = s.member.id, s.config.Engine, s.config.Pacer
	if plan.IsUnpaced {
		request.Pacer = nil
	}
	request.CheckRepository = func(ctx context.Context) error {
		err := request.Repository.CheckCluster(ctx, plan.Series)
		if errors.Is(err, repository.ErrSequenceMissing) {
			return fmt.Errorf("every node must reach the same repository: %w", err)
		}
		return err
	}
	go watchDiskSpace(ctx, s.config.Engine.GetDiskSpace, cancel)
	var plannedGroups []base.GroupID
	for _, planned := range request.Ranges {
		plannedGroups = append(plannedGroups, base.NewGroupID(request.Generation, planned.Shard))
	}
	if isAwaited && s.config.Store.AreFenced(plannedGroups) { // Clients are refused for as long as the upload reports progress.
		ctx = driver.WithResendProgressLimit(ctx, safetyProgressTimeout-barrier.StallTimeout)
	}
	results, err = export.WriteRanges(repository.RequireCluster(ctx, plan.Series), request)
	if err == nil { // Also behind a fence, because later cuts build on this upload if the restore fails.
		if err = s.readBackPieces(ctx, request, results); err != nil {
			results = nil
		}
	}
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	for _, result := range results {
		if result.AfterIndex == 0 { // A chain starts here, before followChangeFloors can know of it.
			s.config.Engine.InitializeChangeFloor(base.NewGroupID(request.Generation, result.ID), result.AppliedIndex)
		}
	}
	return results, err
}

// watchDiskSpace cancels an upload during which half of the spare disk space has been used, so that
// a slow repository never stops writes.
func watchDiskSpace(ctx context.Context, getSpace func() storage.DiskSpace, cancel context.CancelCauseFunc) {
	getSpareBytes := func() int64 {
		space := getSpace()
		return space.GetUsableBytes(storage.UseLiveData) + space.CheckpointBytes
	}
	startTime, initialBytes := time.Now(), getSpareBytes()
	for syncutil.Sleep(ctx, diskCheckInterval) == nil {
		spareBytes := getSpareBytes()
		if initialBytes > 0 && spareBytes < initialBytes/2 || spareBytes < min(initialBytes, 0) && time.Since(startTime) > diskFullGracePeriod {
			cancel(errDiskFull)
		}
	}
}
