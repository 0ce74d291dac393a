package barrier

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// In a cluster of 10 servers, server 1 coordinates, servers 2 to 7 relay, and server 9 is a child of servers 3 and 6.
const (
	treeServerCount             = 10
	relayID         base.NodeID = 3
	leafID          base.NodeID = 9
)

func TestAllHoldsContainTheCutInstant(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		for _, serverCount := range []int{1, 3, treeServerCount, 1000} {
			c := newTestCluster(t, serverCount)
			c.intercept = func(from base.NodeID, send Send) time.Duration {
				return time.Duration(from*7+send.To) % 5 * 300 * time.Microsecond
			}
			status := c.expectSuccess()
			var phases []Phase
			for _, timing := range status.Phases {
				phases = append(phases, timing.Phase)
			}
			if expected := []Phase{PhasePrepare, PhaseAcquire, PhaseCut, PhaseValidate, PhaseExport, PhaseCommit}; !slices.Equal(phases, expected) {
				t.Fatalf("phases = %v, expected %v", phases, expected)
			}
			var longestHold time.Duration
			for _, server := range c.servers {
				hold := server.holds[0]
				if cutTime := status.Phases[2].StartTime; cutTime < hold.startTime || cutTime > hold.endTime {
					t.Errorf("server %d held from %v to %v, expected that to contain the cut at %v", server.id, hold.startTime, hold.endTime, cutTime)
				}
				longestHold = max(longestHold, hold.endTime-hold.startTime)
			}
			if status.LongestHold.Duration != longestHold || status.MemberCount != serverCount {
				t.Errorf("longest hold = %v of %d members, expected %v of %d", status.LongestHold.Duration, status.MemberCount, longestHold, serverCount)
			}
		}
	})
}

func TestHoldMessagesAreFewAndSmall(t *testing.T) {
	c := newTestCluster(t, 1000)
	c.plan.ShardCount = base.SlotCount
	for shard := base.ShardID(1001); shard <= base.SlotCount; shard++ {
		c.electLeader(base.NodeID(shard%1000+1), shard, true)
	}
	messageCounts := map[base.NodeID]int{}
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if kind := send.Message.Kind; kind == KindAcquire || kind == KindHeld || kind == KindCut || kind == KindBatch && send.Message.Responses[0].Kind == KindHeld {
			messageCounts[from]++
			messageCounts[send.To]++
			if size, limit := len(send.Message.Encode()), 64*(1+len(send.Message.Assignments)/4+len(send.Message.Responses)); size > limit {
				t.Fatalf("message of kind %d has %d bytes, expected at most %d", kind, size, limit)
			}
		}
		return 0
	}
	c.expectSuccess()
	for node, count := range messageCounts {
		if limit := 5 * 48; count > limit { // There are 46 relays, each with 43 children.
			t.Errorf("node %d sent and received %d messages during the hold, expected at most %d", node, count, limit)
		}
	}
}

func TestHoldThatExpiresDuringThePinIsRefused(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.getServer(leafID).onPin = func() error {
			c.getServer(leafID).openGate()
			return nil
		}
		c.expectFailure(PhaseCut, CauseHoldBroken, leafID)
	})
}

func TestFailedPinAbortsTheAttempt(t *testing.T) {
	c := newReplicatedCluster(t, treeServerCount, 3)
	c.getServer(leafID).onPin = func() error { return errors.New("the engine is closed") }
	if failure := c.runAttempt().Failure; failure == nil || failure.Node != leafID || failure.Cause != CauseStorage {
		t.Errorf("failure = %v, expected the storage of node %d", failure, leafID)
	}
}

func TestPinBehindAnUploadedChainIsRefused(t *testing.T) {
	c := newTestCluster(t, 2)
	c.plan.AfterIndexes = []uint64{lastIndex, lastIndex}
	c.expectSuccess()
	c.getServer(2).appliedIndex--
	c.expectFailure(PhaseExport, CauseSlowMember, 2)
}

