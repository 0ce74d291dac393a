package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A node that lacks space may hold data that its peers have deleted. So it may stage the state of one replica at a time
// in the disk's reserve, and installs that state if it frees space or the group has no quorum without it.
const (
	// Together, the states leave 1/keptReserveDivisor of the reserve free, or of the space that they found if that is less.
	// A single state leaves that part of the reserve, or half of the available space.
	keptReserveDivisor = 4
	// If all states that quorums await fit together, they leave only 1/backlogReserveDivisor of the reserve, and at most
	// maxBacklogMarginBytes. Otherwise filling the disk would keep deletions from freeing it, and complete only some quorums.
	backlogReserveDivisor, maxBacklogMarginBytes = 64, 256 << 10
	// After a state was discarded, the group waits for retryDelayFactor times the duration of that attempt.
	retryDelayFactor = 4
	maxRetryDelay    = 5 * time.Minute
	// shortageTimeout is how long LacksSpace is true after a transfer has lacked space.
	shortageTimeout = time.Minute
)

// LacksSpace reports whether a recent transfer could not stay out of the disk's reserve.
func (s *Service) LacksSpace() bool {
	shortageTime := s.shortageTime.Load()
	return shortageTime != nil && time.Since(*shortageTime) < shortageTimeout
}

// mayUseReserve notes that a transfer of group lacks space, and reports whether it may go on.
func (s *Service) mayUseReserve(group base.GroupID) bool {
	if !s.LacksSpace() {
		s.growthBytes.Store(0)
	}
	s.shortageTime.Store(new(time.Now()))
	retryTime, isDelayed := s.retryTimes.Load(group)
	return s.Engine.EstimateGroupBytes(group) > 0 && (!isDelayed || time.Now().After(retryTime.(time.Time)))
}

// fitEstimate returns size, or that of a complete state without its retained changes if the disk cannot hold both. Those
// only save backup a full copy, so they give way to the replica like any change log.
func (s *Service) fitEstimate(ctx context.Context, request Request, size estimate) (fitted estimate, omitsChanges bool) {
	space := s.Engine.GetDiskSpace()
	if size.Selection.AfterIndex != 0 || space.TotalBytes == 0 || size.ByteCount <= space.GetUsableBytes(storage.UseLiveData)+space.CheckpointBytes {
		return size, false
	}
	stateBytes, err := stateBytesMethod.Call(ctx, s.Transport, request.From, request.Group)
	if err != nil || stateBytes >= size.ByteCount {
		return size, false
	}
	return estimate{size.Selection, stateBytes}, true
}

// admitState waits for disk space for the state that request began to ask for at startTime. The caller calls
// release once it has installed or discarded the state.
func (s *Service) admitState(ctx context.Context, request Request, size estimate, startTime time.Time) (guard *spaceGuard, release func(), err error) {
	guard = &spaceGuard{service: s, request: request, isPartial: size.Selection.AfterIndex != 0}
	// The system group is small, and is needed to move replicas off a full disk.
	if request.Group == base.SystemGroup {
		return guard, func() {}, nil
	}
	guard.shortage = ErrUnusable
	if !s.Engine.IsNearlyFull() {
		guard.shortage = s.Engine.GetDiskBudget().ReserveBytes(ctx, size.ByteCount)
		if !errors.Is(guard.shortage, storage.ErrNoSpace) {
			return guard, func() { s.Engine.GetDiskBudget().ReleaseBytes(size.ByteCount) }, guard.shortage
		}
	}
	if !s.mayUseReserve(request.Group) {
		return nil, nil, guard.shortage
	}
	if err := s.reserveUsers.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	space := s.Engine.FreeCheckpointSpace(0)
	availableBytes := space.GetUsableBytes(storage.UseEssential)
	guard.growthLimitBytes = availableBytes - min(space.ReserveBytes, availableBytes+s.growthBytes.Load())/keptReserveDivisor
	guard.limitBytes = max(space.GetUsableBytes(storage.UseRepair), availableBytes/2)
	if request.IsNeededForQuorum {
		fittingBytes := availableBytes - min(space.ReserveBytes/backlogReserveDivisor, maxBacklogMarginBytes) - s.backlog.sumOtherBytes(request.Group)
		guard.growthLimitBytes, guard.limitBytes = max(guard.growthLimitBytes, fittingBytes), max(guard.limitBytes, fittingBytes)
	}
	return guard, func() {
		s.retryTimes.Delete(request.Group)
		if !guard.isAccepted {
			s.retryTimes.Store(request.Group, time.Now().Add(min(retryDelayFactor*time.Since(startTime), maxRetryDelay)))
		}
		s.reserveUsers.Release(1)
	}, nil
}

// spaceGuard keeps one staged state within the space that it was admitted to.
type spaceGuard struct {
	service   *Service
	request   Request
	isPartial bool
	// omitsChanges is the result of fitEstimate.
	omitsChanges bool
	// shortage is nil unless the state is staged in the reserve, where it may take limitBytes, and at most
	// growthLimitBytes if it frees no space.
	shortage                     error
	limitBytes, growthLimitBytes int64
	// addedBytes is the size of the staged changes less that of the records which they replace.
	addedBytes int64
	isAccepted bool
}

// guardRecords returns add, with an error once loader has taken too much, because of a low estimate or other writers.
func (g *spaceGuard) guardRecords(loader *storage.Loader, add func(base.Record) error) func(base.Record) error {
	return func(record base.Record) error {
		switch {
		case g.shortage == nil:
			if g.service.Engine.IsNearlyFull() && g.request.Group != base.SystemGroup {
				g.service.shortageTime.Store(new(time.Now()))
				return fmt.Errorf("%w: it became nearly full", storage.ErrNoSpace)
			}
		case loader.EstimateStoredBytes() > g.limitBytes:
			return g.shortage
		case g.isPartial:
			if err := g.measureChange(record); err != nil {
				return err
			}
		}
		return add(record)
	}
}

func (g *spaceGuard) measureChange(record base.Record) error {
	group := g.service.FindGroup(g.request.Group)
	if group == nil {
		return storage.ErrNoGroup
	}
	if !record.IsTombstone {
		g.addedBytes += int64(len(record.Key) + len(record.Value))
	}
	return group.View(func(reader storage.Reader) error {
		value, isFound, err := reader.Get(record.Key)
		if isFound {
			g.addedBytes -= int64(len(record.Key) + len(value))
		}
		return err
	})
}

// acceptState returns an error if the finished loader must be discarded.
func (g *spaceGuard) acceptState(loader *storage.Loader) error {
	if !g.isPartial {
		g.addedBytes = loader.EstimateStoredBytes() - g.service.Engine.EstimateGroupBytes(g.request.Group)
	}
	if g.addedBytes >= 0 && (!g.request.IsNeededForQuorum || loader.EstimateStoredBytes() > g.growthLimitBytes) {
		return g.shortage
	}
	if g.addedBytes >= 0 && g.shortage != nil {
		g.service.growthBytes.Add(loader.EstimateStoredBytes())
	}
	g.isAccepted = true
	g.service.backlog.removeState(g.request.Group)
	return nil
}
