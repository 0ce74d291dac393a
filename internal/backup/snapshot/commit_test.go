package snapshot

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const testClusterID = "gdlrxbp7gwpw"

// newTestShards returns shards whose chains have one piece from each of chainLength snapshots.
func newTestShards(shardCount, nodeCount, chainLength int) []repository.Shard {
	shards := make([]repository.Shard, shardCount)
	for index := range shards {
		shard := &shards[index]
		*shard = repository.Shard{ID: base.ShardID(index + 1), Term: 2, AppliedIndex: 1e9, Node: base.NodeID(index*nodeCount/shardCount + 1)}
		for number := range chainLength {
			shard.Pieces = append(shard.Pieces, repository.Piece{
				Pack:   repository.Pack{SnapshotID: repository.FormatID(testClusterID, uint64(number+1)), Name: fmt.Sprintf("n%d-0", shard.Node), Size: 1 << 26},
				Offset: int64(index * 1000), Length: 1 << 20, RootLength: 900, AppliedIndex: uint64(number) * 1e6, RecordCount: 7500, LogicalBytes: 1 << 21,
				RootHash: sha256.Sum256(fmt.Append(nil, index, number)),
			})
		}
	}
	return shards
}

func newStageAction(shards []repository.Shard) *catalog.Stage {
	action := &catalog.Stage{Attempt: catalog.Attempt{ID: repository.FormatID(testClusterID, 100), Generation: 1, ShardCount: len(shards)}}
	for _, shard := range shards {
		action.Pieces = append(action.Pieces, barrier.Piece{Shard: shard.ID, Term: shard.Term, Descriptor: repository.EncodeDescriptor(shard)})
	}
	return action
}

func TestNextPlanHasTheMembersChains(t *testing.T) {
	shards := newTestShards(1000, 7, 3)
	draft, err := buildDraft(newStageAction(shards), nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &coordinator{}
	c.base.summary.Store(draft.Summary)
	ids := []base.ShardID{1000, 3, 4}
	reused := repository.Shard{ID: 4, AppliedIndex: 7}
	for generation, expected := range map[base.Generation][]repository.Shard{1: {shards[999], shards[2], reused}, 2: {{ID: 1000}, {ID: 3}, reused}} {
		plan := catalog.ExportPlan{BaseID: draft.Manifest.ID, Generation: generation, Reused: map[base.ShardID][]byte{4: repository.EncodeDescriptor(reused)}}
		descriptors, selectErr := c.selectBases(&plan, ids)
		if bases, err := decodeBases(ids, descriptors); selectErr != nil || err != nil || !reflect.DeepEqual(bases, expected) {
			t.Errorf("bases in generation %d = %v with errors %v and %v, expected %v", generation, bases, selectErr, err, expected)
		}
	}
}

func TestPlaintextPieceIsRefusedOnceRecipientsAreSet(t *testing.T) {
	action := newStageAction(newTestShards(4, 2, 1))
	action.Settings.Recipients = []string{"age1example"}
	if _, err := buildDraft(action, nil); err == nil || !strings.Contains(err.Error(), "not encrypted") {
		t.Errorf("error = %v, expected a refusal of the plaintext pieces", err)
	}
}

// BenchmarkCommit measures the coordinator's work for one snapshot at the design target, with the
// chains at their usual longest.
func BenchmarkCommit(b *testing.B) {
	const nodeCount = 1000
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	shards, directory := newTestShards(base.SlotCount, nodeCount, 56), b.TempDir()
	action := newStageAction(shards)
	for _, pack := range repository.ListPacks(shards) {
		path := filepath.Join(directory, pack.GetPath())
		must(os.MkdirAll(filepath.Dir(path), 0o700))
		must(os.WriteFile(path, nil, 0o600))
		must(os.Truncate(path, pack.Size))
	}
	store, err := repository.Open(b.Context(), directory, repository.Options{})
	must(err)
	var predecessor *repository.Summary
	commit := func() {
		if predecessor != nil && !store.CanBuildOn(b.Context(), predecessor) {
			b.Fatal("the predecessor is unusable")
		}
		draft, err := buildDraft(action, predecessor)
		must(err)
		must(store.Stage(b.Context(), draft))
		must(store.Publish(b.Context(), draft.Manifest))
		predecessor, action.Attempt.ID = draft.Summary, repository.FormatID(testClusterID, getAttemptNumber(action.Attempt.ID)+1)
		action.Predecessor, err = json.Marshal(draft.Manifest)
		must(err)
	}
	for range 17 { // The full first table leaves the stack.
		commit()
	}
	b.ReportAllocs()
	for b.Loop() {
		commit()
	}
}
