package kv

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// execBucketsVersion is the first byte of the one record of record.KindWatch that holds execBuckets.
const execBucketsVersion = 5

const (
	execBucketsIsLastOpen = 1 << iota
	execBucketsHasLost
	execBucketsFlagLimit
)

// execBucketDuration is how long a bucket receives digests. They outlast watchRetention by at most that.
const execBucketDuration = 4 * time.Minute

// execIdentity identifies an EXEC and its resends.
type execIdentity struct {
	User string `json:"user"`
	// Digest is that of the operations, whose keys are in Slot.
	Digest uint64    `json:"digest"`
	Slot   base.Slot `json:"slot"`
	// ConnectionID is that of ExecSender. It is the one field in which a resend differs.
	ConnectionID uint64 `json:"connection_id"`
}

func (i *execIdentity) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(base.AppendBytes(buffer, []byte(i.User)), i.Digest)
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(i.Slot)), i.ConnectionID)
}

func readExecIdentity(decoder *base.Decoder) *execIdentity {
	return &execIdentity{
		User: string(decoder.ReadBytes()), Digest: decoder.ReadUint64(),
		Slot: base.Slot(decoder.ReadUvarint() % base.SlotCount), ConnectionID: decoder.ReadUint64(),
	}
}

// execBucket is the digests of one period.
type execBucket struct {
	// users is sorted, and has those with a digest in the bucket.
	users []string
	// changeTime is when this replica opened, closed or loaded the bucket. It is not replicated.
	changeTime time.Time
}

// execBuckets lists the live buckets of a shard. Their numbers are consecutive, and are never reused.
type execBuckets struct {
	firstNumber uint64
	live        []execBucket
	isLastOpen  bool
	// lostCount is the number of the first live buckets that came from a cut, which has no digests. They are closed.
	lostCount uint64
}

func (b *execBuckets) getEndNumber() uint64 { return b.firstNumber + uint64(len(b.live)) }

func (b *execBuckets) encode() []byte {
	flags := encodeFlag(b.isLastOpen)*execBucketsIsLastOpen | encodeFlag(b.lostCount > 0)*execBucketsHasLost
	data := base.AppendUvarints([]byte{execBucketsVersion, flags}, b.firstNumber, uint64(len(b.live)))
	for _, bucket := range b.live {
		data = binary.AppendUvarint(data, uint64(len(bucket.users)))
		for _, user := range bucket.users {
			data = base.AppendBytes(data, []byte(user))
		}
	}
	if b.lostCount > 0 {
		data = binary.AppendUvarint(data, b.lostCount)
	}
	return data
}

// MarkDigestsLost returns the value that a record of record.KindWatch from a cut must have in a shard. The users that had
// digests may then have had any.
func MarkDigestsLost(data []byte) ([]byte, error) {
	if !isExecBucketsRecord(data) {
		return data, nil
	}
	buckets, err := decodeExecBuckets(data)
	buckets.lostCount, buckets.isLastOpen = uint64(len(buckets.live)), false
	return buckets.encode(), err
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

func isExecBucketsRecord(data []byte) bool { return len(data) > 0 && data[0] == execBucketsVersion }

func decodeExecBuckets(data []byte) (execBuckets, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("EXEC buckets", execBucketsVersion)
	flags := decoder.ReadFlags("EXEC bucket flag", execBucketsFlagLimit-1)
	decoded := execBuckets{isLastOpen: flags&execBucketsIsLastOpen != 0, firstNumber: decoder.ReadUvarint()}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		bucket := execBucket{changeTime: time.Now()}
		for userCount := decoder.ReadCount(); userCount > 0 && decoder.Err() == nil; userCount-- {
			bucket.users = append(bucket.users, string(decoder.ReadBytes()))
		}
		decoded.live = append(decoded.live, bucket)
	}
	if flags&execBucketsHasLost != 0 {
		decoded.lostCount = decoder.ReadUvarint()
	}
	if liveCount := uint64(len(decoded.live)); decoded.lostCount > liveCount || decoded.isLastOpen && decoded.lostCount == liveCount {
		decoder.Fail("open or lost EXEC bucket")
	}
	return decoded, decoder.Err()
}

// execDigestTable has the record.ExecDigest records of a shard. Only the list of their buckets is in memory.
type execDigestTable struct {
	exec    *execution
	records *shardRecords
	// recordNumber names the record of buckets, if hasRecord.
	recordNumber uint32
	hasRecord    bool
	// mutex guards buckets. Apply is their only writer, so it reads them without the mutex.
	mutex   sync.Mutex
	buckets execBuckets
}

func (t *execDigestTable) load(number uint32, data []byte) (err error) {
	t.recordNumber, t.hasRecord = number, true
	t.buckets, err = decodeExecBuckets(data)
	return err
}

