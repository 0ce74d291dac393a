package contents

import (
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func newRecordSource(records map[string][]byte) base.Source {
	return func(_ context.Context, visit func(base.Record) error) error {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if err := visit(base.Record{Key: []byte(key), Value: records[key], IsTombstone: records[key] == nil}); err != nil {
				return err
			}
		}
		return nil
	}
}

// scannedCut has the result of a full scan.
type scannedCut struct {
	*Snapshot
	records map[string]string
	// commitKeys has the record key of each committed id.
	commitKeys map[string]string
}

func scanCut(t *testing.T, snapshot *Snapshot) scannedCut {
	cut := scannedCut{snapshot, map[string]string{}, map[string]string{}}
	mustSucceed(t, snapshot.ScanRecords(t.Context(), 0, base.SlotCount, func(recordKey, value []byte) error {
		_, kind, name, err := record.ParseKey(recordKey)
		if cut.records[string(recordKey)] = string(value); kind.IsTransaction() && (RecordState{Encoded: value}).decodeTransaction().Outcome == record.OutcomeCommitted {
			cut.commitKeys[string(name)] = string(recordKey)
		}
		return err
	}))
	return cut
}

// expectChanges applies the changes to the selected records of before, and compares the result with after.
func expectChanges(t *testing.T, before, after scannedCut, options ChangeOptions, selectedKeys *regexp.Regexp) {
	t.Helper()
	var mutex sync.Mutex
	patched, commitCounts := maps.Clone(before.records), map[string]int{}
	description := fmt.Sprintf("%s to %s with %+v", before.Manifest.ID, after.Manifest.ID, options)
	isSelected := func(recordKey string) bool {
		slot, kind, name, _ := record.ParseKey([]byte(recordKey))
		isInSlots := slot >= options.StartSlot && slot < options.EndSlot
		return isInSlots && (kind.IsTransaction() && options.IncludesIDs || kind == record.KindValue && selectedKeys.Match(name))
	}
	mustSucceed(t, ScanChanges(t.Context(), before.Snapshot, after.Snapshot, options, func(changes iter.Seq[*Change]) error {
		mutex.Lock()
		defer mutex.Unlock()
		for change := range changes {
			key := string(change.RecordKey)
			isExact := string(change.Before.Encoded) == patched[key] && string(change.After.Encoded) != patched[key]
			if mayBeRepeated := options.MayRepeat && !change.Before.Exists(); !isSelected(key) || !isExact && !mayBeRepeated {
				return fmt.Errorf("%s: change %+v is not selected, or does not fit the earlier record %q", description, change, patched[key])
			}
			patched[key] = string(change.After.Encoded)
			if change.IsNewCommit {
				commitCounts[string(change.Name)]++
			}
		}
		return nil
	}))
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(patched)), maps.Keys(after.records)) {
		slot, kind, name, _ := record.ParseKey([]byte(key))
		state, err := after.getState(t.Context(), after.findShard(slot))
		mustSucceed(t, err)
		if !isSelected(key) || state.Header.IsOmitted([]byte(key)) {
			continue
		}
		if patched[key] != after.records[key] {
			t.Fatalf("%s: record %q = %q, expected %q", description, key, patched[key], after.records[key])
		}
		beforeKey, afterKey := before.commitKeys[string(name)], after.commitKeys[string(name)]
		earlierState, err := before.getState(t.Context(), before.findShard(slot))
		mustSucceed(t, err)
		committed, _ := record.DecodeTransaction([]byte(after.records[afterKey]))
		isRevived := earlierState.Header.IsOmitted([]byte(afterKey)) && committed.Attempt.Generation <= before.Manifest.Generation
		isOneHistory := before.Manifest.Generation == after.Manifest.Generation && before.Manifest.Precedes(after.Manifest)
		isNew := afterKey != "" && beforeKey == "" && (!isRevived || isOneHistory)
		if hasMoved := beforeKey != "" && afterKey != "" && afterKey != beforeKey; hasMoved && !isOneHistory {
			continue
		}
		if count := commitCounts[string(name)]; kind.IsTransaction() && (count > 1 || isNew != (count == 1)) {
			t.Fatalf("%s: id %q has %d new commits, and is new: %t", description, name, count, isNew)
		}
	}
}

