package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// maxMergeBytes bounds the work that the failure of one merge wastes.
	maxMergeBytes = 1 << 30
	// A merge that cuts wait for has up to maxWorkerCount workers, each with coresPerWorker and
	// workerMemoryBytes of buffers. More workers per core delay writes (journal/first-copy.md).
	coresPerWorker    = 4
	maxWorkerCount    = 4
	workerMemoryBytes = 32 << 20
	// unpacedWorkerFactor multiplies the workers on a node without clients, whose cores and memory are unused.
	unpacedWorkerFactor = 4
	// A node answers a poll when its merge ends, or after mergePollDuration.
	mergePollDuration = time.Second
	mergeCallTimeout  = 3 * time.Second
	// floorInterval is how often a node asks which of its changes the next merges need.
	floorInterval = 30 * time.Second
	// firstFloorInterval applies until a node has its first answer, because floors are not stored.
	firstFloorInterval = time.Second
)

var (
	startMergeMethod = transport.Method[catalog.Merge, admin.Empty]{Name: "snapshot.merge.start"}
	pollMergeMethod  = transport.Method[string, mergeStatus]{Name: "snapshot.merge.poll"}
	floorsMethod     = transport.Method[[]base.GroupID, []uint64]{Name: "snapshot.floors"}

	errUnknownMerge = base.NewError("snapshot.unknown_merge", "the node has restarted, or the lease of the merge has ended")
	errStalledMerge = fmt.Errorf("the merge made no progress for %v", barrier.StallTimeout)
)

type mergeStatus struct {
	ProcessedBytes int64
	IsFinished     bool
	Results        []export.Result
	Failure        string
}

// runningMerge is a catalog.Merge on its node. It ends unless the coordinator keeps polling it.
type runningMerge struct {
	lease          *time.Timer
	processedBytes atomic.Int64
	// isStalled is set after barrier.StallTimeout without progress. A blocked system call can keep the merge from ending.
	isStalled atomic.Bool
	// done is closed when results and err are set.
	done    chan struct{}
	results []export.Result
	err     error
}

