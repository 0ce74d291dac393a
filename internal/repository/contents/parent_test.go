package contents

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// restoreAsParent restores cut as a cluster does: its records are in no change log, and the first increment has the header.
func (m *modelCluster) restoreAsParent(cut *Snapshot) {
	m.startGeneration(len(m.shards))
	m.parent = &cut.Manifest
	for _, shard := range m.shards {
		start, end := base.GetSlotRange(shard.entry.ID, len(m.shards))
		mustSucceed(m.t, cut.ScanRecords(m.t.Context(), start, end, func(recordKey, value []byte) error {
			shard.records[string(recordKey)] = slices.Clone(value)
			return nil
		}))
		header, err := cut.GetHeader(m.t.Context(), start, end)
		mustSucceed(m.t, err)
		shard.header.AddRestoreSource(header)
		shard.header.ClockMillis = header.ClockMillis
		shard.entry.AfterIndex, shard.entry.AppliedIndex, shard.mergeIndex = repository.StagedIndex, repository.StagedIndex, repository.StagedIndex
		shard.writeHeader()
	}
}

// writeFullCopy stores the state of the newest cut as bases alone.
func (m *modelCluster) writeFullCopy(target *repository.Repository) *Snapshot {
	manifest := repository.Manifest{ID: m.head.Manifest.ID, ShardCount: len(m.shards), CutTime: time.Now()}
	var err error
	m.pack, err = target.NewPackWriter(m.t.Context(), manifest.ID, "pack", nil)
	mustSucceed(m.t, err)
	for _, shard := range m.shards {
		m.writePiece(shard, 0, 0, nil)
	}
	pieces, err := m.pack.Commit()
	mustSucceed(m.t, err)
	shards := make([]repository.Shard, len(m.shards))
	for index, shard := range m.shards {
		shards[index] = shard.entry
		shards[index].AfterIndex, shards[index].Pieces = 0, pieces[index:index+1]
	}
	_, err = target.WriteSnapshot(m.t.Context(), manifest, shards)
	mustSucceed(m.t, err)
	return mustOpen(m.t, target, manifest.ID)
}

func expectSameRecords(t *testing.T, actual *Snapshot, expected scannedCut) {
	t.Helper()
	if records := scanCut(t, actual).records; !maps.Equal(records, expected.records) {
		t.Fatalf("records of %s = %q, expected %q", actual.Manifest.ID, records, expected.records)
	}
	for index := range 40 {
		key := fmt.Append(nil, "a:", index)
		entry, _, err := actual.Get(t.Context(), key)
		expectedEntry, _, _ := expected.Get(t.Context(), key)
		if err != nil || fmt.Sprint(entry) != fmt.Sprint(expectedEntry) {
			t.Fatalf("%s in %s = %v with error %v, expected %v", key, actual.Manifest.ID, entry, err, expectedEntry)
		}
	}
	readState := func(cut *Snapshot) (records []string) {
		mustSucceed(t, cut.OpenShardState(2)(t.Context(), func(stored base.Record) error {
			records = append(records, string(stored.Key), string(stored.Value))
			return nil
		}))
		total, err := cut.Sum(t.Context(), ScanOptions{Prefixes: [][]byte{[]byte("b:1")}}, func(Entry) {})
		return append(records, fmt.Sprint(total, err))
	}
	if state, expectedState := readState(actual), readState(expected.Snapshot); !slices.Equal(state, expectedState) {
		t.Fatalf("state of shard 2 and sum in %s = %q, expected %q", actual.Manifest.ID, state, expectedState)
	}
}

// deleteCut deletes the snapshot at index of cuts, expires the recovery points, and checks that no other object is left than
// those that the remaining cuts need.
func (m *modelCluster) deleteCut(cuts []scannedCut, index int) []scannedCut {
	ctx, collection := m.t.Context(), repository.Collection{Deleted: []repository.Link{cuts[index].Manifest.GetLink()}}
	var err error
	m.head, err = m.source.AppendChange(ctx, "c", m.head, repository.Change{
		Time: time.Now(), OldestNumber: m.head.Number, Events: []repository.Event{{Kind: repository.EventDeletion, Snapshot: collection.Deleted[0]}},
	})
	mustSucceed(m.t, err)
	cuts, collection.Head = slices.Delete(cuts, index, index+1), m.head
	isNeeded := map[repository.Object]bool{}
	for _, cut := range cuts {
		collection.Retained = append(collection.Retained, cut.Manifest.GetLink())
		objects, err := m.source.ListReferences(ctx, cut.Manifest)
		mustSucceed(m.t, err)
		for _, object := range objects {
			isNeeded[object] = true
		}
	}
	_, err = repository.NewCollector(m.source).Collect(ctx, collection)
	mustSucceed(m.t, err)
	mustSucceed(m.t, m.source.ListObjects(ctx, "c-", func(object repository.Object) error {
		if !isNeeded[object] && object.Name == "pack" && !slices.ContainsFunc(cuts, func(cut scannedCut) bool { return cut.hasAdded(m.t, object) }) {
			return fmt.Errorf("no cut needs %v", object)
		}
		delete(isNeeded, object)
		return nil
	}))
	if len(isNeeded) > 0 {
		m.t.Fatalf("the deletion of %s removed the needed objects %v", collection.Deleted[0].ID, isNeeded)
	}
	return cuts
}

