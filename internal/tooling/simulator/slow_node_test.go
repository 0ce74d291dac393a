package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
)

func TestLeaderWithASlowDiskHandsOverAndReturns(t *testing.T) {
	for seed := range uint64(20) {
		s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), catalogs: make([]catalog.Catalog, 1), shardCount: 2}
		s.workload = &sequenceWorkload{simulation: s, shards: make([]shardSequence, s.shardCount)}
		s.startCluster(3)
		s.runUntil(10*time.Second, "the new cluster to serve", s.isWhole)
		s.workload.start()
		group := s.listShardGroups()[0]
		slow := s.findLeader(group).node
		// Syncs take up to 1.5 s, which is less than the stall timeout.
		slow.syncDelay = 1500 * time.Millisecond
		s.runUntil(15*time.Second, "another node to lead", func() bool {
			leader := s.findLeader(group)
			return leader != nil && leader.node != slow
		})
		slow.syncDelay = 0
		s.runUntil(15*time.Second, "the preferred leader to return", s.isWhole)
		if s.err != nil {
			t.Errorf("seed %d: %v", seed, s.err)
		}
	}
}

// stallNode freezes n for 85% of the time until endTime.
func (s *simulation) stallNode(n *node, endTime time.Duration) {
	if stall := s.drawDuration(20*time.Millisecond, 150*time.Millisecond); s.now < endTime {
		n.process.freeze(stall)
		s.schedule(stall+s.drawDuration(time.Millisecond, 30*time.Millisecond), func() { s.stallNode(n, endTime) })
	}
}

// slowDownNode makes n slow for duration, in the way that kind selects.
func (s *simulation) slowDownNode(n *node, kind uint64, duration time.Duration) {
	switch kind % 4 {
	case 0:
		s.stallNode(n, s.now+duration)
		s.scheduleUndo(duration, func() {})
	case 1:
		n.syncDelay = 200 * time.Millisecond
		s.scheduleUndo(duration, func() { n.syncDelay = 0 })
	default:
		s.degradeLinks(n, int(kind%2), duration, linkState{extraDelay: 150 * time.Millisecond})
	}
}

func TestSlowNodeLeadsNothingWhileTransfersAndSnapshotsStayCorrect(t *testing.T) {
	const slowDuration = 20 * time.Second
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), catalogs: make([]catalog.Catalog, 1), shardCount: 5}
			s.workload = newLedgerWorkload(s)
			s.checksum.isUpgraded = false
			s.startCluster(3 + int(seed%3))
			s.runUntil(10*time.Second, "the new cluster to serve", s.isWhole)
			s.workload.start()
			s.runFor(time.Second)
			slow := s.findLeader(s.listShardGroups()[0]).node
			isRelieved := func(groups ...base.GroupID) func() bool {
				return func() bool {
					return !slices.ContainsFunc(groups, func(group base.GroupID) bool { return s.findLeader(group) == nil || s.findLeader(group).node == slow })
				}
			}
			s.slowDownNode(slow, seed, slowDuration)
			s.runUntil(6*time.Second, "the slow node to lead no shard", isRelieved(s.listShardGroups()...))
			request := s.requestSnapshot()
			s.runUntil(11*time.Second, "the slow node not to be the coordinator", isRelieved(base.SystemGroup))
			s.runUntil(s.faults.endTime-s.now, "the snapshot request to end", s.requests.isIdle)
			if s.err == nil && (request.state != catalog.StateComplete || !slow.process.core.IsSlow()) {
				t.Errorf("state = %s and IsSlow = %t, expected COMPLETE beside a slow node: %s", request.state, slow.process.core.IsSlow(), request.reason)
			}
			s.endFaults()
			s.runUntil(15*time.Second, "the preferred leaders to return", s.isWhole)
			if s.checkRecovery(); s.err != nil {
				t.Error(s.err)
			}
			for _, n := range s.nodes {
				n.process.stopTasks()
			}
		})
	}
}
