package repository

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// BenchmarkListing times list and latest in a directory with 10,000 snapshots.
func BenchmarkListing(b *testing.B) {
	const snapshotCount = 10_000
	directory := b.TempDir()
	mustSucceed(b, os.Mkdir(filepath.Join(directory, snapshotPrefix), 0o700))
	for number := range uint64(snapshotCount) {
		manifest := Manifest{ID: FormatID("c", number), ShardCount: base.SlotCount, ShardTableSize: 1}
		statement, err := encodeStatement(manifestKind, manifest)
		mustSucceed(b, err)
		mustSucceed(b, os.WriteFile(filepath.Join(directory, formatEnvelopeName(manifestKind, manifest.ID)), sealStatement(statement, nil), 0o600))
	}
	source := mustOpen(b, directory, Options{})
	b.Run("List", func(b *testing.B) {
		for b.Loop() {
			if listing, err := source.ListSnapshots(b.Context()); len(listing.Manifests) != snapshotCount {
				b.Fatalf("listed %d snapshots with error %v, expected %d", len(listing.Manifests), err, snapshotCount)
			}
		}
	})
	b.Run("Latest", func(b *testing.B) {
		for b.Loop() {
			_, err := source.ReadManifest(b.Context(), Latest)
			mustSucceed(b, err)
		}
	})
}

// BenchmarkShardTable decodes the table of 16,384 shards on 1,000 nodes, and reports its size.
func BenchmarkShardTable(b *testing.B) {
	for _, chainLength := range []int{1, 8, MaxChainLength} {
		b.Run(strconv.Itoa(chainLength), func(b *testing.B) {
			shards := make([]Shard, base.SlotCount)
			for index := range shards {
				shards[index] = Shard{ID: base.ShardID(index + 1), AppliedIndex: 1 << 30}
				for position := range chainLength {
					hash := sha256.Sum256(fmt.Append(nil, index, position))
					length := int64(hash[0])<<16 | int64(hash[1])<<8 | int64(hash[2])
					pack := Pack{SnapshotID: FormatID("5f3a9c01", uint64(position)), Name: fmt.Sprintf("n%d-0", index%1000), Size: 1 << 30}
					shards[index].Pieces = append(shards[index].Pieces, Piece{
						Pack: pack, Offset: 7 * length, Length: length, RootLength: length / 300, RootHash: hash, AppliedIndex: uint64(3 * length),
						RecordCount: length / 50, LogicalBytes: 4 * length, LiveBytes: 400 * length, MemoryBytes: length / 100,
					})
				}
			}
			table := EncodeShards(shards)
			for b.Loop() {
				_, err := DecodeShards(table)
				mustSucceed(b, err)
			}
			b.ReportMetric(float64(len(table)), "table-bytes")
		})
	}
}
