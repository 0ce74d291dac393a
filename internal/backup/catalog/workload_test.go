package catalog

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/repository"
)

const modelRecordBytes, modelTombstoneBytes = 200, 20

// workloadModel gives the expected sizes of one shard, which applies one entry a second. Rates are in bytes a second.
type workloadModel struct {
	initialBytes, insertRate, deleteRate float64
	// Overwrites are uniform over hotBytes.
	overwriteRate, hotBytes float64
}

var overwrites = workloadModel{initialBytes: 100e6, overwriteRate: 10e3, hotBytes: 100e6}

func (c *testCluster) getLiveBytes() float64 {
	return c.workload.initialBytes + (c.workload.insertRate-c.workload.deleteRate)*c.now.Monotonic.Seconds()
}

func (c *testCluster) getAppliedIndex() uint64 {
	return uint64(c.now.Monotonic/time.Second) + 1 - c.lostEntryCount
}

// exportRange stands in for export.WriteRanges.
func (c *testCluster) exportRange(id string, planned export.Range) (result export.Result) {
	w, liveBytes := c.workload, c.getLiveBytes()
	result.Shard = repository.Shard{ID: planned.Shard, AfterIndex: planned.AfterIndex, AppliedIndex: c.getAppliedIndex(), Term: uint64(len(c.earlierTerms)) + 1}
	result.SizeDeviation = c.sizeDeviation
	if planned.MaxBaseBytes > 0 {
		result.LiveBytes, result.LiveRecordCount = int64(liveBytes), int64(liveBytes/modelRecordBytes)
		if result.LiveBytes <= planned.MaxBaseBytes {
			result.AfterIndex = 0
		}
	}
	valueBytes, tombstoneCount := liveBytes, 0.0
	if seconds := float64(result.AppliedIndex - result.AfterIndex); result.AfterIndex != 0 {
		valueBytes = w.insertRate*seconds - w.hotBytes*math.Expm1(-w.overwriteRate*seconds/max(w.hotBytes, 1))
		tombstoneCount = w.deleteRate * seconds / modelRecordBytes
	}
	if byteCount := int64(valueBytes + tombstoneCount*modelTombstoneBytes); byteCount > 0 {
		result.Pieces = []repository.Piece{{Pack: repository.Pack{SnapshotID: id, Name: "n1", Size: byteCount}, Length: byteCount, RootLength: 1, MemoryBytes: 1,
			AfterIndex: result.AfterIndex, AppliedIndex: result.AppliedIndex, LogicalBytes: byteCount, RecordCount: int64(valueBytes/modelRecordBytes + tombstoneCount)}}
	}
	return result
}

func (c *testCluster) exportShard(action barrier.Export) barrier.Piece {
	var plan UploadPlan
	if err := json.Unmarshal(action.Plan, &plan); err != nil {
		c.t.Fatal(err)
	}
	result := c.exportRange(plan.ID, export.Range{Shard: action.Leaderships[0].Shard, AfterIndex: min(action.Leaderships[0].AfterIndex, c.getAppliedIndex())})
	if byteCount := sumBytes(result.Pieces); plan.MaxBytes > 0 && byteCount > plan.MaxBytes {
		return barrier.Piece{Shard: result.ID, Term: 1, DeferredBytes: byteCount}
	}
	return barrier.Piece{Shard: result.ID, Term: 1, Descriptor: plan.EncodeExport(result, c.earlierTerms)}
}

func (c *testCluster) mergeShards(action Merge) (results []export.Result) {
	for _, planned := range action.Ranges {
		results = append(results, c.exportRange(action.ID, planned))
	}
	return results
}

func sumBytes(pieces []repository.Piece) int64 {
	var totals pieceTotals
	totals.addPieces(pieces)
	return totals.bytes
}

// publishChange extends the chains, and checks that each covers its shard's log up to the mark.
func (c *testCluster) publishChange(change repository.Change) {
	c.published = append(c.published, change)
	if change.Cut == nil {
		return
	}
	for index, shard := range change.Cut.Shards {
		chain := c.chains[index]
		if shard.AfterIndex == 0 {
			chain = nil
		}
		for _, added := range shard.Pieces {
			chain = slices.DeleteFunc(chain, func(piece repository.Piece) bool {
				return added.AfterIndex <= piece.AfterIndex && piece.AppliedIndex <= added.AppliedIndex
			})
			chain = append(chain, added)
		}
		slices.SortFunc(chain, func(a, b repository.Piece) int { return int(a.AppliedIndex) - int(b.AppliedIndex) })
		var coveredIndex uint64
		for _, piece := range chain {
			if piece.AfterIndex > coveredIndex || piece.AppliedIndex > shard.AppliedIndex {
				c.t.Fatalf("shard %d is covered to index %d and marked at %d, and has the piece (%d, %d]", shard.ID, coveredIndex, shard.AppliedIndex, piece.AfterIndex, piece.AppliedIndex)
			}
			coveredIndex = piece.AppliedIndex
		}
		c.chains[index], c.uploadedBytes = chain, c.uploadedBytes+sumBytes(shard.Pieces)
	}
}
