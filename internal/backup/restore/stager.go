package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AssignedShard is one shard that a node stages.
type AssignedShard struct {
	ID base.ShardID
	// Source is the node to copy the shard from. It is 0 on the replica that reads the repository.
	Source base.NodeID `json:",omitempty"`
}

// StageRequest lists what one node stages for one operation.
type StageRequest struct {
	OperationID uint64
	// Generation is 0 in a dry run, which reads everything and stores nothing.
	Generation   base.Generation
	Repository   string
	SnapshotID   string
	ManifestHash repository.Hash
	ShardCount   int
	Shards       []AssignedShard
	// IsPaced is set if the cluster has keys, and so clients whose latency matters.
	IsPaced bool
	// Revision is that of the placement from which Shards is taken.
	Revision int `json:",omitempty"`
	// TransactionChecksum is that of the Plan.
	TransactionChecksum *record.Checksum `json:",omitempty"`
	// UsesCheckpoints is that of the Plan. The job then waits for GrantedIDs, the listed ids whose homes are Shards.
	UsesCheckpoints bool    `json:",omitempty"`
	GrantedIDs      *IDList `json:",omitempty"`
	// StatementHash is that of contents.Snapshot.SetStatementHash. VerifiesCheckpoint is set if the shards start with too few
	// replicas to repair one. Both need base.FeatureRestoreChecks.
	StatementHash      repository.Hash `json:",omitzero"`
	VerifiesCheckpoint bool            `json:",omitempty"`
	// CacheNodes are the nodes of packcache.NewClient. It is empty for a job without that cache, and needs base.FeaturePackCache.
	CacheNodes []base.NodeID `json:",omitempty"`
}

// StagingCounts measures what a node has staged. KeyCount and UncountedShardCount cover only the shards without a Source.
type StagingCounts struct {
	SlotCount, ByteCount, KeyCount              int64
	ReadBytes, ClonedCount, UncountedShardCount int64 `json:",omitempty"`
}

// StageResponse is the progress of a Job.
type StageResponse struct {
	StagingCounts
	IsDone bool
	// FinishedShards lists the staged shards that have no Source.
	FinishedShards []base.ShardID `json:",omitempty"`
	// GrantedIDs lists the ids for which the shards without a Source have a grant. It is nil until they are known.
	GrantedIDs *IDList `json:",omitempty"`
	// IsWaiting is set while the job only waits for its sources.
	IsWaiting bool `json:",omitempty"`
	// DamagedPaths lists the objects of the repository whose damage the job has worked around. It only grows, and
	// needs base.FeatureRestoreChecks.
	DamagedPaths []string `json:",omitempty"`
	// Failure is final for the operation. If it is permanent, the staged shards are not worth keeping.
	Failure            string `json:",omitempty"`
	IsFailurePermanent bool   `json:",omitempty"`
	// A finished dry run estimates the size of each shard that it has read, and the space for new ones.
	DiskBytes   map[base.ShardID]int64 `json:",omitempty"`
	UsableBytes int64                  `json:",omitempty"`
}

// limitToVersion returns r without the fields that every job fills, and that a coordinator at version may reject.
func (r StageResponse) limitToVersion(version base.ClusterVersion) StageResponse {
	if !version.Supports(base.FeatureCheckpoints) {
		r.ReadBytes = 0
	}
	if !version.Supports(base.FeatureRestoreChecks) {
		r.DamagedPaths = nil
	}
	return r
}

// stager runs at most one Job on its node.
type stager struct {
	Environment

	mutex sync.Mutex
	// job stages shards, which revision of the operation operationID assigns to this node.
	job         Job
	shards      []AssignedShard
	revision    int
	operationID uint64
	isStopped   bool
	// verifiesCheckpoint is that of the job's request.
	verifiesCheckpoint bool
}

// HandleStage starts staging unless it has started, and reports its progress. It returns when
// staging ends, and after at most waitDuration.
func (c *Core) HandleStage(ctx context.Context, request StageRequest) (StageResponse, error) {
	job, err := c.stager.startJob(request)
	if err != nil {
		return StageResponse{}, err
	}
	waitAtMost(ctx, c, waitDuration, job.Done(), job.ExchangeGrants(request))
	return job.GetStatus()
}

func (s *stager) startJob(request StageRequest) (Job, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	published, err := readNotice(s.Member.GetTopology())
	switch {
	case err != nil:
		return nil, err
	case s.isStopped:
		return nil, errors.New("the node is stopping")
	case request.OperationID <= published.EndedID || request.OperationID < s.operationID:
		return nil, fmt.Errorf("restore %d has ended", request.OperationID)
	case request.OperationID == s.operationID && request.Revision < s.revision:
		return nil, fmt.Errorf("the placement of restore %d has revision %d, expected at least %d", request.OperationID, request.Revision, s.revision)
	case s.job == nil || request.OperationID != s.operationID || !slices.Equal(request.Shards, s.shards) || request.VerifiesCheckpoint != s.verifiesCheckpoint:
		s.cancelJob()
		s.job = s.Storage.StartStaging(request)
	}
	s.operationID, s.revision, s.shards, s.verifiesCheckpoint = request.OperationID, request.Revision, request.Shards, request.VerifiesCheckpoint
	return s.job, nil
}

// cancelJob needs s.mutex.
func (s *stager) cancelJob() {
	if s.job != nil {
		s.job.Cancel()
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
	if s.operationID <= published.EndedID {
		s.cancelJob()
	}
	s.mutex.Unlock()
	if published.AbandonedGeneration <= current.Generation {
		return nil
	}
	groups, err := s.Storage.ListGroups()
	groups = slices.DeleteFunc(groups, func(group base.GroupID) bool {
		return group.Generation() <= current.Generation || group.Generation() > published.AbandonedGeneration
	})
	if err != nil || len(groups) == 0 {
		return err
	}
	for _, group := range groups {
		if err := s.Storage.DropGroup(group); err != nil {
			return err
		}
	}
	s.Logger.Info("erased the staged shards of a failed restore", "shard_count", len(groups))
	return nil
}
