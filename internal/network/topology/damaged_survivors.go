package topology

import "github.com/lirawell/stillpoint/internal/base"

// DamagedSurvivorsKey names the document with the shards of which a recovery has passed over a damaged replica. A read
// error can end before the erasure of that replica, also in a later process, so its node cannot tell.
const DamagedSurvivorsKey = "shared/damaged-survivors"

// HadDamagedSurvivor reports whether DamagedSurvivorsKey has group.
func (t *Topology) HadDamagedSurvivor(group base.GroupID) bool {
	return t.hasShardInDocument(DamagedSurvivorsKey, group)
}

// EncodeDamagedSurvivors returns the document DamagedSurvivorsKey with shards added.
func (t *Topology) EncodeDamagedSurvivors(shards []base.ShardID) []byte {
	return t.EncodeShards(append(t.listShardsInDocument(DamagedSurvivorsKey), shards...))
}
