package contents

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// emptyListingDriver lists nothing, after latency.
type emptyListingDriver struct {
	driver.Driver
	latency time.Duration
}

func (d emptyListingDriver) List(ctx context.Context, _ string, _ func(string, int64) error) error {
	return syncutil.Sleep(ctx, d.latency)
}

func TestBoundedCheckReportsMissingPacksButNoTimeout(t *testing.T) {
	source, store := createCountingRepository(t, repository.Options{})
	builder := contentstest.NewBuilder(t, source, "c", 1)
	builder.Set("key", "value", 0)
	manifest := mustOpen(t, source, builder.Publish()).Manifest
	for latency, expected := range map[time.Duration]error{time.Second: base.ErrCorrupt, time.Hour: nil} {
		snapshot, err := OpenManifest(t.Context(), repository.New(emptyListingDriver{store, latency}, repository.Options{}), manifest)
		mustSucceed(t, err)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := snapshot.CheckPacksWithin(ctx, 10*time.Second); !errors.Is(err, expected) {
				t.Errorf("with listings that take %v, error = %v, expected %v", latency, err, expected)
			}
		})
	}
}
