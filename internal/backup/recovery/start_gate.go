package recovery

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// startGate has the shards of a restarted node that refuse clients until their start check has ended.
type startGate struct {
	// closed is nil or immutable, because every request reads it. mutex serializes its replacements, of which changes is notified.
	closed  atomic.Pointer[map[base.GroupID]bool]
	mutex   sync.Mutex
	changes syncutil.Notifier
	// startTopology is the topology in which the groups were closed.
	startTopology *topology.Topology
	// redoEpochs maps each closed group that a redo has taken over to the epoch of that redo.
	redoEpochs sync.Map
}

func (g *startGate) getClosed() map[base.GroupID]bool {
	if closed := g.closed.Load(); closed != nil {
		return *closed
	}
	return nil
}

// closeGroups must precede the start of replication.
func (g *startGate) closeGroups(groups []base.GroupID, current *topology.Topology) {
	closed := make(map[base.GroupID]bool)
	for _, group := range groups {
		closed[group] = true
	}
	g.startTopology = current
	g.closed.Store(&closed)
}

// openGroups reports whether one of groups was closed.
func (g *startGate) openGroups(groups []base.GroupID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.ContainsFunc(groups, g.isClosed) {
		return false
	}
	closed := maps.Clone(g.getClosed())
	for _, group := range groups {
		delete(closed, group)
	}
	g.closed.Store(&closed)
	g.changes.Notify()
	return true
}

func (g *startGate) isClosed(group base.GroupID) bool { return g.getClosed()[group] }

func (g *startGate) listClosed() []base.GroupID { return slices.Sorted(maps.Keys(g.getClosed())) }

// wasClosedUntilRedo reports whether group has refused clients from the start of this node to the redo with epoch.
func (g *startGate) wasClosedUntilRedo(group base.GroupID, epoch uint64) bool {
	if g.isClosed(group) {
		return true
	}
	stored, _ := g.redoEpochs.Load(group)
	return stored == epoch
}
