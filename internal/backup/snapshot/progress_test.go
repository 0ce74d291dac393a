package snapshot

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestReadsOfTheRepositoryRestartEachProgressTimeout(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "object"), []byte("data"), 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		store, err := driver.OpenWithAccount(t.Context(), directory, nil)
		if err != nil {
			t.Fatal(err)
		}
		const timeout, readCount = 5 * time.Second, 20
		startTime := time.Now()
		err = runWithProgressTimeout(t.Context(), timeout, func(ctx context.Context) error {
			return runWithProgressTimeout(ctx, 2*timeout, func(ctx context.Context) error {
				for range readCount {
					time.Sleep(time.Second)
					if _, err := store.ReadAt(ctx, "object", make([]byte, 4), 0); err != nil {
						return err
					}
				}
				<-ctx.Done()
				return nil
			})
		})
		if elapsed, expected := time.Since(startTime), readCount*time.Second+timeout; err == nil || elapsed != expected {
			t.Errorf("error = %v after %v, expected a timeout after %v", err, elapsed, expected)
		}
		time.Sleep(time.Second) // The task ends.
	})
}

func TestReadBackOutlastsAShortAbsenceOfThePack(t *testing.T) {
	for _, test := range []struct {
		readErr, expectedErr       error
		duration, expectedDuration time.Duration
	}{
		{repository.ErrNotFound, nil, 3 * time.Second, 3 * time.Second},
		{repository.ErrNotFound, repository.ErrNotFound, time.Hour, absentPackTimeout},
		{base.ErrCorrupt, base.ErrCorrupt, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := retryWhileAbsent(t.Context(), func() error {
				if time.Since(startTime) < test.duration {
					return test.readErr
				}
				return nil
			})
			if elapsed := time.Since(startTime); !errors.Is(err, test.expectedErr) || elapsed != test.expectedDuration {
				t.Errorf("error = %v after %v, expected %v after %v", err, elapsed, test.expectedErr, test.expectedDuration)
			}
		})
	}
}
