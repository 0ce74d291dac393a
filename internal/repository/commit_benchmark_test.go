package repository

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// delayedDriver answers each request after the delay in requestDelay.
type delayedDriver struct {
	driver.Driver
	requestDelay *atomic.Int64
}

type delayedWriter struct {
	driver.Writer
	store delayedDriver
}

func (d delayedDriver) waitForAnswer() { time.Sleep(time.Duration(d.requestDelay.Load())) }

func (d delayedDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	writer, err := d.Driver.Create(ctx, name)
	return delayedWriter{writer, d}, err
}

func (w delayedWriter) Commit() error {
	w.store.waitForAnswer()
	return w.Writer.Commit()
}

func (d delayedDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	d.waitForAnswer()
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func (d delayedDriver) List(ctx context.Context, prefix string, visit func(string, int64) error) error {
	d.waitForAnswer()
	return d.Driver.List(ctx, prefix, visit)
}

func (d delayedDriver) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (string, error) {
	d.waitForAnswer()
	return d.Driver.FindFirst(ctx, directory, isAccepted)
}

// BenchmarkCommit times the repository's part of COMMIT for 12,000 shards on 400 nodes, with 30 ms for each request.
// Each chain starts with 129 pieces. A cut follows every second, and the shard tables are merged meanwhile.
func BenchmarkCommit(b *testing.B) {
	for _, kind := range []Kind{KindPoint, KindManual} {
		b.Run(string(kind), func(b *testing.B) {
			store := delayedDriver{packlessDriver{newMapDriver()}, new(atomic.Int64)}
			cluster := newModelCluster(b, New(store, Options{}), "c", 1)
			cluster.decidedIndexes = make([]uint64, largeShardCount)
			var ranges [][2]uint64
			var number uint64
			for ; number < 129; number++ {
				ranges = append(ranges, [2]uint64{number, number + 1})
			}
			cluster.publish(Change{Cut: buildLargeCut(cluster.random, number, ranges...)})
			store.requestDelay.Store(int64(30 * time.Millisecond))
			var stageDuration, publishDuration time.Duration
			for b.Loop() {
				number++
				cut := buildLargeCut(cluster.random, number, [2]uint64{number - 1, number})
				cut.Manifest.Kind = kind
				startTime := time.Now()
				staged, err := cluster.writer.Stage(b.Context(), cluster.head, Change{Cut: cut})
				mustSucceed(b, err)
				stagedTime := time.Now()
				mustSucceed(b, cluster.target.PublishStatement(b.Context(), staged))
				cluster.head, stageDuration, publishDuration = staged, stageDuration+stagedTime.Sub(startTime), publishDuration+time.Since(stagedTime)
				time.Sleep(time.Second - time.Since(startTime))
			}
			b.ReportMetric(stageDuration.Seconds()*1000/float64(b.N), "stage-ms/op")
			b.ReportMetric(publishDuration.Seconds()*1000/float64(b.N), "publish-ms/op")
		})
	}
}
