package node

import (
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/storage"
)

func (n *Node) openEngine() (err error) {
	n.Pacer = pace.New(pace.Options{})
	if n.Engine, err = storage.Open(n.Directory.GetEnginePath(), storage.Options{MemoryBytes: n.Budget.EngineBytes, Pacer: n.Pacer}); err != nil {
		return err
	}
	n.closeOnStop("storage engine", n.Engine.Close)
	return nil
}
