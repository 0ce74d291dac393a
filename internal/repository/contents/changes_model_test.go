package contents

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// modelCluster changes stored records at random, and publishes them as a cluster would.
type modelCluster struct {
	t      *testing.T
	random *rand.Rand
	source *repository.Repository
	head   repository.Statement

	// kind defaults to repository.KindPoint. isIdle turns the random steps and merges off.
	kind   repository.Kind
	isIdle bool
	// exportsFromPreviousMark makes an increment overlap the merge that its cut adopts.
	exportsFromPreviousMark bool
	parent                  *repository.Manifest

	generation   base.Generation
	shards       []*modelShard
	transactions []*modelTransaction
	sequence     uint64
	// pack receives the pieces of the next cut, and packedShards has the shard of each.
	pack         *repository.PackWriter
	packedShards []*modelShard
}

type modelShard struct {
	entry     repository.Shard
	startSlot base.Slot
	header    record.Header
	// records has nil for a deleted record.
	records      map[string][]byte
	writeIndexes map[string]uint64
	mergeIndex   uint64
}

type modelTransaction struct {
	id     []byte
	bucket record.Bucket
	stored record.Transaction
	// steps has what remains to be logged, in order.
	steps []func()
}

func (m *modelCluster) startGeneration(shardCount int) {
	m.generation, m.shards, m.transactions = m.generation+1, nil, nil
	for id := range base.ShardID(shardCount) {
		start, _ := base.GetSlotRange(id+1, shardCount)
		m.shards = append(m.shards, &modelShard{
			entry: repository.Shard{ID: id + 1, Term: 1, Node: 1}, startSlot: start, records: map[string][]byte{}, writeIndexes: map[string]uint64{},
		})
	}
}

func (m *modelCluster) findShard(name []byte) *modelShard {
	return m.shards[base.FindShard(base.ComputeSlot(name), len(m.shards))-1]
}

func (s *modelShard) writeRecord(recordKey, value []byte) {
	s.entry.AppliedIndex++
	s.records[string(recordKey)], s.writeIndexes[string(recordKey)] = slices.Clone(value), s.entry.AppliedIndex
}

func (s *modelShard) writeHeader() {
	s.writeRecord(record.AppendKey(nil, s.startSlot, record.KindHeader, nil), record.AppendHeader(nil, s.header))
}

func (m *modelCluster) restoreCut(cut *Snapshot) {
	m.startGeneration(1 + m.random.IntN(5))
	for _, shard := range m.shards {
		start, end := base.GetSlotRange(shard.entry.ID, len(m.shards))
		var err error
		shard.header, err = cut.GetHeader(m.t.Context(), start, end)
		mustSucceed(m.t, err)
		shard.writeHeader()
		mustSucceed(m.t, cut.ScanRecords(m.t.Context(), start, end, func(recordKey, value []byte) error {
			shard.writeRecord(recordKey, value)
			return nil
		}))
	}
}

// rollBackShard makes a shard lose its last values, and reuse their indexes.
func (m *modelCluster) rollBackShard(shard *modelShard) {
	shard.entry.AppliedIndex, shard.entry.AfterIndex, shard.entry.Term = shard.entry.AppliedIndex*3/4, 0, shard.entry.Term+1
	for key, index := range shard.writeIndexes {
		if index > shard.entry.AppliedIndex && record.Kind(key[2]) == record.KindValue {
			shard.records[key] = nil
		}
		shard.writeIndexes[key] = min(index, shard.entry.AppliedIndex)
	}
}

func (m *modelCluster) createKey() []byte {
	return fmt.Append(nil, []string{"a:", "b:", "{tag}"}[m.random.IntN(3)], m.random.IntN(40))
}

func (m *modelCluster) applyRandomStep() {
	key := m.createKey()
	shard := m.findShard(key)
	switch choice := m.random.IntN(40); {
	case choice < 10:
		value := record.Value{Data: fmt.Append(nil, m.random.IntN(3))}
		if choice < 4 {
			value.ExpiresAtMillis, shard.header.HasExpiries = shard.header.ClockMillis+1+m.random.Int64N(6), true
			shard.writeHeader()
		}
		shard.writeRecord(record.AppendValueKey(nil, key), record.AppendValue(nil, value))
	case choice < 12:
		shard.writeRecord(record.AppendValueKey(nil, key), nil)
	case choice < 16:
		shard.header.ClockMillis++
		shard.writeHeader()
	case choice < 17:
		closed := append(slices.Clone(shard.header.ClosedBuckets), record.ClosedBucket{Bucket: shard.header.OpenBucket})
		shard.header.Buckets = record.Buckets{OpenBucket: shard.header.OpenBucket + 1, ClosedBuckets: closed[max(0, len(closed)-2):]}
		shard.writeHeader()
	case choice < 20 || len(m.transactions) == 0:
		m.startTransaction()
	default:
		index := m.random.IntN(len(m.transactions))
		running := m.transactions[index]
		running.steps[0]()
		if running.steps = running.steps[1:]; len(running.steps) == 0 {
			m.transactions = slices.Delete(m.transactions, index, index+1)
		}
	}
}

