package repository

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

type readCounter struct {
	driver.Driver
	readCount atomic.Int64
}

func (c *readCounter) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	c.readCount.Add(1)
	return c.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestPassOverManyRecoveryPointsReadsEachSmallPackOnce(t *testing.T) {
	const shardCount, pointCount = 30, 20
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		store, chains := &readCounter{Driver: newMapDriver()}, make([][]Piece, shardCount)
		source := New(store, options)
		for point := range pointCount {
			sets := make([]recordSet, shardCount)
			for shard := range sets {
				sets[shard] = recordSet{fmt.Sprint(shard, ":", point): []byte(fmt.Sprint(shard, ":", point))}
			}
			for shard, piece := range writePack(t, source, fmt.Sprintf("aaaaaaaaaaaa-%06d-00000000", point+1), recipients, sets...) {
				chains[shard] = append(chains[shard], piece)
			}
		}
		source = source.WithReaderCaches(128 << 20)
		store.readCount.Store(0)
		for shard, chain := range chains {
			iterator, recordCount := NewPieceReader(source).NewScanIterator(t.Context(), chain, nil, defaultBufferBytes), 0
			for iterator.Next() && string(iterator.Key()) == string(iterator.Value()) {
				recordCount++
			}
			if iterator.Err() != nil || recordCount != pointCount {
				t.Fatalf("shard %d: read %d records, %v, expected %d", shard, recordCount, iterator.Err(), pointCount)
			}
		}
		if readCount := store.readCount.Load(); readCount != pointCount {
			t.Errorf("the pass took %d reads, expected %d", readCount, pointCount)
		}
	})
}
