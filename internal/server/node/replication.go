package node

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

func (n *Node) openHost() (err error) {
	if n.Host, err = multiraft.Open(multiraft.Config{
		Node:              n.Member.GetID(),
		LogDirectory:      n.Directory.GetLogPath(),
		LogFileSystem:     n.Environment.FileSystem,
		Seed:              n.Environment.Seed,
		Engine:            n.Engine,
		Transport:         n.Transport,
		Pacer:             n.Pacer,
		MemoryBytes:       n.Config.MemoryBytes,
		ReplicationMemory: n.Budget.Replication,
		ApplyMemory:       n.Budget.Apply,
		TransferMemory:    n.Budget.Transfers,
		Logger:            n.Logger,
		OpenStateMachine: func(group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
			if group == base.SystemGroup {
				return n.Member.OpenStateMachine(reader)
			}
			return n.OpenStateMachine(group, reader)
		},
	}); err != nil {
		return err
	}
	// The host stops first, which fails the requests that the member's goroutines wait for.
	n.closeOnStop("membership", n.Member.Close)
	n.closeOnStop("replication", n.Host.Close)
	return nil
}

func (n *Node) startHost() {
	n.Host.Start()
	n.Member.Start()
}
