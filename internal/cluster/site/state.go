// Package site defines the role of a cluster in a pair of a primary and a standby site, and how the state of one site
// changes that of the other. It performs no I/O. The numbered rules are those of models/sites/standby.pml.
package site

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// StateKey names the topology document that holds the State.
const StateKey = "shared/site"

// Role says whether a cluster serves clients, which only RolePrimary does.
type Role string

// The roles.
const (
	RolePrimary Role = "PRIMARY"
	RoleStandby Role = "STANDBY"
	RoleFenced  Role = "FENCED"
)

// Phase is a cluster's part in its newest registration.
type Phase string

// The phases.
const (
	// PhaseSingle is a primary without a standby.
	PhaseSingle Phase = ""
	// PhasePaired is a primary with a standby.
	PhasePaired Phase = "PAIRED"
	// PhaseReplaced is a former primary whose standby has been promoted, or will be.
	PhaseReplaced Phase = "REPLACED"
	// PhaseStandby follows the primary, and is the only phase that grants it leases.
	PhaseStandby Phase = "STANDBY"
	// PhasePromoting never again grants a lease, consents to a detach or rejects a switchover.
	PhasePromoting Phase = "PROMOTING"
	// PhaseDetached is a former standby whose registration has ended without a promotion.
	PhaseDetached Phase = "DETACHED"
)

// Mode is the way in which a standby is promoted.
type Mode string

// The modes.
const (
	ModeFailover      Mode = "FAILOVER"
	ModeSourceStopped Mode = "SOURCE_STOPPED"
	ModeSwitchover    Mode = "SWITCHOVER"
)

// Cut is a cut of the primary.
type Cut struct {
	ID   string    `json:"cut_id"`
	Time time.Time `json:"cut_time"`
}

// Promotion describes the promotion of the standby of Registration.
type Promotion struct {
	Registration uint64 `json:"registration"`
	Mode         Mode   `json:"mode"`
	// Cut is zero until the promotion has ended.
	Cut Cut `json:"cut,omitzero"`
}

// Switchover is what a site knows of the newest attempt to exchange the roles within one registration.
type Switchover struct {
	Attempt uint64 `json:"attempt"`
	// IsRejected means that the standby has committed never to be promoted by this attempt.
	IsRejected bool `json:"is_rejected,omitempty"`
	// The primary ends its part with either FinalCut or Failure.
	FinalCut Cut    `json:"final_cut,omitzero"`
	Failure  string `json:"failure,omitempty"`
}

// IsPending reports whether the primary has yet to do its part of an attempt.
func (s Switchover) IsPending() bool {
	return s.Attempt != 0 && s == Switchover{Attempt: s.Attempt}
}

// IsOpen reports whether a site with PhaseStandby has yet to accept or reject an attempt.
func (s Switchover) IsOpen() bool { return s.Attempt != 0 && !s.IsRejected }

// Start is the result of the first step of a standby. Both ids are in its own repository.
type Start struct {
	IsDone           bool   `json:"is_done"`
	SafetySnapshotID string `json:"safety_snapshot_id,omitempty"`
	CommonCutID      string `json:"common_cut_id,omitempty"`
}

// State is the committed state of one site. Every message to the other site contains it.
type State struct {
	ClusterID string `json:"cluster_id"`
	Phase     Phase  `json:"phase,omitempty"`
	// Registration exceeds the numbers of all earlier registrations of this cluster and of PeerID.
	Registration uint64 `json:"registration,omitempty"`
	PeerID       string `json:"peer_id,omitempty"`
	// InvitedID is the cluster whose next registration makes this one its standby, or empty.
	InvitedID  string     `json:"invited_id,omitempty"`
	Switchover Switchover `json:"switchover,omitzero"`
	// Promotion is that which is running, or has made this cluster a primary.
	Promotion Promotion `json:"promotion,omitzero"`
	// Start belongs to a standby.
	Start Start `json:"start,omitzero"`
	// StoppedGeneration is that in which a detached standby has stopped following, or 0. Only an operator's restore ends it.
	StoppedGeneration base.Generation `json:"stopped_generation,omitempty"`

	// The remaining fields belong to a primary.

	// IsAnnounced is set once the repository has recorded Registration. Only then may the standby accept it.
	IsAnnounced bool `json:"is_announced,omitempty"`
	IsDetaching bool `json:"is_detaching,omitempty"`
	// HasFencedShards is set before a switchover fences any shard, and cleared after all are unfenced.
	HasFencedShards bool `json:"has_fenced_shards,omitempty"`
	// ScopeNumber is that of the witness scope in which the cluster last reached its standby. A copy has another.
	ScopeNumber int64 `json:"scope_number,omitempty"`
}

// ReadState decodes the state in current. A fork has no part in the registration of its original.
func ReadState(current *topology.Topology) State {
	state := State{ClusterID: current.ClusterID}
	if document := current.Documents[StateKey]; document != nil && json.Unmarshal(document, &state) != nil {
		return State{ClusterID: current.ClusterID, Phase: PhaseDetached}
	}
	switch {
	case state.ClusterID == current.ClusterID:
		return state
	case state.HasStandbyData():
		return State{ClusterID: current.ClusterID, Phase: PhaseDetached}
	}
	return State{ClusterID: current.ClusterID, HasFencedShards: state.HasFencedShards}
}

// IsPrimary reports whether the cluster is a primary that knows of no promotion of its standby.
func (s State) IsPrimary() bool { return s.Phase == PhaseSingle || s.Phase == PhasePaired }

// IsStandby reports whether the cluster has RoleStandby.
func (s State) IsStandby() bool { return s.Phase == PhaseStandby || s.Phase == PhasePromoting }

// IsRegistered reports whether the cluster knows of no end of Registration.
func (s State) IsRegistered() bool { return s.Phase == PhasePaired || s.IsStandby() }

// HasStandbyData reports whether the shards hold cuts of another cluster, the last of which may be half applied.
func (s State) HasStandbyData() bool { return s.IsStandby() || s.Phase == PhaseDetached }

// GetRole returns the role that operators and clients see.
func (s State) GetRole() Role {
	switch {
	case s.IsStandby():
		return RoleStandby
	case s.IsPrimary() && !s.HasFencedShards:
		return RolePrimary
	}
	return RoleFenced
}

// CheckRole returns nil for RolePrimary, and otherwise an error that names the role and its cause.
func (s State) CheckRole() error {
	switch {
	case s.GetRole() == RolePrimary:
		return nil
	case s.IsStandby():
		return errors.New("this cluster has the role STANDBY, and its primary is cluster " + s.PeerID)
	case s.IsPrimary():
		return errors.New("this cluster has the role FENCED during a switchover")
	case s.Phase == PhaseReplaced:
		return errors.New("this cluster has the role FENCED, because its standby was promoted")
	}
	return errors.New("this cluster has the role FENCED, because it was detached from its primary")
}
