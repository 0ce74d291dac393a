package transfer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// spaceReportDelay is how old the engine's report of free space may be.
	spaceReportDelay = 1500 * time.Millisecond
	// spaceTimeout is how long a transfer waits, while no other is running, for replaced states to be erased.
	spaceTimeout      = 10 * time.Second
	spacePollInterval = 100 * time.Millisecond
)

// spaceLedger keeps staged states, which lie beside the states that they replace, out of the disk's reserve.
type spaceLedger struct {
	getDiskSpace func() storage.DiskSpace

	mutex         sync.Mutex
	reservedBytes int64
}

func (l *spaceLedger) reserve(ctx context.Context, byteCount int64) error {
	for deadline := time.Now().Add(spaceTimeout); ; {
		l.mutex.Lock()
		space, isAlone := l.getDiskSpace(), l.reservedBytes == 0
		usableBytes := space.FreeBytes - space.ReserveBytes - l.reservedBytes
		// A size of 0 means that the file system reports none.
		fits := byteCount <= usableBytes || space.TotalBytes == 0
		if fits {
			l.reservedBytes += byteCount
		}
		l.mutex.Unlock()
		switch {
		case fits:
			return nil
		case !isAlone:
			deadline = time.Now().Add(spaceTimeout)
		case time.Now().After(deadline):
			return fmt.Errorf("%w: the state needs about %d bytes, but only %d are free beyond the reserve", errNoSpace, byteCount, usableBytes)
		}
		if err := syncutil.Sleep(ctx, spacePollInterval); err != nil {
			return err
		}
	}
}

// release takes effect once the free space reflects what the transfer wrote.
func (l *spaceLedger) release(byteCount int64) {
	time.AfterFunc(spaceReportDelay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.reservedBytes -= byteCount
	})
}
