package node

import (
	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/restore"
)

// loadCopyMarker must precede the check of the disk, which can set the marker.
func (n *Node) loadCopyMarker() (err error) {
	n.CopyMarker, err = recovery.LoadCopyMarker(n.Directory, n.Member.GetTopology)
	if err == nil {
		n.Member.SetCopyHandler(n.CopyMarker.Set)
		n.Member.SetCopyMarkerSource(n.CopyMarker.IsSet)
		n.Member.SetStartCheckSource(n.CopyMarker.AwaitsStartCheck)
	}
	return err
}

// startRestores lets the node stage, fence and coordinate restores, and recover lost shards.
func (n *Node) startRestores() *recovery.Service {
	service := restore.NewService(restore.Config{
		Member: n.Member, Host: n.Host, Engine: n.Engine, Directory: n.Directory, Pacer: n.Pacer, Transport: n.Transport, Admin: n.Admin,
		Store: n.Store, Snapshots: n.Snapshots, Keys: n.Config.SnapshotKeys, MemoryBytes: n.Config.MemoryBytes / 10, Logger: n.Logger,
	})
	n.Go(service.Run)
	return recovery.Register(recovery.Config{
		Member: n.Member, Host: n.Host, Engine: n.Engine, FileSystem: n.Environment.FileSystem, DataDirectory: n.Config.DataDirectory, Transport: n.Transport, Dial: n.Environment.Dial, Listen: n.Environment.Listen, Admin: n.Admin,
		CopyMarker: n.CopyMarker, IsRestarted: n.Host.GetLogSequence() != 0, Restores: service, Snapshots: n.Snapshots, Store: n.Store, Transactions: n.Transactions, MemoryBytes: n.Config.MemoryBytes, Keys: n.Config.SnapshotKeys, Logger: n.Logger,
	})
}
