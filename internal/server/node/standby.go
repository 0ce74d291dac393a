package node

import (
	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// startStandby lets the cluster have a standby, or be one.
func (n *Node) startStandby() {
	standby.Register(standby.Config{
		Member: n.Member, Admin: n.Admin, Follower: n.Follower, Certificates: n.Security.Certificates,
		Dial: n.Environment.Dial, Metrics: n.Environment.Metrics, Logger: n.Logger,
	})
}

// checkRouteForRole refuses the admin routes that would change shards which belong to another site's history. A
// cluster without a registration may recover its shards, because that must precede `standby start`. So may one that is
// being promoted, which cannot be detached: it then copies the primary's newest cut again.
func (n *Node) checkRouteForRole(path string) error {
	current := n.Member.GetTopology()
	if current == nil {
		return nil
	}
	state := site.ReadState(current)
	roleErr := state.CheckRole()
	if roleErr == nil {
		return nil
	}
	switch path {
	case restore.PlanRoute.Path, restore.StartRoute.Path:
		return restore.CheckRole(current)
	case recovery.StartRoute.Path, recovery.AcceptPartialRoute.Path, recovery.ConfirmRepairRoute.Path:
		if state.IsRegistered() && state.Phase != site.PhasePromoting {
			return admin.Errorf(admin.ErrConflict, "%w; run `stillpoint standby detach` here before `shard recover`, and `stillpoint standby start --replace` after it", roleErr)
		}
	}
	return nil
}
