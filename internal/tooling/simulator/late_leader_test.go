package simulator

import (
	"flag"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

var lateLeaderSeedCount = flag.Uint64("late-leader-seeds", 40, "number of seeds of TestCutsAreInstantsBesideLateLeaders")

// lateLeaderWorkload takes snapshots before the scenario. In each, one leader is late for ACQUIRE.
type lateLeaderWorkload struct {
	workload
	simulation *simulation
	// standInCount counts the snapshots whose only attempt had a leader that pinned after the cut.
	standInCount *int
}

func (w lateLeaderWorkload) start() {
	s := w.simulation
	w.workload.start()
	for range 12 {
		s.runUntil(recoveryTimeout, "all replicas to be in place", s.isWhole)
		if s.err != nil {
			return
		}
		groups := s.listShardGroups()
		group := groups[s.random.IntN(len(groups))]
		late := s.findLeader(group)
		var isLate, hasCut, hasLatePin bool
		s.faults.onPoint = func(reached point, p *process) {
			switch {
			case reached == point(barrier.KindReady) && !isLate && p != late:
				isLate = true
				w.delayLeader(late, s.getNode(late.replicas[group].status.Voters[s.random.IntN(2)].Node()))
			case reached == point(barrier.KindCut):
				hasCut = true
			case reached == pointPin && p == late:
				hasLatePin = hasLatePin || hasCut
			}
		}
		failedCount := s.FailedAttemptCount
		s.requestSnapshot()
		s.runUntil(recoveryTimeout, "the snapshot request to end", s.requests.isIdle)
		if hasLatePin && s.FailedAttemptCount == failedCount {
			*w.standInCount++
		}
		s.endFaults()
	}
}

func (w lateLeaderWorkload) delayLeader(late *process, voter *node) {
	s, duration := w.simulation, w.simulation.drawDuration(15*time.Millisecond, 100*time.Millisecond)
	s.faults.deafNode, s.faults.deafUntil = late.node, s.now+duration
	switch s.random.IntN(4) {
	case 0: // Only the tags tell it of the hold.
	case 1:
		s.freezeNode(late.node, duration)
	case 2:
		s.degradeLinks(late.node, 1, duration, linkState{extraDelay: duration / 2})
	default: // A follower confirms, and loses its tag before the leader has heard that.
		s.degradeLinks(late.node, 1, duration/2, linkState{lossPercent: 100})
		s.schedule(10*time.Millisecond, func() { s.crashNode(voter, false, 0) })
	}
}

func TestCutsAreInstantsBesideLateLeaders(t *testing.T) {
	t.Parallel()
	standInCount := 0
	for seed := range *lateLeaderSeedCount {
		_, err := runWorkload(seed, nil, func(s *simulation) workload {
			if seed%2 == 0 {
				return lateLeaderWorkload{&sequenceWorkload{simulation: s, shards: make([]shardSequence, s.shardCount)}, s, &standInCount}
			}
			ledger := newLedgerWorkload(s)
			ledger.maxReadGap = 60 * time.Millisecond
			return lateLeaderWorkload{ledger, s, &standInCount}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if t.Logf("%d snapshots with stand-ins", standInCount); standInCount < int(*lateLeaderSeedCount) {
		t.Errorf("%d snapshots completed with stand-ins, expected at least %d", standInCount, *lateLeaderSeedCount)
	}
}
