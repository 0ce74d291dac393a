package snapshot

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The admin routes of this package. All of them run on the coordinator.
var (
	// CreateRoute submits a request and waits up to a second for its outcome. WaitRoute only
	// waits, and has no audit record. Repeat it with the same request while the state is RUNNING.
	CreateRoute = newPostRoute[CreateRequest, CreateResponse]("/v1/snapshots/create", auth.RoleSnapshot)
	WaitRoute   = admin.Route[CreateRequest, CreateResponse]{Method: http.MethodPost, Path: "/v1/snapshots/wait",
		Role: auth.RoleSnapshot, RunsOnCoordinator: true, IsIdempotent: true, IsPolled: true}
	CancelRoute = newPostRoute[CancelRequest, CancelResponse]("/v1/snapshots/cancel", auth.RoleAdmin)

	// HistoryRoute returns the recent attempts, oldest first.
	HistoryRoute = newGetRoute[[]catalog.Attempt]("/v1/snapshots/history")
	// ListRoute returns the snapshots that can be restored, oldest first.
	ListRoute = newGetRoute[[]ListedSnapshot]("/v1/snapshots/list")
	// ExcludedRoute returns the damaged and the PARTIAL snapshots, which ListRoute omits, oldest first.
	ExcludedRoute = newGetRoute[[]ListedSnapshot]("/v1/snapshots/excluded")
	StatusRoute   = newGetRoute[Status]("/v1/snapshots/status")

	GetSettingsRoute    = newGetRoute[catalog.Settings]("/v1/snapshots/settings")
	UpdateSettingsRoute = admin.Route[SettingsChange, catalog.Settings]{Method: http.MethodPost, Path: "/v1/snapshots/settings",
		Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true, StoresResponse: true}
	// CheckRepositoryRoute tests the repository from every node that is up.
	CheckRepositoryRoute = newPostRoute[admin.Empty, admin.Empty]("/v1/snapshots/check-repository", auth.RoleAdmin)

	ListHoldsRoute  = newGetRoute[[]catalog.Hold]("/v1/snapshots/holds")
	AddHoldRoute    = newPostRoute[HoldRequest, []catalog.Hold]("/v1/snapshots/holds/add", auth.RoleSnapshot, "id", "reason")
	RemoveHoldRoute = newPostRoute[HoldRequest, []catalog.Hold]("/v1/snapshots/holds/remove", auth.RoleAdmin, "id", "reason")

	DeleteRoute = newPostRoute[DeleteRequest, DeleteResponse]("/v1/snapshots/delete", auth.RoleAdmin)
	PruneRoute  = newPostRoute[PruneRequest, DeleteResponse]("/v1/snapshots/prune", auth.RoleAdmin)
	ScrubRoute  = newPostRoute[ScrubRequest, ScrubReport]("/v1/snapshots/scrub", auth.RoleAdmin)
)

func newGetRoute[Response any](path string) admin.Route[admin.Empty, Response] {
	return admin.Route[admin.Empty, Response]{Method: http.MethodGet, Path: path, Role: auth.RoleAny, RunsOnCoordinator: true}
}

func newPostRoute[Request, Response any](path string, role auth.Role, requiredFields ...string) admin.Route[Request, Response] {
	return admin.Route[Request, Response]{Method: http.MethodPost, Path: path, Role: role, RunsOnCoordinator: true, IsIdempotent: true, RequiredFields: requiredFields}
}

// CreateRequest asks for a snapshot.
type CreateRequest struct {
	// RequestID is chosen by the client. Requests with the same id are one request.
	RequestID string `json:"request_id"`
	// MaxAttempts is 0 for the default limits.
	MaxAttempts int `json:"max_attempts,omitempty"`
}

// CreateResponse is the state of a request.
type CreateResponse struct {
	catalog.Outcome
	// RequestTime and ResponseTime are the coordinator's clock when it received the call and when
	// it answered, from which a client can bound the offset of its own clock.
	RequestTime  time.Time `json:"request_time"`
	ResponseTime time.Time `json:"response_time"`
}

// IsRunning implements admin.ProgressReporter.
func (r CreateResponse) IsRunning() bool { return r.State == catalog.StateRunning }

// GetFailure implements admin.FailureReporter.
func (r CreateResponse) GetFailure() error {
	if r.State == catalog.StateRunning || r.State == catalog.StateComplete {
		return nil
	}
	return fmt.Errorf("the snapshot is %s: %s", r.State, r.Reason)
}

func (r CreateRequest) getRequestID() string { return r.RequestID }

// Identified makes a command act once, however often it is sent.
type Identified struct {
	// RequestID is chosen by the client. Without one, each request acts.
	RequestID string `json:"request_id,omitempty"`
}

