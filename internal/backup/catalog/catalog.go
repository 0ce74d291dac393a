// Package catalog decides which snapshots and recovery points exist. Catalog is the state kept in
// the system group, and Manager is the coordinator's deterministic state machine over it.
//
// Each shard has a chain of pieces in the repository. An attempt runs the barrier and extends every
// chain to one instant (attempt.go). Merges shorten the chains in the background (merge.go). Every
// change becomes one statement of the repository's sequence (sequence.go), and only a published
// statement permits a deletion (cleanup.go).
package catalog

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Bounds of the catalog's lists.
const (
	MaxHistoryLength = 200
	// MaxDeletionCount is the number of snapshots that can wait for deletion at one time.
	MaxDeletionCount       = 500
	maxPendingRequestCount = 256
	maxRequestCount        = 2 * maxPendingRequestCount
	// maxGarbageCount allows for a full copy, which can have one upload for each shard.
	maxGarbageCount   = 4096 + base.SlotCount
	maxReclaimedCount = 64
	maxCommandCount   = 32
	maxHoldCount      = 1000
	maxTextLength     = 1000
)

// State is the state of an attempt or a request.
type State string

// An attempt goes from RUNNING to FAILED, or through COMMITTING to COMPLETE. A COMMITTING one fails or
// is UNCONFIRMED only if its sequence ends, and a COMPLETE one fails only while the repository lacks its data.
const (
	StateRunning State = "RUNNING"
	// StateCommitting means that the decision is recorded and the manifest may not be published yet.
	StateCommitting State = "COMMITTING"
	StateComplete   State = "COMPLETE"
	// StatePartial takes the place of StateComplete if the cut may have only a part of some transaction.
	StatePartial State = "PARTIAL"
	StateFailed  State = "FAILED"
	// StateUnconfirmed means that the cluster left the series of a decided cut, which that series may or may not have.
	StateUnconfirmed State = "UNCONFIRMED"
)

// NeedsRetry reports whether the attempt has ended without a cut that the cluster knows of.
func (s State) NeedsRetry() bool { return s == StateFailed || s == StateUnconfirmed }

// HasCut reports whether the attempt has published its cut.
func (s State) HasCut() bool { return s == StateComplete || s == StatePartial }

// Catalog is the replicated state. Its zero value is that of a new cluster.
type Catalog struct {
	Header
	// Attempts holds the most recent attempts that served requests, oldest first. Only the last can be unfinished.
	Attempts []Attempt
	Requests []Request

	// The remaining lists can be long, so they are replaced and never modified.

	// Snapshots holds the series' snapshots that are not deleted, in the order of their cuts.
	Snapshots []Snapshot
	// DecidedIndexes holds, for shard i+1 at index i, the Raft index at which its chain ends. It is 0
	// if the shard needs a new chain.
	DecidedIndexes []uint64
	Chains         []Chain
	// Merges holds the finished merges that wait for a cut to adopt them.
	Merges []*FinishedMerge
}

