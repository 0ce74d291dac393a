package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// SetClusterVersionSource makes the result of getClusterVersion bound the commands and messages of the
// Core, instead of base.MaxClusterVersion. Call it before the first input.
func (c *Core) SetClusterVersionSource(getClusterVersion func() base.ClusterVersion) {
	c.coordinatorRole.network.getClusterVersion, c.participantRole.network.getClusterVersion = getClusterVersion, getClusterVersion
}

// Propose is Environment.Propose with the current command version.
func (n *network) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	n.Environment.Propose(group, kv.SetNewestCommandVersion(command, n.getClusterVersion()), isEssential, done)
}