// NewIdentified returns a random request id.
func NewIdentified() Identified { return Identified{rand.Text()} }

func (i Identified) getRequestID() string { return i.RequestID }

// HoldRequest adds or removes a hold. The id of a new one may be "latest" or @TIME.
type HoldRequest struct {
	Identified
	catalog.Hold
	// RequiresRelease makes a removal fail unless it, or an earlier one, has released the hold. Releases up to 0.3.0 reject it.
	RequiresRelease bool `json:"requires_release,omitempty"`
}

// ListedSnapshot describes a COMPLETE snapshot.
type ListedSnapshot struct {
	ID            string          `json:"id"`
	CutTime       time.Time       `json:"cut_time"`
	Kind          repository.Kind `json:"kind"`
	UploadedBytes int64           `json:"uploaded_bytes"`
	IsHeld        bool            `json:"is_held"`
	// State is DAMAGED or PARTIAL in the response of ExcludedRoute, and otherwise empty.
	State string `json:"state,omitempty"`
}

// CancelRequest ends the waiting snapshot requests.
type CancelRequest struct{ Identified }

// CancelResponse says how many requests were ended.
type CancelResponse struct {
	RequestCount int `json:"request_count"`
}

// Status summarizes the snapshots of a cluster.
type Status struct {
	// LatestID and LatestCutTime describe the snapshot that "latest" stands for.
	LatestID      string    `json:"latest_id,omitempty"`
	LatestCutTime time.Time `json:"latest_cut_time,omitzero"`
	// RunningID and RunningPhase describe the unfinished attempt, if there is one.
	RunningID    string           `json:"running_id,omitempty"`
	RunningPhase barrier.Phase    `json:"running_phase,omitempty"`
	Interval     catalog.Duration `json:"interval"`
	catalog.ScheduleState
	HoldCount            int       `json:"hold_count"`
	PendingDeletionCount int       `json:"pending_deletion_count"`
	LastScrubTime        time.Time `json:"last_scrub_time,omitzero"`
	// SnapshotCount counts the snapshots that can be restored, and DamagedCount those that the scrub has failed.
	SnapshotCount int `json:"snapshot_count"`
	DamagedCount  int `json:"damaged_count"`
	// PartialCount counts the PARTIAL snapshots, which SnapshotCount leaves out.
	PartialCount int `json:"partial_count"`

	RecoveryInterval  catalog.Duration `json:"recovery_interval"`
	RecoveryWindow    catalog.Duration `json:"recovery_window"`
	EarliestPointTime time.Time        `json:"earliest_point_time,omitzero"`
	LatestPointTime   time.Time        `json:"latest_point_time,omitzero"`
	// EarliestCheckpointTime is the time from which a restore can start from local checkpoints.
	EarliestCheckpointTime time.Time `json:"earliest_checkpoint_time,omitzero"`
	// DamagedPoints lists the periods whose recovery points cannot be restored.
	DamagedPoints []repository.Gap `json:"damaged_points,omitempty"`
	// CoveredTime is the last time at which the cluster had the contents of its newest recovery point, and after which
	// the repository has answered.
	CoveredTime time.Time `json:"covered_time,omitzero"`
	// PointError says why the last attempt failed, or why the repository cannot be written.
	PointError string           `json:"point_error,omitempty"`
	CatchUp    *catalog.CatchUp `json:"catch_up,omitempty"`
	// IsVerifyingRestoredCut is set while new cuts wait for the full read of the cut that a restore has loaded.
	IsVerifyingRestoredCut bool `json:"is_verifying_restored_cut,omitempty"`
	// IsDeletionDenied means that nothing expires, because the repository permits no deletion.
	IsDeletionDenied bool `json:"is_deletion_denied"`
	// NodesWithoutIdentity lists the nodes that have identities, but none that decrypts the newest cut.
	NodesWithoutIdentity []base.NodeID `json:"nodes_without_identity,omitempty"`
	// Series starts the ids of new snapshots. ForkTime is when the cluster left another to a copy of itself.
	Series   string    `json:"series"`
	ForkTime time.Time `json:"fork_time,omitzero"`
}

