package simulator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// runShardRecovery destroys two voters of a shard, whose third may lag, and runs the production logic of
// `shard recover`. The workload's checks then excuse only what the recovery has reported.
func (w *restoreWorkload) runShardRecovery() {
	voters := w.placement.groups[1+w.random.IntN(w.shardCount)].target.Voters
	order, lag := w.random.Perm(replicaCount), w.drawDuration(0, 2*time.Second)
	// A system group that is re-formed from a lagging voter starts a new series of backups, which is not simulated.
	systemShard := w.placement.groups[0]
	keepsSystemGroup := len(systemShard.target.Voters) > replicaCount || !systemShard.hasVoter(voters[order[1]].Node()) || !systemShard.hasVoter(voters[order[2]].Node())
	if keepsSystemGroup && w.drawChance(80) {
		w.degradeLinks(w.getNode(voters[order[0]].Node()), 2, lag, linkState{lossPercent: 100})
	}
	w.runFor(lag)
	for _, index := range order[1:] {
		w.FaultCount++
		w.retireNode(w.getNode(voters[index].Node()))
	}
	w.runFor(3 * time.Second)
	if plan, isLost := w.planRecovery().SelectSystemGroup(); isLost {
		editor, survivor := w.findNewestTopology().Edit(), w.getNode(plan.Shards[0].Node).process
		plan.EditTopology(editor)
		survivor.schedule(0, func() { survivor.learnTopology(editor.Topology) })
		w.runUntil(recoveryTimeout, "the system group to store its recovery", func() bool { return w.getTopology().Version > editor.Version })
	}
	plan := w.planRecovery()
	w.checksum.lossyGenerations[w.getGeneration()] = true
	suspects, transactions := w.listSuspects(plan, false), w.excuseLostWrites(plan)
	w.runOnCoordinator(func(c *coordinator) {
		c.process.Go(func() { w.fail(c.Update(system.Update{Recovery: &plan, RecoveryVersion: c.GetTopology().Version})) })
	})
	w.runUntil(recoveryTimeout, "the recovery to commit", func() bool { return w.getTopology().GetShard(plan.Shards[0].ID).RecoveredReplica != 0 })
	if w.drawChance(50) {
		w.runFor(w.drawDuration(0, 200*time.Millisecond))
		w.crashNode(w.getNode(plan.Shards[0].Node), false, w.drawDuration(0, time.Second))
	}
	w.runUntil(recoveryTimeout, "the recovered shards to serve", func() bool {
		return !slices.ContainsFunc(w.listShardGroups(), func(group base.GroupID) bool { return w.findLeader(group) == nil })
	})
	suspects = append(suspects, w.listSuspects(plan, true)...)
	history := w.generations[w.getGeneration()]
	for _, written := range transactions {
		if !slices.ContainsFunc(suspects, func(suspect recovery.Suspect) bool { return string(suspect.ID) == written.keys[0] }) {
			history.writes = append(history.writes, &keyWrite{keys: written.keys, ackTime: never})
		}
	}
}

func (s *simulation) findNewestTopology() *topology.Topology {
	newest := s.clusterStates[0].topology
	for _, n := range s.nodes {
		if n.process != nil && n.process.topology.Version > newest.Version {
			newest = n.process.topology
		}
	}
	return newest
}

func (s *simulation) planRecovery() reform.RecoveryPlan {
	logs := map[base.NodeID][]reform.ReplicaLog{}
	var leaders []topology.LeaderReport
	for _, g := range s.placement.groups {
		term := slices.Max(slices.Collect(maps.Keys(g.leaders)))
		leaders = append(leaders, topology.LeaderReport{Group: g.group, Term: term, Node: g.leaders[term]})
	}
	for _, n := range s.nodes {
		if n.process == nil {
			continue
		}
		logs[n.id] = nil
		for _, status := range n.process.ListReplicas() {
			description, _ := n.process.core.DescribeLog(status.Group)
			logs[n.id] = append(logs[n.id], reform.NewReplicaLog(status, description))
		}
	}
	plan, err := reform.PlanRecovery(s.findNewestTopology().MergeLeaders(leaders), logs, reform.Backup{}, startWallTime.Add(s.now))
	s.fail(err)
	s.log(func() string { return fmt.Sprintf("recovery plan: %+v", plan) })
	return plan
}

// listSuspects reads each shard on the node that has applied the most.
func (s *simulation) listSuspects(plan reform.RecoveryPlan, isReformed bool) (suspects []recovery.Suspect) {
	states := make([]groupState, s.shardCount+1)
	for _, group := range s.listShardGroups() {
		for _, n := range s.nodes {
			if state := n.disk.groups[group].current; !n.isRetired && state.applied.Index > states[group.Shard()].applied.Index {
				states[group.Shard()] = state
			}
		}
		found, _, err := recovery.ListSuspects(states[group.Shard()].records, group.Shard(), s.shardCount, plan)
		s.fail(err)
		suspects = append(suspects, found...)
	}
	return slices.DeleteFunc(suspects, func(suspect recovery.Suspect) bool {
		outcome, err := recovery.ReadOutcome(states[suspect.MissingShard].records, s.shardCount, plan, suspect)
		s.fail(err)
		return !suspect.IsRecorded && suspect.IsCleared(outcome, plan, isReformed)
	})
}

// excuseLostWrites no longer requires the writes that plan reports as possibly lost. It splits each
// transaction into its keys, and returns those transactions.
func (w *restoreWorkload) excuseLostWrites(plan reform.RecoveryPlan) (transactions []*keyWrite) {
	history := w.generations[w.getGeneration()]
	var writes []*keyWrite
	for _, written := range history.writes {
		isExcused := func(key string) bool {
			return slices.ContainsFunc(plan.Shards, func(shard reform.ShardRecovery) bool {
				return shard.ID == w.findShard(key) && !shard.IsComplete && written.ackTime >= shard.CompleteTime.Sub(startWallTime)
			})
		}
		for _, key := range written.keys {
			single := &keyWrite{keys: []string{key}, ackTime: written.ackTime}
			if slices.ContainsFunc(written.keys, isExcused) {
				single.ackTime = never
			}
			writes = append(writes, single)
		}
		if len(written.keys) > 1 {
			transactions = append(transactions, written)
		}
	}
	history.writes = writes
	return transactions
}
