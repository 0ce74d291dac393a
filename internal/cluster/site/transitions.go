package site

import "github.com/lirawell/stillpoint/internal/repository/witness"

// UnknownPeerID is the State.PeerID of a primary that knows of its standby only from the repository.
const UnknownPeerID = "(unknown)"

// RegisterStandby makes the cluster the primary of standbyID (rule 3).
func (s *State) RegisterStandby(standbyID string, registration uint64, scopeNumber int64) {
	*s = State{ClusterID: s.ClusterID, Phase: PhasePaired, Registration: registration, PeerID: standbyID, Promotion: s.Promotion, ScopeNumber: scopeNumber}
}

// RequestSwitchover makes a standby ask for the next attempt, unless one is open.
func (s *State) RequestSwitchover() {
	if !s.Switchover.IsOpen() {
		s.Switchover = Switchover{Attempt: s.Switchover.Attempt + 1}
	}
}

// RejectSwitchover makes a standby give up the open attempt, which lets the primary serve again (rule 7).
func (s *State) RejectSwitchover(failure string) {
	if s.Phase == PhaseStandby && s.Switchover.IsOpen() {
		s.Switchover.IsRejected, s.Switchover.Failure = true, failure
	}
}

// StartPromotion is the first step of rule 5.
func (s *State) StartPromotion(mode Mode) {
	s.Phase, s.Promotion, s.InvitedID = PhasePromoting, Promotion{Registration: s.Registration, Mode: mode}, ""
}

// FinishPromotion makes the cluster serve cut. After a switchover, it registers the former primary as its standby.
func (s *State) FinishPromotion(cut Cut, scopeNumber int64) {
	s.Phase, s.Promotion.Cut = PhaseSingle, cut
	if s.Promotion.Mode == ModeSwitchover {
		s.RegisterStandby(s.PeerID, s.Registration+1, scopeNumber)
	}
}

// AdoptRestore makes a detached standby a primary of other contents. Like a new cluster, it has no part in its former primary's history.
func (s *State) AdoptRestore() {
	*s = State{ClusterID: s.ClusterID, Registration: s.Registration, InvitedID: s.InvitedID}
}

// IsGrantedBy reports whether reply, the state in the answer to a request of this primary, is a lease (rule 1).
func (s State) IsGrantedBy(reply State) bool {
	return s.Phase == PhasePaired && reply.Phase == PhaseStandby && s.SharesRegistration(reply)
}

// SharesRegistration reports whether s and peer are the two sides of one registration.
func (s State) SharesRegistration(peer State) bool {
	return peer.ClusterID == s.PeerID && peer.PeerID == s.ClusterID && peer.Registration == s.Registration
}

// ApplyOutcomes applies what the primary's repository has recorded (rule 4).
func (s *State) ApplyOutcomes(recorded witness.Registrations, scopeNumber int64) {
	isDetached := recorded.GetOutcome(s.Registration) == witness.OutcomeDetached
	switch {
	case s.IsPrimary() && recorded.FencesPrimary(s.Registration):
		s.Phase, s.Registration = PhaseReplaced, recorded.LastPromoted
	case s.Phase == PhaseSingle && recorded.HasUnknownStandby(s.Registration):
		// The system group has lost the registration. Only the repository can now renew the lease, or end the registration.
		s.RegisterStandby(UnknownPeerID, recorded.Last, scopeNumber)
		s.IsAnnounced = true
	case s.Phase == PhasePaired && isDetached:
		s.Phase = PhaseSingle
	case s.IsStandby() && isDetached:
		s.Phase = PhaseDetached
	}
}

// ApplyPeerState applies a committed state of the other site, which may be late or repeated.
func (s *State) ApplyPeerState(peer State) {
	switch {
	case peer.ClusterID != s.PeerID:
	case s.Phase == PhasePaired:
		s.applyStandbyState(peer)
	case s.IsStandby():
		s.applyPrimaryState(peer)
	}
	if s.acceptsRegistration(peer) {
		*s = State{ClusterID: s.ClusterID, Phase: PhaseStandby, Registration: peer.Registration, PeerID: peer.ClusterID}
		s.applyPrimaryState(peer)
	}
}

func (s *State) acceptsRegistration(primary State) bool {
	isOffered := primary.Phase == PhasePaired && primary.IsAnnounced && primary.PeerID == s.ClusterID
	hasSwitched := s.Phase == PhaseReplaced && primary.Promotion.Mode == ModeSwitchover && primary.Promotion.Registration == s.Registration
	isExpected := hasSwitched || s.InvitedID == primary.ClusterID
	return isOffered && isExpected && primary.Registration > s.Registration
}

func (s *State) applyStandbyState(standby State) {
	switch {
	case standby.Promotion.Registration == s.Registration && standby.Promotion.Cut.ID != "":
		s.Phase = PhaseReplaced
	case !s.SharesRegistration(standby):
	case standby.Phase == PhaseDetached:
		s.Phase = PhaseSingle
	case standby.Switchover.Attempt > s.Switchover.Attempt && !s.HasFencedShards:
		s.Switchover = Switchover{Attempt: standby.Switchover.Attempt, IsRejected: standby.Switchover.IsRejected}
	case standby.Switchover.Attempt > s.Switchover.Attempt: // It requests an attempt only after it has rejected the last.
		s.Switchover.IsRejected = true
	case standby.Switchover.Attempt == s.Switchover.Attempt && standby.Switchover.IsRejected:
		s.Switchover.IsRejected = true
	}
}

func (s *State) applyPrimaryState(primary State) {
	switch {
	case primary.Registration > s.Registration:
		s.Phase = PhaseDetached
	case !s.SharesRegistration(primary):
	case primary.Phase == PhaseSingle:
		s.Phase = PhaseDetached
	case s.Phase == PhasePromoting:
	case primary.IsDetaching:
		s.Phase = PhaseDetached
	case !s.Switchover.IsPending() || primary.Switchover.Attempt != s.Switchover.Attempt:
	case primary.Switchover.Failure != "":
		s.RejectSwitchover(primary.Switchover.Failure)
	case primary.Switchover.FinalCut.ID != "":
		s.Switchover.FinalCut = primary.Switchover.FinalCut
	}
}
