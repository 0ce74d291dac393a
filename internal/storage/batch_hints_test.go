package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func formatIDKey(bucket uint32, number int) []byte {
	key := []byte{0, byte(number % 5), kindID}
	if bucket > 0 {
		key[kindOffset] = kindBucketedID
		key = binary.BigEndian.AppendUint32(key, bucket)
	}
	return fmt.Append(key, "id", number)
}

// An id that is wrongly reported as absent would be applied twice.
func TestIDIsNeverAbsentWhereverItsRecordIs(t *testing.T) {
	const bucketCount, batchCount, batchIDCount = 5, 40, 200
	fileSystem := vfs.NewMem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	group := mustOpenGroup(t, engine, base.NewGroupID(1, 1))
	var hints ReadHints
	countAbsent := func(batch *Batch, first, end int) (count int) {
		for number := first; number < end; number++ {
			batch.HintID(&hints, formatIDKey(0, number), formatIDKey(bucketCount-1, number))
			batch.LoadHints(&hints)
			if batch.IsIDAbsent(&hints, formatIDKey(0, number), formatIDKey(bucketCount-1, number)) {
				count++
			}
		}
		return count
	}
	// The lookups of absent ids load the filters.
	waitForFilters := func() {
		testkit.WaitUntil(t, "the filters to exclude new ids", func() bool {
			batch := group.NewBatch()
			for number := range 100 {
				_, _, err := batch.Get(formatIDKey(uint32(number/5%bucketCount), int(rand.Int32())+1<<32))
				requireNoError(t, err)
			}
			return countAbsent(batch, 1<<20, 1<<20+1000) > 950
		})
	}
	var flushes sync.WaitGroup
	for index := range batchCount {
		batch := group.NewBatch()
		for number := index * batchIDCount; number < (index+1)*batchIDCount; number++ {
			batch.Set(formatIDKey(uint32(index*bucketCount/batchCount), number), []byte("record"))
		}
		if count := countAbsent(batch, 0, (index+1)*batchIDCount); count > 0 {
			t.Fatalf("batch %d: %d stored ids are reported as absent", index, count)
		}
		requireNoError(t, batch.Commit(Applied{Index: uint64(index + 1), Term: 1}))
		if index%4 == 0 {
			waitForFilters()
			flushes.Go(func() { _ = engine.Flush() })
		}
	}
	flushes.Wait()
	requireNoError(t, engine.Close())
	group = mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem}), group.id)
	waitForFilters()
	if count := countAbsent(group.NewBatch(), 0, batchCount*batchIDCount); count > 0 {
		t.Errorf("%d stored ids are reported as absent after a restart", count)
	}
}
