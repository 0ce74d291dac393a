// Package recovery re-forms the groups that have lost their majority for good, and reports what that
// may have lost.
//
// Package cluster chooses the state of each group and changes the topology. This package adds the
// repository as a source, and completes partial transactions from the shards' evidence.
// docs/shard-recovery.md describes the behaviour, and journal/shard-recovery.md the reasons.
package recovery

import (
	"crypto/rand"
	"net/http"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Report describes a recovery, planned or done.
type Report struct {
	reform.RecoveryPlan
	Generation base.Generation `json:"generation"`
	// Transactions may be applied on some of their shards only. It has none that the recovery completes.
	Transactions []Suspect `json:"transactions"`
	// UnlistedUntil, if set, means that transactions up to that time may be partial without being listed.
	UnlistedUntil time.Time `json:"unlisted_until,omitzero"`
	// SilentNodes are the lost nodes that may still be running. Only a plan that re-forms the system group has them.
	SilentNodes []base.NodeID `json:"silent_nodes,omitempty"`
	// UncertainIDs lists the transactions that a survivor has logged without learning of their commit, except for OmittedUncertainIDCount
	// of them. The recovery can apply one although a resend was declined.
	UncertainIDs            []TransactionID `json:"uncertain_ids,omitempty"`
	OmittedUncertainIDCount int             `json:"omitted_uncertain_id_count,omitempty"`
	// RevivedShards are loaded from a cut with writes that an earlier recovery may have discarded.
	RevivedShards []base.ShardID `json:"revived_shards,omitempty"`

	// The remaining fields are zero in a plan.
	RequestID string    `json:"request_id,omitempty"`
	User      string    `json:"user,omitempty"`
	StartTime time.Time `json:"start_time,omitzero"`
	EndTime   time.Time `json:"end_time,omitzero"`
	// CopyStartTime is set if shards have started from copies of all their disks, and had a redo without being re-formed.
	CopyStartTime time.Time `json:"copy_start_time,omitzero"`
	// EarlierTransactions and EarlierUnlistedUntil are from earlier reports. Their repair is unconfirmed, or may be lost.
	EarlierTransactions  []Suspect `json:"earlier_transactions,omitempty"`
	EarlierUnlistedUntil time.Time `json:"earlier_unlisted_until,omitzero"`
	// RepairTime is when the operator last confirmed a repair, possibly that of an earlier report.
	RepairTime time.Time `json:"repair_time,omitzero"`
	// UnlistedRepairTime is the last RepairTime of findings that the report does not list.
	UnlistedRepairTime time.Time `json:"unlisted_repair_time,omitzero"`
	// EarlierCutTimes has the time of the cut from which an earlier recovery has last loaded each shard.
	EarlierCutTimes map[base.ShardID]time.Time `json:"earlier_cut_times,omitempty"`
	// CompletedIDs lists the transactions whose lost parts the recovery has redone, except for OmittedIDCount of them.
	CompletedIDs   []TransactionID `json:"completed_ids,omitempty"`
	OmittedIDCount int             `json:"omitted_id_count,omitempty"`
	// UncertainKeys have values that depend on an order of writes, or of a write and an expiry, that no surviving shard has recorded.
	UncertainKeys   []TransactionID `json:"uncertain_keys,omitempty"`
	OmittedKeyCount int             `json:"omitted_key_count,omitempty"`
	// IsFinal is set once Transactions has been checked against the states of the shards, and against the checksum.
	IsFinal bool `json:"is_final"`
	// HasRedo is set once the redo of the shards has started.
	HasRedo bool `json:"has_redo,omitempty"`
	// IsLate is set if a nonzero checksum has started the redo, at CopyStartTime, on shards that were serving.
	IsLate bool `json:"is_late,omitempty"`
	// IsCounted is set if the checksum counts every transaction that the shards may have lost.
	IsCounted bool `json:"is_counted,omitempty"`
	// SystemTerm is the recovery term of the system group that has stored the report.
	SystemTerm uint64 `json:"system_term,omitempty"`

	// The next fields describe the cluster at the time of a response, and are not stored.

	// IsReplaced is set if a restore has replaced the data that the report describes.
	IsReplaced bool `json:"is_replaced,omitempty"`
	// HasPartialTransactions is set while cuts are PARTIAL.
	HasPartialTransactions bool `json:"has_partial_transactions,omitempty"`
	// ChecksumError says why the last checksum round has failed, while the report awaits one.
	ChecksumError string `json:"checksum_error,omitempty"`
	// RefusingShards serve no client until a restore or AcceptPartialRoute.
	RefusingShards []base.ShardID `json:"refusing_shards,omitempty"`
	// UnsignedRecipients are new in the repository, and stop all cuts until the operator sets the recipients.
	UnsignedRecipients []string `json:"unsigned_recipients,omitempty"`

	// cutPositions is that of searchRequest.
	cutPositions map[base.ShardID]reform.LogPosition
	// The remaining fields are those of the searchResult of searchAllShards.
	attemptTerms map[base.ShardID]uint64
	watermarks   survivorWatermarks
}

// IsRunning implements admin.ProgressReporter.
func (r Report) IsRunning() bool { return r.isPending() }

// Request confirms a plan.
type Request struct {
	// RequestID makes a resent request return the report of its recovery.
	RequestID string `json:"request_id,omitempty"`
	// The recovery is refused if it would exclude other nodes than LostNodes, or re-form other groups than Shards.
	LostNodes []base.NodeID  `json:"lost_nodes"`
	Shards    []base.ShardID `json:"shards"`
	// StoppedNodes are stopped for good, by the operator's word. They must include Report.SilentNodes.
	StoppedNodes []base.NodeID `json:"stopped_nodes,omitempty"`
	Options
}

// Options changes how a recovery is planned.
type Options struct {
	// IgnoresRepository uses only the surviving replicas.
	IgnoresRepository bool `json:"ignore_repository,omitempty"`
	// SourceCluster is the series that has the cluster's newest cut. It is needed only if another one may have it.
	SourceCluster string `json:"source_cluster,omitempty"`
}

// NewRequest returns the request that confirms plan.
func NewRequest(plan Report, options Options) Request {
	return Request{RequestID: rand.Text(), LostNodes: plan.LostNodes, Shards: plan.listShardIDs(), Options: options}
}

func (r Report) listShardIDs() (ids []base.ShardID) {
	for _, shard := range r.Shards {
		ids = append(ids, shard.ID)
	}
	return ids
}

func (r Request) checkPlan(plan reform.RecoveryPlan) error {
	if slices.ContainsFunc(plan.LostNodes, func(node base.NodeID) bool { return !slices.Contains(r.LostNodes, node) }) ||
		slices.ContainsFunc(plan.Shards, func(shard reform.ShardRecovery) bool { return !slices.Contains(r.Shards, shard.ID) }) {
		return admin.Errorf(admin.ErrConflict, "more is lost than the confirmed plan covers: %d groups and nodes %v; run the command again", len(plan.Shards), plan.LostNodes)
	}
	return nil
}

// The admin routes, in the order of their use. The first two need no coordinator.
var (
	PlanRoute = admin.Route[Options, Report]{Method: http.MethodPost, Path: "/v1/recovery/plan", Role: auth.RoleAdmin, IsIdempotent: true}
	// SystemGroupRoute re-forms the system group, unless it has a majority.
	SystemGroupRoute = admin.Route[Request, admin.Empty]{Method: http.MethodPost, Path: "/v1/recovery/system-group", Role: auth.RoleAdmin, IsIdempotent: true}
	// StartRoute re-forms the shards.
	StartRoute = admin.Route[Request, Report]{Method: http.MethodPost, Path: "/v1/recovery/start", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true}
	// ReportRoute returns the report of the last recovery.
	ReportRoute = admin.Route[admin.Empty, Report]{Method: http.MethodGet, Path: "/v1/recovery/report", Role: auth.RoleAdmin, RunsOnCoordinator: true}
	// AcceptPartialRoute lets recovered shards serve although transactions are partial, or not checked yet.
	AcceptPartialRoute = admin.Route[admin.Empty, admin.Empty]{
		Method: http.MethodPost, Path: "/v1/recovery/accept-partial", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	}
	// ConfirmRepairRoute makes the transaction checksum zero, so that later cuts are COMPLETE.
	ConfirmRepairRoute = admin.Route[admin.Empty, admin.Empty]{
		Method: http.MethodPost, Path: "/v1/recovery/confirm-repair", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	}
)
