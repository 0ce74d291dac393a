package catalog

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// refreshCluster reads the cluster, and ends the chains whose Raft indexes have lost their meaning:
// all of them after a restore, and a shard's after its recovery. It also ends the safety requests of a restore that has failed.
func (r *attemptRunner) refreshCluster() {
	r.cluster = r.config.GetCluster()
	r.hasSeenPartialMark = r.hasSeenPartialMark || r.cluster.MayHavePartialTransactions
	if len(r.catalog.Chains) != r.cluster.ShardCount || r.catalog.Generation != r.cluster.Generation {
		r.resetAllChains("a restore has replaced the data")
		r.chains.startGeneration()
	}
	r.resetChains("a shard has been recovered", func(index int) bool { return r.catalog.Chains[index].Epoch != r.cluster.getEpoch(index) })
	r.failAbandonedSafetyRequests()
}

func (r *attemptRunner) resetAllChains(reason string) {
	r.resetChains(reason, func(int) bool { return true })
}

// resetChains makes the selected shards start new chains, and ends the uploads that extend their old ones.
func (r *attemptRunner) resetChains(reason string, isSelected func(index int) bool) {
	isReset := r.chains.dropChains(isSelected)
	if len(isReset) == 0 {
		return
	}
	r.markChanged()
	r.hasDeferred = false // The new bases may be too large for an attempt.
	r.cancelAttempt(reason)
	r.chains.abandonMergesOf(isReset)
	r.chains.releaseParent()
}

// ResetDamagedChains keeps later cuts from building on the chains of shards. Of the cuts that are
// not published yet, only the one in Header.Decision can still do so.
func (m *Manager) ResetDamagedChains(now Clock, isDamaged func(base.ShardID) bool) []Action {
	m.now = now
	m.attempts.resetChains("the chain of a shard is damaged", func(index int) bool {
		hasDamagedParent := m.catalog.Chains[index].InheritsBase && isDamaged(repository.ParentShard)
		return hasDamagedParent || m.catalog.DecidedIndexes[index] != 0 && isDamaged(base.ShardID(index+1))
	})
	return m.advance()
}
