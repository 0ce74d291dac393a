package repository

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// A deletion needs a statement first, which a full directory has no room for. So each cluster keeps a
// reserve of objects there, and deletes one whenever an envelope does not fit.
const (
	reserveObjectCount = 4
	reserveObjectBytes = 256 << 10
)

func (r *Repository) listReserve(ctx context.Context, clusterID string) (names []string, err error) {
	err = r.driver.List(ctx, reservePrefix+clusterID+"-", func(name string, _ int64) error {
		names = append(names, name)
		return nil
	})
	slices.Sort(names)
	return names, ignoreError(err, driver.ErrNoDirectory)
}

// fillReserve makes sure that the first objectCount objects of the reserve exist.
func (r *Repository) fillReserve(ctx context.Context, clusterID string, objectCount int) error {
	if !r.hasReserve {
		return nil
	}
	names, err := r.listReserve(ctx, clusterID)
	if err != nil {
		return err
	}
	return runParallel(ctx, objectCount, func(ctx context.Context, index int) error {
		name := fmt.Sprintf("%s%s-%d", reservePrefix, clusterID, index)
		if slices.Contains(names, name) {
			return nil
		}
		// A file system that compresses would reserve nothing for zeros.
		data := make([]byte, reserveObjectBytes)
		_, _ = rand.Read(data) // It never returns an error.
		return ignoreError(driver.WriteObject(ctx, r.driver, name, data), driver.ErrExists)
	})
}

// releaseReserve deletes the last object of the reserve, and reports whether there was one.
func (r *Repository) releaseReserve(ctx context.Context, clusterID string) bool {
	names, err := r.listReserve(ctx, clusterID)
	return err == nil && len(names) > 0 && r.deleteObject(ctx, names[len(names)-1]) == nil
}
