package simulator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
)

// Two replicas of every shard are corrupted at once, on different pairs of nodes, amid crashes.
func TestOneIntactReplicaRepairsTheOthers(t *testing.T) {
	for seed := range uint64(150) {
		s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), catalogs: make([]catalog.Catalog, 1), shardCount: 3}
		s.workload = &sequenceWorkload{simulation: s, shards: make([]shardSequence, s.shardCount)}
		s.startCluster(3)
		s.runUntil(10*time.Second, "the new cluster to serve", s.isWhole)
		s.workload.start()
		s.runFor(s.drawDuration(0, 2*time.Second))
		for shardIndex, group := range s.listShardGroups() {
			for _, n := range slices.Delete(slices.Clone(s.nodes), shardIndex, shardIndex+1) {
				n.process.queueStep(n.process.replicas[group], func(finish func()) {
					state := groupState{records: records{corruptionMarker: {1}}, applied: n.disk.groups[group].current.applied}
					maps.Copy(state.records, n.process.getRecords(group))
					n.disk.groups[group] = storedGroup{current: state, durable: state}
					finish()
				})
			}
		}
		s.runFor(10 * time.Millisecond)
		for range s.random.IntN(6) {
			s.runFor(s.drawDuration(0, 500*time.Millisecond))
			s.crashNode(s.nodes[s.random.IntN(3)], s.drawChance(50), s.drawDuration(0, 5*time.Second))
		}
		s.endFaults()
		s.runUntil(recoveryTimeout, "the repairs", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool {
				return slices.ContainsFunc(s.listShardGroups(), func(group base.GroupID) bool {
					return n.process.getRecords(group)[corruptionMarker] != nil || n.process.replicas[group].status.IsDamaged
				})
			})
		})
		s.isLoadStopped = true
		s.runUntil(recoveryTimeout, "the replicas to agree", s.haveReplicasConverged)
		if s.err != nil {
			t.Errorf("seed %d: %v", seed, s.err)
		}
	}
}
