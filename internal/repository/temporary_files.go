package repository

import (
	"context"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// DeleteTemporaryFiles removes what a killed coordinator of the cluster began to write outside its
// uploads, if it is still there after gracePeriod. A write that loses its file fails, and is repeated.
func (c Collector) DeleteTemporaryFiles(ctx context.Context, clusterID string, gracePeriod time.Duration) error {
	prefixes := []string{probePrefix}
	for _, directory := range []string{snapshotPrefix, deletionPrefix, failurePrefix, sequencePrefix, historyPrefix, startPrefix, clusterPrefix, reservePrefix, signedPrefix, witness.Prefix} {
		prefixes = append(prefixes, directory+clusterID)
	}
	return c.deleteTemporaryFiles(ctx, gracePeriod, prefixes...)
}

func (c Collector) deleteTemporaryFiles(ctx context.Context, gracePeriod time.Duration, prefixes ...string) error {
	var names []string
	for _, prefix := range prefixes {
		err := c.repository.driver.List(ctx, prefix, func(name string, _ int64) error {
			if strings.HasSuffix(name, ".tmp") {
				names = append(names, name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := syncutil.Sleep(ctx, gracePeriod); err != nil {
		return err
	}
	return runParallel(ctx, len(names), func(ctx context.Context, index int) error { return c.repository.deleteObject(ctx, names[index]) })
}
