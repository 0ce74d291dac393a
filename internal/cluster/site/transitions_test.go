package site

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

func TestPeerStateActsOnlyWithinItsRegistrationAndAttempt(t *testing.T) {
	primary := State{ClusterID: "a", PeerID: "b", Phase: PhasePaired, Registration: 2, IsAnnounced: true, HasFencedShards: true, Switchover: Switchover{Attempt: 2}}
	standby := State{ClusterID: "b", PeerID: "a", Phase: PhaseStandby, Registration: 2, Switchover: Switchover{Attempt: 2}}
	lowerRegistration := func(s *State) { s.Registration-- }
	lowerAttempt := func(s *State) { s.Switchover.Attempt-- }
	rejectAttempt := func(s *State) { s.RejectSwitchover("timeout") }
	addFinalCut := func(s *State) { s.Switchover.FinalCut.ID = "cut" }
	for name, test := range map[string]struct {
		receiver, sender     State
		addEffect, makeStale func(*State)
	}{
		"consent":                   {primary, standby, func(s *State) { s.Phase = PhaseDetached }, lowerRegistration},
		"rejection by attempt":      {primary, standby, rejectAttempt, lowerAttempt},
		"rejection by registration": {primary, standby, rejectAttempt, lowerRegistration},
		"final cut by attempt":      {standby, primary, addFinalCut, lowerAttempt},
		"final cut by registration": {standby, primary, addFinalCut, lowerRegistration},
		"detach":                    {standby, primary, func(s *State) { s.IsDetaching = true }, lowerRegistration},
		"registration":              {State{ClusterID: "b", InvitedID: "a"}, primary, func(*State) {}, func(s *State) { s.IsAnnounced = false }},
	} {
		afterCurrent, afterStale := test.receiver, test.receiver
		test.addEffect(&test.sender)
		afterCurrent.ApplyPeerState(test.sender)
		test.makeStale(&test.sender)
		afterStale.ApplyPeerState(test.sender)
		if afterCurrent == test.receiver || afterStale != test.receiver {
			t.Errorf("%s: states = %+v and %+v, expected only the first to differ from %+v", name, afterCurrent, afterStale, test.receiver)
		}
	}
}

func TestPrimaryAdoptsOnlyUndecidedRegistrationThatItHasLost(t *testing.T) {
	for recorded, expected := range map[witness.Registrations]Phase{
		{Last: 2}: PhaseSingle,
		{Last: 3}: PhasePaired,
		{Last: 3, Outcome: witness.OutcomeDetached}:                  PhaseSingle,
		{Last: 3, Outcome: witness.OutcomePromoted, LastPromoted: 3}: PhaseReplaced,
	} {
		state := State{ClusterID: "a", Registration: 2}
		if state.ApplyOutcomes(recorded, 0); state.Phase != expected {
			t.Errorf("phase with %+v = %q, expected %q", recorded, state.Phase, expected)
		}
	}
}
