package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// errLeaderlessShards means that a shard may yet be re-formed from less than the newest cut has.
var errLeaderlessShards = errors.New("a shard has no leader")

// continuesHistory reports whether the shards of current that have a leader contain the newest cut of history. Otherwise
// the retention of that series could delete the last copy of a write.
func continuesHistory(current *topology.Topology, history repository.History) bool {
	if cut := history.Head.Manifest; cut != nil && cut.Generation != current.Generation || len(listUncheckedRecoveries(current)) > 0 {
		return false
	}
	return !slices.ContainsFunc(history.Events, func(event repository.Event) bool {
		return event.Kind == repository.EventRestore && event.Generation > current.Generation
	})
}

func hasAllShardLeaders(coordinator *cluster.Coordinator) bool {
	for shard, leader := range listLeaders(coordinator) {
		if shard != topology.SystemShard && leader == 0 {
			return false
		}
	}
	return true
}

// waitForShardLeaders also returns once a recovery has adopted the settings, or recorded an uncheckedRecovery.
func waitForShardLeaders(ctx context.Context, coordinator *cluster.Coordinator) error {
	for {
		err := syncutil.Sleep(ctx, pollInterval)
		if err != nil || hasAllShardLeaders(coordinator) || !coordinator.MayLackSettings() || len(listUncheckedRecoveries(coordinator.GetTopology())) > 0 {
			return err
		}
	}
}
