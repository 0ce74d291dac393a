package repository

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// tableSeries publishes snapshots whose chains grow, merge and restart as the exporter's do. The
// pieces have realistic fields and no contents.
type tableSeries struct {
	t         testing.TB
	target    *Repository
	random    *rand.Rand
	shards    []Shard
	nodeCount int
	number    uint64
	manifest  Manifest
	summary   *Summary
}

func newTableSeries(t testing.TB, shardCount, nodeCount int) *tableSeries {
	series := &tableSeries{t: t, target: mustOpen(t, t.TempDir(), Options{}), random: rand.New(rand.NewPCG(1, 2)), shards: make([]Shard, shardCount), nodeCount: nodeCount}
	for index := range series.shards {
		series.shards[index] = Shard{ID: base.ShardID(index + 1), AppliedIndex: 1 << 30}
	}
	return series
}

// changeChains starts the next attempt. A tenth of the attempt numbers belong to failed attempts.
func (s *tableSeries) changeChains() {
	s.number += 1 + uint64(s.random.IntN(10)/9)
	for index := range s.shards {
		keptCount := len(s.shards[index].Pieces)
		switch draw := s.random.IntN(100); {
		case draw < 10:
			continue
		case draw == 10:
			keptCount = 0
		case keptCount >= 48+index%17:
			keptCount -= 8 + s.random.IntN(30)
		}
		pack := Pack{SnapshotID: FormatID("5f3a9c01", s.number), Name: fmt.Sprintf("n%d-0", index*s.nodeCount/len(s.shards)), Size: 1 << 30}
		length := 1000 + s.random.Int64N(1<<20)
		s.shards[index].Pieces = append(slices.Clip(s.shards[index].Pieces[:keptCount]), Piece{
			Pack: pack, Offset: 7 * length, Length: length, RootLength: length / 300, RootHash: sha256.Sum256(fmt.Append(nil, s.number, index)),
			AppliedIndex: s.number << 12, RecordCount: length / 50, LogicalBytes: 4 * length, LiveBytes: 400 * length, MemoryBytes: length / 100,
		})
	}
}

// storeTable stores the next shard table, without the checks of Stage that need real packs. Every
// fifth one builds on a summary that is read back, as after a change of coordinator.
func (s *tableSeries) storeTable() {
	s.t.Helper()
	manifest := Manifest{ID: FormatID("5f3a9c01", s.number), ShardCount: len(s.shards)}
	if s.summary != nil {
		manifest.Predecessor = s.manifest.GetLink()
		if s.number%5 == 0 {
			stored, err := s.target.ReadSummary(s.t.Context(), s.manifest)
			if mustSucceed(s.t, err); !reflect.DeepEqual(stored, s.summary) {
				s.t.Fatalf("the stored summary of %s differs from that of its draft", s.manifest.ID)
			}
			s.summary = stored
		}
	}
	draft, err := NewDraft(manifest, encodeDescriptors(s.shards), s.summary)
	mustSucceed(s.t, err)
	s.manifest, s.summary = draft.Manifest, draft.Summary
	mustSucceed(s.t, driver.WriteObject(s.t.Context(), s.target.driver, s.manifest.getTableReference().getPath(), draft.table))
}

func TestIncrementalTablesAreSmallAndNeedOnlyTheirReferences(t *testing.T) {
	series := newTableSeries(t, 64, 3)
	var tableBytes, fullTableBytes int64
	var previousReferences []Object
	for range 200 {
		series.changeChains()
		series.storeTable()
		tableBytes += series.manifest.ShardTableSize
		fullTableBytes += int64(len(EncodeShards(series.shards)))

		references, err := series.target.ListReferences(t.Context(), series.manifest)
		mustSucceed(t, err)
		// Garbage collection assumes that a snapshot refers only to its own objects and its predecessor's references.
		for _, object := range references {
			if object.SnapshotID != series.manifest.ID && !slices.Contains(previousReferences, object) {
				t.Fatalf("%s refers to %v, which its predecessor does not", series.manifest.ID, object)
			}
		}
		for _, object := range previousReferences {
			if object.Name == ShardTableName && !slices.Contains(references, object) {
				mustSucceed(t, series.target.DeleteObject(t.Context(), object.SnapshotID, object.Name))
			}
		}
		previousReferences = references
		if shards, err := series.target.ReadShards(t.Context(), series.manifest); err != nil || !reflect.DeepEqual(shards, series.shards) {
			t.Fatalf("%s: the assembled chains differ from the stored ones, with error %v", series.manifest.ID, err)
		}
	}
	t.Logf("bytes per shard and snapshot: %d incremental, %d full", tableBytes/200/64, fullTableBytes/200/64)
	if tableBytes*6 > fullTableBytes {
		t.Errorf("incremental tables have %d bytes, expected under a sixth of %d", tableBytes, fullTableBytes)
	}
}

func TestInconsistentTableStacksAreRefused(t *testing.T) {
	piece := Piece{Pack: Pack{SnapshotID: "c-000001"}, MemoryBytes: maxChainMemoryBytes / 2}
	newTable := func(inheritedCount, pieceCount int) shardTable {
		return shardTable{shards: []Shard{{ID: 1, Pieces: slices.Repeat([]Piece{piece}, pieceCount)}}, inheritedCounts: []int{inheritedCount}}
	}
	for expectedText, tables := range map[string][]shardTable{
		"beyond the last base table": {newTable(1, 0), newTable(1, 1)},
		"from a chain of 1":          {newTable(2, 0), newTable(0, 1)},
		"has 0 shards":               {newTable(1, 0), {}},
		"bytes of memory":            {newTable(2, 1), newTable(0, 2)},
	} {
		stack := tableStack{references: []tableReference{{snapshotID: "c-000002"}, {snapshotID: "c-000001"}}, tables: tables}
		if err := stack.assembleChains(Manifest{ID: "c-000002", ShardCount: 1}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected %q", err, expectedText)
		}
	}
}
