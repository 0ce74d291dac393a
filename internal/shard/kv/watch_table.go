package kv

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of one shard's watches. Past them, WATCH gets StatusConflict.
const (
	maxWatchCount = 65536
	maxWatchBytes = 32 << 20
)

// ownedWatchVersion is the first byte of the record of a watch with a user. Others have commandVersion.
const ownedWatchVersion = 3

// watchState only increases. The numbers are a stored format.
type watchState uint8

const (
	watchIntact watchState = 0
	// watchBroken means that a key or the leader has changed.
	watchBroken watchState = 1
	// watchFailed and watchExecuted mean that its EXEC has been applied, with the reply null or with its operations.
	watchFailed   watchState = 2
	watchExecuted watchState = 3
)

// watchOrigin names who sent a WATCH, and to which node. It is zero without base.FeatureWatchOwners.
type watchOrigin struct {
	node base.NodeID
	user string
}

func (o watchOrigin) isKnown() bool { return o.node != 0 }

func (o watchOrigin) appendTo(buffer []byte) []byte {
	return base.AppendBytes(binary.AppendUvarint(buffer, uint64(o.node)), []byte(o.user))
}

func readWatchOrigin(decoder *base.Decoder) watchOrigin {
	return watchOrigin{base.NodeID(decoder.ReadUvarint()), string(decoder.ReadBytes())}
}

// watch is the state of one WATCH command. Replicating the watches, rather than a version of every key,
// costs other writes nothing and misses no deletion. A watch with an origin exists until it is
// released, and any other only while it is intact.
type watch struct {
	sequence uint64
	// term is that of the leader that the client is connected to.
	term uint64
	// expiresAtMillis is the earliest expiry time of the keys that existed, or 0.
	expiresAtMillis int64
	// execDigest replaces keys when the EXEC is applied.
	keys       [][]byte
	execDigest uint64
	origin     watchOrigin
	state      watchState
	number     uint32
	byteCount  int
	lifetime   *watchLifetime
}

// userSlot names the watches of one user in one slot.
type userSlot struct {
	user string
	slot base.Slot
}

// getUserSlot needs an open watch. The keys of one WATCH share a slot.
func (w *watch) getUserSlot() userSlot {
	if len(w.keys) == 0 {
		return userSlot{user: w.origin.user}
	}
	return userSlot{w.origin.user, base.ComputeSlot(w.keys[0])}
}

func (w *watch) encode() []byte {
	data := appendList(binary.AppendVarint(base.AppendUvarints([]byte{commandVersion}, w.sequence, w.term), w.expiresAtMillis), w.keys)
	if w.origin.isKnown() {
		data[0] = ownedWatchVersion
		data = binary.LittleEndian.AppendUint64(append(w.origin.appendTo(data), byte(w.state)), w.execDigest)
	}
	return data
}

// decodeWatch returns a watch that aliases data.
func decodeWatch(number uint32, data []byte) (*watch, error) {
	decoder := base.NewDecoder(data)
	version := decoder.ReadVersionInRange("watch", commandVersion, ownedWatchVersion)
	decoded := &watch{
		sequence: decoder.ReadUvarint(), term: decoder.ReadUvarint(), expiresAtMillis: decoder.ReadVarint(),
		keys: readList(&decoder), number: number, byteCount: len(data),
	}
	if version == ownedWatchVersion {
		decoded.origin, decoded.state, decoded.execDigest = readWatchOrigin(&decoder), watchState(decoder.ReadUint8()), decoder.ReadUint64()
	}
	if decoded.state > watchExecuted {
		decoder.FailUnknown("watch state", uint64(decoded.state))
	}
	return decoded, decoder.Err()
}

// watchIndex has the watches of each name, by sequence.
type watchIndex[Name comparable] map[Name]map[uint64]*watch

func (i watchIndex[Name]) setMember(name Name, member *watch, isMember bool) {
	if !isMember {
		delete(i[name], member.sequence)
		if len(i[name]) == 0 {
			delete(i, name)
		}
		return
	}
	if i[name] == nil {
		i[name] = map[uint64]*watch{}
	}
	i[name][member.sequence] = member
}

// watchTable has the watches of a shard. Each has a record and is in the index of its state, and all
// intact ones have one term. A change of state replaces the watch, so a watch is immutable.
type watchTable struct {
	exec    *execution
	records *shardRecords
	// mutex guards the five maps. Apply is their only writer, so it reads them without the mutex.
	mutex                    sync.Mutex
	bySequence               map[uint64]*watch
	intactByKey, brokenByKey watchIndex[string]
	byExecDigest             watchIndex[uint64]
	// openBySlot has the intact and broken watches that have an origin.
	openBySlot watchIndex[userSlot]

	intactCount int
	// byteCount is the size of the records, and memoryBytes that of the indexes.
	byteCount   int
	memoryBytes int64
	// proposed has the sequences of the watches that this node proposed, until takeProposed.
	proposed []uint64
	// term is that of the intact watches.
	term atomic.Uint64
}

// add gives added a sequence and returns that, or StatusConflict if the table is full.
func (t *watchTable) add(added watch) Result {
	added.sequence = t.records.allocateSequence()
	encoded := added.encode()
	if len(t.bySequence) >= maxWatchCount || t.byteCount+len(encoded) > maxWatchBytes {
		return Result{Status: StatusConflict}
	}
	t.release(added.sequence) // A shard that was loaded from a cut can have the watches of another log.
	t.exec.fail(t.load(t.records.storeNumbered(record.KindWatch, encoded), encoded))
	if t.exec.needsReply {
		t.proposed = append(t.proposed, added.sequence)
	}
	return Result{Number: added.sequence}
}