// Header is the part of the catalog that is stored as one document.
type Header struct {
	// LastNumber is the number of the newest attempt or merge.
	LastNumber uint64 `json:"last_number"`
	// Series starts the ids of the cluster's uploads. It is the cluster id, until a fork or a new
	// repository makes the cluster start another sequence.
	Series string `json:"series"`
	// PreviousSeries is the last earlier series that had a cut.
	PreviousSeries string `json:"previous_series,omitempty"`
	// Lineage says which series this one follows.
	Lineage Lineage `json:"lineage,omitzero"`
	// Repository is the location of the repository.
	Repository string `json:"repository"`
	// Generation is that of the chains.
	Generation base.Generation `json:"generation"`
	// Staged is set from the start of a restore until the chains take its generation over.
	Staged StagedGeneration `json:"staged,omitzero"`
	// Parent is set while any chain has InheritsBase, and IsParentNamed once a published cut has it. UnusedParents lists
	// the former parents that no published cut had, until they are collected. Both are read-only.
	Parent        *repository.Manifest  `json:"parent,omitempty"`
	IsParentNamed bool                  `json:"is_parent_named,omitempty"`
	UnusedParents []repository.Manifest `json:"unused_parents,omitempty"`
	// IsParentVerified is set once every object of Parent has been read intact since its restore began.
	IsParentVerified bool `json:"is_parent_verified,omitempty"`
	// HasChainTerms is set while Chain.Term is current. A coordinator of release 0.2.0 drops it, and updates no term.
	HasChainTerms bool `json:"has_chain_terms,omitempty"`
	// KeepsPartialFlags is dropped by a coordinator of release 0.2.1, which sets no Snapshot.IsPartial, and KeepsPointFlags
	// by one up to 0.3.0, which sets no Snapshot.IsKeptPoint. MayLackPartialFlags is then set until SetSnapshotFlags.
	KeepsPartialFlags   bool `json:"keeps_partial_flags,omitempty"`
	KeepsPointFlags     bool `json:"keeps_point_flags,omitempty"`
	MayLackPartialFlags bool `json:"may_lack_partial_flags,omitempty"`
	// ForkTime is when the cluster last found that a copy of itself had continued its sequence.
	ForkTime time.Time `json:"fork_time,omitzero"`
	// RollbackTime is that of the next manifest.
	RollbackTime time.Time `json:"rollback_time,omitzero"`
	// LossCount is that of the Ownership under which Series started.
	LossCount int `json:"loss_count,omitempty"`
	// Head is the statement that was published last, and Decision the next one, once it is decided.
	Head     Statement `json:"head,omitzero"`
	Decision *Decision `json:"decided_statement,omitempty"`
	// Events and AbandonedUploads wait for the next statement.
	Events           []repository.Event `json:"events,omitempty"`
	AbandonedUploads []string           `json:"abandoned_uploads,omitempty"`
	// OpenUploads lists the running attempts and merges. A successor abandons them.
	OpenUploads []string `json:"open_uploads,omitempty"`
	// Garbage lists the uploads that a published statement has abandoned, until their objects are
	// gone. Reclaimed lists the most recent ones after that.
	Garbage   []string `json:"garbage_uploads,omitempty"`
	Reclaimed []string `json:"reclaimed_uploads,omitempty"`
	// ReplacedCuts has the cuts of the running restore, and ReinstatedCuts those of the restores that have failed. Both are read-only.
	ReplacedCuts   ReplacedCuts              `json:"replaced_cuts,omitzero"`
	ReinstatedCuts repository.ReinstatedCuts `json:"-"`
	// Deletions lists the snapshots whose deletion is decided and not finished.
	Deletions []Deletion `json:"deleted_snapshots,omitempty"`
	// NeedsCollection is set while the repository may hold objects that nothing refers to.
	NeedsCollection bool `json:"needs_collection,omitempty"`
	// SuspectedPaths lists the objects that a reader could not use, until a scrub has judged them. It is read-only.
	SuspectedPaths []string `json:"suspected_paths,omitempty"`
	// PendingChecks lists the snapshots whose checks have not ended, oldest first. It is read-only.
	PendingChecks []PendingCheck `json:"pending_checks,omitempty"`
	// UnsuffixedHolds lists the cluster's own holds that lack InternalHoldSuffix. It is read-only.
	UnsuffixedHolds []Hold `json:"unsuffixed_holds,omitempty"`
	// IsDeletionDenied is set while the coordinator lacks the permission to delete objects.
	IsDeletionDenied bool `json:"is_deletion_denied,omitempty"`
	// UploadedBytes counts the changes that were uploaded since the last snapshot.
	UploadedBytes int64         `json:"uploaded_bytes,omitempty"`
	Commands      []Command     `json:"commands,omitempty"`
	Holds         []Hold        `json:"holds,omitempty"`
	Settings      Settings      `json:"settings"`
	Schedule      ScheduleState `json:"schedule"`
	Window        WindowState   `json:"window"`
	Scrub         ScrubState    `json:"scrub"`
	// Upgrade is set until the snapshots that version 0.1 took are in Snapshots.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
}

// Snapshot describes a published snapshot.
type Snapshot struct {
	repository.Link
	// Number is that of its attempt.
	Number        uint64          `json:"number"`
	CutTime       time.Time       `json:"cut_time"`
	Kind          repository.Kind `json:"kind"`
	UploadedBytes int64           `json:"uploaded_bytes,omitempty"`
	// IsReplaced marks a safety snapshot, or another cut of data that a restore was replacing.
	IsReplaced bool `json:"is_replaced,omitempty"`
	// IsPartial is that of the manifest.
	IsPartial bool `json:"is_partial,omitempty"`
	// IsKeptPoint marks a recovery point that a hold has made a snapshot.
	IsKeptPoint bool `json:"is_kept_point,omitempty"`
	// IsLegacy marks a snapshot that version 0.1 took.
	IsLegacy bool `json:"is_legacy,omitempty"`
	// IsDamaged keeps a snapshot from being the latest, and exempts it from retention. See also HasLostData.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// IsUntrusted means that IsDamaged is set only because no trusted key has signed the manifest of a legacy snapshot.
	IsUntrusted bool `json:"is_untrusted,omitempty"`
}

