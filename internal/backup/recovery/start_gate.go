package recovery

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// checkState is the progress of the start check of one shard.
type checkState uint8

const (
	// checkEnded is also the state of every shard that needs no check.
	checkEnded checkState = iota
	checkPending
	// checkFailed means that the comparison has not ended in time. It is repeated, and the checksum can replace it.
	checkFailed
	// checkMismatched means that the shard has part of a transaction that is partial.
	checkMismatched
)

// startGate has the shards of a restarted node that stay silent until their start check has ended.
type startGate struct {
	// states is nil or immutable, because every request reads it. Only Service.RunStartCheck replaces it.
	states atomic.Pointer[map[base.GroupID]checkState]
	// startVotes maps each group that this node has opened as its leader to its shardVotes of that time.
	startVotes sync.Map
	// redoEpochs maps each mismatched group that a redo has taken over to the epoch of that redo.
	redoEpochs sync.Map
}

func (g *startGate) getStates() map[base.GroupID]checkState {
	if states := g.states.Load(); states != nil {
		return *states
	}
	return nil
}

func (g *startGate) setState(groups []base.GroupID, state checkState) {
	states := make(map[base.GroupID]checkState)
	maps.Copy(states, g.getStates())
	for _, group := range groups {
		if states[group] = state; state == checkEnded {
			delete(states, group)
		}
	}
	g.states.Store(&states)
}

func (g *startGate) isClosed(group base.GroupID) bool { return g.getStates()[group] != checkEnded }

// listClosed returns the sorted groups for which isSelected holds.
func (g *startGate) listClosed(isSelected func(base.GroupID, checkState) bool) (groups []base.GroupID) {
	for group, state := range g.getStates() {
		if isSelected(group, state) {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// handOverGroups returns the closed groups that await a redo in current, or are not among its localShards. It updates redoEpochs.
func (g *startGate) handOverGroups(current *topology.Topology, localShards []base.ShardID) []base.GroupID {
	ended := g.listClosed(func(group base.GroupID, _ checkState) bool {
		return current.IsRedoPending(group) || !current.HasGroup(group) || !slices.Contains(localShards, group.Shard())
	})
	for _, group := range ended {
		if g.getStates()[group] == checkMismatched {
			g.redoEpochs.Store(group, current.GetPendingRedo().Epoch)
		}
	}
	return ended
}

// wasClosedUntilRedo reports whether group has been silent from the start of this node to the redo with epoch.
func (g *startGate) wasClosedUntilRedo(group base.GroupID, epoch uint64) bool {
	if g.getStates()[group] == checkMismatched {
		return true
	}
	stored, _ := g.redoEpochs.Load(group)
	return stored == epoch
}
