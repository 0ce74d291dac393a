package system

import (
	"encoding/json"
	"maps"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// KeptGenerationsKey holds a JSON array of the replaced generations that the nodes keep. Package restore writes it.
const KeptGenerationsKey = SharedPrefix + "restore-kept-generations"

// HasKeptGenerations reports whether a node without replicas may still have the last copy of data that a restore has replaced.
func HasKeptGenerations(current *topology.Topology) bool {
	var kept []json.RawMessage
	value := current.Documents[KeptGenerationsKey]
	return value != nil && (json.Unmarshal(value, &kept) != nil || len(kept) > 0)
}

// forcedRemovalsKey holds a JSON object with the generation in which the operator gave up each node's kept data.
const forcedRemovalsKey = SharedPrefix + "forced-removals"

func readForcedRemovals(current *topology.Topology) map[base.NodeID]base.Generation {
	generations := map[base.NodeID]base.Generation{}
	_ = json.Unmarshal(current.Documents[forcedRemovalsKey], &generations) // It fails only for an absent document.
	return generations
}

// RecordForcedRemoval gives up what node keeps of the generations that are replaced by now.
func RecordForcedRemoval(editor *topology.Editor, node base.NodeID) {
	generations := readForcedRemovals(editor.Topology)
	if !HasKeptGenerations(editor.Topology) || generations[node] == editor.Generation {
		return
	}
	maps.DeleteFunc(generations, func(_ base.NodeID, generation base.Generation) bool { return generation != editor.Generation })
	generations[node] = editor.Generation
	value, _ := json.Marshal(generations) // It has only numbers.
	editor.SetDocument(forcedRemovalsKey, value)
}

// MustStayForKeptData reports whether node must stay a member, because it would erase its kept generations once it is
// removed. A node that is down may return, so only the operator can give it up.
func MustStayForKeptData(current *topology.Topology, node *topology.Node) bool {
	return node.Mode == topology.ModeRemoving && HasKeptGenerations(current) && (!node.IsDown || readForcedRemovals(current)[node.ID] != current.Generation)
}
