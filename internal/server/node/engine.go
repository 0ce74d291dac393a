package node

import (
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

func (n *Node) openEngine() (err error) {
	n.Pacer = pace.New(pace.Options{})
	n.Engine, err = storage.Open(n.Directory.GetEnginePath(), storage.Options{
		MemoryBytes: n.Budget.EngineBytes, Pacer: n.Pacer, GetExpiry: record.GetExpiry, ScrubInterval: storage.DefaultScrubInterval,
	})
	if err != nil {
		return err
	}
	n.closeOnStop("storage engine", n.Engine.Close)
	return nil
}