func (t *execDigestTable) updateBuckets(update func(*execBuckets)) {
	t.mutex.Lock()
	update(&t.buckets)
	t.mutex.Unlock()
	if t.hasRecord {
		t.exec.writer.Set(t.records.formatNumberedKey(record.KindWatch, t.recordNumber), t.buckets.encode())
	} else {
		t.recordNumber, t.hasRecord = t.records.storeNumbered(record.KindWatch, t.buckets.encode()), true
	}
}

// readDigest returns the zero value if bucket has no record of identity.
func (t *execDigestTable) readDigest(bucket uint64, identity *execIdentity) (stored record.ExecDigest) {
	data, isFound, err := t.exec.writer.Get(t.formatKey(bucket, identity))
	if isFound && err == nil {
		stored, err = record.DecodeExecDigest(data)
	}
	t.exec.fail(err)
	return stored
}

func (t *execDigestTable) formatKey(bucket uint64, identity *execIdentity) []byte {
	t.exec.keyBuffer = record.AppendExecDigestKey(t.exec.keyBuffer[:0], t.records.startSlot, bucket, identity.Digest, identity.User)
	return t.exec.keyBuffer
}

// findDigest merges the records of identity in all live buckets. A lost one counts as an applied EXEC of another connection.
func (t *execDigestTable) findDigest(identity *execIdentity) (merged record.ExecDigest) {
	for index, bucket := range t.buckets.live {
		if _, hasUser := slices.BinarySearch(bucket.users, identity.User); hasUser && uint64(index) < t.buckets.lostCount {
			merged.Merge(record.ExecDigest{IsWatched: true, IsApplied: true})
		} else if hasUser {
			merged.Merge(t.readDigest(t.buckets.firstNumber+uint64(index), identity))
		}
	}
	return merged
}

// addDigest merges added into the record of identity in the open bucket.
func (t *execDigestTable) addDigest(identity *execIdentity, added record.ExecDigest) {
	if !t.buckets.isLastOpen {
		t.updateBuckets(func(b *execBuckets) { b.live, b.isLastOpen = append(b.live, execBucket{changeTime: time.Now()}), true })
	}
	open, number := &t.buckets.live[len(t.buckets.live)-1], t.buckets.getEndNumber()-1
	if position, hasUser := slices.BinarySearch(open.users, identity.User); !hasUser {
		t.updateBuckets(func(*execBuckets) { open.users = slices.Insert(open.users, position, identity.User) })
	}
	stored := t.readDigest(number, identity)
	added.Slot, added.ConnectionID = identity.Slot, identity.ConnectionID
	stored.Merge(added)
	t.exec.valueBuffer = record.AppendExecDigest(t.exec.valueBuffer[:0], stored)
	t.exec.writer.Set(t.formatKey(number, identity), t.exec.valueBuffer)
}

// closeBucket does nothing unless the bucket with number is open.
func (t *execDigestTable) closeBucket(number uint64) {
	if t.buckets.isLastOpen && number == t.buckets.getEndNumber()-1 {
		t.updateBuckets(func(b *execBuckets) { b.live[len(b.live)-1].changeTime, b.isLastOpen = time.Now(), false })
	}
}

// retireBucket does nothing unless the bucket with number is the oldest, and is closed. Like retireRecords, it
// discards from the start of the range.
func (t *execDigestTable) retireBucket(number uint64) {
	if number != t.buckets.firstNumber || len(t.buckets.live) <= int(encodeFlag(t.buckets.isLastOpen)) {
		return
	}
	t.updateBuckets(func(b *execBuckets) { b.firstNumber, b.live, b.lostCount = number+1, b.live[1:], max(b.lostCount, 1)-1 })
	t.exec.writer.DiscardRange(record.AppendExecBucketKey(nil, t.records.startSlot, 0), record.AppendExecBucketKey(nil, t.records.startSlot, number+1))
}

// isEmpty is safe for concurrent use.
func (t *execDigestTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.buckets.live) == 0
}

// encodeDueCommands returns the commands that close and retire buckets by this replica's monotonic clock. It is safe for concurrent use.
func (t *execDigestTable) encodeDueCommands() (commands [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, bucket := range t.buckets.live {
		kind, duration := commandRetireExecBucket, watchRetention
		if t.buckets.isLastOpen && index == len(t.buckets.live)-1 {
			kind, duration = commandCloseExecBucket, execBucketDuration
		}
		if time.Since(bucket.changeTime) >= duration {
			commands = append(commands, encodeNumberCommand(kind, t.buckets.firstNumber+uint64(index)))
		}
	}
	return commands
}
