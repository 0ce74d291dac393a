package frontend

import (
	"hash/maphash"
	"maps"

	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// minPruneCount is the number of keys that an orderTracker holds before it removes finished ones.
const minPruneCount = 48

// Transaction ids and keys are separate namespaces, so they are hashed with different seeds.
var keySeed, transactionIDSeed = maphash.MakeSeed(), maphash.MakeSeed()

// keyUse holds the sequence numbers of the last calls that used a key, by how they are executed.
type keyUse struct {
	logged    uint64 // through the log of the key's shard, which keeps their order
	commuting uint64 // by INCRBY or IFGE in a TXN, which a txn.Pipeline keeps in order
	exclusive uint64 // by any other TXN step
}

func (u *keyUse) getLastTransaction() uint64 { return max(u.commuting, u.exclusive) }

// orderTracker makes the pipelined commands of one connection take effect on each key in request
// order, while commands on different keys run concurrently. A hash collision only adds ordering.
type orderTracker struct {
	uses         map[uint64]keyUse
	pruneCount   int
	transactions txn.Pipeline
}

func (t *orderTracker) recordUse(hash uint64, use keyUse, finishedSequence uint64) {
	if len(t.uses) >= t.pruneCount {
		isFinished := func(_ uint64, use keyUse) bool {
			return max(use.logged, use.getLastTransaction()) <= finishedSequence
		}
		maps.DeleteFunc(t.uses, isFinished)
		if t.uses == nil || len(t.uses) == 0 && t.pruneCount > 64*minPruneCount {
			t.uses, t.pruneCount = map[uint64]keyUse{}, 0
		}
		// The threshold never falls, because the cost of pruning follows the capacity of the map.
		t.pruneCount = max(t.pruneCount, minPruneCount, 2*len(t.uses))
	}
	t.uses[hash] = use
}

// orderRequest prepares call, which is enqueued next, to follow the earlier calls on its keys. It
// waits for transactions, and sends a read through the log if a write is still in there.
func (c *connection) orderRequest(call *call) {
	request, pipeline := &call.request, &c.pipeline
	visitKeys := func(visit func(key []byte)) {
		for index := range request.Operations {
			request.Operations[index].VisitKeys(visit)
		}
		if len(request.Watches) > 0 {
			for _, key := range c.multi.watchedKeys {
				visit(key)
			}
		}
	}
	request.IsOrdered = call.isWrite || len(request.Watches) > 0
	if !request.IsOrdered && pipeline.finishedSequence.Load() < pipeline.lastSequence {
		visitKeys(func(key []byte) {
			use := c.order.uses[maphash.Bytes(keySeed, key)]
			c.waitForCalls(use.getLastTransaction())
			request.IsOrdered = request.IsOrdered || use.logged > pipeline.finishedSequence.Load()
		})
	}
	if request.IsOrdered {
		visitKeys(func(key []byte) {
			hash := maphash.Bytes(keySeed, key)
			use := c.order.uses[hash]
			c.waitForCalls(use.getLastTransaction())
			c.order.recordUse(hash, keyUse{logged: pipeline.lastSequence + 1}, pipeline.finishedSequence.Load())
		})
	} else {
		call.valueCount = 0 // submitBatch measures the values.
	}
}

// orderTransaction waits for the earlier calls that transaction, which is enqueued next, must follow.
// It leaves the order among the increments and IFGE guards of a key to the coordinator.
func (c *connection) orderTransaction(transaction *txn.Request) {
	transaction.Pipeline = &c.order.transactions
	// Earlier reads take their values when they are submitted.
	if len(c.batch) > 0 {
		c.submitBatch()
	}
	visitKeys := func(visit func(hash uint64, code kv.StepCode)) {
		visit(maphash.Bytes(transactionIDSeed, transaction.ID), kv.StepSet)
		for index := range transaction.Steps {
			step := &transaction.Steps[index]
			visit(maphash.Bytes(keySeed, step.Key), step.Code)
		}
	}
	visitKeys(func(hash uint64, code kv.StepCode) {
		use := c.order.uses[hash]
		if code.Commutes() {
			use.commuting = 0
		}
		c.waitForCalls(max(use.logged, use.getLastTransaction()))
	})
	visitKeys(func(hash uint64, code kv.StepCode) {
		use := c.order.uses[hash]
		if code.Commutes() {
			use.commuting = c.pipeline.lastSequence + 1
		} else {
			use.exclusive = c.pipeline.lastSequence + 1
		}
		c.order.recordUse(hash, use, c.pipeline.finishedSequence.Load())
	})
}