// SettingsChange holds new values for catalog.Settings. A nil field leaves its setting unchanged.
type SettingsChange struct {
	Interval         *catalog.Duration `json:"interval,omitempty"`
	RecoveryInterval *catalog.Duration `json:"recovery_interval,omitempty"`
	RecoveryWindow   *catalog.Duration `json:"recovery_window,omitempty"`
	// Repository is tested from every node before it is used.
	Repository *string `json:"repository,omitempty"`
	RetentionChange
	HoldTimeout         *catalog.Duration `json:"hold_timeout,omitempty"`
	ExportTimeout       *catalog.Duration `json:"export_timeout,omitempty"`
	MaxFlatFanOut       *int              `json:"max_flat_fan_out,omitempty"`
	CheckpointWindow    *catalog.Duration `json:"checkpoint_window,omitempty"`
	ScrubInterval       *catalog.Duration `json:"scrub_interval,omitempty"`
	ScrubBytesPerSecond *int64            `json:"scrub_bytes_per_second,omitempty"`
	Recipients          *[]string         `json:"recipients,omitempty"`
	// SigningKeys are Ed25519 public keys in the form of FormatSigningKey.
	SigningKeys *[]string `json:"signing_keys,omitempty"`
}

// RetentionChange holds new values for catalog.Retention. A nil field leaves its rule unchanged.
type RetentionChange struct {
	KeepLast    *int `json:"keep_last,omitempty"`
	KeepHourly  *int `json:"keep_hourly,omitempty"`
	KeepDaily   *int `json:"keep_daily,omitempty"`
	KeepMonthly *int `json:"keep_monthly,omitempty"`
}

// DeleteRequest names snapshots of this cluster that are COMPLETE or were found damaged.
type DeleteRequest struct {
	Identified
	IDs      []string `json:"ids"`
	IsDryRun bool     `json:"dry_run,omitempty"`
	// Repository, unless empty, must be the cluster's repository.
	Repository string `json:"repository,omitempty"`
}

// PruneRequest applies a retention policy once, and expires the recovery points before the window.
type PruneRequest struct {
	Identified
	// Retention replaces the stored policy for this request.
	Retention  *catalog.Retention `json:"retention,omitempty"`
	IsDryRun   bool               `json:"dry_run,omitempty"`
	Repository string             `json:"repository,omitempty"`
}

// DeleteResponse says what was deleted, or what would be.
type DeleteResponse struct {
	IsDryRun   bool     `json:"dry_run"`
	DeletedIDs []string `json:"deleted_ids"`
	// FreedBytes excludes the packs that remaining snapshots share with the deleted ones.
	FreedBytes int64 `json:"freed_bytes"`
	// DamagedIDs lists snapshots that the scrub has failed. They stay until they are deleted by id.
	DamagedIDs []string `json:"damaged_ids,omitempty"`
}

// ScrubRequest starts a pass, or joins the one with its id. Without an id, the call waits for the end of the pass.
type ScrubRequest struct{ Identified }

// ScrubReport is the result of one pass over the cluster's snapshots.
type ScrubReport struct {
	// IsPending means that the other fields are empty, and that the request must be repeated.
	IsPending     bool  `json:"is_running,omitempty"`
	SnapshotCount int   `json:"snapshot_count"`
	PackCount     int   `json:"pack_count"`
	CheckedBytes  int64 `json:"checked_bytes"`
	// FailedIDs lists the snapshots that this pass marked FAILED.
	FailedIDs []string `json:"failed_ids"`
	// RepairedIDs lists those that were damaged, and that this pass found intact.
	RepairedIDs []string `json:"repaired_ids,omitempty"`
	PointCount  int      `json:"point_count"`
	// EarliestCheckpointTime is the time from which a restore can start from local checkpoints.
	EarliestCheckpointTime time.Time `json:"earliest_checkpoint_time,omitzero"`
	// DamagedPoints lists the periods whose recovery points this pass took out of the window.
	DamagedPoints []repository.Gap `json:"damaged_points,omitempty"`
	// DamagedIDs and AllDamagedPoints also have what was known before this pass, and is still damaged.
	DamagedIDs       []string         `json:"damaged_ids,omitempty"`
	AllDamagedPoints []repository.Gap `json:"all_damaged_points,omitempty"`
	// UntrustedIDs lists the snapshots of release 0.1 whose manifests or deletion records no trusted key has signed.
	UntrustedIDs []string `json:"untrusted_ids,omitempty"`
	// Damage describes the first damaged object.
	Damage string `json:"damage,omitempty"`
}

// IsRunning implements admin.ProgressReporter.
func (r ScrubReport) IsRunning() bool { return r.IsPending }

// GetFailure implements admin.FailureReporter.
func (r ScrubReport) GetFailure() error {
	if len(r.DamagedIDs)+len(r.AllDamagedPoints) == 0 {
		return nil
	}
	return fmt.Errorf("%d snapshots and the recovery points of %d periods are damaged: %s", len(r.DamagedIDs), len(r.AllDamagedPoints), r.Damage)
}
