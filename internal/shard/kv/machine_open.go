package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// OpenMachine builds the state machine of group, in a cluster of shardCount shards, from its records.
func OpenMachine(group base.GroupID, shardCount int, reader storage.Reader) (*Machine, error) {
	if group.Shard() < 1 || int(group.Shard()) > shardCount {
		return nil, fmt.Errorf("open %s: the cluster has %d shards", group, shardCount)
	}
	startSlot, endSlot := base.GetSlotRange(group.Shard(), shardCount)
	m := newMachine(shardRange{group, shardCount, startSlot, endSlot})
	if err := m.loadShardRecords(reader); err != nil {
		return nil, fmt.Errorf("open %s: %w", group, err)
	}
	return m, nil
}

// newMachine connects empty tables.
func newMachine(shard shardRange) *Machine {
	m := &Machine{shardRange: shard}
	exec, records, mutex := &m.exec, &m.records, &m.mutex
	m.records = shardRecords{shardRange: shard, exec: exec}
	m.locks = lockTable{mutex: mutex}
	m.sessions = sessionTable{mutex: mutex, byKey: map[string][]*ReadSession{}, readHoldCount: new(atomic.Int32)}
	m.evidence = evidenceLog{exec: exec, records: records}
	m.ids = idTable{exec: exec, records: records, evidence: &m.evidence}
	m.watches = watchTable{
		exec: exec, records: records, bySequence: map[uint64]*watch{},
		intactByKey: watchIndex[string]{}, brokenByKey: watchIndex[string]{}, byExecDigest: watchIndex[uint64]{}, openBySlot: watchIndex[userSlot]{},
	}
	m.execDigests = execDigestTable{exec: exec, records: records}
	m.values = valueTable{exec: exec, records: records, watches: &m.watches, sessions: &m.sessions, earliestWrittenExpiry: math.MaxInt64}
	m.evaluator = evaluator{exec: exec, records: records, values: &m.values, locks: &m.locks}
	m.waiters = waiterTable{
		exec: exec, records: records, mutex: mutex, locks: &m.locks,
		bySequence: map[uint64]*waiter{}, byAttempt: map[AttemptKey]*waiter{},
	}
	m.votes = voteTable{
		exec: exec, records: records, mutex: mutex, locks: &m.locks, evidence: &m.evidence, sessions: &m.sessions,
		stored:            voteRecords{exec: exec, records: records},
		getBarrierVersion: m.readBarrierVersion, failures: map[AttemptKey]Result{}, watermarks: map[base.NodeID]uint64{},
	}
	return m
}

// readBarrierVersion returns 0 without GetBarrierVersion.
func (m *Machine) readBarrierVersion() int64 {
	if m.GetBarrierVersion == nil {
		return 0
	}
	return m.GetBarrierVersion()
}

func (m *Machine) loadShardRecords(reader storage.Reader) error {
	var waiters []*waiter
	var voteReader record.VoteReader
	var loadErr error
	lower, upper := record.AppendKey(nil, m.startSlot, record.KindHeader, nil), record.AppendKey(nil, m.startSlot, record.KindEvidence, nil)
	err := reader.Scan(lower, upper, func(key, data []byte) bool {
		var loaded *waiter
		loaded, loadErr = m.loadShardRecord(&voteReader, key, bytes.Clone(data))
		if loaded != nil {
			waiters = append(waiters, loaded)
		}
		return loadErr == nil
	})
	if err != nil || loadErr != nil {
		return cmp.Or(err, loadErr)
	}
	slices.SortFunc(waiters, func(left, right *waiter) int { return cmp.Compare(left.sequence, right.sequence) })
	for _, loaded := range waiters {
		m.waiters.load(loaded)
	}
	m.records.publishHeader()
	return m.evidence.load(reader)
}

// loadShardRecord takes ownership of data and indexes it, except that it returns a waiter.
func (m *Machine) loadShardRecord(voteReader *record.VoteReader, key, data []byte) (loaded *waiter, err error) {
	_, kind, name, err := record.ParseKey(key)
	if err != nil {
		return nil, err
	}
	if kind == record.KindHeader {
		return nil, m.records.loadHeader(data)
	}
	if len(name) != 4 || (kind != record.KindWatermark && binary.BigEndian.Uint32(name) >= maxRecordNumber) {
		return nil, fmt.Errorf("record of kind %d has the invalid name %x: %w", kind, name, base.ErrCorrupt)
	}
	number := binary.BigEndian.Uint32(name)
	if kind == record.KindWatermark {
		return nil, m.votes.loadWatermark(base.NodeID(number), data)
	}
	if kind == record.KindVoteUpdates || kind == record.KindVotePage {
		return nil, voteReader.ReadRecord(kind, data, func(stored record.Intent, location record.VoteLocation) {
			m.votes.stored.loadPagedVote(voteReader, number)
			m.votes.load(NewAttemptKey(stored.ID, stored.Attempt, stored.Coordinator), location, &stored)
		})
	}
	m.records.numbers.reserve(number)
	switch {
	case kind == record.KindIntent:
		stored, err := record.DecodeIntent(data)
		if err != nil {
			return nil, err
		}
		key := NewAttemptKey(stored.ID, stored.Attempt, stored.Coordinator)
		m.votes.load(key, record.VoteLocation{Number: number}, &stored)
		if stored.IsLegacy() {
			m.getLegacyState().intents[number] = key
		}
		return nil, nil
	case legacy.IsLegacy(data):
		m.getLegacyState().clientRecords[number] = kind
		return nil, nil
	case kind == record.KindWatch && isExecBucketsRecord(data):
		return nil, m.execDigests.load(number, data)
	case kind == record.KindWatch:
		return nil, m.watches.load(number, data)
	default:
		return decodeWaiter(number, data)
	}
}