func TestElectionDuringTheHoldIsRefused(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.onFirst(KindCut, 2, func() { c.electLeader(2, 3, false) })
		c.expectFailure(PhaseCut, CauseHoldBroken, 2)
	})
}

func TestDeposedLeaderFailsValidation(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		// The old leader does not know of the election. Only in a legacy attempt is its successor's pin of no use.
		c.onFirst(KindProbe, leafID, func() { c.electLeader(5, base.ShardID(leafID), c.plan.Attempt.IsLegacy) })
		c.expectFailure(PhaseCut, CauseLeadershipChanged, leafID)
	})
}

func TestPinOfASuccessorReplacesThatOfTheReportedLeader(t *testing.T) {
	c := newTestCluster(t, treeServerCount)
	c.onFirst(KindProbe, leafID, func() {
		delete(c.getServer(leafID).terms, base.ShardID(leafID))
		c.electLeader(5, base.ShardID(leafID), true)
	})
	c.expectSuccess()
	if piece := c.coordinator.ListPieces()[leafID-1]; piece.Descriptor[0] != 5 || piece.Term != 2 {
		t.Errorf("piece = %+v, expected that of server 5 in term 2", piece)
	}
}

func TestPinOfADeposedLeaderDoesNotCountBesideItsSuccessor(t *testing.T) {
	c := newTestCluster(t, treeServerCount)
	c.onFirst(KindProbe, leafID, func() { c.electLeader(5, base.ShardID(leafID), true) })
	if status := c.runAttempt(); status.Failure == nil && c.coordinator.ListPieces()[leafID-1].Descriptor[0] != 5 {
		t.Errorf("piece = %+v, expected an abort or that of server 5", c.coordinator.ListPieces()[leafID-1])
	}
}

func TestMemberThatPinsAgainAfterARestartDoesNotExport(t *testing.T) {
	c := newReplicatedCluster(t, 3, 3)
	c.intercept = func(_ base.NodeID, send Send) time.Duration {
		if send.Message.Kind != KindExport {
			return 0
		}
		if send.To == 2 && send.Message.Assignments[0].Incarnation == c.getServer(2).node.incarnation {
			c.getServer(2).start()
			c.getServer(3).sendBatch(c.getServer(2))
		}
		return 50 * time.Millisecond
	}
	c.expectFailure(PhaseExport, CauseMemberLost, 2)
}

func TestMemberRefusesAHoldThatItsBudgetLacks(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		server, kind, phase := c.getServer(2), KindAcquire, PhaseAcquire
		if c.plan.Attempt.IsLegacy {
			kind, phase = KindProbe, PhasePrepare
		}
		c.onFirst(kind, 2, func() { server.node.budget.addHold(server.GetMonotonicTime(), 0) })
		if c.expectFailure(phase, CauseHoldRate, 2); len(server.holds) != 0 {
			t.Errorf("holds = %v, expected none", server.holds)
		}
	})
}

func TestGateOfAnotherAttemptIsRefused(t *testing.T) {
	c := newTestCluster(t, 2)
	c.getServer(2).gateError = ErrGateInUse
	c.expectFailure(PhaseAcquire, CauseHoldRate, 2)
}

func TestShardThatIsNotServedAtTheHoldIsRefused(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.onFirst(KindProbe, 3, func() { delete(c.getServer(3).terms, 3) })
		if c.plan.Attempt.IsLegacy {
			c.expectFailure(PhaseAcquire, CauseLeadershipChanged, 3)
		} else {
			c.expectFailure(PhaseCut, CauseSlowMember, 3)
		}
	})
}

func TestHoldTimerReleasesWithoutTheCoordinator(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.lacksGateTimers = true
		c.onFirst(KindAcquire, 1, func() { c.freeze(1, time.Hour) })
		c.startAttempt()
		c.runFor(100 * time.Millisecond)
		for _, server := range c.servers[1:] {
			if duration := server.holds[0].endTime - server.holds[0].startTime; duration != DefaultHoldTimeout || server.isSuspended {
				t.Errorf("server %d: hold = %v, suspended = %v, expected release after %v", server.id, duration, server.isSuspended, DefaultHoldTimeout)
			}
		}
	})
}

