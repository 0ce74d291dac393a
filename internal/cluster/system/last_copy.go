package system

import (
	"encoding/json"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

const (
	// replacedGenerationsKey exists only in Topology.Documents. It holds the last maxReplacedGenerationCount
	// values of replacedGeneration.
	replacedGenerationsKey     = SharedPrefix + "replaced-generations"
	maxReplacedGenerationCount = 8
)

type replacedGeneration struct {
	Generation base.Generation `json:"generation"`
	// UnavailableShards did not log the restore's fence, so no safety snapshot or salvage copy is known to have all their writes.
	UnavailableShards []base.ShardID `json:"unavailable_shards,omitempty"`
}

func listReplacedGenerations(current *topology.Topology) (generations []replacedGeneration) {
	_ = json.Unmarshal(current.Documents[replacedGenerationsKey], &generations) // It fails only for an absent document.
	return generations
}

// GetPreviousGeneration returns the generation that the current one has replaced. Restores can skip generations.
func GetPreviousGeneration(current *topology.Topology) base.Generation {
	if generations := listReplacedGenerations(current); len(generations) > 0 {
		return generations[len(generations)-1].Generation
	}
	return current.Generation - 1
}

// recordReplacedGeneration must precede the other edits of a switch of generation.
func recordReplacedGeneration(editor *topology.Editor) {
	replaced := replacedGeneration{Generation: editor.Generation}
	for id, shard := range editor.Shards {
		if shard.IsFenced {
			replaced.UnavailableShards = append(replaced.UnavailableShards, id)
		}
	}
	generations := append(listReplacedGenerations(editor.Topology), replaced)
	document, _ := json.Marshal(generations[max(0, len(generations)-maxReplacedGenerationCount):]) // It holds only numbers.
	editor.SetDocument(replacedGenerationsKey, document)
}

// IsUnlistedReplica reports whether replica belongs to the history of a group of current, which does not list it.
// MustSaveReplica covers those that a recovery or a restore has replaced.
func IsUnlistedReplica(current *topology.Topology, group base.GroupID, replica base.ReplicaID) bool {
	if !current.HasGroup(group) {
		return false
	}
	shard := current.GetShard(group.Shard())
	return replica >= shard.RecoveredReplica && shard.FindReplica(replica.Node()) != replica
}

// MustSaveReplica reports whether a replica that current no longer assigns may have the only copy of an
// acknowledged write. hasFence is set if the replica has applied the fence of a restore.
func MustSaveReplica(current *topology.Topology, replica multiraft.ReplicaStatus, hasFence bool) bool {
	group := replica.Group
	if group == base.SystemGroup {
		return false
	}
	if current.HasGroup(group) {
		// A recovery never chooses a damaged replica, and the one that it has chosen can fail before it is copied.
		shard := current.GetShard(group.Shard())
		isReplaced := replica.Replica < shard.RecoveredReplica
		isUnchosenSurvivor := (shard.RecoverySource == "" || current.HadDamagedSurvivor(group)) && len(replica.Voters) > 0
		return isReplaced && (replica.IsDamaged || isUnchosenSurvivor)
	}
	// The safety snapshot is not verified yet, and the kept files of a damaged replica may lack what its log has.
	if replica.IsDamaged && HasKeptGenerations(current) {
		return true
	}
	for _, replaced := range listReplacedGenerations(current) {
		if replaced.Generation == group.Generation() {
			return slices.Contains(replaced.UnavailableShards, group.Shard())
		}
	}
	return !hasFence
}
