package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

// restoreWorkload sends writes, cross-shard transactions and reads of whole shards through the
// production state machine while restores run. No key is written twice, so each key in a read, a
// snapshot or a replica names the write that it came from.
type restoreWorkload struct {
	*simulation
	// ledger provides the transaction coordinators and the recovery rule. It sends no transfers.
	ledger *ledgerWorkload
	// loadStartTime is when the clients start. Until then the cluster is empty.
	loadStartTime time.Duration
	writesByKey   map[string]*keyWrite
	generations   map[base.Generation]*generationHistory

	// operations is the committed history of restores.
	operations []restore.Operation
	// hasRetainedShards is set while the nodes keep the staged shards of a failed restore.
	hasRetainedShards bool
	// cancelledIDs lists the operations whose cancellation was acknowledged.
	cancelledIDs []uint64
	// protectedSnapshots holds, by operation id, the snapshot that was intact when staging started.
	protectedSnapshots map[uint64]string
	sources            map[string]restoreSource
	exportedReplicas   []exportedReplica
	salvageCopies      map[string][]records
	// stagedShardBytes is the size that staging reports, which decides whether a snapshot precedes the fence.
	stagedShardBytes int64
	// openStartCount counts the start requests that coordinators are handling.
	requestCount, openStartCount int
}

// keyWrite is a SET of one key, or a transaction that sets two.
type keyWrite struct {
	keys       []string
	generation base.Generation
	ackTime    time.Duration
	isRefused  bool
}

func newRestoreWorkload(s *simulation) *restoreWorkload {
	foreign := restoreSource{generation: base.Generation(1 + s.random.IntN(5)), values: map[string]record.Value{}}
	for index := range 10 {
		key := fmt.Sprint("foreign:", index)
		foreign.values[key] = record.Value{Data: []byte(key)}
	}
	s.restores = &restoreWorkload{
		simulation: s, ledger: newLedgerWorkload(s), writesByKey: map[string]*keyWrite{}, protectedSnapshots: map[uint64]string{},
		generations: map[base.Generation]*generationHistory{firstGeneration: {endTime: never}},
		sources:     map[string]restoreSource{foreignSnapshotID: foreign}, salvageCopies: map[string][]records{},
	}
	if s.drawChance(20) {
		s.restores.stagedShardBytes = 1 << 30
	}
	return s.restores
}

func (w *restoreWorkload) findShard(key string) base.ShardID {
	return base.FindShard(base.ComputeSlot([]byte(key)), w.shardCount)
}

func (w *restoreWorkload) formatHeaderKey(shard base.ShardID) string {
	startSlot, _ := base.GetSlotRange(shard, w.shardCount)
	return string(record.AppendKey(nil, startSlot, record.KindHeader, nil))
}

func (w *restoreWorkload) isFenced(group base.GroupID, state records) bool {
	encoded, isFound := state[w.formatHeaderKey(group.Shard())]
	if !isFound {
		return false
	}
	header, err := record.DecodeHeader(encoded)
	w.fail(err)
	return header.IsFenced
}

func (w *restoreWorkload) openStateMachine(p *process, group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
	return w.ledger.openStateMachine(p, group, reader)
}

func (w *restoreWorkload) start() {
	w.sendRequests()
}

func (w *restoreWorkload) sendRequests() {
	if w.isLoadStopped {
		return
	}
	// Requests are dense from the fence to the switch, where their order matters most.
	gap := 400 * time.Millisecond
	if running := w.getRunningOperation(); running != nil && running.State != restore.StateStaging && w.drawChance(80) {
		gap = 5 * time.Millisecond
	}
	w.schedule(w.drawDuration(0, gap), w.sendRequests)
	key := fmt.Sprint("key:", len(w.writesByKey))
	shard, isRead := w.findShard(key), w.drawChance(40)
	if isRead {
		shard = base.ShardID(1 + w.random.IntN(w.shardCount))
	}
	// Each node routes by its own topology, so the chosen one may be deposed or in an old generation.
	var candidates []*process
	for _, n := range w.nodes {
		if p := n.process; p != nil && p.GetLeader(base.NewGroupID(p.topology.Generation, shard)) == n.id {
			candidates = append(candidates, p)
		}
	}
	if len(candidates) == 0 || w.now < w.loadStartTime {
		return
	}
	p, sendTime := candidates[w.random.IntN(len(candidates))], w.now
	group := base.NewGroupID(p.topology.Generation, shard)
	if p.topology.GetShard(shard).IsFenced {
		w.checkRefusal(group)
		return
	}
	if isRead {
		p.schedule(0, func() { w.sendRead(p, group, sendTime) })
		return
	}
	sent := &keyWrite{keys: []string{key}, generation: group.Generation(), ackTime: never}
	if w.drawChance(30) {
		sent.keys = append(sent.keys, key+":second")
	}
	for _, key := range sent.keys {
		w.writesByKey[key] = sent
	}
	history := w.generations[sent.generation]
	history.writes = append(history.writes, sent)
	p.schedule(0, func() { w.sendWrite(w.ledger.getLedgerNode(p), group, sent, sendTime) })
}

func (w *restoreWorkload) sendWrite(n *ledgerNode, group base.GroupID, sent *keyWrite, sendTime time.Duration) {
	receive := func(reply kv.Reply, err error) {
		if errors.Is(err, kv.ErrLoading) {
			w.checkRefusal(group)
		}
		sent.isRefused = err != nil && !errors.Is(err, multiraft.ErrUnknown)
		if err != nil {
			return
		}
		if reply.Kind != kv.ReplyStatus {
			w.fail(fmt.Errorf("the write of %v got %q, expected OK", sent.keys, reply.Bytes))
		}
		w.AcknowledgedCount++
		sent.ackTime = w.now
		for _, key := range sent.keys {
			w.checkAnswer(base.NewGroupID(sent.generation, w.findShard(key)), sendTime)
		}
	}
	first := []byte(sent.keys[0])
	if len(sent.keys) == 1 {
		n.execute(group, kv.Operation{Code: kv.CodeSet, Key: first, Value: first}, receive)
		return
	}
	second := []byte(sent.keys[1])
	transaction := txn.NewTransaction(group, w.shardCount, first, []kv.Operation{{Code: kv.CodeSet, Key: first, Value: first}, {Code: kv.CodeSet, Key: second, Value: second}})
	transaction.Done = receive
	n.transactions.Begin(transaction)
	n.finishInput()
}

func (w *restoreWorkload) sendRead(p *process, group base.GroupID, sendTime time.Duration) {
	_, err := restoreNode{p, w}.View(group, func(storage.Reader) error { return nil })
	if errors.Is(err, kv.ErrLoading) {
		w.checkRefusal(group)
	}
	if err != nil {
		return
	}
	w.ledger.getLedgerNode(p).readValues(group, &kv.Selection{IsRange: true}, func(state records) {
		w.ReadCount++
		w.checkAnswer(group, sendTime)
		w.checkShard(fmt.Sprint("a read on node ", p.node.id), group, w.readValues(state), sendTime)
	})
}

// readValues returns the values of one shard without its intents, as a read sees them.
func (w *restoreWorkload) readValues(state records) map[string]record.Value {
	values := make(map[string]record.Value, len(state))
	for recordKey, encoded := range state {
		_, kind, name, err := record.ParseKey([]byte(recordKey))
		if err == nil && kind == record.KindValue {
			values[string(name)], err = record.DecodeValue(encoded)
		}
		w.fail(err)
	}
	return values
}

func (w *restoreWorkload) isSettled() bool { return w.ledger.isSettled() }