func TestCoverageCheckRefusesWrongPieces(t *testing.T) {
	for name, leaderships := range map[string][]Leadership{
		"missing":   {},
		"duplicate": {{Shard: 2, Term: 1}, {Shard: 2, Term: 1}},
		"foreign":   {{Shard: 2, Term: 1}, {Shard: 3, Term: 1}},
		"swapped":   {{Shard: 3, Term: 1}},
		"term":      {{Shard: 2, Term: 2}},
		"range":     {{Shard: 2, Term: 1}, {Shard: 4, Term: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.getServer(2).export = func(action Export) { c.getServer(2).finishExport(action.Attempt, leaderships) }
			c.expectFailure(PhaseExport, CauseCoverage, 2)
		})
	}
}

func TestStragglerIsNamed(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		for _, faultedNode := range []base.NodeID{leafID, relayID} {
			for kind, phase := range map[Kind]Phase{KindPrepare: PhasePrepare, KindProbe: PhasePrepare, KindAcquire: PhaseAcquire, KindCut: PhaseCut} {
				t.Run(fmt.Sprintf("node %d at message kind %d", faultedNode, kind), func(t *testing.T) {
					c := newTestCluster(t, treeServerCount)
					c.onFirst(kind, faultedNode, func() { c.getServer(faultedNode).frozenUntil = c.now + 3*time.Second })
					c.expectFailure(phase, CauseSlowMember, faultedNode)
					if phase == PhasePrepare && c.countHolds() != 0 {
						t.Errorf("hold count = %d, expected 0 for an abort in PREPARE", c.countHolds())
					}
				})
			}
		}
	})
}

func TestSuccessfulPrepareNamesTheNodeThatDelayedIt(t *testing.T) {
	for _, frozenNode := range []base.NodeID{leafID, relayID} {
		for name, scenario := range map[string]struct {
			kind            Kind
			losesLeadership bool
		}{"late report": {KindPrepare, false}, "late probe": {KindProbe, false}, "election": {KindPrepare, true}} {
			t.Run(fmt.Sprintf("node %d, %s", frozenNode, name), func(t *testing.T) {
				c := newTestCluster(t, treeServerCount)
				freezeDuration := 250 * time.Millisecond
				if scenario.losesLeadership {
					c.schedule(freezeDuration, func() { c.electLeader(1, base.ShardID(frozenNode), true) })
					freezeDuration = time.Minute
				}
				c.onFirst(scenario.kind, frozenNode, func() { c.getServer(frozenNode).frozenUntil = c.now + freezeDuration })
				if slowest := c.expectSuccess().Phases[0].Slowest[0]; slowest.Node != frozenNode || slowest.Duration < 200*time.Millisecond {
					t.Errorf("slowest member of PREPARE = %+v, expected node %d with at least %v", slowest, frozenNode, 200*time.Millisecond)
				}
			})
		}
	}
}

func TestFrozenCoordinatorBlamesItself(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.onFirst(KindAcquire, relayID, func() { c.servers[0].frozenUntil = c.now + 2*time.Second })
		status := c.runAttempt()
		if status.Failure == nil || status.Failure.Node != 1 {
			t.Fatalf("failure = %v, expected one that names the coordinator", status.Failure)
		}
	})
}

func TestSlowNodeWithoutFollowersStopsTheAttemptBeforeAnyHold(t *testing.T) {
	for _, faultedNode := range []base.NodeID{1, relayID, leafID} {
		c := newTestCluster(t, treeServerCount)
		c.intercept = func(from base.NodeID, send Send) time.Duration {
			if from == faultedNode && send.To != faultedNode {
				return 61 * time.Millisecond
			}
			return 0
		}
		c.expectFailure(PhasePrepare, CauseSlowMember, faultedNode)
		if c.countHolds() != 0 {
			t.Errorf("slow node %d: hold count = %d, expected 0", faultedNode, c.countHolds())
		}
	}
}

