package contents

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// recordMap is an EarlierState and a PatchWriter. A nil value is a missing record.
type recordMap map[string][]byte

func (m recordMap) Get(key []byte) ([]byte, bool, error) {
	return m[string(key)], m[string(key)] != nil, nil
}

func (m recordMap) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(lower) && key < string(upper) && m[key] != nil && !visit([]byte(key), m[key]) {
			break
		}
	}
	return nil
}

func (m recordMap) ListDueKeys(clockMillis, maxBytes int64) (keys [][]byte, isComplete bool, err error) {
	for key, value := range m {
		if expiryMillis := record.GetExpiry([]byte(key), value); expiryMillis != 0 && expiryMillis <= clockMillis {
			keys = append(keys, []byte(key))
		}
	}
	return keys, int64(len(bytes.Join(keys, nil))) <= maxBytes, nil
}

func (m recordMap) Set(key, value []byte) error { m[string(key)] = bytes.Clone(value); return nil }
func (m recordMap) Delete(key []byte) error     { return m.Set(key, nil) }

func (m recordMap) DeleteRange(lower, upper []byte) error {
	maps.DeleteFunc(m, func(key string, _ []byte) bool { return key >= string(lower) && key < string(upper) })
	return nil
}

// modelCheckpoint is an earlier state of a modelShard.
type modelCheckpoint struct {
	entry   repository.Shard
	records recordMap
}

// patchCheckpoint returns the patched records of checkpoint, or nil if it has no Delta. That answers the queries for its shard.
func (m *modelCluster) patchCheckpoint(manifest repository.Manifest, checkpoint modelCheckpoint) recordMap {
	ctx, id := m.t.Context(), checkpoint.entry.ID
	cut, err := OpenManifest(ctx, m.source, manifest)
	mustSucceed(m.t, err)
	cut.minSkippedBaseBytes = 0
	cut.SetStatementHash(m.head.GetHash())
	delta, err := cut.FindDelta(ctx, id, checkpoint.entry.AppliedIndex, checkpoint.entry.Term)
	if mustSucceed(m.t, err); delta == nil {
		return nil
	}
	delta.Earlier = checkpoint.records
	cut.DelegateQueries(func(ctx context.Context, query Query) ([]StoredRecord, error) {
		if cut.findShard(query.Slot) == id {
			return delta.AnswerQuery(ctx, query)
		}
		return cut.AnswerQuery(ctx, query)
	})
	var grantedIDs [][]byte
	for _, shard := range m.shards {
		ids, err := cut.ListGrantedIDs(ctx, shard.entry.ID)
		mustSucceed(m.t, err)
		grantedIDs = append(grantedIDs, slices.DeleteFunc(ids, func(granted []byte) bool { return m.findShard(granted).entry.ID != id })...)
	}
	patched := maps.Clone(checkpoint.records)
	unwritten := recordMap{}
	if err := delta.WritePatch(ctx, []byte("header"), grantedIDs, -1, unwritten); !errors.Is(err, ErrTooManyDueKeys) || len(unwritten) > 0 {
		m.t.Fatalf("error = %v and %d records were written without memory for due keys, expected ErrTooManyDueKeys and 0", err, len(unwritten))
	}
	mustSucceed(m.t, delta.WritePatch(ctx, []byte("header"), grantedIDs, 1<<30, patched))
	maps.DeleteFunc(patched, func(key string, value []byte) bool {
		_, kind, name, _ := record.ParseKey([]byte(key))
		transaction, _ := record.DecodeTransaction(value)
		isGranted := slices.ContainsFunc(grantedIDs, func(granted []byte) bool { return bytes.Equal(granted, name) })
		return value == nil || kind.IsTransaction() && !isGranted && transaction.IsAbandoned(m.generation+1)
	})
	return patched
}

func TestPatchedCheckpointEqualsAFullScanOfTheCut(t *testing.T) {
	t.Parallel()
	patchedCount, skippedBaseCount := 0, 0
	for seed := range uint64(3) {
		m := &modelCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), source: createRepository(t), exportsFromPreviousMark: seed > 0}
		m.startGeneration(1 + int(seed%3))
		var checkpoints []modelCheckpoint
		for cutNumber := range 24 {
			for _, shard := range m.shards {
				m.applyRandomStep()
				checkpoints = append(checkpoints, modelCheckpoint{shard.entry, maps.Clone(shard.records)})
			}
			cut, err := OpenManifest(t.Context(), m.source, m.publishCut())
			mustSucceed(t, err)
			for _, checkpoint := range checkpoints[max(0, len(checkpoints)-4*len(m.shards)):] {
				patched, slots := m.patchCheckpoint(cut.Manifest, checkpoint), cut.getSlotRange(checkpoint.entry.ID)
				if patched == nil {
					continue
				}
				if shard, _ := cut.ReadShard(t.Context(), checkpoint.entry.ID); shard.Pieces[0].AppliedIndex > checkpoint.entry.AppliedIndex {
					skippedBaseCount++
				}
				expected := recordMap{string(record.AppendKey(nil, slots.start, record.KindHeader, nil)): []byte("header")}
				mustSucceed(t, cut.ScanRecords(t.Context(), slots.start, slots.end, expected.Set))
				if patchedCount++; !maps.EqualFunc(patched, expected, bytes.Equal) {
					t.Fatalf("seed %d, cut %d, shard %d from index %d: records = %q, expected %q", seed, cutNumber, checkpoint.entry.ID, checkpoint.entry.AppliedIndex, patched, expected)
				}
			}
			if cutNumber == 16 {
				m.restoreAsParent(cut)
				checkpoints = nil
			}
		}
	}
	if patchedCount < 300 || skippedBaseCount < 10 {
		t.Errorf("%d checkpoints had a delta, %d of them across a base, expected at least 300 and 10", patchedCount, skippedBaseCount)
	}
}

func TestCutIncludesNoEntryOfALaterOrDiscardedHistory(t *testing.T) {
	t.Parallel()
	shard := repository.Shard{AppliedIndex: 100, Term: kv.ReformedTermGap + 5}
	for entry, expected := range map[[2]uint64]bool{{100, shard.Term}: true, {50, shard.Term - 1}: true, {101, shard.Term}: false, {50, shard.Term + 1}: false, {50, 5}: false} {
		if isIncluded := includesEntry(shard, entry[0], entry[1]); isIncluded != expected {
			t.Errorf("index and term %v: is included = %t, expected %t", entry, isIncluded, expected)
		}
	}
}
