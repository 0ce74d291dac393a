package node

import "github.com/lirawell/stillpoint/internal/backup/restore"

// startRestores lets the node stage, fence and coordinate restores.
func (n *Node) startRestores() {
	service := restore.NewService(restore.Config{
		Member: n.Member, Host: n.Host, Engine: n.Engine, Pacer: n.Pacer, Transport: n.Transport, Admin: n.Admin,
		Store: n.Store, Snapshots: n.Snapshots, Keys: n.Config.SnapshotKeys, MemoryBytes: n.Config.MemoryBytes / 4, Logger: n.Logger,
	})
	n.Go(service.Run)
}
