package multiraft

import (
	"testing"
	"time"
)

func TestRepairContinuesFromAStateThatTheLogHasPassed(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newScriptedCluster(t, 1)
		leader, damaged := c.nodes[0], c.nodes[2]
		c.mustWrite(leader, testGroup, 1)
		r, copied := damaged.replicas[testGroup], leader.states[testGroup]
		damaged.ReportDamage(testGroup, false)
		r.receiver.isReceiving = true
		for r.log.compactedIndex <= copied.applied.Index {
			c.mustWrite(leader, testGroup, 4<<10)
		}
		installState := func(state scriptedState, transfer Transfer) {
			offer := &Offer{Transfer: transfer, Applied: state.applied, Term: r.hardState.Term, IsPartial: transfer.HasRepairBase, Done: CompleterFunc(func() {})}
			damaged.OfferState(offer)
			c.runUntil(time.Second, "the offer to be accepted", offer.IsAccepted)
			damaged.states[testGroup] = state
			must(t, damaged.FinishInstall(offer))
		}
		transfer := Transfer{Group: testGroup, From: r.leader, To: r.id, IsRepair: true}
		installState(copied, transfer)
		c.mustWrite(leader, testGroup, 1)
		c.runFor(time.Second)
		if !damaged.statuses[testGroup].IsDamaged || damaged.getCount(testGroup) != 1 {
			t.Fatalf("status = %+v with count %d, expected a damaged replica that stays at 1", damaged.statuses[testGroup], damaged.getCount(testGroup))
		}
		if isRestarted {
			damaged.startCore()
		} else {
			r.receiver.requested, r.receiver.requestTime = transfer, c.now
			r.receiver.startTransfer()
			damaged.inputs = damaged.inputs[:len(damaged.inputs)-1] // It would offer a complete state.
			if !r.receiver.requested.HasRepairBase {
				t.Fatalf("next transfer = %+v, expected one of changes", r.receiver.requested)
			}
			changed := leader.states[testGroup]
			c.mustWrite(leader, testGroup, 1)
			c.runFor(time.Second)
			installState(changed, r.receiver.requested)
		}
		c.runUntil(10*time.Second, "the repair", func() bool {
			return !damaged.statuses[testGroup].IsDamaged && damaged.getCount(testGroup) == leader.getCount(testGroup)
		})
	}
}

func TestHaltedLeaderKeepsEntriesThatNoReplicaHasApplied(t *testing.T) {
	c := newScriptedCluster(t, 2)
	leader := c.nodes[0]
	fillLog := func(byteCount int) {
		for range byteCount / 5000 {
			c.mustWrite(leader, testGroup+1, 5000)
		}
	}
	c.mustWrite(leader, testGroup, 1)
	fillLog(scriptedLogBytes / 2)
	c.mustWrite(leader, testGroup, 1)
	for _, n := range c.nodes[:3] {
		delete(n.states, testGroup)
		n.ReportDamage(testGroup, true)
		n.RetainedLogBytes = scriptedLogBytes / 8
	}
	fillLog(scriptedLogBytes / 64)
	c.runFor(time.Second)
	leader.startCore()
	c.runUntil(20*time.Second, "the former leader to replay both writes", func() bool { return leader.getCount(testGroup) == 2 })
}
