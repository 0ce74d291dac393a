package catalog

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

// Action is an effect that a Manager asks for. Actions may run concurrently and take any time.
type Action interface{ isAction() }

// Send transmits a barrier message, possibly to the coordinator's own node.
type Send barrier.Send

// Store replaces the catalog in the system group atomically, fenced by the manager's term. The
// answer is Manager.OnStored. If the write fails or its outcome is unknown, discard the manager.
type Store struct{ Catalog Catalog }

// Stage checks that the pieces are in the repository and makes everything durable there except
// the manifest. It makes nothing visible. The answer is Manager.OnStaged.
type Stage struct {
	Attempt Attempt
	Pieces  []barrier.Piece
	// Predecessor is the manifest that was published last, or nil.
	Predecessor []byte
	Settings    Settings
}

// Publish writes the decided manifest. It is idempotent. The answer is Manager.OnPublished.
type Publish struct {
	ID       string
	Decision []byte
}

// Reclaim deletes all objects of failed attempts. The answer is Manager.OnReclaimed.
type Reclaim struct{ IDs []string }

// Sweep deletes snapshots, and then those of the cluster's objects that no remaining snapshot
// refers to. It is idempotent. The answer is Manager.OnSwept.
type Sweep struct {
	Deletions []Deletion
	// FirstProtectedNumber is the oldest attempt whose objects must stay, referenced or not.
	FirstProtectedNumber uint64
	// BaseID, unless empty, must be among the remaining snapshots. A running attempt builds on it.
	BaseID string
}

// ApplyRetention asks the caller to pass the expired snapshots to Manager.Delete.
type ApplyRetention struct{}

// MarkSlow moves all leaderships away from Node for Duration. A zero Duration ends an earlier mark.
type MarkSlow struct {
	Node     base.NodeID
	Duration time.Duration
}

// ReportAttempt announces that the final state of an attempt is durable, for logs and metrics.
type ReportAttempt struct{ Attempt Attempt }

func (Send) isAction()           {}
func (Store) isAction()          {}
func (Stage) isAction()          {}
func (Publish) isAction()        {}
func (Reclaim) isAction()        {}
func (Sweep) isAction()          {}
func (ApplyRetention) isAction() {}
func (MarkSlow) isAction()       {}
func (ReportAttempt) isAction()  {}
