package export

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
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

	requireNoError(t, Run(t.Context(), f.newRequest(pin)))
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

func TestUnusableBaseGivesFullPiece(t *testing.T) {
	group := base.NewGroupID(testGeneration, 1)
	for name, invalidateBase := range map[string]func(*fixture){
		"state transfer": func(f *fixture) {
			loader, err := f.replicas[0].NewLoader(group)
			requireNoError(f, err)
			f.lastIndex++
			requireNoError(f, errors.Join(loader.Add([]byte("key"), nil), loader.Finish(storage.Applied{Index: f.lastIndex}), loader.Install()))
		},
		"trimmed change log": func(f *fixture) {
			for range 250 {
				f.write(listRange(0, 300), valueBytes)
				requireNoError(f, f.replicas[0].Flush())
			}
		},
		"base after the pin": func(f *fixture) { f.shards[0].AppliedIndex += 100 },
		"key rotation":       func(f *fixture) { f.shards[0].Pieces[0].Pack.KeyID = "old" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, openMemoryEngine(t, vfs.NewMem()))
			f.write(listRange(0, 2000), valueBytes)
			f.takeSnapshot(0)
			f.write(listRange(1000, 1010), -1)
			invalidateBase(f)
			f.takeSnapshot(0)
			f.checkSnapshot()
			f.requireChainLength(1)
		})
	}
}

func TestMergeNeedsNoDecryptionKey(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	f := newFixture(t, 1, openMemoryEngine(t, vfs.NewMem()))
	f.recipients = []string{identity.Recipient().String()}
	f.write(listRange(0, 5000), valueBytes)
	for number := range repository.MaxChainLength + 1 {
		f.write([]int{number}, valueBytes)
		f.takeSnapshot(0)
	}
	if pieces := f.shards[0].Pieces; len(pieces) > 20 || pieces[0].Pack.SnapshotID != repository.FormatID("test", 1) || pieces[1].Pack.KeyID == "" {
		t.Fatalf("chain = %+v, expected the first base and few encrypted increments", pieces)
	}
}

func TestShrinkingShardIsRebased(t *testing.T) {
	for name, length := range map[string]int{"deletion": -1, "shorter values": 5} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, openMemoryEngine(t, vfs.NewMem()))
			f.write(listRange(0, 5000), valueBytes)
			f.takeSnapshot(0)
			for _, bounds := range [][2]int{{0, 1000}, {1000, 2000}, {2000, 3000}, {3000, 4900}} {
				f.write(listRange(bounds[0], bounds[1]), length)
				f.takeSnapshot(0)
				if readRatio := f.checkSnapshot(); readRatio > 2 {
					t.Fatalf("after keys %v, a restore reads %.2f times the live data, expected at most 2", bounds, readRatio)
				}
			}
		})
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
	if err := Run(ctx, request); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
	f.requireChainLength(0)
}

// seriesResult describes 500 snapshots after the first.
type seriesResult struct {
	// uploadRatio is the uploaded bytes divided by the changed bytes.
	uploadRatio float64
	// maxReadRatio is the highest ratio of a snapshot's size to the live bytes.
	maxReadRatio float64
	// maxUploadShare is the highest ratio of one snapshot's upload to the live bytes.
	maxUploadShare float64
}

func runSeries(t testing.TB, shardCount, keyCount, changeCount int, workload string) (result seriesResult) {
	f := newFixture(t, shardCount, openMemoryEngine(t, vfs.NewMem()))
	liveBytes := f.write(listRange(0, keyCount), valueBytes)
	f.takeSnapshot(0)
	var changedBytes, uploadedBytes int64
	for number := range 500 {
		next := listRange(keyCount+number*changeCount, keyCount+(number+1)*changeCount)
		switch workload {
		case "insert":
			insertedBytes := f.write(next, valueBytes)
			changedBytes, liveBytes = changedBytes+insertedBytes, liveBytes+insertedBytes
		case "queue":
			changedBytes += f.write(next, valueBytes) + f.write(listRange(number*changeCount, (number+1)*changeCount), -1)
		default:
			changedBytes += f.write(f.drawKeys(changeCount, keyCount, workload == "zipfian"), valueBytes)
		}
		byteCount := f.takeSnapshot(0)
		uploadedBytes += byteCount
		result.maxUploadShare = max(result.maxUploadShare, float64(byteCount)/float64(liveBytes))
		result.maxReadRatio = max(result.maxReadRatio, float64(f.getChainBytes())/float64(liveBytes))
		if number%50 == 49 {
			f.checkSnapshot()
		}
	}
	result.uploadRatio = float64(uploadedBytes) / float64(changedBytes)
	return result
}

func TestSeriesOf500SnapshotsMeetsItsBounds(t *testing.T) {
	for _, workload := range []string{"uniform", "zipfian", "insert", "queue"} {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			result := runSeries(t, 16, 1000, 10, workload)
			t.Logf("%+v", result)
			// Without jitter, all shards would be re-based in one snapshot, whose share would be about 1.
			if result.uploadRatio > 3 || result.maxReadRatio > 2 || result.maxUploadShare > 0.3 {
				t.Fatalf("result = %+v, expected at most 3, 2 and 0.3", result)
			}
		})
	}
}

// BenchmarkSeries reports the ratios of 500 snapshots at several rates of change.
func BenchmarkSeries(b *testing.B) {
	const keyCount = 4000
	for _, workload := range []string{"uniform", "zipfian", "insert", "queue"} {
		for _, changeCount := range []int{4, 12, 20, 40, 200} {
			b.Run(fmt.Sprintf("%s/%g%%", workload, 100*float64(changeCount)/keyCount), func(b *testing.B) {
				for b.Loop() {
					result := runSeries(b, 32, keyCount, changeCount, workload)
					b.ReportMetric(result.uploadRatio, "uploaded/changed")
					b.ReportMetric(result.maxReadRatio, "max-read/live")
					b.ReportMetric(result.maxUploadShare, "max-upload/live")
				}
			})
		}
	}
}