// startTransaction plans the log entries of a transaction: the staged record and the votes, then the outcomes, and then the releases.
func (m *modelCluster) startTransaction() {
	m.sequence++
	id, isCommitted := fmt.Append(nil, "id:", m.sequence), m.random.IntN(5) > 0
	attempt := record.Attempt{Generation: m.generation, Term: 1, Sequence: m.sequence | record.CountedFlag*m.random.Uint64N(2)}
	running := &modelTransaction{id: id, stored: record.Transaction{Outcome: record.OutcomeStaged, Attempt: attempt, Coordinator: 1}}
	home := m.findShard(id)
	phases := [3][]func(){{func() { running.writeRecord(home) }}, {func() {
		home.writeRecord(running.bucket.AppendKey(nil, base.ComputeSlot(id), id), nil)
		running.stored.Outcome, running.stored.Participants = record.OutcomeFailed, nil
		if isCommitted {
			running.stored.Outcome = record.OutcomeCommitted
		}
		running.writeRecord(home)
	}}}
	effects := []record.Effect{
		newIncrement(string(m.createKey()), 1), newIncrement(string(m.createKey()), -1),
		{Kind: record.EffectSet, Key: fmt.Append(nil, "journal:", m.sequence), Value: record.Value{Data: id}},
	}
	for _, shard := range m.shards {
		vote := record.Intent{Coordinator: 1, ID: id, Attempt: attempt, Participant: record.Participant{Slot: shard.startSlot}}
		vote.Effects = slices.DeleteFunc(slices.Clone(effects), func(effect record.Effect) bool { return m.findShard(effect.Key) != shard })
		if len(vote.Effects) == 0 {
			continue
		}
		if !isCommitted && len(running.stored.Participants) == 0 {
			vote.State, vote.Effects = record.VoteFailed, nil
		}
		running.stored.Participants = append(running.stored.Participants, vote.Participant)
		voteKey := record.AppendKey(nil, shard.startSlot, record.KindIntent, id)
		phases[0] = append(phases[0], func() {
			vote.ClockMillis = shard.header.ClockMillis
			shard.writeRecord(voteKey, record.AppendIntent(nil, &vote))
		})
		phases[1] = append(phases[1], func() {
			m.resolveVote(shard, &vote, isCommitted)
			shard.writeRecord(voteKey, record.AppendIntent(nil, &vote))
		})
		phases[2] = append(phases[2], func() { shard.writeRecord(voteKey, nil) })
	}
	for _, steps := range phases {
		m.random.Shuffle(len(steps), func(first, second int) { steps[first], steps[second] = steps[second], steps[first] })
		running.steps = append(running.steps, steps...)
	}
	m.transactions = append(m.transactions, running)
}

func (t *modelTransaction) writeRecord(home *modelShard) {
	t.bucket = home.header.OpenBucket
	home.writeRecord(t.bucket.AppendKey(nil, base.ComputeSlot(t.id), t.id), record.AppendTransaction(nil, &t.stored))
}

func (m *modelCluster) resolveVote(shard *modelShard, vote *record.Intent, isCommitted bool) {
	effects := vote.Effects
	if vote.State, vote.Effects = record.VoteRefused, nil; !isCommitted {
		return
	}
	vote.State = record.VoteCommitted
	for _, effect := range effects {
		recordKey := record.AppendValueKey(nil, effect.Key)
		stored, decodeErr := record.DecodeValue(shard.records[string(recordKey)])
		value, _, err := effect.Apply(stored, decodeErr == nil)
		mustSucceed(m.t, err)
		shard.writeRecord(recordKey, record.AppendValue(nil, value))
	}
}

