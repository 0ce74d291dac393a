package contents

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// emptyListingDriver lists nothing, after latency, and has no pack.
type emptyListingDriver struct {
	driver.Driver
	latency time.Duration
}

func (d emptyListingDriver) List(ctx context.Context, _ string, _ func(string, int64) error) error {
	return syncutil.Sleep(ctx, d.latency)
}

func (d emptyListingDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if strings.HasPrefix(name, "data/") && !strings.Contains(name, repository.ShardTableName) {
		return 0, driver.ErrNotFound
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestBoundedCheckReportsMissingPacksButNoTimeout(t *testing.T) {
	source, store := createCountingRepository(t, repository.Options{})
	builder := contentstest.NewBuilder(t, source, "c", 1)
	builder.Set("key", "value", 0)
	manifest := mustOpen(t, source, builder.Publish()).Manifest
	// A simulated clock would tie the channels of the pooled decoders to its bubble.
	for _, test := range []struct {
		latency, timeout time.Duration
		expected         error
	}{{0, time.Hour, base.ErrCorrupt}, {time.Hour, 50 * time.Millisecond, nil}} {
		snapshot, err := OpenManifest(t.Context(), repository.New(emptyListingDriver{store, test.latency}, repository.Options{}), manifest)
		mustSucceed(t, err)
		if err := snapshot.CheckPacksWithin(t.Context(), test.timeout); !errors.Is(err, test.expected) {
			t.Errorf("with listings that take %v, error = %v, expected %v", test.latency, err, test.expected)
		}
	}
}
