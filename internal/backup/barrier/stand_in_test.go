package barrier

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// lateID leads shard 8, whose followers are servers 9 and 10. None of them relays.
const lateID base.NodeID = 8

// newLateLeaderCluster freezes lateID for duration from the moment at which ACQUIRE is sent, and then runs onAcquire.
func newLateLeaderCluster(t *testing.T, duration time.Duration, onAcquire func(*testCluster)) *testCluster {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.onFirst(KindAcquire, 1, func() {
		c.freeze(lateID, duration)
		if onAcquire != nil {
			onAcquire(c)
		}
	})
	return c
}

func TestFollowersStandInForALateLeader(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Millisecond, 75 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		c := newLateLeaderCluster(t, duration, nil)
		status := c.expectSuccess()
		if cutTime := status.Phases[2].StartTime; status.LateLeaderCount != 1 || c.getServer(lateID).holds[0].startTime <= cutTime {
			t.Errorf("freeze of %v: late leader count = %d, holds = %v, expected one leader that pins after %v", duration, status.LateLeaderCount, c.getServer(lateID).holds, cutTime)
		}
		if earliestTime, startTime := c.getServer(lateID).earliestTime, status.Phases[1].StartTime; earliestTime > startTime || duration > time.Second/2 && earliestTime < -2*time.Second {
			t.Errorf("freeze of %v: the cut clocks end at %v, expected shortly before ACQUIRE at %v", duration, earliestTime, startTime)
		}
		if status.LongestHold.Duration > 15*linkDelay {
			t.Errorf("freeze of %v: longest hold = %+v, expected no wait for the late leader", duration, status.LongestHold)
		}
	}
}

func TestLeaderThatStallsInItsHoldReadsTheWaitingCut(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.onFirst(KindCut, 1, func() { c.freeze(lateID, 200*time.Millisecond) })
	c.expectSuccess()
}

func TestLeaderThatPausesForTwoSecondsIsNamed(t *testing.T) {
	newLateLeaderCluster(t, 2*time.Second, nil).expectFailure(PhaseCut, CauseSlowMember, lateID)
}

func TestSuccessorOfALateLeaderEndsTheWait(t *testing.T) {
	c := newLateLeaderCluster(t, 2*time.Second, func(c *testCluster) {
		c.schedule(300*time.Millisecond, func() { c.electLeader(lateID+1, base.ShardID(lateID), true) })
	})
	c.startAttempt()
	c.runFor(500 * time.Millisecond)
	if failure := c.coordinator.GetStatus().Failure; failure == nil || failure.Node != lateID || failure.Cause != CauseLeadershipChanged {
		t.Errorf("failure after 500 ms = %v, expected the lost leadership of node %d", failure, lateID)
	}
}

func TestLateLeaderWithALateFollowerIsNamed(t *testing.T) {
	c := newLateLeaderCluster(t, 100*time.Millisecond, func(c *testCluster) { c.freeze(lateID+2, 100*time.Millisecond) })
	c.expectFailure(PhaseAcquire, CauseSlowMember, lateID)
}

func TestStandInsNeedAMajorityOfEachSetOfVoters(t *testing.T) {
	for name, test := range map[string]struct {
		voters, outgoing, frozen []base.NodeID
		isCovered                bool
	}{
		"three of five":       {[]base.NodeID{8, 2, 4, 6, 10}, nil, []base.NodeID{10}, true},
		"two of five":         {[]base.NodeID{8, 2, 4, 6, 10}, nil, []base.NodeID{4, 10}, false},
		"one of two":          {[]base.NodeID{8, 2}, nil, nil, false},
		"joint":               {[]base.NodeID{8, 2, 4}, []base.NodeID{8, 2, 10}, nil, true},
		"joint, only the new": {[]base.NodeID{8, 2, 4}, []base.NodeID{8, 2, 10}, []base.NodeID{10}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLateLeaderCluster(t, 100*time.Millisecond, func(c *testCluster) {
				for _, node := range test.frozen {
					c.freeze(node, 100*time.Millisecond)
				}
			})
			c.setVoters(base.ShardID(lateID), test.voters, test.outgoing)
			if test.isCovered {
				c.expectSuccess()
			} else {
				c.expectFailure(PhaseAcquire, CauseSlowMember, lateID)
			}
		})
	}
}