// load indexes the record data, and takes ownership of it.
func (t *watchTable) load(number uint32, data []byte) error {
	loaded, err := decodeWatch(number, data)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if replaced := t.bySequence[loaded.sequence]; replaced != nil {
		t.setIndexedLocked(replaced, false)
		loaded.lifetime = replaced.lifetime
	} else {
		loaded.lifetime = &watchLifetime{state: lifetimeState{startTime: time.Now()}}
	}
	if loaded.state > watchBroken {
		loaded.lifetime.updateState(markEnded)
	}
	t.bySequence[loaded.sequence] = loaded
	t.setIndexedLocked(loaded, true)
	if loaded.state == watchIntact {
		t.term.Store(loaded.term)
	}
	return nil
}

func (t *watchTable) setIndexedLocked(changed *watch, isIndexed bool) {
	sign, byKey := -1, t.brokenByKey
	if isIndexed {
		sign = 1
	}
	t.byteCount += sign * changed.byteCount
	t.memoryBytes += int64(sign) * measureWatchMemory(changed.keys)
	switch changed.state {
	case watchIntact:
		t.intactCount, byKey = t.intactCount+sign, t.intactByKey
	case watchFailed, watchExecuted:
		t.byExecDigest.setMember(changed.execDigest, changed, isIndexed)
	}
	if changed.origin.isKnown() && changed.state <= watchBroken {
		t.openBySlot.setMember(changed.getUserSlot(), changed, isIndexed)
	}
	for _, key := range changed.keys {
		byKey.setMember(string(key), changed, isIndexed)
	}
}

func (t *watchTable) takeProposed() (sequences []uint64) {
	sequences, t.proposed = t.proposed, nil
	return sequences
}

func (t *watchTable) isWatched(key []byte) bool {
	return t.intactCount > 0 && t.intactByKey[string(key)] != nil
}

func (t *watchTable) hasOutdated(term uint64) bool { return t.intactCount > 0 && t.term.Load() != term }

// release deletes the watch with sequence, if it exists.
func (t *watchTable) release(sequence uint64) {
	released := t.bySequence[sequence]
	if released == nil {
		return
	}
	t.records.deleteNumbered(record.KindWatch, released.number)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.bySequence, sequence)
	t.setIndexedLocked(released, false)
	released.lifetime.updateState(markEnded)
}

// setState stores changed with a state after watchIntact. The order of such calls has no effect.
func (t *watchTable) setState(changed watch, state watchState) {
	if !changed.origin.isKnown() {
		t.release(changed.sequence)
		return
	}
	changed.state = state
	encoded := changed.encode()
	t.exec.writer.Set(t.records.formatNumberedKey(record.KindWatch, changed.number), encoded)
	t.exec.fail(t.load(changed.number, encoded))
}

// invalidateOutdated breaks the watches of any leader but that of term.
func (t *watchTable) invalidateOutdated(term uint64) {
	if !t.hasOutdated(term) {
		return
	}
	for _, existing := range t.bySequence {
		if existing.state == watchIntact {
			t.setState(*existing, watchBroken)
		}
	}
}

// invalidate breaks the watches of key.
func (t *watchTable) invalidate(key []byte) {
	if t.intactCount == 0 {
		return
	}
	for _, invalid := range t.intactByKey[string(key)] {
		t.setState(*invalid, watchBroken)
	}
}

// finish records that the EXEC c, which has no identity, has ended its watches in state.
func (t *watchTable) finish(c *command, state watchState) {
	for _, reference := range c.watches {
		if existing := t.bySequence[reference.sequence]; existing != nil && existing.state <= watchBroken {
			finished := *existing
			finished.keys, finished.execDigest = nil, c.resendCheck.digest
			t.setState(finished, state)
		}
	}
}

// listByKey returns the open watches of user on one of keys. It is safe for concurrent use.
func (t *watchTable) listByKey(user string, keys [][]byte) []*watch {
	related := map[uint64]*watch{}
	for _, key := range keys {
		t.mutex.Lock()
		maps.Copy(related, t.intactByKey[string(key)])
		maps.Copy(related, t.brokenByKey[string(key)])
		t.mutex.Unlock()
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(related)), func(other *watch) bool { return !other.origin.isKnown() || other.origin.user != user })
}

// listBySlot returns the open watches of name. It is safe for concurrent use.
func (t *watchTable) listBySlot(name userSlot) []*watch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.openBySlot[name]))
}

// listFinished returns the sequences of the watches of user whose EXEC had execDigest. It is safe for concurrent use.
func (t *watchTable) listFinished(user string, execDigest uint64) (sequences []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for sequence, finished := range t.byExecDigest[execDigest] {
		if finished.origin.user == user {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

// isEmpty is safe for concurrent use.
func (t *watchTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.bySequence) == 0
}

// find returns nil if the watch with sequence was released. It is safe for concurrent use.
func (t *watchTable) find(sequence uint64) *watch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bySequence[sequence]
}

// listOwned returns the watches that have an origin, by sequence. It is safe for concurrent use.
func (t *watchTable) listOwned() []*watch {
	t.mutex.Lock()
	owned := slices.Collect(maps.Values(t.bySequence))
	t.mutex.Unlock()
	slices.SortFunc(owned, func(left, right *watch) int { return cmp.Compare(left.sequence, right.sequence) })
	return slices.DeleteFunc(owned, func(listed *watch) bool { return !listed.origin.isKnown() })
}
