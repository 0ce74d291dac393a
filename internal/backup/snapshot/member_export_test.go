package snapshot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/storage"
)

func TestUploadEndsBeforeTheDiskIsFull(t *testing.T) {
	const reserveBytes, uploadDuration = 1000, time.Minute
	for name, test := range map[string]struct {
		spareBytes, usedBytesPerSecond int64
		expected                       time.Duration
	}{
		"ample space":         {1e6, 100, uploadDuration},
		"filling":             {2000, 100, 10*time.Second + diskCheckInterval},
		"full and filling":    {-10, 1, diskFullGracePeriod + diskCheckInterval},
		"full and unchanging": {-10, 0, uploadDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(t.Context())
			defer time.AfterFunc(uploadDuration, func() { cancel(nil) }).Stop()
			startTime := time.Now()
			watchDiskSpace(ctx, func() storage.DiskSpace {
				usedBytes := test.usedBytesPerSecond * time.Since(startTime).Milliseconds() / 1000
				return storage.DiskSpace{FreeBytes: reserveBytes + test.spareBytes - usedBytes, ReserveBytes: reserveBytes}
			}, cancel)
			if elapsed := time.Since(startTime); elapsed != test.expected {
				t.Errorf("%s: the upload lasted %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}

func TestOnlyLargeFullCopiesAreStaggered(t *testing.T) {
	for fullCopyBytes, expected := range map[int64]time.Duration{0: 0, minStaggeredBytes - 1: 0, minStaggeredBytes: maxStagger} {
		if stagger := computeStagger(fullCopyBytes, 400); stagger != expected {
			t.Errorf("stagger for %d bytes of full copies = %v, expected %v", fullCopyBytes, stagger, expected)
		}
	}
}