func TestDeadRelayWithoutShardsIsSkipped(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.getServer(relayID).frozenUntil = time.Minute
		c.electLeader(leafID, base.ShardID(relayID), true)
		if status := c.expectSuccess(); status.MemberCount != treeServerCount-1 {
			t.Errorf("member count = %d, expected %d", status.MemberCount, treeServerCount-1)
		}
	})
}

func TestPrepareWaitsForAnElection(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		delete(c.getServer(3).terms, 3)
		c.expectFailure(PhasePrepare, CauseNoLeader, 0)
		c.schedule(400*time.Millisecond, func() { c.electLeader(2, 3, true) })
		c.expectSuccess()
	})
}

func TestHigherTermWinsAConflictingClaim(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 4)
		c.electLeader(3, 2, true)
		if status := c.expectSuccess(); status.MemberCount != 3 || c.coordinator.ListPieces()[1].Descriptor[0] != 3 {
			t.Errorf("member count = %d, expected 3 without the deposed leader", status.MemberCount)
		}
	})
}

func TestAcquireAfterTheWindowGetsOnlyTheGracePeriod(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.intercept = func(_ base.NodeID, send Send) time.Duration {
			return map[Kind]time.Duration{KindAcquire: time.Second, KindEnd: Never}[send.Message.Kind]
		}
		c.runAttempt()
		for _, server := range c.servers {
			if len(server.holds) > 0 && (c.plan.Attempt.IsLegacy || server.holds[0].endTime-server.holds[0].startTime > gracePeriod) {
				t.Errorf("holds of server %d = %v, expected none beyond the grace period", server.id, server.holds)
			}
		}
	})
}

func TestMemberHoldsForAtMost100MillisecondsInAnySecond(t *testing.T) {
	for _, confirmationDelay := range []time.Duration{0, 30 * time.Millisecond, Never} {
		c := newTestCluster(t, 2)
		c.intercept = func(_ base.NodeID, send Send) time.Duration {
			return map[Kind]time.Duration{KindHeld: confirmationDelay}[send.Message.Kind]
		}
		for c.now < 10*time.Second {
			for c.startAttempt(); !c.coordinator.IsDone(); {
				c.runFor(time.Millisecond)
			}
			if failure := c.coordinator.GetStatus().Failure; failure != nil && (confirmationDelay != Never || failure.Cause == CauseHoldRate) {
				t.Fatalf("confirmation delay %v: failure = %v, expected the coordinator to wait for the budget", confirmationDelay, failure)
			}
		}
		c.runFor(time.Second)
		holds := c.getServer(2).holds
		for index, last := range holds {
			var total time.Duration
			for _, hold := range holds[:index+1] {
				total += max(hold.endTime-max(hold.startTime, last.endTime-time.Second), 0)
			}
			if total > 100*time.Millisecond || index > 0 && last.startTime-holds[index-1].endTime < minHoldGap {
				t.Fatalf("confirmation delay %v: holds = %v, expected at most 100 ms in the second before %v, and gaps of %v", confirmationDelay, holds, last.endTime, minHoldGap)
			}
		}
		if len(holds) < 15 {
			t.Errorf("confirmation delay %v: hold count in 10 s = %d, expected at least 15", confirmationDelay, len(holds))
		}
	}
}

func TestDuplicatesAndOldCoordinatorsChangeNothing(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.expectSuccess()
		oldMessages := c.sent
		c.plan.Attempt.Term++
		c.intercept = func(from base.NodeID, send Send) time.Duration {
			c.deliver(from, send, 3*time.Millisecond)
			if len(oldMessages) > 0 && send.Message.Attempt == c.plan.Attempt {
				c.deliver(1, oldMessages[0], 5*time.Millisecond)
				oldMessages = oldMessages[1:]
			}
			return 0
		}
		c.expectSuccess()
		if count := c.countHolds(); count != 2*treeServerCount {
			t.Errorf("hold count = %d, expected %d", count, 2*treeServerCount)
		}
	})
}

