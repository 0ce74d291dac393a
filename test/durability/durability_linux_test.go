// Package durability checks that no write is acknowledged and then lost when a real file system
// fails under its writer (journal/false-sync.md). It needs root:
//
//	taskset -c 0 go test ./test/durability -v -rounds 100 -stall
package durability

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

var (
	roundCount     = flag.Int("rounds", 0, "number of faults for each writer and kind of fault; 0 skips the tests")
	fileSystemType = flag.String("file-system", "ext4", "type of the file system: ext4 or xfs")
	isStalled      = flag.Bool("stall", false, "take the CPU from the writers around each fault; run the test on one CPU")
)

const (
	writerCount = 16
	// With -stall, the writers do not run from stallMargin before a fault until stallMargin after it.
	stallMargin = 3 * time.Millisecond
)

func TestSyncFailsAfterAnotherFileFailedTheCommit(t *testing.T) {
	d := mountCopy(t, formatImage(t), t.TempDir())
	defer d.close()
	createFile := func(name string) *os.File {
		file, err := os.Create(filepath.Join(d.directory, name))
		mustSucceed(t, err)
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	mustSucceed(t, durable.Sync(createFile("before")))
	file, other := createFile("lost"), createFile("other")
	mustSucceed(t, d.failWrites())
	if other.Sync() == nil {
		t.Fatal("a commit succeeded on a device that fails all writes")
	}
	t.Logf("result of fsync alone: %v", file.Sync())
	if durable.Sync(file) == nil {
		t.Error("Sync succeeded for a file that the disk does not have")
	}
	d.remount()
	if _, err := os.Stat(file.Name()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error of stat after the remount = %v, expected the file to be lost", err)
	}
}

func TestAcknowledgedWritesSurviveAFailingFileSystem(t *testing.T) {
	image := formatImage(t)
	// A thread that is stalled must not keep the others from getting a processor.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4 * writerCount))
	// The collector runs only between rounds: on a real-time thread it would wait forever for a stalled one.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for name, inject := range map[string]func(*disk) error{"shutdown": (*disk).shutDown, "write-errors": (*disk).failWrites} {
		for _, subject := range subjects {
			t.Run(name+"/"+subject.name, func(t *testing.T) {
				directory, acknowledgedCount, lostCount := t.TempDir(), 0, 0
				for range *roundCount {
					acknowledged, lost := runRound(mountCopy(t, image, directory), subject, inject)
					acknowledgedCount, lostCount = acknowledgedCount+acknowledged, lostCount+lost
					runtime.GC()
				}
				t.Logf("%s %s: faults=%d acknowledged=%d lost=%d", name, subject.name, *roundCount, acknowledgedCount, lostCount)
				if acknowledgedCount == 0 || subject.isProduct && lostCount > 0 {
					t.Errorf("%d of %d acknowledged writes were lost, expected none of some", lostCount, acknowledgedCount)
				}
			})
		}
	}
}

// runRound injects one fault under concurrent writers. It counts their acknowledgements in memory.
func runRound(d *disk, subject subject, inject func(*disk) error) (acknowledgedCount, lostCount int) {
	defer d.close()
	var writers [writerCount]writer
	var counts [writerCount]int
	for index := range writers {
		writers[index] = subject.open(d.t, filepath.Join(d.directory, strconv.Itoa(index)))
	}
	var running sync.WaitGroup
	var faultErr, stallErr error
	faultTime := time.Now().Add(10*time.Millisecond + rand.N(60*time.Millisecond))
	running.Go(func() { faultErr = errors.Join(sleepWithPriority(faultTime, 2), inject(d)) })
	if *isStalled {
		running.Go(func() {
			stallErr = sleepWithPriority(faultTime.Add(-rand.N(stallMargin)), 1)
			for time.Since(faultTime) < stallMargin {
			}
		})
	}
	for index, writer := range writers {
		running.Go(func() {
			for counts[index] < maxWriteCount && writer.write(counts[index]) == nil {
				counts[index]++
			}
			_ = writer.close() // The file system has failed.
		})
	}
	running.Wait()
	mustSucceed(d.t, errors.Join(faultErr, stallErr))
	d.remount()
	for index, writer := range writers {
		storedCount, err := writer.countStored()
		mustSucceed(d.t, err)
		acknowledgedCount, lostCount = acknowledgedCount+counts[index], lostCount+max(counts[index]-storedCount, 0)
	}
	return acknowledgedCount, lostCount
}

// sleepWithPriority returns at wakeTime. With -stall, the rest of the goroutine runs at the
// real-time priority, on a thread that ends with it.
func sleepWithPriority(wakeTime time.Time, priority uint32) (err error) {
	if *isStalled {
		runtime.LockOSThread()
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: priority, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
	// The runtime's timers would need a thread of normal priority.
	for time.Now().Before(wakeTime) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(wakeTime)))), nil)
	}
	return err
}
