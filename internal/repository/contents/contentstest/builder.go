// Package contentstest writes snapshots without a cluster, for tests and benchmarks of readers.
package contentstest

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Builder collects changes to records, and publishes them as a series of incremental snapshots.
type Builder struct {
	// Recipients encrypts the following snapshots.
	Recipients []string
	// Kind is that of the following cuts.
	Kind repository.Kind
	// CutTime, if not zero, is that of the following cuts.
	CutTime time.Time
	// Generation, if not zero, is that of the following cuts.
	Generation base.Generation
	// Timeline is that of the following manifests.
	Timeline string
	// HasNoRecoveryPoints keeps the following cuts out of the recovery window.
	HasNoRecoveryPoints bool
	// MayHavePartialTransactions is that of the following cuts.
	MayHavePartialTransactions bool
	// TransactionChecksum is that of the following manifests.
	TransactionChecksum *record.Checksum

	t             testing.TB
	target        *repository.Repository
	clusterID     string
	attemptNumber uint64
	head          repository.Statement
	writer        *repository.SequenceWriter
	shards        []repository.Shard
	// changes maps a record key to its value, or to nil for a tombstone.
	changes     map[string][]byte
	intentCount int
}

// NewBuilder returns a builder for an empty cluster with shardCount shards.
func NewBuilder(t testing.TB, target *repository.Repository, clusterID string, shardCount int) *Builder {
	builder := &Builder{t: t, target: target, clusterID: clusterID, shards: make([]repository.Shard, shardCount), changes: map[string][]byte{}}
	builder.Kind, builder.writer = repository.KindManual, target.NewSequenceWriter(clusterID)
	t.Cleanup(builder.writer.Close)
	for index := range builder.shards {
		builder.shards[index] = repository.Shard{ID: base.ShardID(index + 1), Term: 1, Node: 1}
	}
	return builder
}

// SetRecord stores value under recordKey. A nil value is a tombstone.
func (b *Builder) SetRecord(recordKey, value []byte) { b.changes[string(recordKey)] = value }

// Set stores a user's key. expiresAtMillis is 0 if it does not expire.
func (b *Builder) Set(key, value string, expiresAtMillis int64) {
	b.SetRecord(record.AppendValueKey(nil, []byte(key)), record.AppendValue(nil, record.Value{Data: []byte(value), ExpiresAtMillis: expiresAtMillis}))
}

// Delete removes a user's key.
func (b *Builder) Delete(key string) { b.SetRecord(record.AppendValueKey(nil, []byte(key)), nil) }

// SetClock sets the replicated time of every shard.
func (b *Builder) SetClock(clockMillis int64) {
	for _, shard := range b.shards {
		start, _ := base.GetSlotRange(shard.ID, len(b.shards))
		b.SetRecord(record.AppendKey(nil, start, record.KindHeader, nil), record.AppendHeader(nil, record.Header{ClockMillis: clockMillis, HasExpiries: true}))
	}
}

// Prepare stores one intent on each shard of effects, and returns the record that would commit them all.
func (b *Builder) Prepare(id string, effects ...record.Effect) record.Transaction {
	transaction := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: record.Attempt{Generation: 1, Term: 2, Sequence: 3}}
	effectsByShard := map[base.ShardID][]record.Effect{}
	for _, effect := range effects {
		shard := base.FindShard(base.ComputeSlot(effect.Key), len(b.shards))
		effectsByShard[shard] = append(effectsByShard[shard], effect)
	}
	for _, shard := range slices.Sorted(maps.Keys(effectsByShard)) {
		b.intentCount++
		start, _ := base.GetSlotRange(shard, len(b.shards))
		participant := record.Participant{Slot: start, Sequence: uint64(b.intentCount)}
		transaction.Participants = append(transaction.Participants, participant)
		intent := record.Intent{ID: []byte(id), Attempt: transaction.Attempt, Participant: participant, Effects: effectsByShard[shard]}
		b.SetRecord(record.AppendKey(nil, start, record.KindIntent, []byte(strconv.Itoa(b.intentCount))), record.AppendIntent(nil, &intent))
	}
	return transaction
}

// Decide stores the record of the transaction id.
func (b *Builder) Decide(id string, transaction record.Transaction) {
	b.SetRecord(record.AppendTransactionKey(nil, []byte(id)), record.AppendTransaction(nil, &transaction))
}

// SkipAttempt uses up the number of one cut.
func (b *Builder) SkipAttempt() { b.attemptNumber++ }

// Publish adds a piece to each changed shard, publishes the snapshot and returns its id.
func (b *Builder) Publish() string {
	b.t.Helper()
	b.attemptNumber++
	id := repository.FormatID(b.clusterID, b.attemptNumber)
	b.writePieces(id)
	now := cmp.Or(b.CutTime, time.Now())
	manifest := repository.Manifest{
		ID: id, Kind: b.Kind, Generation: cmp.Or(b.Generation, 1), ShardCount: len(b.shards), CutTime: now, CutStartTime: now, CutEndTime: now, Recipients: b.Recipients,
		MayHavePartialTransactions: b.MayHavePartialTransactions, TransactionChecksum: b.TransactionChecksum, Timeline: b.Timeline,
	}
	b.PublishChange(repository.Change{Time: now, Cut: &repository.Cut{Manifest: manifest, Shards: b.shards, IsRecoveryPoint: !b.HasNoRecoveryPoints}})
	for index := range b.shards {
		b.shards[index].AfterIndex, b.shards[index].Pieces = b.shards[index].AppliedIndex, nil
	}
	return id
}

// ResetChains makes the next cut start every shard with a base of the changes that follow.
func (b *Builder) ResetChains() {
	for index := range b.shards {
		b.shards[index].AfterIndex = 0
	}
}

// PublishChange appends a statement to the sequence.
func (b *Builder) PublishChange(change repository.Change) {
	b.t.Helper()
	head, err := b.writer.Stage(b.t.Context(), b.head, change)
	b.must(err)
	b.must(b.target.PublishStatement(b.t.Context(), head))
	b.head = head
}

func (b *Builder) writePieces(id string) {
	b.t.Helper()
	writer, err := b.target.NewPackWriter(b.t.Context(), id, "pack", b.Recipients)
	b.must(err)
	defer writer.Abort()
	findShard := func(key string) *repository.Shard {
		return &b.shards[base.FindShard(base.Slot(key[0])<<8|base.Slot(key[1]), len(b.shards))-1]
	}
	var changed []*repository.Shard
	keys := slices.Sorted(maps.Keys(b.changes))
	for index, key := range keys {
		if value := b.changes[key]; value == nil {
			err = writer.AddTombstone([]byte(key))
		} else {
			err = writer.Add([]byte(key), value)
		}
		if shard := findShard(key); err == nil && (index+1 == len(keys) || findShard(keys[index+1]) != shard) {
			shard.AppliedIndex = b.attemptNumber
			changed, err = append(changed, shard), writer.FinishPiece(shard.AppliedIndex)
		}
		if err != nil {
			b.t.Fatal(err)
		}
	}
	pieces, err := writer.Commit()
	b.must(err)
	for index, shard := range changed {
		pieces[index].AfterIndex = shard.AfterIndex
		shard.Pieces = append(shard.Pieces, pieces[index])
	}
	clear(b.changes)
}

func (b *Builder) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}