// HasLostData reports whether the snapshot needs an object that is lost or corrupt.
func (s Snapshot) HasLostData() bool { return s.IsDamaged && !s.IsUntrusted }

// Deletion is the decision to delete a snapshot.
type Deletion struct {
	repository.Link
	// IsPublished is set once a published statement records the deletion.
	IsPublished bool `json:"is_published,omitempty"`
}

// WindowState describes the recovery points.
type WindowState struct {
	// OldestNumber is the first statement whose point has not expired.
	OldestNumber uint64 `json:"oldest_number,omitempty"`
	// LatestTime is the cut of the newest point.
	LatestTime time.Time `json:"latest_time,omitzero"`
	// CoveredTime is the last time at which the cluster had the contents of its newest point.
	// Before the first one, it is the start of the series.
	CoveredTime time.Time `json:"covered_time,omitzero"`
	// IsOutdated is set while the chains do not end at the newest point that a time can select, so that an attempt
	// without changes does not show that this point is current.
	IsOutdated bool `json:"is_outdated,omitempty"`
	// IsPartial is set while the newest cut is PARTIAL. CompleteTime is then the LatestTime from before those cuts.
	IsPartial    bool      `json:"is_partial,omitempty"`
	CompleteTime time.Time `json:"complete_time,omitzero"`
}

// Hold exempts a snapshot from deletion. A snapshot can have one hold for each reason.
type Hold struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

// ScheduleState is the progress of the schedule.
type ScheduleState struct {
	NextTime time.Time `json:"next_time,omitzero"`
	// MissedCount counts the scheduled snapshots that failed or were skipped.
	MissedCount int `json:"missed_count"`
	// IsMissed is set from a miss until the next COMPLETE snapshot.
	IsMissed bool `json:"is_missed"`
}

// ScrubState is the progress of the scrub.
type ScrubState struct {
	// FinishTime is when the last whole pass ended.
	FinishTime time.Time `json:"finish_time,omitzero"`
	// IsBeforeFirstPass means that FinishTime is only about the time of the first cut.
	IsBeforeFirstPass bool `json:"is_before_first_pass,omitempty"`
	// CheckedNumber is the last snapshot that the current pass has checked. It is 0 between passes.
	CheckedNumber uint64 `json:"checked_number,omitempty"`
	// Running describes the pass of CheckedNumber, and Finished the last whole one.
	Running  repository.Verification `json:"running,omitzero"`
	Finished repository.Verification `json:"finished,omitzero"`
}

// Attempt records one run of the barrier and its export. Times are by the coordinator's clock.
type Attempt struct {
	ID          string          `json:"id"`
	Number      uint64          `json:"number"`
	State       State           `json:"state"`
	Coordinator base.NodeID     `json:"coordinator"`
	Generation  base.Generation `json:"generation"`
	ShardCount  int             `json:"shard_count"`
	MemberCount int             `json:"member_count"`
	// LateLeaderCount is the number of members for which their followers have confirmed ACQUIRE.
	LateLeaderCount int `json:"late_leader_count,omitempty"`
	// IsRecoveryPoint is set if the attempt serves only requests with PointRequestPrefix.
	IsRecoveryPoint bool `json:"is_recovery_point,omitempty"`
	// BaseID is the snapshot or recovery point whose chains this attempt extends.
	BaseID string `json:"base_id,omitempty"`
	// Phase is the last phase that the attempt is known to have reached.
	Phase barrier.Phase `json:"phase"`
	// Reason, Cause and Member say why a FAILED attempt failed, and on which node.
	Reason string        `json:"reason"`
	Cause  barrier.Cause `json:"cause,omitempty"`
	Member base.NodeID   `json:"member,omitempty"`
	// IsCheckPending is set while the check of a published snapshot continues.
	IsCheckPending bool `json:"is_check_pending,omitempty"`

	// WaitMillis is the time before StartTime in which a request waited, and no attempt served it.
	WaitMillis float64   `json:"wait_ms,omitempty"`
	StartTime  time.Time `json:"start_time"`
	// BarrierTime is when ACQUIRE was sent. It is zero if it was not, or if the coordinator was
	// lost before it could record the time.
	BarrierTime time.Time `json:"barrier_time,omitzero"`
	// CutTime is the instant of the snapshot: the arrival of the last confirmation of ACQUIRE.
	CutTime time.Time `json:"cut_time,omitzero"`
	// ValidationTime is when the last member had confirmed its leaderships.
	ValidationTime time.Time `json:"validation_time,omitzero"`
	// CompletionTime is when the attempt became COMPLETE or FAILED.
	CompletionTime time.Time `json:"completion_time,omitzero"`

	// MaxHoldMillis is the longest hold of any member. It is 0 unless VALIDATE succeeded.
	MaxHoldMillis      float64 `json:"max_hold_ms"`
	ExportedShardCount int     `json:"exported_shard_count"`
	ProcessedBytes     int64   `json:"processed_bytes"`
	// TotalBytes is an estimate of the final ProcessedBytes, and RemainingSeconds of the time until then.
	TotalBytes       int64   `json:"total_bytes"`
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
	// UploadedBytes counts the changes that were uploaded since the previous snapshot.
	UploadedBytes int64         `json:"uploaded_bytes"`
	Phases        []PhaseTiming `json:"phases,omitempty"`
	// PendingMembers lists the first few members that have not finished their exports.
	PendingMembers []base.NodeID `json:"pending_members,omitempty"`
}