// newDeafLeaderCluster runs change after the cut. Until then, lateID hears of no hold, but it receives batches without tags.
func newDeafLeaderCluster(t *testing.T, change func(*testCluster)) *testCluster {
	c, isDeaf := newReplicatedCluster(t, treeServerCount, 3), true
	c.tagDelay = func(from, to base.NodeID) time.Duration {
		if isDeaf && to == lateID && c.getServer(from).tag != nil {
			return Never
		}
		return 0
	}
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if send.Message.Kind == KindCut && send.Message.Round == 0 && send.To == 1 {
			c.schedule(40*time.Millisecond, func() { change(c) })
			c.schedule(50*time.Millisecond, func() { isDeaf = false })
		}
		if isDeaf && send.To == lateID && send.Message.Kind >= KindAcquire {
			return Never
		}
		return 0
	}
	return c
}

func TestRepeatedCutReachesALeaderThatHasMissedEverything(t *testing.T) {
	newDeafLeaderCluster(t, func(*testCluster) {}).expectSuccess()
}

func TestLatePinThatMayHaveLaterWritesIsRefused(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"restarted follower": func(c *testCluster) {
			c.getServer(lateID + 1).start()
			c.getServer(lateID + 1).sendBatch(c.getServer(lateID))
			c.getServer(lateID + 1).terms = nil
		},
		"other voters": func(c *testCluster) { c.setVoters(base.ShardID(lateID), []base.NodeID{lateID, 2, 3}, nil) },
		"added learner": func(c *testCluster) {
			membership := c.memberships[base.ShardID(lateID)]
			membership.HighestReplica++
			c.memberships[base.ShardID(lateID)] = membership
		},
		"stale read": func(c *testCluster) { c.getServer(lateID).hasStaleReads = true },
	} {
		t.Run(name, func(t *testing.T) { newDeafLeaderCluster(t, change).expectFailure(PhaseCut, CauseSlowMember, lateID) })
	}
}

func TestLeaderThatConfirmedInTimeNeedsNoStandIn(t *testing.T) {
	c := newTestCluster(t, 3)
	c.getServer(2).hasStaleReads = true
	c.onFirst(KindProbe, 2, func() { c.setVoters(2, []base.NodeID{2, 3}, nil) })
	c.expectSuccess()
}

func TestLeaderThatIsBarelyLateConfirmsItself(t *testing.T) {
	c := newReplicatedCluster(t, 3, 3)
	c.getServer(3).hasStaleReads = true
	c.onFirst(KindAcquire, 3, func() { c.freeze(3, linkDelay+leaderWait/2) })
	if status := c.expectSuccess(); status.LateLeaderCount != 0 {
		t.Errorf("late leader count = %d, expected 0", status.LateLeaderCount)
	}
}

func TestLeaderWithStaleReadsIsAwaitedForMostOfTheHold(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	countLateLeaders := func(freezeDuration time.Duration) int {
		c.onFirst(KindAcquire, 1, func() { c.freeze(lateID, freezeDuration) })
		return c.expectSuccess().LateLeaderCount
	}
	before := countLateLeaders(15 * time.Millisecond)
	c.getServer(lateID).handle(c.getServer(lateID).node.OnStaleReads)
	if short, long := countLateLeaders(40*time.Millisecond), countLateLeaders(100*time.Millisecond); before != 1 || short != 0 || long != 1 {
		t.Errorf("late leader counts = %d before the stale reads, then %d and %d, expected 1, 0 and 1", before, short, long)
	}
}

func TestPrepareFindsTheSuccessorOfAHandOverSoon(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.plan.ListReplicas = func(shard base.ShardID) []base.NodeID { return c.peers[base.NodeID(shard)] }
	delete(c.getServer(lateID).terms, base.ShardID(lateID))
	c.schedule(30*time.Millisecond, func() { c.electLeader(lateID+1, base.ShardID(lateID), true) })
	if startTime := c.expectSuccess().Phases[1].StartTime; startTime >= discoveryInterval*2/3 {
		t.Errorf("ACQUIRE started after %v, expected well before the next round of discovery", startTime)
	}
}

func TestTagsCarryTheHoldAroundTheRelays(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.intercept = func(_ base.NodeID, send Send) time.Duration {
		if kind := send.Message.Kind; (kind == KindAcquire || kind == KindCut) && send.To != 1 {
			return Never
		}
		return 0
	}
	c.expectSuccess()
}

