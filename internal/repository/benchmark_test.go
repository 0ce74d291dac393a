package repository

import (
	"os"
	"path/filepath"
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
			_, err := source.ReadManifest(b.Context(), Latest)
			mustSucceed(b, err)
		}
	})
}

// BenchmarkReadShards reads the tables of 16,384 shards on 1,000 nodes after 120 snapshots.
func BenchmarkReadShards(b *testing.B) {
	series := newTableSeries(b, base.SlotCount, 1000)
	for round := range 120 {
		if series.changeChains(); round >= 100 {
			series.storeTable()
		}
	}
	for b.Loop() {
		_, err := series.target.ReadShards(b.Context(), series.manifest)
		mustSucceed(b, err)
	}
	b.ReportMetric(float64(series.manifest.ShardTableSize), "table-bytes")
	b.ReportMetric(float64(len(EncodeShards(series.shards))), "full-table-bytes")
}
