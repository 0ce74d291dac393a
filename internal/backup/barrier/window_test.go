package barrier

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestAllHoldsLieWithinTheHoldWindow(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		const window = 80 * time.Millisecond
		lateHoldCount, extendedHoldCount := 0, 0
		for seed := range uint64(2000) {
			c, random := newReplicatedCluster(t, treeServerCount, 1+int(seed%3)), rand.New(rand.NewPCG(seed, 0))
			c.lacksGateTimers = seed%2 == 0
			c.tagDelay = func(_, _ base.NodeID) time.Duration { return time.Duration(random.Int64N(int64(window))) }
			probeDelay := time.Duration(1+random.IntN(20)) * time.Millisecond
			c.intercept = func(_ base.NodeID, send Send) time.Duration {
				switch send.Message.Kind {
				case KindEnd, KindRefusal:
					return Never // Only the members' own timers end their holds.
				case KindAcquire:
					return time.Duration(random.Int64N(int64(window)))
				default:
					return time.Duration(random.Int64N(int64(probeDelay)))
				}
			}
			c.startAttempt()
			c.runFor(5 * time.Second)
			for _, server := range c.servers {
				if len(server.holds) == 0 {
					continue
				}
				startTime, hold := c.coordinator.GetStatus().Phases[1].StartTime, server.holds[0]
				if hold.startTime < startTime || hold.endTime > max(startTime+window, hold.startTime+gracePeriod) {
					t.Fatalf("seed %d: server %d held from %v to %v, expected a hold within %v of %v", seed, server.id, hold.startTime, hold.endTime, window, startTime)
				}
				if hold.startTime > startTime+window-DefaultHoldTimeout {
					lateHoldCount++
				}
				if hold.endTime-hold.startTime > DefaultHoldTimeout {
					extendedHoldCount++
				}
			}
		}
		if lateHoldCount == 0 || extendedHoldCount == 0 {
			t.Errorf("late hold count = %d and extended hold count = %d, expected some of both", lateHoldCount, extendedHoldCount)
		}
	})
}

func TestSlowProbeExtendsTheHoldTimeout(t *testing.T) {
	c := newTestCluster(t, treeServerCount)
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if from == leafID {
			return map[Kind]time.Duration{KindReady: 20 * time.Millisecond, KindHeld: 50 * time.Millisecond}[send.Message.Kind]
		}
		return 0
	}
	c.startAttempt()
	c.runFor(5 * time.Second)
	if status := c.coordinator.GetStatus(); status.GetPhase() != PhaseCommit || status.LongestHold.Duration <= DefaultHoldTimeout {
		t.Errorf("phase = %s (%v) and longest hold = %v, expected %s after a hold of over %v", status.GetPhase(), status.Failure, status.LongestHold.Duration, PhaseCommit, DefaultHoldTimeout)
	}
}

func TestSlowProbesOfDifferentNodesDoNotStopTheAttempt(t *testing.T) {
	c := newTestCluster(t, treeServerCount)
	c.intercept = func(from base.NodeID, send Send) time.Duration {
		if send.Message.Kind == KindReady && from == leafID-base.NodeID(send.Message.Round%2) {
			return 45 * time.Millisecond
		}
		return 0
	}
	c.expectSuccess()
}

func TestOverloadedClusterCuts(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.intercept = func(from base.NodeID, send Send) time.Duration {
			if send.Message.Kind == KindReady && from == leafID-base.NodeID(send.Message.Round%2) {
				return 120 * time.Millisecond
			}
			return 0
		}
		c.expectSuccess()
	})
}

func TestRaisedHoldTimeoutDoesNotExtendTheWindowOnAFastNetwork(t *testing.T) {
	runBothProtocols(t, func(t *testing.T) {
		c := newTestCluster(t, treeServerCount)
		c.plan.HoldTimeout = MaxHoldTimeout
		c.intercept = func(_ base.NodeID, send Send) time.Duration {
			return map[Kind]time.Duration{KindAcquire: 30 * time.Millisecond, KindCut: Never, KindEnd: Never}[send.Message.Kind]
		}
		c.runFor(time.Second)
		c.startAttempt()
		c.runFor(5 * time.Second)
		startTime := c.coordinator.GetStatus().Phases[1].StartTime
		for _, server := range c.servers {
			if len(server.holds) > 0 && server.holds[0].endTime > startTime+MaxHoldTimeout {
				t.Errorf("server %d held until %v after ACQUIRE was sent, expected at most %v", server.id, server.holds[0].endTime-startTime, MaxHoldTimeout)
			}
		}
	})
}
