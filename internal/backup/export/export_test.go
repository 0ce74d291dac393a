package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestFullExportHasPinnedStateInFewPacks(t *testing.T) {
	f := newFixture(t, 10, openMemoryEngine(t, vfs.NewMem()), openMemoryEngine(t, vfs.NewMem()))
	f.packBytes = 1 << 20
	f.write(listRange(0, 2000), valueBytes)
	pin := f.pinReplica(1)
	defer pin.Close()
	// The exporting replica moves on, and even loses a shard, after the pin.
	replicas := f.replicas
	f.replicas = replicas[1:]
	f.write(listRange(1000, 3000), valueBytes)
	requireNoError(t, replicas[1].DropGroup(base.NewGroupID(testGeneration, 2)))
	f.replicas = replicas

	requireNoError(t, f.export(t.Context(), f.newRequest(pin)))
	f.checkSnapshot()
	if packCount := len(repository.ListPacks(f.shards)); packCount != 4 {
		t.Fatalf("pack count = %d, expected 4", packCount)
	}
}

func TestIncrementSurvivesLeaderChangeAndRestart(t *testing.T) {
	const keyCount = 10_000
	followerFiles := vfs.NewMem()
	f := newFixture(t, 4, openMemoryEngine(t, vfs.NewMem()), openMemoryEngine(t, followerFiles))
	f.write(listRange(0, keyCount), valueBytes)
	f.takeSnapshot(0)

	changed := f.drawKeys(keyCount/100, keyCount, false)
	changedBytes := f.write(changed[:40], valueBytes) + f.write(changed[40:60], -1)
	requireNoError(t, f.replicas[1].Close())
	f.replicas[1] = openMemoryEngine(t, followerFiles)
	changedBytes += f.write(changed[60:], valueBytes)
	if uploadedBytes := f.takeSnapshot(1); 2*uploadedBytes > 3*changedBytes {
		t.Fatalf("uploaded %d bytes for %d changed, expected at most 1.5 times", uploadedBytes, changedBytes)
	}
	f.checkSnapshot()
	f.requireChainLength(2)

	if uploadedBytes := f.takeSnapshot(0); uploadedBytes != 0 {
		t.Fatalf("uploaded %d bytes without a change, expected 0", uploadedBytes)
	}
	f.checkSnapshot()
}

func TestGapInTheChangeLogGivesABase(t *testing.T) {
	for name, keys := range map[string][]string{"with records": {"key"}, "empty": nil} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, openMemoryEngine(t, vfs.NewMem()))
			f.write(listRange(0, 2000), valueBytes)
			f.takeSnapshot(0)
			loader, err := f.replicas[0].NewLoader(base.NewGroupID(testGeneration, 1))
			requireNoError(t, err)
			for _, key := range keys {
				requireNoError(t, loader.Add([]byte(key), nil))
			}
			requireNoError(t, errors.Join(loader.Finish(storage.Applied{Index: f.lastIndex + 1}), loader.Install()))
			f.takeSnapshot(0)
			f.checkSnapshot()
			f.requireChainLength(1)
		})
	}
}

func TestReplicaBehindTheChainExportsNothing(t *testing.T) {
	f := newFixture(t, 1, openMemoryEngine(t, vfs.NewMem()))
	f.write(listRange(0, 10), valueBytes)
	for _, planned := range []Range{{Shard: 1, AfterIndex: f.lastIndex + 1}, {Shard: 1, MinIndex: f.lastIndex + 1}, {Shard: 1, MinTerm: 4}} {
		request := f.newRequest(nil)
		request.Engine, request.Ranges = f.replicas[0], []Range{planned}
		if results, err := WriteRanges(t.Context(), request); err == nil {
			t.Errorf("range %+v gives %+v, expected an error", planned, results)
		}
	}
}

func TestMergeNeedsNoDecryptionKeyAndStopsAtItsLimit(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	f := newFixture(t, 3, openMemoryEngine(t, vfs.NewMem()))
	f.recipients = []string{identity.Recipient().String()}
	f.write(listRange(0, 5000), valueBytes)
	f.takeSnapshot(0)
	merge := f.newRequest(nil)
	for number := range 20 {
		f.write([]int{0, number}, valueBytes)
		f.takeSnapshot(0)
	}
	merge.Engine, merge.MaxBytes = f.replicas[0], 30*valueBytes
	results, err := WriteRanges(t.Context(), merge)
	requireNoError(t, err)
	if len(results) != 2 || results[1].Pieces[0].RecordCount != 20 || results[1].Pieces[0].Pack.KeyID == "" {
		t.Fatalf("results = %+v, expected two encrypted pieces of 20 records", results)
	}
}