func TestRestartedMemberDoesNotRejoinFromDuplicates(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.onFirst(KindCut, 2, func() {
			c.getServer(2).start()
			for _, send := range slices.Clone(c.sent) {
				if send.To == 2 {
					c.deliver(1, send, 0)
				}
			}
		})
		if c.plan.Attempt.IsLegacy {
			c.expectFailure(PhaseCut, CauseMemberLost, 2)
		} else { // The second pin has no confirmation.
			c.expectFailure(PhaseCut, CauseSlowMember, 2)
		}
	})
}

func TestExportFailuresNameTheMember(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			cause  Cause
			export func(*testCluster, *testServer, Export)
		}{
			"error": {CauseRepository, func(c *testCluster, server *testServer, action Export) {
				server.handle(func(now time.Duration) []Action {
					return server.node.OnExportFinished(now, action.Attempt, CauseRepository, errors.New("no space left"))
				})
			}},
			"stall": {CauseRepository, func(*testCluster, *testServer, Export) {}},
			"timeout": {CauseRepository, func(c *testCluster, server *testServer, action Export) {
				for second := range 100 {
					c.schedule(time.Duration(second)*time.Second, func() {
						server.node.OnExportProgress(server.GetMonotonicTime(), action.Attempt, Progress{int64(second), 100}, nil)
					})
				}
			}},
			"freeze": {CauseMemberLost, func(c *testCluster, server *testServer, _ Export) { server.frozenUntil = c.now + time.Minute }},
			"restart": {CauseMemberLost, func(_ *testCluster, server *testServer, _ Export) {
				server.start()
			}},
		} {
			for _, faultedNode := range []base.NodeID{relayID, leafID} {
				t.Run(fmt.Sprint(name, " on node ", faultedNode), func(t *testing.T) {
					c := newTestCluster(t, treeServerCount)
					c.getServer(faultedNode).export = func(action Export) { c.schedule(0, func() { test.export(c, c.getServer(faultedNode), action) }) }
					c.expectFailure(PhaseExport, test.cause, faultedNode)
				})
			}
		}
	})
}

func TestLostProgressIsResent(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		c.plan.ShardCount = 3 * maxPiecesPerMessage
		for shard := 3; shard <= c.plan.ShardCount; shard++ {
			c.electLeader(2, base.ShardID(shard), true)
		}
		progressCount := 0
		c.intercept = func(from base.NodeID, send Send) time.Duration {
			if send.Message.Kind == KindProgress && from == 2 {
				progressCount++
				if progressCount == 2 {
					return Never
				}
			}
			return 0
		}
		c.expectSuccess()
	})
}

func TestPinIsReleasedWhenTheCoordinatorDisappears(t *testing.T) {
	c := newTestCluster(t, 3)
	c.getServer(2).export = func(Export) { c.servers[0].frozenUntil = time.Hour }
	c.startAttempt()
	c.runFor(time.Second)
	if !c.getServer(2).isPinned {
		t.Fatal("server 2 has no pin during its export")
	}
	if c.runFor(ExportLease); c.getServer(2).isPinned {
		t.Errorf("server 2 still has its pin after the lease of %v", ExportLease)
	}
}

func TestSlowCoordinatorWithOneOtherLeaderBlamesItself(t *testing.T) {
	c := newReplicatedCluster(t, 3, 3)
	c.electLeader(2, 3, true)
	delete(c.getServer(3).terms, 3)
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if from == 1 && send.To != 1 {
			return 61 * time.Millisecond
		}
		return 0
	}
	c.expectFailure(PhasePrepare, CauseSlowMember, 1)
}
