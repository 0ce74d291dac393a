package identity

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A fork is a start of the cluster as a possible copy. Its id is its time, and is 0 before the first one. The
// original and its copies have the same node ids and tokens, but no fork in common after the disks were copied.
const forkHistoryKey = system.SharedPrefix + "fork-history"

var (
	// storedForkMethod tells the coordinator that a node has durably stored the topology of a fork.
	storedForkMethod = transport.Method[storedFork, struct{}]{Name: "cluster.record_stored_fork"}

	errForkJoined = fmt.Errorf("%w: the node has taken part in a start at new addresses of which its disk has no record", membership.ErrOtherInstance)
)

type storedFork struct {
	Node   base.NodeID
	ForkID uint64
}

type forkEntry struct {
	ID uint64 `json:"id"`
	// RemovedCount is the length of Topology.RemovedNodes when the fork began.
	RemovedCount int `json:"removed_count,omitempty"`
	// Nodes have stored this fork, and no later one.
	Nodes []base.NodeID `json:"nodes,omitempty"`
}

// forkHistory is sorted by id, and ends with the current fork.
type forkHistory []forkEntry

func (r Relocation) getForkID() uint64 { return uint64(max(r.GetForkTime().UnixMicro(), 0)) }

func GetForkID(current *topology.Topology) uint64 { return GetRelocation(current).getForkID() }

// readForkHistory counts all removals as those of the current fork if that has no entry yet.
func readForkHistory(current *topology.Topology) (history forkHistory) {
	_ = json.Unmarshal(current.Documents[forkHistoryKey], &history) // It fails only for an absent document.
	if id := GetForkID(current); len(history) == 0 || history[len(history)-1].ID != id {
		return forkHistory{{ID: id}}
	}
	return history
}

func (h forkHistory) saveTo(editor *topology.Editor) {
	document, _ := json.Marshal(h) // It holds only numbers.
	editor.SetDocument(forkHistoryKey, document)
}

// recordFork must precede the change of the topology's Relocation to next.
func recordFork(editor *topology.Editor, next Relocation) {
	if id := next.getForkID(); id != GetForkID(editor.Topology) {
		append(readForkHistory(editor.Topology), forkEntry{ID: id, RemovedCount: len(editor.RemovedNodes)}).saveTo(editor)
	}
}

// findStoredFork returns the last fork that node is known to have stored, or 0.
func (h forkHistory) findStoredFork(node base.NodeID) uint64 {
	for _, entry := range h {
		if slices.Contains(entry.Nodes, node) {
			return entry.ID
		}
	}
	return 0
}

// findExitFork returns the fork in which node, a former member, has left current.
func findExitFork(current *topology.Topology, node base.NodeID) uint64 {
	history, index := readForkHistory(current), slices.Index(current.RemovedNodes, node)
	for index >= 0 && len(history) > 1 && history[len(history)-1].RemovedCount > index {
		history = history[:len(history)-1]
	}
	return history[len(history)-1].ID
}

func hasLeft(current *topology.Topology, node base.NodeID) bool {
	return current.GetNode(node) == nil && node <= current.LastNodeID
}

// checkFork returns an error that wraps ErrOtherInstance unless a server with the fork forkID can be node of current.
// A former member counts only if it has left in its own fork, because a later one may be that of a copy.
func checkFork(current *topology.Topology, node base.NodeID, forkID uint64) error {
	history := readForkHistory(current)
	isUnrelated := history[0].ID < forkID && forkID < GetForkID(current) && !slices.ContainsFunc(history, func(entry forkEntry) bool { return entry.ID == forkID })
	switch {
	case hasLeft(current, node) && findExitFork(current, node) != forkID:
		return fmt.Errorf("%w: node %d has left after a start at new addresses that it has missed", membership.ErrOtherInstance, node)
	case forkID < history.findStoredFork(node):
		return fmt.Errorf("node %d: %w", node, errForkJoined)
	case isUnrelated:
		return fmt.Errorf("%w: node %d has taken part in a start at new addresses that this cluster has not had", membership.ErrOtherInstance, node)
	}
	return nil
}

// reportStoredForks reports each fork of this node's topology, which storeTopology has made durable.
func (g *Guard) reportStoredForks() {
	for syncutil.Sleep(g.Context, system.RetryInterval/4+system.ComputeSpread(g.GetTopology())) == nil {
		current := g.GetTopology()
		if id := GetForkID(current); g.IsRegistered.Load() && id != readForkHistory(current).findStoredFork(g.GetID()) {
			ctx, cancel := context.WithTimeout(g.Context, system.ComputeRetryTimeout(current))
			_, _ = system.CallCoordinator(ctx, g.Node, storedForkMethod, storedFork{g.GetID(), id}) // The next round repeats it.
			cancel()
		}
	}
}

func handleStoredFork(c *system.Coordinator, _ base.NodeID, stored storedFork) (struct{}, error) {
	return struct{}{}, c.EditTopology(func(editor *topology.Editor) error {
		history := readForkHistory(editor.Topology)
		last := &history[len(history)-1]
		if last.ID != stored.ForkID || slices.Contains(last.Nodes, stored.Node) {
			return nil
		}
		for index := range history {
			history[index].Nodes = slices.DeleteFunc(history[index].Nodes, func(node base.NodeID) bool { return node == stored.Node || editor.GetNode(node) == nil })
		}
		last.Nodes = append(last.Nodes, stored.Node)
		history.saveTo(editor)
		return nil
	})
}

// ListNodesOutsideFork returns those of nodes that may not have stored the fork of current.
func ListNodesOutsideFork(current *topology.Topology, nodes []base.NodeID) []base.NodeID {
	history, forkID := readForkHistory(current), GetForkID(current)
	return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return history.findStoredFork(node) == forkID })
}