func (s *Service) startMerge(_ context.Context, action catalog.Merge) (admin.Empty, error) {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	if s.ctx.Err() != nil || s.merges[action.ID] != nil {
		return admin.Empty{}, s.ctx.Err()
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	merge := &runningMerge{done: make(chan struct{}), lease: time.AfterFunc(barrier.ExportLease, func() {
		cancel(errUnknownMerge)
		s.mergeMutex.Lock()
		defer s.mergeMutex.Unlock()
		delete(s.merges, action.ID)
	})}
	s.merges[action.ID] = merge
	s.routines.Go(func() {
		defer close(merge.done)
		defer window.BeginExport()()
		stallTimer := time.AfterFunc(barrier.StallTimeout, func() {
			merge.isStalled.Store(true)
			cancel(errStalledMerge)
		})
		defer stallTimer.Stop()
		request := export.Request{Generation: action.Generation, Ranges: action.Ranges, MaxBytes: maxMergeBytes, Priority: pace.PriorityBulk, OnProgress: func(byteCount int) {
			stallTimer.Reset(barrier.StallTimeout)
			merge.processedBytes.Add(int64(byteCount))
		}}
		if action.IsUrgent {
			request.WorkerCount = min(runtime.GOMAXPROCS(0)/coresPerWorker, int(s.config.Memory.GetLimitBytes()/workerMemoryBytes), maxWorkerCount)
		}
		if action.IsUnpaced {
			request.WorkerCount = min(runtime.GOMAXPROCS(0), unpacedWorkerFactor*max(request.WorkerCount, 1))
		}
		merge.results, merge.err = s.upload(ctx, action.UploadPlan, request, action.IsUrgent)
		merge.err = errors.Join(merge.err, fault.Inject(PointMemberMerge))
	})
	return admin.Empty{}, nil
}

func (s *Service) pollMerge(_ context.Context, id string) (mergeStatus, error) {
	s.mergeMutex.Lock()
	merge := s.merges[id]
	s.mergeMutex.Unlock()
	if merge == nil {
		return mergeStatus{}, errUnknownMerge
	}
	merge.lease.Reset(barrier.ExportLease)
	var status mergeStatus
	select {
	case <-merge.done:
		status.IsFinished, status.Results = true, merge.results
		if merge.err != nil {
			status.Failure = merge.err.Error()
		}
	case <-time.After(mergePollDuration):
		if merge.isStalled.Load() {
			status.Failure = errStalledMerge.Error()
		}
	}
	status.ProcessedBytes = merge.processedBytes.Load()
	return status, nil
}

// runMerge starts a merge on its node, and polls it for as long as the manager needs it.
func (c *coordinator) runMerge(action catalog.Merge) ([]export.Result, error) {
	if _, err := callNode(c.ctx, c.Service, startMergeMethod, action.Node, action); err != nil {
		return nil, err
	}
	for responseTime := time.Now(); ; {
		status, err := callNode(c.ctx, c.Service, pollMergeMethod, action.Node, action.ID)
		if err != nil {
			if errors.Is(err, errUnknownMerge) || time.Since(responseTime) > mergeCallTimeout+mergePollDuration || syncutil.Sleep(c.ctx, createRetryInterval) != nil {
				return nil, err
			}
			continue
		}
		responseTime = time.Now()
		c.mutex.Lock()
		isNeeded := c.manager.OnMergeProgress(action.ID, status.ProcessedBytes)
		c.mutex.Unlock()
		switch {
		case status.Failure != "":
			return nil, fmt.Errorf("node %d: %s", action.Node, status.Failure)
		case !isNeeded:
			return nil, nil
		case status.IsFinished:
			return status.Results, c.checkMergedPacks(action, status.Results)
		}
	}
}

// checkMergedPacks returns an error unless the coordinator sees the packs of results. The cut that adopts
// the merge has no time to check them all.
func (c *coordinator) checkMergedPacks(action catalog.Merge, results []export.Result) error {
	ctx, cancel := context.WithTimeout(c.ctx, barrier.StallTimeout)
	defer cancel()
	store, err := c.openRepository(ctx, action.Repository)
	if err != nil {
		return err
	}
	var shards []repository.Shard
	for _, result := range results {
		shards = append(shards, result.Shard)
	}
	missing, err := repository.NewPackChecker(store).FindMissingPacks(ctx, repository.ListPacks(shards))
	if len(missing) > 0 {
		return &repository.MissingPacksError{Packs: missing}
	}
	return err
}

// callNode calls method with mergeCallTimeout.
func callNode[Request, Response any](ctx context.Context, s *Service, method transport.Method[Request, Response], node base.NodeID, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, mergeCallTimeout)
	defer cancel()
	return method.Call(ctx, s.config.Transport, node, request)
}

// followChangeFloors makes every replica of this node retain the changes that are not merged yet, so
// that any of them can take over. The engine's own retention covers a missed update.
func (s *Service) followChangeFloors() {
	for interval := firstFloorInterval; syncutil.Sleep(s.ctx, interval/2+rand.N(interval)) == nil; {
		var groups []base.GroupID
		for _, replica := range s.config.Host.ListReplicas() {
			groups = append(groups, replica.Group)
		}
		if len(groups) == 0 {
			continue
		}
		coordinatorID, _ := s.config.Member.GetTopology().GetCoordinator()
		floors, err := callNode(s.ctx, s, floorsMethod, coordinatorID, groups)
		if err != nil || len(floors) != len(groups) {
			continue
		}
		interval = floorInterval
		for index, group := range groups {
			if floors[index] == 0 {
				s.config.Engine.ClearChangeFloor(group)
			} else {
				s.config.Engine.SetChangeFloor(group, floors[index])
			}
		}
	}
}

func (s *Service) listChangeFloors(ctx context.Context, groups []base.GroupID) ([]uint64, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) ([]uint64, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		floors := make([]uint64, len(groups))
		for index, group := range groups {
			floors[index] = c.manager.GetChangeFloor(group)
		}
		return floors, nil
	})
}
