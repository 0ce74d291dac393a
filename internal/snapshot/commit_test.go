package snapshot

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/catalog"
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
	for index, shard := range shards {
		action.Pieces = append(action.Pieces, barrier.Piece{Shard: shard.ID, Term: shard.Term, Descriptor: repository.EncodeShards(shards[index : index+1])})
	}
	return action
}

func TestShardTableKeepsTheMembersChains(t *testing.T) {
	shards := newTestShards(1000, 7, 3)
	if table, err := buildShardTable(newStageAction(shards)); err != nil || !reflect.DeepEqual(table.shards, shards) {
		t.Errorf("the table differs from the members' shards, error = %v", err)
	}
}

func TestPlaintextPieceIsRefusedOnceRecipientsAreSet(t *testing.T) {
	action := newStageAction(newTestShards(4, 2, 1))
	action.Settings.Recipients = []string{"age1example"}
	if _, err := buildShardTable(action); err == nil || !strings.Contains(err.Error(), "not encrypted") {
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
	b.Run("plans", func(b *testing.B) {
		var byteCount int
		for b.Loop() {
			byteCount = 0
			for node := range nodeCount {
				byteCount += len(repository.EncodeShards(shards[node*len(shards)/nodeCount : (node+1)*len(shards)/nodeCount]))
			}
		}
		b.ReportMetric(float64(byteCount)/1e6, "sent-MB")
	})
	b.Run("descriptors", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := buildShardTable(action)
			must(err)
		}
		var byteCount int
		for _, piece := range action.Pieces {
			byteCount += len(piece.Descriptor)
		}
		b.ReportMetric(float64(byteCount)/1e6, "received-MB")
	})
	b.Run("stage", func(b *testing.B) {
		b.ReportAllocs()
		store, err := repository.Open(b.Context(), directory, repository.Options{})
		must(err)
		for number := uint64(100); b.Loop(); number++ {
			_, err := store.StageManifest(b.Context(), repository.Manifest{ID: repository.FormatID(testClusterID, number), Generation: 1, ShardCount: len(shards)}, shards)
			must(err)
		}
	})
}
