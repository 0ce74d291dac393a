// Package catalog decides which snapshots exist. Catalog is the state kept in the system group,
// and Manager is the coordinator's deterministic state machine over it: requests, retries, the
// commit, recovery after a change of coordinator, the schedule and the deletion of objects.
//
// The catalog is bounded. It holds recent attempts and unfinished work; the repository holds the
// list of COMPLETE snapshots.
package catalog

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

// Bounds of the catalog's lists.
const (
	MaxHistoryLength = 200
	// MaxDeletionCount is the number of snapshots that can wait for deletion at one time.
	MaxDeletionCount       = 500
	maxPendingRequestCount = 256
	maxRequestCount        = 2 * maxPendingRequestCount
	maxGarbageCount        = 256
	maxHoldCount           = 1000
	maxTextLength          = 1000
)

// State is the state of an attempt or a request.
type State string

// An attempt goes from RUNNING to FAILED, or through COMMITTING to COMPLETE. A COMMITTING or
// COMPLETE one becomes FAILED only if the repository loses its data.
const (
	StateRunning State = "RUNNING"
	// StateCommitting means that the decision is recorded and the manifest may not be published yet.
	StateCommitting State = "COMMITTING"
	StateComplete   State = "COMPLETE"
	StateFailed     State = "FAILED"
)

// Catalog is the replicated state. Its zero value is that of a new cluster.
type Catalog struct {
	Header
	// Attempts holds the most recent attempts, oldest first. Only the last can be unfinished.
	Attempts []Attempt
	Requests []Request
}

// Header is the part of the catalog that is stored as one document.
type Header struct {
	// LastNumber is the number of the newest attempt.
	LastNumber uint64 `json:"last_number"`
	// Decision is the manifest of the COMMITTING attempt.
	Decision json.RawMessage `json:"decision,omitempty"`
	// Latest is the snapshot that was published last, even if it has since been deleted.
	Latest Published `json:"latest,omitzero"`
	// BaseID is the snapshot that the next one builds on. It is empty if the next one is full.
	BaseID string `json:"base_id,omitempty"`
	// FirstReusedNumber is the oldest failed attempt whose pieces a retry builds on, or 0.
	FirstReusedNumber uint64 `json:"first_reused_number,omitempty"`
	// Garbage lists the failed attempts whose objects may still exist.
	Garbage []string `json:"garbage,omitempty"`
	// Deletions lists the snapshots whose deletion is decided and not finished.
	Deletions []Deletion `json:"deletions,omitempty"`
	// NeedsSweep is set while the repository may hold objects that no snapshot refers to.
	NeedsSweep bool          `json:"needs_sweep,omitempty"`
	Holds      []Hold        `json:"holds,omitempty"`
	Settings   Settings      `json:"settings"`
	Schedule   ScheduleState `json:"schedule"`
	Scrub      ScrubState    `json:"scrub"`
}

// Published describes a snapshot whose manifest is in the repository.
type Published struct {
	ID       string          `json:"id"`
	CutTime  time.Time       `json:"cut_time"`
	Manifest json.RawMessage `json:"manifest"`
}

// Deletion is the decision to delete a snapshot.
type Deletion struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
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
	// Cursor is the last pack that the current pass has checked. It is empty between passes.
	Cursor string `json:"cursor,omitempty"`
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
	// BaseID is the snapshot that this attempt builds on.
	BaseID string `json:"base_id,omitempty"`
	// Phase is the last phase that the attempt is known to have reached.
	Phase barrier.Phase `json:"phase"`
	// Reason, Cause and Member say why a FAILED attempt failed, and on which node.
	Reason string        `json:"reason"`
	Cause  barrier.Cause `json:"cause,omitempty"`
	Member base.NodeID   `json:"member,omitempty"`

	StartTime time.Time `json:"start_time"`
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
	MaxHoldMillis      float64       `json:"max_hold_ms"`
	ExportedShardCount int           `json:"exported_shard_count"`
	ProcessedBytes     int64         `json:"processed_bytes"`
	UploadedBytes      int64         `json:"uploaded_bytes"`
	Phases             []PhaseTiming `json:"phases,omitempty"`
}

// PhaseTiming is one bar of an attempt's timeline.
type PhaseTiming struct {
	Phase barrier.Phase `json:"phase"`
	// StartMillis is relative to the attempt's StartTime.
	StartMillis    float64 `json:"start_ms"`
	DurationMillis float64 `json:"duration_ms"`
	// Slowest lists the last members to answer, slowest first.
	Slowest []MemberTiming `json:"slowest,omitempty"`
}

// MemberTiming is how long a phase waited for one member.
type MemberTiming struct {
	Node           base.NodeID `json:"node"`
	DurationMillis float64     `json:"duration_ms"`
}

// The ids of the cluster's own requests start with InternalRequestPrefix, which clients cannot use.
const (
	InternalRequestPrefix = "internal/"
	// SafetyRequestPrefix makes a request one for a safety snapshot.
	SafetyRequestPrefix = InternalRequestPrefix + "safety/"
)

// Request is one demand for a snapshot. It is served by the attempts FirstNumber to LastNumber,
// all of which start after it arrived. An attempt serves all the requests that wait at its start.
type Request struct {
	ID string `json:"id"`
	// MaxAttempts is 0 for the default limits.
	MaxAttempts int    `json:"max_attempts,omitempty"`
	IsScheduled bool   `json:"is_scheduled,omitempty"`
	FirstNumber uint64 `json:"first_number,omitempty"`
	LastNumber  uint64 `json:"last_number,omitempty"`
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
}

// NewOutcome summarizes attempts, which are in order, for a request in the given state.
func NewOutcome(state State, reason string, attempts []Attempt) Outcome {
	outcome := Outcome{State: state, Reason: reason, Attempts: append([]Attempt{}, attempts...)}
	if len(attempts) > 0 {
		last := &attempts[len(attempts)-1]
		outcome.ID, outcome.CutTime, outcome.CompletionTime = last.ID, last.CutTime, last.CompletionTime
		outcome.MaxHoldMillis, outcome.UploadedBytes = last.MaxHoldMillis, last.UploadedBytes
	}
	return outcome
}

// Clone returns a copy that later changes by a Manager do not affect. Slices inside the elements
// are shared, because they are replaced and never modified.
func (c *Catalog) Clone() Catalog {
	clone := *c
	clone.Attempts, clone.Requests = slices.Clone(c.Attempts), slices.Clone(c.Requests)
	clone.Garbage, clone.Deletions, clone.Holds = slices.Clone(c.Garbage), slices.Clone(c.Deletions), slices.Clone(c.Holds)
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
	return c.Attempts[start : start+int(request.LastNumber-request.FirstNumber)+1]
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