// writePiece adds the changes after afterIndex to the pack, with those of the overlapCount entries before, as the change
// log of a follower may. extra has further records.
func (m *modelCluster) writePiece(shard *modelShard, afterIndex, overlapCount uint64, extra map[string][]byte) {
	records := map[string][]byte{}
	maps.Copy(records, extra)
	for key, value := range shard.records {
		isSelected := afterIndex == 0 && value != nil || afterIndex > 0 && shard.writeIndexes[key] > afterIndex-min(afterIndex, overlapCount)
		if isSelected && !shard.header.IsOmitted([]byte(key)) {
			records[key] = value
		}
	}
	_, err := m.pack.WritePiece(m.t.Context(), newRecordSource(records), afterIndex, shard.entry.AppliedIndex)
	mustSucceed(m.t, err)
	m.packedShards = append(m.packedShards, shard)
}

func (m *modelCluster) exportShard(shard *modelShard) {
	afterIndex, overlapCount, extra := max(shard.entry.AfterIndex, shard.mergeIndex), uint64(0), map[string][]byte{}
	if m.exportsFromPreviousMark {
		afterIndex = shard.entry.AfterIndex
	}
	shard.entry.ClockMillis = shard.header.ClockMillis + m.random.Int64N(2)
	if m.random.IntN(6) == 0 {
		shard.entry.Term, overlapCount = shard.entry.Term+1, 50
	}
	if m.random.IntN(8) > 0 {
		due := record.DueKeys{AppliedIndex: shard.entry.AppliedIndex, NextExpiryMillis: math.MaxInt64}
		for _, key := range slices.Sorted(maps.Keys(shard.records)) {
			if expiryMillis := record.GetExpiry([]byte(key), shard.records[key]); expiryMillis > shard.entry.ClockMillis {
				due.NextExpiryMillis = min(due.NextExpiryMillis, expiryMillis)
			} else if expiryMillis > 0 {
				due.Keys = append(due.Keys, []byte(key[record.PrefixLength:]))
			}
		}
		extra[string(record.AppendDueKeysKey(nil, shard.startSlot))] = record.AppendDueKeys(nil, due)
	}
	if shard.entry.AfterIndex == 0 {
		shard.writeHeader()
		m.writePiece(shard, 0, 0, nil)
		shard.mergeIndex = shard.entry.AppliedIndex
	} else if shard.entry.AppliedIndex > afterIndex {
		m.writePiece(shard, afterIndex, overlapCount, extra)
	}
}

func (m *modelCluster) mergeShard(shard *modelShard) {
	if shard.entry.AfterIndex > 0 && shard.entry.AppliedIndex > shard.mergeIndex && m.random.IntN(5) == 0 {
		m.writePiece(shard, shard.mergeIndex*min(m.random.Uint64N(4), 1), 50, nil)
		shard.mergeIndex = shard.entry.AppliedIndex
	}
}

// runUpload applies random steps, and then stores the pieces that writeShard writes in a pack of the upload id.
func (m *modelCluster) runUpload(id string, writeShard func(*modelShard)) {
	for range m.random.IntN(1 + m.random.IntN(80)) {
		if !m.isIdle {
			m.applyRandomStep()
		}
	}
	var err error
	m.pack, err = m.source.NewPackWriter(m.t.Context(), id, "pack", nil)
	mustSucceed(m.t, err)
	defer m.pack.Abort()
	m.packedShards = nil
	for _, shard := range m.shards {
		writeShard(shard)
	}
	pieces, err := m.pack.Commit()
	mustSucceed(m.t, err)
	for index, shard := range m.packedShards {
		shard.entry.Pieces = append(shard.entry.Pieces, pieces[index])
	}
}

func (m *modelCluster) publishCut() repository.Manifest {
	now, id := time.Now(), repository.FormatID("c", 2*m.head.Number+2)
	if !m.isIdle {
		m.runUpload(repository.FormatID("c", 2*m.head.Number+1), m.mergeShard)
	}
	m.runUpload(id, m.exportShard)
	cut := &repository.Cut{IsRecoveryPoint: true, Manifest: repository.Manifest{
		ID: id, Kind: cmp.Or(m.kind, repository.KindPoint), Parent: m.parent,
		Generation: m.generation, ShardCount: len(m.shards), CutTime: now, CutStartTime: now, CutEndTime: now,
	}}
	for _, shard := range m.shards {
		cut.Shards = append(cut.Shards, shard.entry)
		shard.entry.AfterIndex, shard.entry.Pieces = shard.entry.AppliedIndex, nil
	}
	var err error
	m.head, err = m.source.AppendChange(m.t.Context(), "c", m.head, repository.Change{Time: now, Cut: cut})
	mustSucceed(m.t, err)
	return *m.head.Manifest
}
