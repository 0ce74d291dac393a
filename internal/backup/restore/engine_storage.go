package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage"
)

// engineStorage implements Storage with the engine of a server.
type engineStorage struct{ *Service }

func (s engineStorage) ListGroups() ([]base.GroupID, error) { return s.Engine.ListGroups() }
func (s engineStorage) DropGroup(group base.GroupID) error  { return s.Engine.DropGroup(group) }

func (s engineStorage) GetAppliedIndex(id base.GroupID) (uint64, error) {
	group, err := s.Engine.OpenGroup(id)
	if err != nil {
		return 0, err
	}
	return group.GetApplied().Index, nil
}

func (s engineStorage) ViewGroup(id base.GroupID, read func(storage.Reader) error) error {
	group, err := s.Engine.OpenGroup(id)
	if err != nil {
		return err
	}
	return group.View(read)
}

func (s engineStorage) StartStaging(request StageRequest) Job {
	ctx, cancel := context.WithCancel(context.Background())
	job := &stagingJob{service: s.Service, request: request, cancel: cancel, done: make(chan struct{}), diskBytes: map[base.ShardID]int64{}}
	job.grants.listed, job.grants.received = make(chan struct{}), make(chan struct{})
	go func() {
		defer close(job.done)
		job.err = job.run(ctx)
		job.isCancelled = ctx.Err() != nil
	}()
	return job
}

// Done implements Job.
func (j *stagingJob) Done() <-chan struct{} { return j.done }

// GetStatus implements Job.
func (j *stagingJob) GetStatus() (response StageResponse, err error) {
	select {
	case <-j.done:
		switch {
		case j.isCancelled:
			return response, errors.New("staging was interrupted")
		case j.err != nil:
			response.Failure = j.err.Error()
			response.IsFailurePermanent = errors.Is(j.err, errNoSpace) || base.IsDiskFull(j.err) || errors.Is(j.err, base.ErrCorrupt)
		case j.request.Generation == 0:
			response.DiskBytes, response.UsableBytes = j.diskBytes, engineStorage{j.service}.GetUsableBytes()
		}
		response.IsDone = j.err == nil
	default:
	}
	response.GrantedIDs = j.grants.getListedIDs()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	response.FinishedShards = j.finishedShards
	response.StagingCounts, response.IsWaiting = j.counts, j.activeCount == 0 && j.waitingCount > 0
	response.DamagedPaths = j.damagedPaths
	return response.limitToVersion(j.service.Member.GetTopology().ClusterVersion), nil
}

// Cancel implements Job.
func (j *stagingJob) Cancel() {
	j.cancel()
	j.engineMutex.Lock()
	defer j.engineMutex.Unlock()
	j.checkpoint.close()
}

func (s engineStorage) ExportReplicas(ctx context.Context, request SalvageRequest) ([]byte, error) {
	if err := fault.Inject("restore.member.salvage"); err != nil {
		return nil, err
	}
	if request.SavesLocally {
		return nil, s.saveKeptReplicas(ctx, request)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isKept, timeout := request.Generation < s.Member.GetTopology().Generation, stallTimeout
	if !isKept { // Clients are refused for as long as the export reports progress.
		ctx, timeout = driver.WithResendProgressLimit(ctx, salvageResendTimeout), salvageExportTimeout
	}
	stallTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the export made no progress for %v", timeout)) })
	defer stallTimer.Stop()
	destination, err := repository.Open(ctx, request.Repository, s.Keys.WithoutKeys())
	if err != nil {
		return nil, err
	}
	defer func() { _ = destination.Close() }()
	exportRequest := export.Request{
		Repository: destination, SnapshotID: request.SnapshotID, Node: s.Member.GetID(), Generation: request.Generation,
		Recipients: request.Recipients, OnProgress: func(int) { stallTimer.Reset(timeout) },
	}
	for _, source := range request.Sources {
		exportRequest.Ranges = append(exportRequest.Ranges, export.Range{Shard: source.Shard})
	}
	var results []export.Result
	if isKept {
		results, err = s.exportKeptReplicas(ctx, exportRequest, request.Sources)
	} else {
		results, err = s.exportLiveReplicas(ctx, exportRequest, request.Sources, stallTimer)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	var exported []repository.Shard
	for _, result := range results {
		exported = append(exported, result.Shard)
	}
	return repository.EncodeShards(exported), err
}

// exportLiveReplicas is export.WriteRanges for sources. It first reads those that are no leaders.
func (s engineStorage) exportLiveReplicas(ctx context.Context, request export.Request, sources []ReplicaState, stallTimer *time.Timer) (_ []export.Result, err error) {
	var groups []base.GroupID
	for _, source := range sources {
		groups = append(groups, base.NewGroupID(request.Generation, source.Shard))
	}
	if request.Pin, err = s.Engine.Pin(groups); err != nil {
		for index, source := range sources {
			if pin, err := s.Engine.Pin(groups[index : index+1]); err == nil {
				pin.Close()
			} else if isUnreadable(err) {
				return nil, fmt.Errorf("%w: %w", newUnreadableReplicaError(source), err)
			}
		}
		return nil, err
	}
	defer request.Pin.Close()
	for index, source := range sources {
		if source.IsLeader {
			continue
		}
		if err := findDamage(ctx, request, groups[index]); err != nil {
			return nil, fmt.Errorf("%w: %w", newUnreadableReplicaError(source), err)
		}
	}
	defer func() {
		if isUnreadable(err) {
			err = errors.Join(err, s.haltDamagedSoleReplicas(ctx, request, sources))
		}
	}()
	stallTimer.Reset(stallTimeout) // The search reports no progress.
	if request.IsAborted, err = s.selectAbortedIntents(ctx, request, sources); err != nil {
		return nil, err
	}
	request.OnProgress(0)
	return export.WriteRanges(ctx, request)
}
