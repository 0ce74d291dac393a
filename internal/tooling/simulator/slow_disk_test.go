package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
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
