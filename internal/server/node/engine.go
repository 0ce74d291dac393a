package node

import (
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

func (n *Node) openEngine() (err error) {
	n.Pacer = pace.New(pace.Options{})
	n.Engine, err = storage.Open(n.Directory.GetEnginePath(), storage.Options{
		FileSystem: n.Environment.FileSystem, MemoryBytes: n.Budget.EngineBytes, Pacer: n.Pacer, GetExpiry: record.GetExpiry, ScrubInterval: n.Config.ScrubInterval,
	})
	if err != nil {
		return err
	}
	n.Engine.SetChangeRetention(max(2*n.Config.RebuildDelay, storage.DefaultChangeRetention))
	n.closeOnStop("storage engine", n.Engine.Close)
	return nil
}