func TestChangesEqualTheDifferenceOfFullScans(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			cluster := &modelCluster{t: t, random: random, source: createRepository(t).WithReaderCaches(readerCacheBytes)}
			cluster.startGeneration(3)
			var cuts []scannedCut
			for index := range 50 {
				if choice := random.IntN(30); choice == 0 && index > 0 {
					cluster.restoreCut(cuts[random.IntN(index)].Snapshot)
				} else if choice == 1 {
					cluster.rollBackShard(cluster.shards[0])
				}
				snapshot, err := OpenManifest(t.Context(), cluster.source, cluster.publishCut())
				mustSucceed(t, err)
				scanned := scanCut(t, snapshot)
				scanned.Snapshot, err = OpenManifest(t.Context(), cluster.source, snapshot.Manifest)
				mustSucceed(t, err)
				scanned.exactComparisonBytes = 0
				if index > 0 {
					scanned.FollowCut(cuts[index-1].Snapshot)
				}
				cuts = append(cuts, scanned)
				everyKey, previous := regexp.MustCompile(""), cuts[max(index-1, 0)]
				expectChanges(t, previous, cuts[index], ChangeOptions{EndSlot: base.SlotCount, IncludesIDs: true, MayRepeat: true}, everyKey)
				for range 3 {
					options, selectedKeys := ChangeOptions{EndSlot: base.SlotCount, IncludesIDs: random.IntN(3) > 0, MayRepeat: random.IntN(2) == 0}, everyKey
					if random.IntN(3) == 0 {
						options.StartSlot, options.EndSlot = base.GetSlotRange(base.ShardID(1+random.IntN(2)), 2)
					}
					if random.IntN(3) == 0 {
						options.Prefixes, options.Patterns = [][]byte{[]byte("{tag}2")}, [][]byte{[]byte("a:*[0-4]"), []byte("j*")}
						selectedKeys = regexp.MustCompile(`^(\{tag\}2|a:.*[0-4]$|j)`)
					}
					other := cuts[max(0, index-random.IntN(8))]
					expectChanges(t, other, cuts[index], options, selectedKeys)
					expectChanges(t, cuts[index], other, options, selectedKeys)
				}
			}
		})
	}
}

func TestFeedReadsOnlyTheChangesOfALargeShardWithExpiries(t *testing.T) {
	source, store := createCountingRepository(t, repository.Options{})
	builder, random := contentstest.NewBuilder(t, source, "c", 1), rand.New(rand.NewPCG(1, 1))
	builder.SetClock(1000)
	builder.Set("due", "1", 1500)
	for index := range 100_000 {
		builder.Set(fmt.Sprint(index), string(appendRandomBytes(nil, random, 200)), 0)
	}
	before := mustOpen(t, source, builder.Publish())
	before.exactComparisonBytes = 1 << 20
	builder.SetClock(2000)
	due := record.DueKeys{AppliedIndex: 2, NextExpiryMillis: math.MaxInt64, Keys: [][]byte{[]byte("due")}}
	builder.SetRecord(record.AppendDueKeysKey(nil, 0), record.AppendDueKeys(nil, due))
	for index := range 1000 {
		builder.Set(fmt.Sprint(index), "changed", 0)
	}
	after := mustOpen(t, source, builder.Publish())
	store.readBytes.Store(0)
	var output strings.Builder
	mustSucceed(t, WriteFeedLines(t.Context(), before, after, ChangeOptions{}, &output))
	if lineCount := strings.Count(output.String(), "\n"); lineCount != 1002 || !strings.Contains(output.String(), `{"type":"delete","key":"due"}`) {
		t.Errorf("line count = %d, expected 1000 sets, the deletion of the due key and the cut", lineCount)
	}
	if readBytes := store.readBytes.Load(); readBytes > 500<<10 {
		t.Errorf("read %d bytes of a shard of 20 MB, expected at most 500 KiB", readBytes)
	}
}

// BenchmarkFeed follows recovery points of 200,000 changed keys each, after chains of several lengths.
func BenchmarkFeed(b *testing.B) {
	const changeCount, cutCount = 200_000, 5
	for _, size := range []struct{ shardCount, chainLength int }{{16, 1}, {360, 1}, {360, 100}, {12_000, 1}, {12_000, 40}} {
		b.Run(fmt.Sprintf("shards=%d/chain=%d", size.shardCount, size.chainLength), func(b *testing.B) {
			source, store := createCountingRepository(b, repository.Options{})
			builder, random := contentstest.NewBuilder(b, source, "c", size.shardCount), rand.New(rand.NewPCG(1, 1))
			var ids []string
			for _, keyCount := range slices.Concat([]int{1_000_000}, slices.Repeat([]int{30_000}, size.chainLength), slices.Repeat([]int{changeCount}, cutCount+1)) {
				for range keyCount {
					builder.Set(fmt.Sprint("acct:", random.IntN(2_000_000)), fmt.Sprintf("%0100x", random.Uint64()), 0)
				}
				ids = append(ids, builder.Publish())
			}
			for b.Loop() {
				b.StopTimer()
				cached := source.WithReaderCaches(2 * readerCacheBytes)
				before := mustOpen(b, cached, ids[size.chainLength])
				for index, id := range ids[size.chainLength+1:] {
					after := mustOpen(b, cached, id)
					after.FollowCut(before)
					mustSucceed(b, WriteFeedLines(b.Context(), before, after, ChangeOptions{}, io.Discard))
					if before = after; index == 0 {
						store.readCount.Store(0)
						b.StartTimer()
					}
				}
			}
			b.ReportMetric(float64(b.N*changeCount*cutCount)/b.Elapsed().Seconds(), "keys/s")
			b.ReportMetric(float64(store.readCount.Load())/cutCount, "reads/cut")
		})
	}
}