func TestMeasuredShardGetsABaseOnlyIfItIsSmallEnough(t *testing.T) {
	f := newFixture(t, 2, openMemoryEngine(t, vfs.NewMem()))
	f.write(listRange(0, 5000), valueBytes)
	f.takeSnapshot(0)
	f.maxBaseBytes = 3000 * valueBytes
	for _, test := range []struct{ deletedCount, chainLength int }{{1000, 2}, {4000, 1}} {
		f.write(listRange(0, test.deletedCount), -1)
		f.takeSnapshot(0)
		f.checkSnapshot()
		f.requireChainLength(test.chainLength)
	}
}

func TestEvidenceIsNeverUploaded(t *testing.T) {
	f := newFixture(t, 1, openMemoryEngine(t, vfs.NewMem()))
	group, err := f.replicas[0].OpenGroup(base.NewGroupID(testGeneration, 1))
	requireNoError(t, err)
	batch := group.NewBatch()
	batch.Set(record.AppendKey(nil, 0, record.KindEvidence, []byte("id")), []byte("effects"))
	batch.Set(encodeKey(1), nil)
	requireNoError(t, batch.Commit(storage.Applied{Index: 1}))
	f.takeSnapshot(0)
	if pieces := f.shards[0].Pieces; !slices.ContainsFunc(pieces, func(piece repository.Piece) bool { return piece.RecordCount == 1 }) {
		t.Fatalf("chain = %+v, expected one record", pieces)
	}
}

func TestCanceledExportReportsNoShard(t *testing.T) {
	f := newFixture(t, 2, openMemoryEngine(t, vfs.NewMem()))
	f.write(listRange(0, 2000), valueBytes)
	pin := f.pinReplica(0)
	defer pin.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := f.newRequest(pin)
	request.OnProgress = func(int) { cancel() }
	if err := f.export(ctx, request); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
	f.requireChainLength(0)
}

func TestWorkersExportAPrefixOfTheRanges(t *testing.T) {
	const shardCount, workerCount = 10, 3
	f := newFixture(t, shardCount, openMemoryEngine(t, vfs.NewMem()))
	f.write(listRange(0, 2000), valueBytes)
	pin := f.pinReplica(0)
	defer pin.Close()
	request := f.newRequest(pin)
	request.WorkerCount, request.MaxBytes = workerCount, 1<<20
	// The first step of each worker ends only when all workers are running.
	var stepCount atomic.Int32
	allRunning := make(chan struct{})
	request.OnProgress = func(int) {
		if stepCount.Add(1) == workerCount {
			close(allRunning)
		}
		<-allRunning
	}
	requireNoError(t, f.export(t.Context(), request))
	exportedCount := slices.IndexFunc(f.shards, func(shard repository.Shard) bool { return len(shard.Pieces) == 0 })
	if exportedCount < workerCount {
		t.Fatalf("the first shard without a piece has index %d, expected %d to %d", exportedCount, workerCount, shardCount-1)
	}
	request.MaxBytes, request.Ranges = 0, request.Ranges[exportedCount:]
	requireNoError(t, f.export(t.Context(), request))
	f.checkSnapshot()
}

func TestSkippedEvidenceCostsLittleOfThePacersRate(t *testing.T) {
	const evidenceBytes = 8 << 20
	f := newFixture(t, 1, openEngine(t, t.TempDir(), storage.Options{MemoryBytes: 256 << 20}))
	f.write([]int{1}, valueBytes)
	group, err := f.replicas[0].OpenGroup(base.NewGroupID(testGeneration, 1))
	requireNoError(t, err)
	f.replicas[0].InitializeChangeFloor(base.NewGroupID(testGeneration, 1), 1)
	batch := group.NewBatch()
	for index := range evidenceBytes >> 12 {
		batch.Set(record.AppendKey(nil, 0, record.KindEvidence, fmt.Append(nil, "id", index)), make([]byte, 1<<12))
	}
	requireNoError(t, batch.Commit(storage.Applied{Index: 2, Term: 3}))
	var workBytes int
	results, err := WriteRanges(t.Context(), Request{Engine: f.replicas[0], Repository: f.repository, SnapshotID: repository.FormatID("c", 1), Generation: testGeneration,
		Ranges: []Range{{Shard: 1, AfterIndex: 1}}, OnProgress: func(byteCount int) { workBytes += byteCount }})
	requireNoError(t, err)
	if results[0].AfterIndex != 1 || workBytes == 0 || workBytes > evidenceBytes/8 {
		t.Errorf("result = %+v after %d bytes of work, expected an increment that costs up to %d", results[0], workBytes, evidenceBytes/8)
	}
}
