package node

import (
	"context"
	"encoding/json"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/repository"
)

// startSnapshots makes the node a member of snapshot barriers, and their coordinator while it
// leads the system group.
func (n *Node) startSnapshots() {
	n.Snapshots = snapshot.NewService(snapshot.Config{
		Member: n.Member, Host: n.Host, Engine: n.Engine, Store: n.Store, Transactions: n.Transactions, Transport: n.Transport, Pacer: n.Pacer, Memory: n.Budget.Backup,
		IsCopyMarked: n.CopyMarker.IsSet, IsRedoPending: n.CopyMarker.IsRedoPending, Keys: n.Config.SnapshotKeys, Logger: n.Logger, Seed: n.Environment.Seed,
		ListForeignRestores: func(coordinator *cluster.Coordinator) ([]repository.Event, error) {
			return restore.ListForeignRestores(coordinator)
		},
	})
	n.OnStop(n.Snapshots.Close)
	n.Snapshots.RegisterRoutes(n.Admin)
	n.AddStatusSection("snapshots", func(ctx context.Context, _ *cluster.Coordinator) (json.RawMessage, error) {
		status, err := n.Snapshots.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		return json.Marshal(status)
	})
}
