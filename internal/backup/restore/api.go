// Package restore replaces the contents of a running cluster with those of a snapshot.
//
// Every node stages its shards of a new generation beside the live data: one replica of each shard
// reads the repository, and the others copy from it. The coordinator then
// fences the old shards, snapshots them, and switches the generation with one update of the system
// group. Each phase is idempotent and recorded there, so a new coordinator continues the operation.
// docs/restore.md describes the behaviour, and journal/restore.md the reasons.
package restore

import (
	"net/http"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// SafetyMode says whether the replaced contents are snapshotted first.
type SafetyMode string

// The values of SafetyMode.
const (
	// SafetyAuto takes the snapshot, or a salvage copy if a shard is unavailable when the restore starts.
	SafetyAuto SafetyMode = "auto"
	// SafetyAlways refuses the restore if a shard is unavailable.
	SafetyAlways SafetyMode = "always"
	SafetyNever  SafetyMode = "never"
)

// State is the phase of an operation.
type State string

// The states, in order. An operation can leave the first four for StateRollingBack. The change to
// StateStarting is the decision, and is atomic with the switch of the generation.
const (
	StateStaging        State = "STAGING"
	StateFencing        State = "FENCING"
	StateSafetySnapshot State = "SAFETY_SNAPSHOT"
	StateTakingOver     State = "TAKING_OVER"
	StateStarting       State = "STARTING"
	StateComplete       State = "COMPLETE"
	StateRollingBack    State = "ROLLING_BACK"
	StateFailed         State = "FAILED"
)

// IsFinal reports whether the operation has ended.
func (s State) IsFinal() bool { return s == StateComplete || s == StateFailed }

func (s State) canRollBack() bool {
	return s == StateStaging || s == StateFencing || s == StateSafetySnapshot || s == StateTakingOver
}

// Request describes a restore.
type Request struct {
	// RequestID makes a resent request return the operation that it started.
	RequestID string `json:"request_id,omitempty"`
	// SnapshotID may be repository.Latest or @TIME. SourceCluster restricts those to one cluster's cuts.
	SnapshotID    string `json:"snapshot_id"`
	SourceCluster string `json:"source_cluster,omitempty"`
	// ManifestHash, if set, must be the hash of the snapshot's manifest.
	ManifestHash repository.Hash `json:"manifest_hash,omitzero"`
	// Repository is read by the nodes. The default is the cluster's own.
	Repository     string     `json:"repository,omitempty"`
	Replace        bool       `json:"replace,omitempty"`
	DryRun         bool       `json:"dry_run,omitempty"`
	SafetySnapshot SafetyMode `json:"safety_snapshot,omitempty"`
	// SkipsSignatureCheck lets a cluster that signs its snapshots restore one without its signature.
	SkipsSignatureCheck bool `json:"skip_signature_check,omitempty"`
	// PublicKeys has the keys with which the client has checked the manifest of ManifestHash, in the form of
	// FormatPublicKeys. It needs base.FeatureRestoreChecks.
	PublicKeys string `json:"public_keys,omitempty"`
	// AllowsPartial permits a PARTIAL cut.
	AllowsPartial bool `json:"allow_partial,omitempty"`
	// TakesOver makes this cluster continue the history of the one that took the cut, which it fences. It needs base.FeatureTimelines.
	TakesOver bool `json:"take_over,omitempty"`
	// IsInitial restricts the request to a cluster that awaits its first restore, where it replaces any other running one.
	// After the switch, a request for the same cut returns that operation. It needs base.FeatureInitialRestore.
	IsInitial bool `json:"is_initial,omitempty"`
	// Selector is what the user gave, if the client has resolved that to SnapshotID. The cluster only stores it.
	Selector string `json:"selector,omitempty"`
}

// Plan is what a Request means for the cluster in its current state.
type Plan struct {
	SnapshotID   string          `json:"snapshot_id"`
	ManifestHash repository.Hash `json:"manifest_hash"`
	CutTime      time.Time       `json:"cut_time"`
	Repository   string          `json:"repository"`
	// MayHavePartialTransactions is set for a PARTIAL cut. Later cuts of the restored data are PARTIAL too.
	MayHavePartialTransactions bool `json:"may_have_partial_transactions,omitempty"`
	// TransactionChecksum is the total with which the restored shards start. It is nil without base.FeatureTransactionChecksum.
	TransactionChecksum *record.Checksum `json:"transaction_checksum,omitempty"`
	// Recipients can decrypt the snapshot. A cluster without recipients adopts them.
	Recipients []string `json:"recipients,omitempty"`
	// NodeCount counts the nodes that receive shards, and ReplicaCount the replicas of each shard.
	NodeCount    int `json:"node_count"`
	ShardCount   int `json:"shard_count"`
	ReplicaCount int `json:"replica_count"`
	// HasKeys reports whether an available shard holds a key.
	HasKeys bool `json:"has_keys"`
	// HasIDs is set for a cluster with a repository and without keys whose shards have stored a transaction id. It needs base.FeatureRestoreChecks.
	HasIDs bool `json:"has_ids,omitempty"`
	// UsesCheckpoints is set if nodes have local checkpoints from which they may stage.
	UsesCheckpoints bool `json:"uses_checkpoints"`
	// TakeOver is set with Request.TakesOver.
	TakeOver *TakeOver `json:"take_over,omitempty"`
	// UnavailableShardCount counts shards that can be neither fenced nor snapshotted.
	UnavailableShardCount int      `json:"unavailable_shard_count"`
	Warnings              []string `json:"warnings,omitempty"`
}

// Operation is one restore, running or ended.
type Operation struct {
	// ID counts the cluster's restores. It is also the epoch of the operation's fence.
	ID    uint64 `json:"id"`
	State State  `json:"state"`
	// Reason explains StateRollingBack and StateFailed.
	Reason  string  `json:"reason,omitempty"`
	User    string  `json:"user"`
	Request Request `json:"request"`
	Plan
	// Generation is the generation that is staged. It is 0 in a dry run.
	Generation       base.Generation `json:"generation,omitempty"`
	SafetySnapshotID string          `json:"safety_snapshot_id,omitempty"`
	// KeepsReplacedData is set from the switch until the safety snapshot has been read in full, or Salvage has replaced it.
	KeepsReplacedData bool `json:"keeps_replaced_data,omitempty"`
	// MayHaveFencedSource is set from StateTakingOver on. A rollback does not undo that fence.
	MayHaveFencedSource bool `json:"may_have_fenced_source,omitempty"`
	// IsResumed is set if the operation continues with the shards that a failed one staged.
	IsResumed bool `json:"is_resumed,omitempty"`
	// IsResumable is set on a failed operation whose staged shards were kept for a repetition.
	IsResumable bool `json:"is_resumable,omitempty"`
	// Salvage takes the place of the safety snapshot if a shard is unavailable, or if that snapshot is damaged.
	Salvage Salvage `json:"salvage,omitzero"`
	Progress
	// UnservedShardCount counts restored shards that had no leader when the operation completed.
	UnservedShardCount int       `json:"unserved_shard_count,omitempty"`
	StartTime          time.Time `json:"start_time"`
	// FenceTime is when clients began to be refused. It is absent if they never were.
	FenceTime time.Time `json:"fence_time,omitzero"`
	// SwitchTime directly precedes the switch to the restored contents.
	SwitchTime time.Time `json:"switch_time,omitzero"`
	EndTime    time.Time `json:"end_time,omitzero"`
}

// Salvage describes a copy of the reachable replicas of the replaced shards. It is not a consistent
// cut, so it is the only snapshot of a repository of its own, and is not signed.
type Salvage struct {
	Repository string `json:"repository"`
	// StaleShardCount counts shards that were copied from a replica that can lack their last writes.
	StaleShardCount int `json:"stale_shard_count"`
	// MissingShardCount counts shards that are empty in the copy, because no replica was reachable.
	MissingShardCount int `json:"missing_shard_count"`
}

// Progress measures staging.
type Progress struct {
	// StagedPercent is the share of the slots that are staged, over all replicas.
	StagedPercent int `json:"staged_percent"`
	// StagedBytes is the size of the staged records, over all replicas.
	StagedBytes int64 `json:"staged_bytes"`
	// KeyCount counts the staged keys of one copy, except in UncountedShardCount large shards that came from a checkpoint.
	KeyCount            int64 `json:"key_count"`
	UncountedShardCount int64 `json:"uncounted_shard_count,omitempty"`
	// RepositoryReadBytes is what all nodes have read for staging.
	RepositoryReadBytes int64 `json:"repository_read_bytes"`
	// CheckpointReplicaCount counts the replicas that were staged from a local checkpoint.
	CheckpointReplicaCount int64 `json:"checkpoint_replica_count"`
}

// Summary is the section "restore" of the cluster's status, which exists while an operation runs.
type Summary struct {
	ID         uint64 `json:"id"`
	State      State  `json:"state"`
	SnapshotID string `json:"snapshot_id"`
	IsDryRun   bool   `json:"is_dry_run"`
	Progress
}

// Selector names an operation. ID 0 is the newest.
type Selector struct {
	ID uint64 `json:"id,omitempty"`
	// StartRequestID cancels the restore with that Request.RequestID, even if its request has not arrived yet.
	StartRequestID string `json:"start_request_id,omitempty"`
	// RequestID keeps a resent cancellation from affecting a later restore.
	RequestID string `json:"request_id,omitempty"`
}

// The admin routes.
var (
	// PlanRoute checks a request and changes nothing.
	PlanRoute = admin.Route[Request, Plan]{
		Method: http.MethodPost, Path: "/v1/restore/plan", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true, IsReadOnly: true,
	}
	// StartRoute starts an operation, or returns the running one if it has the same effect.
	StartRoute = admin.Route[Request, Operation]{
		Method: http.MethodPost, Path: "/v1/restore/start", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	}
	// WaitRoute returns an operation once its state changes, and after at most half a second.
	WaitRoute = admin.Route[Selector, Operation]{
		Method: http.MethodGet, Path: "/v1/restore/wait", Role: auth.RoleAny, RunsOnCoordinator: true,
	}
	// HistoryRoute returns the recent operations, oldest first.
	HistoryRoute = admin.Route[admin.Empty, []Operation]{
		Method: http.MethodGet, Path: "/v1/restore/history", Role: auth.RoleAny, RunsOnCoordinator: true,
	}
	// CancelRoute rolls an operation back, unless it has switched the generation. Without an id, it
	// also cancels every request that is still being planned.
	CancelRoute = admin.Route[Selector, Operation]{
		Method: http.MethodPost, Path: "/v1/restore/cancel", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true, IsCancellation: true,
	}
)

// IsRunning implements admin.ProgressReporter.
func (o Operation) IsRunning() bool { return !o.State.IsFinal() }

// GetFailure implements admin.FailureReporter.
func (o Operation) GetFailure() error { return o.GetError() }