// The ids of the cluster's own requests start with InternalRequestPrefix, which clients cannot use.
const (
	InternalRequestPrefix = "internal/"
	// SafetyRequestPrefix makes a request one for a safety snapshot.
	SafetyRequestPrefix = InternalRequestPrefix + "safety/"
	// PointRequestPrefix makes it one for a cut that is no snapshot.
	PointRequestPrefix = InternalRequestPrefix + "point/"
)

// Request is one demand for a snapshot. It is served by the attempts FirstNumber to LastNumber,
// all of which start after it arrived. An attempt serves all the requests that wait at its start.
type Request struct {
	ID string `json:"id"`
	// MaxAttempts is 0 for the default limits.
	MaxAttempts int    `json:"max_attempts,omitempty"`
	User        string `json:"user,omitempty"`
	IsScheduled bool   `json:"is_scheduled,omitempty"`
	FirstNumber uint64 `json:"first_number,omitempty"`
	LastNumber  uint64 `json:"last_number,omitempty"`
	// ScheduledTime is when a request with IsScheduled was due.
	ScheduledTime time.Time `json:"scheduled_time,omitzero"`
	// ReplacementCount is the number of snapshots for this demand that their pending checks have found damaged.
	ReplacementCount int `json:"replacement_count,omitempty"`
	// State is StateRunning until the request has its answer.
	State  State  `json:"state"`
	Reason string `json:"reason,omitempty"`
}

// Outcome is the answer to a request. Its fields, except Attempts, describe the last attempt.
type Outcome struct {
	ID string `json:"id"`
	// State is StateRunning while the request waits. StateCommitting means that the repository has
	// not accepted the manifest in time: the snapshot becomes COMPLETE when it does.
	State          State     `json:"state"`
	Reason         string    `json:"reason,omitempty"`
	CutTime        time.Time `json:"cut_time,omitzero"`
	CompletionTime time.Time `json:"completion_time,omitzero"`
	MaxHoldMillis  float64   `json:"max_hold_ms"`
	UploadedBytes  int64     `json:"uploaded_bytes"`
	Attempts       []Attempt `json:"attempts"`
	IsCheckPending bool      `json:"is_check_pending,omitempty"`
	// CatchUp is set while the request waits for uploads that are too large for an attempt.
	CatchUp *CatchUp `json:"catch_up,omitempty"`
}

// NewOutcome summarizes attempts, which are in order, for a request in the given state.
func NewOutcome(state State, reason string, attempts []Attempt) Outcome {
	outcome := Outcome{State: state, Reason: reason, Attempts: append([]Attempt{}, attempts...)}
	if len(attempts) > 0 {
		last := &attempts[len(attempts)-1]
		outcome.ID, outcome.CutTime, outcome.CompletionTime = last.ID, last.CutTime, last.CompletionTime
		outcome.MaxHoldMillis, outcome.UploadedBytes, outcome.IsCheckPending = last.MaxHoldMillis, last.UploadedBytes, last.IsCheckPending
	}
	return outcome
}

