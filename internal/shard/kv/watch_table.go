package kv

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of one shard's watches. Past them, WATCH gets StatusConflict.
const (
	maxWatchCount = 65536
	maxWatchBytes = 32 << 20
)

// Watch is a client's reference to the state of one WATCH command.
type Watch struct {
	group    base.GroupID
	sequence uint64
	keys     [][]byte
}

// watch exists until one of its keys changes or its client releases it. Replicating the watches,
// rather than a version of every key, costs other writes nothing and misses no deletion.
type watch struct {
	sequence uint64
	// term is that of the leader that the client is connected to.
	term uint64
	// expiresAtMillis is the earliest expiry time of the keys that existed, or 0.
	expiresAtMillis int64
	keys            [][]byte
	number          uint32
	byteCount       int
}

// watchTable has the watches of a shard. Each is in both indexes and in a record, and all have one term.
type watchTable struct {
	exec       *execution
	records    *shardRecords
	bySequence map[uint64]*watch
	byKey      map[string]map[uint64]*watch
	// byteCount is the size of the records, and memoryBytes that of the indexes.
	byteCount   int
	memoryBytes int64
	// proposed has the sequences of the watches that this node proposed, until takeProposed.
	proposed []uint64
	// term is the only field that other goroutines read.
	term atomic.Uint64
}

// add returns the sequence of the new watch, or StatusConflict if the table is full.
func (t *watchTable) add(term uint64, keys [][]byte, expiresAtMillis int64) Result {
	sequence := t.records.allocateSequence()
	encoded := binary.AppendUvarint(binary.AppendUvarint([]byte{commandVersion}, sequence), term)
	encoded = appendList(binary.AppendVarint(encoded, expiresAtMillis), keys)
	if len(t.bySequence) >= maxWatchCount || t.byteCount+len(encoded) > maxWatchBytes {
		return Result{Status: StatusConflict}
	}
	t.exec.fail(t.load(t.records.storeNumbered(record.KindWatch, encoded), encoded))
	if t.exec.needsReply {
		t.proposed = append(t.proposed, sequence)
	}
	return Result{Number: sequence}
}

func (t *watchTable) takeProposed() (sequences []uint64) {
	sequences, t.proposed = t.proposed, nil
	return sequences
}

func (t *watchTable) isWatched(key []byte) bool {
	return t.byteCount > 0 && t.byKey[string(key)] != nil
}

func (t *watchTable) hasOutdated(term uint64) bool { return t.byteCount > 0 && t.term.Load() != term }

// release does nothing if the watch with sequence has ended.
func (t *watchTable) release(sequence uint64) {
	if released := t.bySequence[sequence]; released != nil {
		t.remove(released)
	}
}

// removeOutdated drops the watches of another leader, whose clients can no longer release
// them. All watches therefore have one term, and the order of removal has no effect.
func (t *watchTable) removeOutdated(term uint64) {
	for _, existing := range t.bySequence {
		if existing.term == term {
			return
		}
		t.remove(existing)
	}
}

func (t *watchTable) load(number uint32, data []byte) error {
	decoder := newVersionedDecoder(data)
	added := &watch{
		sequence: decoder.ReadUvarint(), term: decoder.ReadUvarint(), expiresAtMillis: decoder.ReadVarint(),
		keys: readList(&decoder), number: number, byteCount: len(data),
	}
	t.bySequence[added.sequence] = added
	t.byteCount += added.byteCount
	t.memoryBytes += measureWatchMemory(added.keys)
	t.term.Store(added.term)
	for _, key := range added.keys {
		if t.byKey[string(key)] == nil {
			t.byKey[string(key)] = map[uint64]*watch{}
		}
		t.byKey[string(key)][added.sequence] = added
	}
	return decoder.Err()
}

func (t *watchTable) remove(removed *watch) {
	delete(t.bySequence, removed.sequence)
	t.byteCount -= removed.byteCount
	t.memoryBytes -= measureWatchMemory(removed.keys)
	t.records.deleteNumbered(record.KindWatch, removed.number)
	for _, key := range removed.keys {
		others := t.byKey[string(key)]
		if delete(others, removed.sequence); len(others) == 0 {
			delete(t.byKey, string(key))
		}
	}
}

func (t *watchTable) releaseAll(references []Watch) {
	for _, reference := range references {
		t.release(reference.sequence)
	}
}

func (t *watchTable) invalidate(key []byte) {
	if t.byteCount == 0 {
		return
	}
	for _, invalid := range t.byKey[string(key)] {
		t.remove(invalid)
	}
}
