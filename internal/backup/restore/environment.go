package restore

import (
	"context"
	"log/slog"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// Environment is all that a Core uses. Service connects it to a server, and package simulator to a
// simulated node. So that a simulation is deterministic, a Core starts goroutines, blocks and reads
// the time only through it, and holds no sync.Mutex across a call that can block.
type Environment struct {
	Scheduler
	Member       Member
	Host         Host
	Store        Store
	Storage      Storage
	Peers        Peers
	Repositories Repositories
	Snapshots    Snapshots
	// Sources and GroupClock are nil in a simulation.
	Sources    Sources
	GroupClock GroupClock
	Logger     *slog.Logger
}

// Scheduler provides goroutines and time.
type Scheduler interface {
	Go(task func())
	// Wait returns nil after one receive from any of signals, or an error once ctx has ended.
	Wait(ctx context.Context, signals ...<-chan struct{}) error
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// GetElapsed reads a monotonic clock.
	GetElapsed() time.Duration
	GetWallTime() time.Time
}

// Member is the part of *cluster.Member that a Core uses.
type Member interface {
	GetID() base.NodeID
	GetTopology() *topology.Topology
	Changes() <-chan struct{}
}

// Term is the part of *cluster.Coordinator that a Core uses.
type Term interface {
	Context() context.Context
	GetTerm() uint64
	GetTopology() *topology.Topology
	Get(key string) (document system.Document, isFound bool, err error)
	Update(update system.Update) error
	Confirm() error
	FenceAbsentNodes(ctx context.Context, lostNodes []base.NodeID, ignoresRepository bool) error
}

// Host is the part of *multiraft.Host that a Core uses.
type Host interface {
	ListReplicas() []multiraft.ReplicaStatus
	Changes() <-chan struct{}
	ConfirmTerm(group base.GroupID, term uint64) error
	GetLastIndex(group base.GroupID) uint64
}

// GroupClock is the part of *multiraft.Host that reads the time on which the voters of a group agree.
type GroupClock interface {
	GetTimeMillis(group base.GroupID) (millis int64, isKnown bool)
	GetMaxTimeLagMillis(group base.GroupID) int64
}

// Store is the part of *kv.Service that a Core uses.
type Store interface {
	Execute(group base.GroupID, command []byte) (kv.Result, error)
	View(group base.GroupID, read func(storage.Reader) error) (term uint64, err error)
}

// Snapshots is the part of *snapshot.Service that a Core uses.
type Snapshots interface {
	CreatePoint(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error)
	RecordRestore(ctx context.Context, restore snapshot.RestoreRecord) (warning string, err error)
	SetStagedRestore(ctx context.Context, restore snapshot.StagedRestore) error
	UploadStagedShards(ctx context.Context, generation base.Generation, node base.NodeID, shards []base.ShardID) (isDone bool, err error)
	WaitForParents(ctx context.Context) error
	VerifyLatestCut(ctx context.Context) error
	VerifySafetySnapshot(ctx context.Context, id string, progressTimeout time.Duration) error
	VerifySalvage(ctx context.Context, location, id string, progressTimeout time.Duration) error
	CheckUploads(ctx context.Context) error
	ReserveBarrier(ctx context.Context) error
	CreateSafetySnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error)
	Hold(ctx context.Context, id, reason string) error
	ReleaseHold(ctx context.Context, id, reason string) error
	ReportReadFailure(ctx context.Context, readErr error)
	AdoptRecipients(ctx context.Context, recipients []string) error
	CheckProtection(ctx context.Context, isEncrypted bool) error
	IsOwnCut(ctx context.Context, location string, manifest repository.Manifest) (bool, error)
	CheckRestoreSource(ctx context.Context, location, id string, cutTime time.Time) error
	ReadStatementHash(ctx context.Context, cut repository.Manifest) (repository.Hash, error)
	GetStatus(ctx context.Context) (snapshot.Status, error)
	GetSettings(ctx context.Context) (catalog.Settings, error)
}

// Storage is the node's engine.
type Storage interface {
	ListGroups() ([]base.GroupID, error)
	DropGroup(group base.GroupID) error
	// GetUsableBytes returns the space that staging may fill, or 0 if that is unknown.
	GetUsableBytes() int64
	GetAppliedIndex(group base.GroupID) (uint64, error)
	// ViewGroup reads the applied state of the local replica, even if it is fenced.
	ViewGroup(group base.GroupID, read func(storage.Reader) error) error
	// ListCheckpointShards returns the shards that a local checkpoint has at about the time of target. It does no I/O.
	// isLater means that the checkpoint follows the cut, and so serves only the shards that had no write in between.
	ListCheckpointShards(target CheckpointTarget) (shards []base.ShardID, isLater bool)
	// StartStaging returns at once. The job skips the groups that the engine already holds.
	StartStaging(request StageRequest) Job
	// ListKeptReplicas describes what this node keeps of a replaced generation. IsLeader is set for the replicas that
	// have applied the fence of the restore.
	ListKeptReplicas(kept KeptGeneration) ([]ReplicaState, error)
	// ReleaseKeptGenerations erases each kept generation for which isReleased is true.
	ReleaseKeptGenerations(isReleased func(base.Generation) bool) error
	// ExportReplicas returns the exported shards in the form of repository.EncodeShards.
	ExportReplicas(ctx context.Context, request SalvageRequest) ([]byte, error)
}

// Job stages one node's shards of one operation.
type Job interface {
	// Done returns a channel that is closed when the job has ended.
	Done() <-chan struct{}
	// ExchangeGrants passes on request.GrantedIDs. The result is closed once the job has something new to answer.
	ExchangeGrants(request StageRequest) <-chan struct{}
	// GetStatus returns an error if the job has ended because it was cancelled.
	GetStatus() (StageResponse, error)
	// Cancel returns once the job will never touch the engine again. The job may still be blocked
	// in the repository.
	Cancel()
}

// Peers calls the handlers of the Core of node, which may be this one. ctx is the only timeout.
type Peers interface {
	Stage(ctx context.Context, node base.NodeID, request StageRequest) (StageResponse, error)
	ShardQuery(ctx context.Context, node base.NodeID, request ShardQueryRequest) (ShardQueryResponse, error)
	Locate(ctx context.Context, node base.NodeID, generation base.Generation) ([]ReplicaState, error)
	Salvage(ctx context.Context, node base.NodeID, request SalvageRequest) ([]byte, error)
}

// Sources observes and fences the clusters whose history this one takes over.
type Sources interface {
	// ObserveSource fails unless the timeline that continues the history of cut has stopped, or is this cluster's.
	ObserveSource(ctx context.Context, location string, cut repository.Manifest) (TakeOver, error)
	// CheckSourceUnchanged fails if that timeline has run since, or another one has superseded it.
	CheckSourceUnchanged(ctx context.Context, planned TakeOver) error
	// SupersedeSource repeats that check, makes this cluster's timeline the head, and stores the chain. It is idempotent.
	SupersedeSource(ctx context.Context, term Term, operation Operation) error
}

// Repositories reads and writes the repository at a location.
type Repositories interface {
	// ReadManifest returns the requested manifest, if every pack that it needs exists.
	ReadManifest(ctx context.Context, request Request) (repository.Manifest, error)
	// MeasureSlots estimates the disk space of each slot of manifest.
	MeasureSlots(ctx context.Context, location string, manifest repository.Manifest) ([]int64, error)
	// PublishSalvage publishes the results of Storage.ExportReplicas, and missingShards as empty.
	PublishSalvage(ctx context.Context, location string, manifest repository.Manifest, exports [][]byte, missingShards []base.ShardID) error
}
