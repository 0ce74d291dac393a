package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// errObjectListed ends a listing at its first object.
var errObjectListed = errors.New("an object was listed")

// objectStore reads objects by name, and classifies the errors of its driver. It knows no format and no key.
type objectStore struct {
	driver   driver.Driver
	failures *readFailures
	// skipsRereads makes the first failed read return errUnreadable, for a caller that confirms it later.
	skipsRereads bool
}

// readObject is ReadAt of the driver, with the rule that tells damage from an outage. An overload, a broken
// connection or a failure of the whole store proves nothing, and is returned. Any other failure is read again until
// it ends. Once it has lasted for unreadableDuration, the result is errUnreadable.
func (o objectStore) readObject(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	for position := (readPosition{name, offset}); ; {
		count, err := o.driver.ReadAt(ctx, name, buffer, offset)
		if err != nil && !driver.IsObjectError(err) {
			return count, err
		}
		if err == nil || !o.isClusterReadable(ctx, findObjectCluster(name)) && ctx.Err() == nil {
			o.failures.periods.Delete(position)
			return count, err
		}
		if o.failures.recordFailure(position) >= unreadableDuration || o.skipsRereads {
			return 0, fmt.Errorf("%s: %w: %w", name, errUnreadable, err)
		}
		if sleepErr := syncutil.Sleep(ctx, rereadInterval); sleepErr != nil {
			return 0, fmt.Errorf("%w after the error: %w", sleepErr, err)
		}
	}
}

// findObjectCluster returns the cluster id with which the second part of an object's name starts.
func findObjectCluster(name string) string {
	_, rest, _ := strings.Cut(name, "/")
	part, _, _ := strings.Cut(rest, "/")
	return getClusterID(part)
}

// readExactly fills buffer from offset in the object name. A shorter object is corrupt.
func (o objectStore) readExactly(ctx context.Context, name string, buffer []byte, offset int64) error {
	count, err := o.readExpectedObject(ctx, name, buffer, offset)
	if err != nil {
		return err
	}
	if count < len(buffer) {
		return fmt.Errorf("%s is truncated: it has less than %d bytes: %w", name, offset+int64(len(buffer)), base.ErrCorrupt)
	}
	return nil
}

// readExpectedObject is readObject for an object whose absence is damage.
func (o objectStore) readExpectedObject(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	return confirmNotFound(ctx, o, func() (int, error) { return o.readObject(ctx, name, buffer, offset) })
}

// confirmNotFound returns the result of read. A server can answer NoSuchKey during an outage, so ErrNotFound counts only if
// read returns it again after a successful listing. It becomes ErrEmpty if no object exists at all.
func confirmNotFound[Result any](ctx context.Context, o objectStore, read func() (Result, error)) (Result, error) {
	result, err := read()
	if !errors.Is(err, ErrNotFound) {
		return result, err
	}
	if listErr := o.driver.List(ctx, "", func(string, int64) error { return errObjectListed }); !errors.Is(listErr, errObjectListed) {
		return result, cmp.Or(listErr, ErrEmpty)
	}
	return read()
}

// hasObject reports whether the object name exists.
func (o objectStore) hasObject(ctx context.Context, name string) (bool, error) {
	_, err := o.driver.ReadAt(ctx, name, make([]byte, 1), 0)
	if errors.Is(err, ErrNotFound) || errors.Is(err, driver.ErrNoDirectory) {
		return false, nil
	}
	return err == nil, err
}

// deleteObject is Delete of the driver, for callers that count no bytes.
func (o objectStore) deleteObject(ctx context.Context, name string) error {
	_, err := o.driver.Delete(ctx, name)
	return err
}

// ListObjects visits the objects of one cluster if prefix is its id and "-", or of one attempt if
// prefix is its id and "/". An error from visit ends the listing and is returned.
func (o objectStore) ListObjects(ctx context.Context, prefix string, visit func(Object) error) error {
	err := o.driver.List(ctx, dataPrefix+prefix, func(path string, size int64) error {
		snapshotID, name, _ := strings.Cut(path[len(dataPrefix):], "/")
		if _, err := formatDataName(snapshotID, name); err == nil {
			return visit(Object{SnapshotID: snapshotID, Name: name, Size: size})
		}
		return nil
	})
	if errors.Is(err, driver.ErrNoDirectory) {
		return nil
	}
	return err
}

func (o objectStore) isClusterReadable(ctx context.Context, clusterID string) bool {
	// This read follows a failed one, which has made no progress.
	isPresent, _ := o.hasObject(driver.WithTransferProgress(ctx, nil), clusterPrefix+clusterID)
	return isPresent
}