func TestAbortSpreadsThroughTags(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.intercept = func(_ base.NodeID, send Send) time.Duration {
		if send.Message.Kind == KindCut && send.To == 1 {
			c.freeze(1, time.Second)
			c.electLeader(5, 4, true)
			c.getServer(5).handle(func(now time.Duration) []Action { return c.getServer(5).node.OnHoldChecked(now, c.plan.Attempt, false) })
		}
		return map[Kind]time.Duration{KindCut: Never, KindEnd: Never}[send.Message.Kind]
	}
	c.startAttempt()
	c.runFor(time.Second / 2)
	for _, server := range c.servers[1:] {
		if duration := server.holds[0].endTime - server.holds[0].startTime; duration > DefaultHoldTimeout/2 || server.isPinned {
			t.Errorf("server %d: hold = %v, pinned = %t, expected a release long before its timer", server.id, duration, server.isPinned)
		}
	}
}

func TestStallsOfANodeWithoutShardsAbortNothing(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	delete(c.getServer(lateID).terms, base.ShardID(lateID))
	c.electLeader(lateID+1, base.ShardID(lateID), true)
	c.tagDelay = func(_, to base.NodeID) time.Duration { return map[base.NodeID]time.Duration{lateID: Never}[to] }
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if send.Message.Kind == KindCut && send.To == lateID {
			return Never
		}
		if send.Message.Kind == KindValidated {
			return 300 * time.Millisecond
		}
		return 0
	}
	c.expectSuccess()
}

func TestNoSingleFrozenRelayDelaysTheHold(t *testing.T) {
	for frozen := base.NodeID(2); frozen <= treeServerCount; frozen++ {
		c := newReplicatedCluster(t, treeServerCount, 3)
		c.tagDelay = func(_, _ base.NodeID) time.Duration { return 50 * time.Millisecond }
		c.onFirst(KindAcquire, 1, func() { c.freeze(frozen, 200*time.Millisecond) })
		if status := c.expectSuccess(); status.Phases[2].StartTime-status.Phases[1].StartTime > 10*linkDelay {
			t.Errorf("frozen node %d: phases = %+v, expected the cut within %v of ACQUIRE", frozen, status.Phases, 10*linkDelay)
		}
	}
}

func TestTagsEndWithTheAttempt(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.expectSuccess()
	for _, server := range c.servers {
		if server.tag != nil {
			t.Errorf("tag of server %d = %+v, expected none", server.id, server.tag)
		}
	}
}

// countCompletedAttempts runs attempts on 100 servers, of which six are stalled a fifth of the time, for 100 ms each.
func countCompletedAttempts(t *testing.T, attemptCount int) (count int) {
	for seed := range uint64(attemptCount) {
		c, random := newReplicatedCluster(t, 100, 3), rand.New(rand.NewPCG(seed, 1))
		c.plan.MaxFlatFanOut = DefaultMaxFlatFanOut
		c.intercept = func(base.NodeID, Send) time.Duration {
			return time.Duration(random.ExpFloat64() * float64(2*linkDelay))
		}
		for _, index := range random.Perm(99)[:6] {
			for start := time.Duration(0); start < 3*time.Second; start += 100 * time.Millisecond {
				start += time.Duration(random.ExpFloat64() * float64(400*time.Millisecond))
				c.schedule(start, func() { c.freeze(base.NodeID(index+2), 100*time.Millisecond) })
			}
		}
		c.runFor(500 * time.Millisecond)
		c.startAttempt()
		if c.runFor(3 * time.Second); c.coordinator.GetStatus().GetPhase() == PhaseCommit {
			count++
		}
	}
	return count
}

func TestMostAttemptsCompleteAmongStallingServers(t *testing.T) {
	const attemptCount = 50
	counts := map[string]int{}
	for _, protocol := range []string{"stand-ins", "legacy"} {
		t.Run(protocol, func(t *testing.T) { counts[protocol] = countCompletedAttempts(t, attemptCount) })
	}
	t.Log(counts)
	if counts["stand-ins"] < attemptCount*9/10 || counts["legacy"] >= counts["stand-ins"] {
		t.Errorf("completed attempts = %v of %d, expected 90%% with stand-ins, and fewer without", counts, attemptCount)
	}
}
