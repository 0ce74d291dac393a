package repository

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// BenchmarkListing times list and latest in a directory with 10,000 snapshots.
func BenchmarkListing(b *testing.B) {
	const snapshotCount = 10_000
	directory := b.TempDir()
	mustSucceed(b, os.Mkdir(filepath.Join(directory, snapshotPrefix), 0o700))
	for number := range uint64(snapshotCount) {
		manifest := Manifest{ID: FormatID("c", number), ShardCount: base.SlotCount, ShardTableSize: 1}
		mustSucceed(b, os.WriteFile(filepath.Join(directory, manifest.getObjectName()), manifest.getEnvelope().encode(nil), 0o600))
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
			_, err := NewSelector(source).Resolve(b.Context(), Latest, "")
			mustSucceed(b, err)
		}
	})
}

const (
	largeShardCount, largeNodeCount = 12_000, 400
	largePackBytes                  = 1 << 32
)

// packlessDriver lists one pack for each node in every directory of data, and stores none.
type packlessDriver struct{ *mapDriver }

func formatLargePackName(node int) string {
	return fmt.Sprintf("n%d-%08x", node, uint32(node)*2654435761)
}

func (p packlessDriver) List(ctx context.Context, prefix string, visit func(string, int64) error) (err error) {
	if !strings.HasPrefix(prefix, dataPrefix) {
		return p.mapDriver.List(ctx, prefix, visit)
	}
	for node := 0; node < largeNodeCount && err == nil; node++ {
		err = visit(prefix+formatLargePackName(node), largePackBytes)
	}
	return err
}

// buildLargeCut returns the recovery point number. Each shard gets one piece for each range of points.
func buildLargeCut(random *rand.Rand, number uint64, ranges ...[2]uint64) *Cut {
	const entriesPerPoint = 2000
	shards := make([]Shard, largeShardCount)
	for index := range shards {
		node := index % largeNodeCount
		shards[index] = Shard{ID: base.ShardID(index + 1), AfterIndex: ranges[0][0] * entriesPerPoint, AppliedIndex: number * entriesPerPoint, Term: 2, Node: base.NodeID(node)}
		for _, numbers := range ranges {
			length := 100_000 + random.Int64N(100_000)
			shards[index].Pieces = append(shards[index].Pieces, Piece{
				Pack:   Pack{SnapshotID: NewID("c", numbers[1], uint32(numbers[0])), Name: formatLargePackName(node), Size: largePackBytes},
				Offset: random.Int64N(4 << 20), Length: length, RootLength: length / 30, RootHash: sha256.Sum256(fmt.Append(nil, random.Uint64())), Checksum: random.Uint32(),
				AfterIndex: numbers[0] * entriesPerPoint, AppliedIndex: numbers[1] * entriesPerPoint, RecordCount: length / 100, LogicalBytes: 2 * length, MemoryBytes: length / 2,
			})
		}
	}
	return &Cut{Manifest: Manifest{ID: FormatID("c", number), Kind: KindPoint, ShardCount: largeShardCount}, Shards: shards, IsRecoveryPoint: true}
}

// BenchmarkLargeCluster times the metadata of 12,000 shards on 400 nodes, in memory. Each chain starts with a
// base and 128 merged pieces, and then gets half an hour of recovery points with a merged piece in between.
func BenchmarkLargeCluster(b *testing.B) {
	const pointsPerMerge, pointCount = 180, 359
	store := newMapDriver()
	cluster := newModelCluster(b, New(packlessDriver{store}, Options{}), "c", 1)
	cluster.decidedIndexes = make([]uint64, largeShardCount)
	var ranges [][2]uint64
	var number uint64
	for range 129 {
		ranges, number = append(ranges, [2]uint64{number, number + pointsPerMerge}), number+pointsPerMerge
	}
	cluster.publish(Change{Cut: buildLargeCut(cluster.random, number, ranges...)})
	startBytes := store.countBytes()
	var stageTime time.Duration
	var maxTableCount int
	for range pointCount {
		number++
		ranges = [][2]uint64{{number - 1, number}}
		if number%pointsPerMerge == 0 {
			ranges = append(ranges, [2]uint64{number - pointsPerMerge, number})
		}
		change, startTime := Change{Cut: buildLargeCut(cluster.random, number, ranges...)}, time.Now()
		staged, err := cluster.writer.Stage(b.Context(), cluster.head, change)
		mustSucceed(b, errors.Join(err, cluster.target.PublishStatement(b.Context(), staged)))
		cluster.head, stageTime, maxTableCount = staged, stageTime+time.Since(startTime), max(maxTableCount, len(staged.Manifest.Tables))
		if merge := cluster.writer.merge; merge != nil {
			<-merge.done
		}
	}
	manifest := *cluster.head.Manifest
	b.Logf("per point: %s to publish, a table of %d bytes, %d bytes with merges, a statement of %d bytes; at most %d tables", stageTime/pointCount,
		manifest.Tables[len(manifest.Tables)-1].Size, (store.countBytes()-startBytes)/pointCount, len(cluster.head.Encoded), maxTableCount)
	cluster.publish(Change{OldestNumber: pointsPerMerge})
	for name, run := range map[string]func() error{
		"ReadShard": func() error { _, err := cluster.target.ReadShard(b.Context(), manifest, 7000); return err },
		"VisitShards": func() error {
			return cluster.target.VisitShards(b.Context(), manifest, func(Shard) error { return nil })
		},
		"Collect": func() error {
			_, err := NewCollector(cluster.target).Collect(b.Context(), Collection{Head: cluster.head, IsDryRun: true})
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			store.readCount, store.readBytes = 0, 0
			for b.Loop() {
				mustSucceed(b, run())
			}
			b.ReportMetric(float64(store.readCount/b.N), "reads/op")
			b.ReportMetric(float64(store.readBytes/b.N), "read-bytes/op")
		})
	}
}
