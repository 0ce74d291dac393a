package catalog

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Action is an effect that a Manager asks for. Actions may run concurrently and take any time.
type Action interface{ isAction() }

// Target names the sequence that an action reads or writes.
type Target struct{ Repository, Series string }

// GetTarget returns the current sequence.
func (h *Header) GetTarget() Target { return Target{h.Repository, h.Series} }

// UploadPlan tells a node where to write pieces. An attempt's members get it in JSON.
type UploadPlan struct {
	Target
	ID         string
	Recipients []string
	// MaxBytes, unless 0, limits what one member exports in an attempt. It defers further shards.
	MaxBytes int64
	// NeedsTermEnds asks the members of an attempt for the extended form of EncodeExport.
	NeedsTermEnds bool `json:",omitempty"`
	// IsUnpaced is that of StagedGeneration.
	IsUnpaced bool `json:",omitempty"`
}

// Send transmits a barrier message, possibly to the coordinator's own node.
type Send barrier.Send

// Store replaces the catalog in the system group atomically, fenced by the manager's term. The
// answer is Manager.OnStored. If the write fails or its outcome is unknown, discard the manager.
type Store struct{ Catalog Catalog }

// Stage prepares the statement that follows Previous, and makes nothing visible. The answer is Manager.OnStaged.
type Stage struct {
	Target
	// Ticket identifies the action in its answer.
	Ticket   uint64
	Previous Statement
	Change   repository.Change
	Settings Settings
}

// Publish writes a decided statement. It is idempotent. The answer is Manager.OnPublished.
type Publish struct {
	Target
	Statement Statement
}

// Merge makes Node upload pieces from its replicas. The answers are any number of
// Manager.OnMergeProgress calls and one Manager.OnMerged.
type Merge struct {
	UploadPlan
	Node       base.NodeID
	Generation base.Generation
	Ranges     []export.Range
	// IsUrgent is set if no attempt starts before the merge has ended.
	IsUrgent bool
}

// Reclaim deletes all objects of abandoned uploads. The answer is Manager.OnReclaimed.
type Reclaim struct {
	Target
	IDs []string
}

// FindExpired checks that the repository permits deletion, and finds the first statement that is
// needed to restore the time Before. The answer is Manager.OnExpiredFound.
type FindExpired struct {
	Target
	Head   Statement
	Before time.Time
}

// Collect deletes the objects that only Deleted snapshots and the expired points of Head refer to.
// It is idempotent. The answer is Manager.OnCollected.
type Collect struct {
	Target
	Head              Statement
	Retained, Deleted []repository.Link
	// These are the fields of repository.Collection.
	Parents, UnusedParents []repository.Manifest
}

// ListLegacySnapshots lists the snapshots that version 0.1 took. The answer is Manager.OnLegacySnapshotsListed.
type ListLegacySnapshots struct {
	Target
	// LatestID is the snapshot that it published last, even if that is deleted.
	LatestID string
}

// MarkBlamed moves all leaderships away from Node for at least Duration.
type MarkBlamed struct {
	Node     base.NodeID
	Duration time.Duration
}

// ReportAttempt announces that the final state of an attempt is durable, for logs and metrics.
type ReportAttempt struct {
	Attempt         Attempt
	IsRecoveryPoint bool
}

// ReportRequest announces that the answer to a request is durable, for the audit log.
type ReportRequest struct {
	Request Request
	Outcome Outcome
}

// ReportFork announces that the cluster has left OldSeries to a copy of itself.
type ReportFork struct{ OldSeries, NewSeries string }

func (Send) isAction()                {}
func (Store) isAction()               {}
func (Stage) isAction()               {}
func (Publish) isAction()             {}
func (Merge) isAction()               {}
func (Reclaim) isAction()             {}
func (FindExpired) isAction()         {}
func (Collect) isAction()             {}
func (ListLegacySnapshots) isAction() {}
func (MarkBlamed) isAction()          {}
func (ReportAttempt) isAction()       {}
func (ReportRequest) isAction()       {}
func (ReportFork) isAction()          {}
