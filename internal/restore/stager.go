package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/contents"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/topology"
	"github.com/lirawell/stillpoint/internal/transport"
)

// stageMethod starts staging on a node unless it has started, and reports its progress. It returns
// when staging ends, and after at most waitDuration.
var stageMethod = transport.Method[stageRequest, stageResponse]{Name: "restore.stage"}

type assignedShard struct {
	ID base.ShardID
	// CountsKeys is set on one replica of each shard.
	CountsKeys bool `json:",omitempty"`
}

type stageRequest struct {
	OperationID uint64
	// Generation is 0 in a dry run, which reads everything and stores nothing.
	Generation   base.Generation
	Repository   string
	SnapshotID   string
	ManifestHash repository.Hash
	ShardCount   int
	Shards       []assignedShard
}

type stageResponse struct {
	IsDone bool
	// Failure is final for the operation.
	Failure                        string
	SlotCount, ByteCount, KeyCount int64
}

// stager runs at most one stagingJob on its node.
type stager struct {
	service *Service

	mutex     sync.Mutex
	job       *stagingJob
	isStopped bool
}

func (s *stager) handleStage(ctx context.Context, from base.NodeID, request stageRequest) (stageResponse, error) {
	if from == 0 {
		return stageResponse{}, errNotMember
	}
	job, err := s.startJob(request)
	if err != nil {
		return stageResponse{}, err
	}
	var response stageResponse
	select {
	case <-job.done:
		if job.isCancelled {
			return response, errors.New("staging was interrupted")
		}
		if response.IsDone = job.err == nil; !response.IsDone {
			response.Failure = job.err.Error()
		}
	case <-time.After(waitDuration):
	case <-ctx.Done():
	}
	response.SlotCount, response.ByteCount, response.KeyCount = job.slotCount.Load(), job.byteCount.Load(), job.keyCount.Load()
	return response, nil
}

func (s *stager) startJob(request stageRequest) (*stagingJob, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	published, err := readNotice(s.service.Member.GetTopology())
	switch {
	case err != nil:
		return nil, err
	case s.isStopped:
		return nil, errors.New("the node is stopping")
	case request.OperationID <= published.EndedID || (s.job != nil && request.OperationID < s.job.request.OperationID):
		return nil, fmt.Errorf("restore %d has ended", request.OperationID)
	case s.job != nil && request.OperationID == s.job.request.OperationID:
		return s.job, nil
	}
	s.cancelJob()
	ctx, cancel := context.WithCancel(context.Background())
	job := &stagingJob{service: s.service, request: request, cancel: cancel, done: make(chan struct{})}
	s.job = job
	go func() {
		defer close(job.done)
		job.err = job.run(ctx)
		job.isCancelled = ctx.Err() != nil
	}()
	return job, nil
}

// cancelJob needs s.mutex. Afterwards the job never touches the engine again, although it may
// still be blocked in the repository.
func (s *stager) cancelJob() {
	if s.job != nil {
		s.job.cancel()
		s.job.engineMutex.Lock()
		defer s.job.engineMutex.Unlock()
		s.job = nil
	}
}

func (s *stager) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.cancelJob()
}

// eraseAbandoned ends the job of an ended operation, and drops the groups that will never go live.
// Package cluster drops unused groups of the current generation and below.
func (s *stager) eraseAbandoned(current *topology.Topology, published notice) error {
	s.mutex.Lock()
	if s.job != nil && s.job.request.OperationID <= published.EndedID {
		s.cancelJob()
	}
	s.mutex.Unlock()
	if published.AbandonedGeneration <= current.Generation {
		return nil
	}
	groups, err := s.service.Engine.ListGroups()
	groups = slices.DeleteFunc(groups, func(group base.GroupID) bool {
		return group.Generation() <= current.Generation || group.Generation() > published.AbandonedGeneration
	})
	if err != nil || len(groups) == 0 {
		return err
	}
	for _, group := range groups {
		if err := s.service.Engine.DropGroup(group); err != nil {
			return err
		}
	}
	s.service.Logger.Info("erased the staged shards of a failed restore", "shard_count", len(groups))
	return nil
}

// openSnapshot opens a snapshot with this node's keys. The caller closes the repository. Unless
// expectedHash is zero the manifest must have it, so all replicas stage the same contents.
func (s *Service) openSnapshot(ctx context.Context, location, id string, expectedHash repository.Hash) (*repository.Repository, *contents.Snapshot, error) {
	source, err := repository.Open(ctx, location, s.Keys)
	if err != nil {
		return nil, nil, err
	}
	snapshot, err := contents.Open(ctx, source, id)
	if err == nil && expectedHash != (repository.Hash{}) && snapshot.Manifest.GetLink().Hash != expectedHash {
		err = fmt.Errorf("the manifest of snapshot %s does not have the expected hash", snapshot.Manifest.ID)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read repository %s: %w", location, err), source.Close())
	}
	return source, snapshot, nil
}
