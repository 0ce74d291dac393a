package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// spaceReportDelay is how old a measurement of the free space may be.
	spaceReportDelay = 1500 * time.Millisecond
	// reservationTimeout is how long a reservation waits, while no other exists, for replaced data to be erased.
	reservationTimeout      = 10 * time.Second
	reservationPollInterval = 100 * time.Millisecond
)

// ErrNoSpace means that a use of the disk would take space that a more important one needs.
var ErrNoSpace = errors.New("the disk lacks space")

// DiskUse is a purpose of disk space. Its value is the free space at which it stops, in quarters of
// DiskSpace.ReserveBytes, so a filling disk ends the uses in descending order.
type DiskUse int64

const (
	// UseEssential is for flushes, and for the log entries that free space or finish transactions.
	UseEssential DiskUse = 0
	// UseRepair is for a replica's state that frees space or restores a quorum.
	UseRepair DiskUse = 1
	// UseLiveData is for the writes of clients, their write sets, and new replicas.
	UseLiveData DiskUse = 4
	// UseStaging is for the data of a restore. Garbage is compacted early once it has no space.
	UseStaging DiskUse = 6
	// UseHistory is for change logs, checkpoints and dumps.
	UseHistory DiskUse = 8
)

// GetUsableBytes returns the space that use may still fill, which can be negative.
func (s DiskSpace) GetUsableBytes(use DiskUse) int64 {
	usableBytes := s.FreeBytes - s.FlushableBytes - s.GetMarginBytes(use)
	if use > UseLiveData {
		usableBytes -= s.reservedBytes
	}
	return usableBytes
}

// GetMarginBytes returns the free space that use leaves to more important ones.
func (s DiskSpace) GetMarginBytes(use DiskUse) int64 { return s.ReserveBytes * int64(use) / 4 }

// DiskBudget divides the free space of a node among its uses. It is safe for concurrent use.
type DiskBudget struct {
	// getMeasurement does no I/O.
	getMeasurement func() DiskSpace
	// deleteCheckpoints is Engine.FreeCheckpointSpace.
	deleteCheckpoints func(requiredBytes int64) DiskSpace

	mutex         sync.Mutex
	reservedBytes int64
}

func (b *DiskBudget) getSpace() DiskSpace {
	space := b.getMeasurement()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if space.TotalBytes > 0 {
		space.reservedBytes = b.reservedBytes
	}
	return space
}

// ReserveBytes waits until byteCount bytes of UseLiveData fit beside the other reservations, or returns ErrNoSpace.
// It deletes the checkpoints whose space the reservation needs.
func (b *DiskBudget) ReserveBytes(ctx context.Context, byteCount int64) error {
	for deadline := time.Now().Add(reservationTimeout); ; {
		space := b.getMeasurement()
		b.mutex.Lock()
		usableBytes, isAlone := space.GetUsableBytes(UseLiveData)+space.CheckpointBytes-b.reservedBytes, b.reservedBytes == 0
		fits := byteCount <= usableBytes || space.TotalBytes == 0
		if fits {
			b.reservedBytes += byteCount
		}
		b.mutex.Unlock()
		switch {
		case fits:
			if space.CheckpointBytes > 0 {
				b.deleteCheckpoints(0)
			}
			return nil
		case !isAlone:
			deadline = time.Now().Add(reservationTimeout)
		case time.Now().After(deadline):
			return fmt.Errorf("%w: the state needs about %d bytes, but only %d are free beyond the reserve", ErrNoSpace, byteCount, usableBytes)
		}
		if err := syncutil.Sleep(ctx, reservationPollInterval); err != nil {
			return err
		}
	}
}

// ReleaseBytes ends a reservation, once the measured free space reflects what its holder wrote.
func (b *DiskBudget) ReleaseBytes(byteCount int64) {
	time.AfterFunc(spaceReportDelay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.reservedBytes -= byteCount
	})
}
