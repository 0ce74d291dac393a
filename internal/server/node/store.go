package node

import (
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// openStore makes the key-value state machine that of every shard.
func (n *Node) openStore() {
	n.Store = kv.NewService(kv.Config{
		Engine: n.Engine, IntentMemory: n.Budget.Intents, Pacer: n.Pacer, Logger: n.Logger,
		GetShardCount: func() int { return n.Member.GetTopology().GetShardCount() },
		IsRedoPending: n.CopyMarker.IsRedoPending, CheckClientAccess: n.CopyMarker.CheckClientAccess,
		ForwardWatchEnd: n.forwardWatchEnd, GetReplacedWatches: func() []byte { return n.Member.GetTopology().Documents[restore.ReplacedWatchesKey] },
	})
	n.OpenStateMachine = n.Store.OpenStateMachine
}

// startStore starts the services that execute client commands and transactions.
func (n *Node) startStore() {
	n.Store.Start(n.Host)
	n.OnStop(n.Store.Close)
	n.serveWatchEnds()
	n.Member.SetFenceSource(func(group base.GroupID) bool {
		replica := n.Store.GetReplica(group)
		return replica != nil && replica.IsFenced()
	})
	n.Transactions = txn.NewService(txn.Config{
		Node: n.Member.GetID(), Store: n.Store, Host: n.Host, Transport: n.Transport, IsRedoPending: n.CopyMarker.IsRedoPending, CheckClientAccess: n.CopyMarker.CheckClientAccess,
		GetTopology: n.Member.GetTopology, Retention: n.Config.TransactionRetention, Memory: n.Budget.Transactions, Admission: n.Pacer.GetAdmission(), Logger: n.Logger,
	})
	n.OnStop(n.Transactions.Close)
}