func (c scannedCut) hasAdded(t *testing.T, object repository.Object) bool {
	pieces, err := c.source.ListAddedPieces(t.Context(), c.Manifest)
	mustSucceed(t, err)
	return slices.ContainsFunc(pieces, func(piece repository.Piece) bool { return piece.Pack.SnapshotID == object.SnapshotID })
}

func TestCutsWithParentsEqualFullCopiesThroughRestoresAndDeletions(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, copies := rand.New(rand.NewPCG(seed, 0)), createRepository(t)
			cluster := &modelCluster{t: t, random: random, source: createRepository(t), kind: repository.KindManual}
			cluster.startGeneration(3)
			var cuts []scannedCut
			maxAncestorCount := 0
			for index := range 40 {
				if index > 0 && random.IntN(4) == 0 {
					cluster.restoreAsParent(cuts[random.IntN(len(cuts))].Snapshot)
				}
				opened := mustOpen(t, cluster.source, cluster.publishCut().ID)
				if index > 0 {
					opened.FollowCut(cuts[len(cuts)-1].Snapshot)
				}
				cut := scanCut(t, cluster.writeFullCopy(copies))
				expectSameRecords(t, opened, cut)
				cut.Snapshot, opened.exactComparisonBytes, maxAncestorCount = opened, 0, max(maxAncestorCount, len(opened.Manifest.ListAncestors()))
				for _, other := range cuts {
					options := ChangeOptions{EndSlot: base.SlotCount, IncludesIDs: random.IntN(3) > 0, MayRepeat: random.IntN(2) == 0}
					expectChanges(t, other, cut, options, regexp.MustCompile(""))
					expectChanges(t, cut, other, options, regexp.MustCompile(""))
				}
				if cuts = append(cuts, cut); len(cuts) > 5 {
					cuts = cluster.deleteCut(cuts, random.IntN(5))
				}
			}
			if maxAncestorCount < 2 {
				t.Errorf("highest ancestor count = %d, expected at least 2", maxAncestorCount)
			}
		})
	}
}

func TestFeedAcrossARestoreAndItsUndoReadsOnlyTheChanges(t *testing.T) {
	source, store := createCountingRepository(t, repository.Options{})
	cluster := &modelCluster{t: t, random: rand.New(rand.NewPCG(1, 0)), source: source, isIdle: true}
	cluster.startGeneration(1)
	publishWithValue := func(key string, value []byte) *Snapshot {
		cluster.shards[0].writeRecord(record.AppendValueKey(nil, []byte(key)), record.AppendValue(nil, record.Value{Data: value}))
		return mustOpen(t, source, cluster.publishCut().ID)
	}
	for index := range 20_000 {
		value := record.Value{Data: appendRandomBytes(nil, cluster.random, 1000)}
		cluster.shards[0].records[string(record.AppendValueKey(nil, fmt.Append(nil, index)))] = record.AppendValue(nil, value)
	}
	good := publishWithValue("1", []byte("good"))
	bad := publishWithValue("1", []byte("bad"))
	cluster.restoreAsParent(good)
	restored := publishWithValue("later", []byte("1"))
	cluster.restoreAsParent(bad)
	cuts := []*Snapshot{bad, restored, publishWithValue("later", []byte("2"))}
	for index, expected := range []string{`"key":"1","value":"good"`, `"key":"1","value":"bad"`} {
		store.readBytes.Store(0)
		var output strings.Builder
		mustSucceed(t, WriteFeedLines(t.Context(), cuts[index], cuts[index+1], ChangeOptions{}, &output))
		if strings.Count(output.String(), "\n") != 4 || !strings.Contains(output.String(), expected) {
			t.Errorf("feed = %s, expected the restore, two sets with %s, and the cut", output.String(), expected)
		}
		if readBytes := store.readBytes.Load(); readBytes > 500<<10 {
			t.Errorf("read %d bytes of a shard of 20 MB, expected at most 500 KiB", readBytes)
		}
	}
}
