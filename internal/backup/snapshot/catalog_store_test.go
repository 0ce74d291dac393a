package snapshot

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestAdoptingAMergeRewritesOnlyItsChains(t *testing.T) {
	const shardCount = 12_000
	documents := map[string]system.Document{}
	var previous catalog.Catalog
	store := func(next catalog.Catalog) (byteCount int) {
		t.Helper()
		update, encodeErr := encodeCatalogChanges(&previous, &next)
		for _, put := range update.Puts {
			documents[put.Key], byteCount = system.Document{Key: put.Key, Value: put.Value}, byteCount+len(put.Key)+len(put.Value)
		}
		for _, key := range update.Deletes {
			delete(documents, key)
		}
		loaded, err := decodeCatalog(slices.Collect(maps.Values(documents)))
		if encodeErr != nil || err != nil || !reflect.DeepEqual(loaded, next) {
			t.Fatalf("the loaded catalog differs from the stored one, with the errors %v and %v", encodeErr, err)
		}
		previous = next
		return byteCount
	}
	chain := catalog.Chain{MergeIndex: 1e9, MergeTime: 1.8e9, MergeCount: 100, BaseTime: 1.8e9, Bytes: 3e9, LiveBytes: 2.5e9, RecordBytes: 200}
	result := export.Result{Shard: repository.Shard{ID: 7, Pieces: []repository.Piece{{RootHash: repository.Hash{1}}}}, LiveBytes: 5}
	next := catalog.Catalog{DecidedIndexes: make([]uint64, shardCount), Chains: slices.Repeat([]catalog.Chain{chain}, shardCount),
		Merges: []*catalog.FinishedMerge{{ID: "c-000001", Ranges: []export.Range{{Shard: 7, MinIndex: 3}}, Results: []export.Result{result}}}}
	totalBytes := store(next)

	next.Chains, next.Merges = slices.Clone(next.Chains), nil
	for index := 0; index < shardCount; index += 400 {
		next.Chains[index].MergeCount++
	}
	next.Chains[1] = catalog.Chain{}
	byteCount := store(next)
	t.Logf("wrote %d bytes of a catalog of %d", byteCount, totalBytes)
	if byteCount > 10_000 {
		t.Error("expected at most 10,000")
	}
	store(catalog.Catalog{DecidedIndexes: make([]uint64, 3), Chains: make([]catalog.Chain, 3)})
}

func TestLossCountSurvivesAHeaderThatLacksIt(t *testing.T) {
	documents := map[string]system.Document{}
	// Release 0.2.1 stores the second header.
	for _, header := range []catalog.Header{{LossCount: 2}, {}} {
		update, err := encodeCatalogChanges(&catalog.Catalog{}, &catalog.Catalog{Header: header})
		if err != nil {
			t.Fatal(err)
		}
		for _, put := range update.Puts {
			documents[put.Key] = system.Document{Key: put.Key, Value: put.Value}
		}
	}
	if loaded, err := decodeCatalog(slices.Collect(maps.Values(documents))); err != nil || loaded.LossCount != 2 {
		t.Errorf("LossCount = %d with error %v, expected 2", loaded.LossCount, err)
	}
}
