package contents

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

type countingDriver struct {
	driver.Driver
	readCount, readBytes atomic.Int64
	latency              time.Duration
}

func (c *countingDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	time.Sleep(c.latency)
	count, err := c.Driver.ReadAt(ctx, name, buffer, offset)
	c.readCount.Add(1)
	c.readBytes.Add(int64(count))
	return count, err
}

func createCountingRepository(t testing.TB, options repository.Options) (*repository.Repository, *countingDriver) {
	directory, err := driver.Open(t.Context(), t.TempDir())
	mustSucceed(t, err)
	store := &countingDriver{Driver: directory}
	return repository.New(store, options), store
}

func TestScanInSlotRangesReadsEachStoredByteAboutOnce(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	mustSucceed(t, err)
	for _, recipients := range [][]string{nil, {identity.Recipient().String()}} {
		source, store := createCountingRepository(t, repository.Options{Identities: []age.Identity{identity}})
		builder, random := contentstest.NewBuilder(t, source, "c", 4), rand.New(rand.NewPCG(1, 1))
		builder.Recipients = recipients
		// Each later piece has the size of 5 s of a busy shard's changes.
		for _, keyCount := range append([]int{100_000}, slices.Repeat([]int{2600}, 7)...) {
			for range keyCount {
				builder.Set(fmt.Sprint(random.Uint32()), string(appendRandomBytes(nil, random, 200)), 0)
			}
			builder.Publish()
		}
		snapshot := mustOpen(t, source, repository.Latest)
		var storedBytes int64
		mustSucceed(t, snapshot.VisitShards(t.Context(), func(shard repository.Shard) error {
			for _, piece := range shard.Pieces {
				storedBytes += piece.Length
			}
			return nil
		}))
		store.readBytes.Store(0)
		for id := range base.ShardID(7) {
			start, end := base.GetSlotRange(id+1, 7)
			mustSucceed(t, snapshot.ScanRecords(t.Context(), start, end, func(_, _ []byte) error { return nil }))
		}
		ratio := float64(store.readBytes.Load()) / float64(storedBytes)
		t.Logf("%d recipients: read %.2f times the stored bytes", len(recipients), ratio)
		if ratio > 1.3 {
			t.Errorf("%d recipients: read %.2f times the stored bytes, expected at most 1.3", len(recipients), ratio)
		}
	}
}

func TestChangesFollowOneKeyAndCostFewReadsPerPoint(t *testing.T) {
	const pointCount, firstIndex = 120, 60
	source, store := createCountingRepository(t, repository.Options{})
	builder := contentstest.NewBuilder(t, source, "c", 1)
	builder.Kind = repository.KindPoint
	getCutTime := func(index int) time.Time { return time.Date(2027, 1, 1, 0, index, 0, 0, time.UTC) }
	steps := map[int]func(){
		0:  func() { builder.Set("key", "1", 0) },
		30: func() { builder.Set("key", "2", 0) },
		61: func() { builder.Set("key", "2", 0) },
		62: func() { builder.Set("key", "\xff", 70_000) },
		80: func() { builder.Set("key", "", 0) },
		81: func() { builder.Delete("key") },
		90: func() { builder.Decide("id", builder.Prepare("id", newIncrement("key", 5))) },
		95: func() { builder.Prepare("undecided", newIncrement("key", 1000)) },
	}
	for index := range pointCount {
		if step := steps[index]; step != nil {
			step()
		}
		builder.CutTime = getCutTime(index)
		builder.SetClock(1000 * int64(index))
		builder.Publish()
	}
	listChanges := func(first, last int) (lines []string) {
		mustSucceed(t, VisitChanges(t.Context(), source, "c", []byte("key"), getCutTime(first), getCutTime(last), nil, func(state KeyState) error {
			lines = append(lines, string(state.AppendJSON(nil)))
			return nil
		}))
		return lines
	}
	store.readCount.Store(0)
	if lines, expected := listChanges(firstIndex, pointCount), []string{
		`{"cut_time":"2027-01-01T01:02:00Z","value_base64":"/w==","expires_at":"1970-01-01T00:01:10.000000000Z"}`,
		`{"cut_time":"2027-01-01T01:10:00Z","deleted":true}`,
		`{"cut_time":"2027-01-01T01:20:00Z","value":""}`,
		`{"cut_time":"2027-01-01T01:21:00Z","deleted":true}`,
		`{"cut_time":"2027-01-01T01:30:00Z","value":"5"}`,
	}; !slices.Equal(lines, expected) {
		t.Errorf("changes = %q, expected %q", lines, expected)
	}
	// Each point costs its statement, its table and its piece. The chain before the period is read once.
	if count, limit := store.readCount.Load(), int64(firstIndex+4*(pointCount-firstIndex)); count > limit {
		t.Errorf("read count = %d, expected at most %d", count, limit)
	}
	if lines := listChanges(-5, 30); len(lines) != 2 {
		t.Errorf("changes from before the first point = %q, expected the creation and one change", lines)
	}
}

// BenchmarkRemoteChain reads one shard with an hour of unmerged recovery points, at 30 ms a request.
func BenchmarkRemoteChain(b *testing.B) {
	target, written := createCountingRepository(b, repository.Options{})
	builder, random := contentstest.NewBuilder(b, target, "c", 1), rand.New(rand.NewPCG(1, 1))
	builder.Kind = repository.KindPoint
	for index, keyCount := range append([]int{500_000}, slices.Repeat([]int{650}, 720)...) {
		for range keyCount {
			builder.Set(fmt.Sprint(random.Uint32()), string(appendRandomBytes(nil, random, 200)), 0)
		}
		builder.Set("hot", fmt.Sprint(index), 0)
		builder.Publish()
	}
	store, ctx := &countingDriver{Driver: written.Driver, latency: 30 * time.Millisecond}, b.Context()
	source := repository.New(store, repository.Options{})
	run := func(name string, read func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				mustSucceed(b, read())
			}
			b.ReportMetric(float64(store.readCount.Swap(0))/float64(b.N), "reads/op")
			b.ReportMetric(float64(store.readBytes.Swap(0))/float64(b.N), "read-bytes/op")
		})
	}
	for _, key := range []string{"hot", "absent"} {
		run("Changes/"+key, func() error {
			return VisitChanges(ctx, source, "c", []byte(key), time.Unix(0, 0), time.Now(), nil, func(KeyState) error { return nil })
		})
		run("Get/"+key, func() error { _, _, err := mustOpen(b, source, "@now").Get(ctx, []byte(key)); return err })
	}
	run("ScanRecords", func() error {
		return mustOpen(b, source, "@now").ScanRecords(ctx, 0, base.SlotCount, func(_, _ []byte) error { return nil })
	})
}