// Clone returns a copy that later changes by a Manager do not affect. Slices inside the elements
// are shared, because they are replaced and never modified.
func (c *Catalog) Clone() Catalog {
	clone := *c
	clone.Attempts, clone.Requests = slices.Clone(c.Attempts), slices.Clone(c.Requests)
	clone.Garbage, clone.Deletions, clone.Holds = slices.Clone(c.Garbage), slices.Clone(c.Deletions), slices.Clone(c.Holds)
	clone.Events, clone.Commands, clone.Reclaimed = slices.Clone(c.Events), slices.Clone(c.Commands), slices.Clone(c.Reclaimed)
	clone.OpenUploads, clone.AbandonedUploads = slices.Clone(c.OpenUploads), slices.Clone(c.AbandonedUploads)
	return clone
}

// IsHeld reports whether the snapshot has a hold.
func (h *Header) IsHeld(id string) bool {
	return slices.ContainsFunc(h.Holds, func(hold Hold) bool { return hold.ID == id })
}

// IsBeingDeleted reports whether the snapshot's deletion is decided and not finished.
func (h *Header) IsBeingDeleted(id string) bool {
	return slices.ContainsFunc(h.Deletions, func(deletion Deletion) bool { return deletion.ID == id })
}

// FindSnapshot returns the snapshot id, unless it is unknown or deleted.
func (c *Catalog) FindSnapshot(id string) (Snapshot, bool) {
	if index := c.findSnapshotIndex(id); index >= 0 {
		return c.Snapshots[index], true
	}
	return Snapshot{}, false
}

func (c *Catalog) findSnapshotIndex(id string) int {
	return slices.IndexFunc(c.Snapshots, func(snapshot Snapshot) bool { return snapshot.ID == id })
}

// hasReplacedData reports whether snapshot is a safety snapshot, or was cut during a restore that has not failed.
func (c *Catalog) hasReplacedData(snapshot Snapshot) bool {
	return snapshot.IsReplaced && (snapshot.Kind == repository.KindSafety || !c.ReinstatedCuts.HasNumber(snapshot.Number))
}

// FindLatest returns the newest COMPLETE snapshot that "latest" can stand for.
func (c *Catalog) FindLatest() (Snapshot, bool) { return c.findNewestSelectable(false) }

// FindLatestPartial is FindLatest for the PARTIAL snapshots.
func (c *Catalog) FindLatestPartial() (Snapshot, bool) { return c.findNewestSelectable(true) }

func (c *Catalog) findNewestSelectable(isPartial bool) (Snapshot, bool) {
	for _, snapshot := range slices.Backward(c.Snapshots) {
		if snapshot.IsPartial == isPartial && !snapshot.IsDamaged && !c.hasReplacedData(snapshot) {
			return snapshot, true
		}
	}
	return Snapshot{}, false
}

// findUnfinished returns the RUNNING or COMMITTING attempt, or nil.
func (c *Catalog) findUnfinished() *Attempt {
	if len(c.Attempts) > 0 {
		if last := &c.Attempts[len(c.Attempts)-1]; last.State == StateRunning || last.State == StateCommitting {
			return last
		}
	}
	return nil
}

func (c *Catalog) findRequest(id string) *Request {
	if index := slices.IndexFunc(c.Requests, func(request Request) bool { return request.ID == id }); index >= 0 {
		return &c.Requests[index]
	}
	return nil
}

func (c *Catalog) listAttemptsOf(request *Request) []Attempt {
	start := slices.IndexFunc(c.Attempts, func(attempt Attempt) bool { return attempt.Number == request.FirstNumber })
	if start < 0 {
		return nil
	}
	end := start
	for end < len(c.Attempts) && c.Attempts[end].Number <= request.LastNumber {
		end++
	}
	return c.Attempts[start:end]
}

func (c *Catalog) countPendingRequests() (count int) {
	for index := range c.Requests {
		if c.Requests[index].State == StateRunning {
			count++
		}
	}
	return count
}

// trim drops the oldest attempts and answered requests beyond the bounds.
func (c *Catalog) trim() {
	c.Attempts = slices.Delete(c.Attempts, 0, max(len(c.Attempts)-MaxHistoryLength, 0))
	excessCount := len(c.Requests) - maxRequestCount
	c.Requests = slices.DeleteFunc(c.Requests, func(request Request) bool {
		isOutsideHistory := request.FirstNumber != 0 && request.FirstNumber < c.Attempts[0].Number
		if request.State == StateRunning || excessCount <= 0 && !isOutsideHistory {
			return false
		}
		excessCount--
		return true
	})
}
