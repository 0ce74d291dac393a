package repository

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// errUnreadable means that one object cannot be read although others can, as with a bad sector.
var errUnreadable = errors.New("the object is unreadable")

// rereadDelay separates the two failed reads that make an object unreadable. The second has rereadTryCount tries.
const (
	rereadDelay    = 200 * time.Millisecond
	rereadTryCount = 4
)

// objectStore reads objects by name, and classifies the errors of its driver. It knows no format and no key.
type objectStore struct{ driver driver.Driver }

// readObject is ReadAt of the driver. It returns errUnreadable if an I/O error, a refusal or a server error repeats
// while the object of its cluster can be read. The failure of a whole store says nothing about the data.
func (o objectStore) readObject(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	for isRepeated := false; ; isRepeated = true {
		count, err := o.driver.ReadAt(ctx, name, buffer, offset)
		if err == nil || !driver.IsObjectError(err) || !o.isClusterReadable(ctx, findObjectCluster(name)) {
			return count, err
		}
		if isRepeated {
			return 0, fmt.Errorf("%s: %w: %w", name, errUnreadable, err)
		}
		if err := syncutil.Sleep(ctx, rereadDelay); err != nil {
			return 0, err
		}
		ctx = driver.WithTryLimit(ctx, rereadTryCount)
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
	count, err := o.readObject(ctx, name, buffer, offset)
	if err != nil {
		return o.confirmNotFound(ctx, err)
	}
	if count < len(buffer) {
		return fmt.Errorf("%s is truncated: it has less than %d bytes: %w", name, offset+int64(len(buffer)), base.ErrCorrupt)
	}
	return nil
}

// confirmNotFound returns err, except that ErrNotFound becomes ErrEmpty if no object exists at all.
func (o objectStore) confirmNotFound(ctx context.Context, err error) error {
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	if listErr := o.driver.List(ctx, "", func(string, int64) error { return err }); listErr != nil {
		return listErr
	}
	return ErrEmpty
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
	isPresent, _ := o.hasObject(ctx, clusterPrefix+clusterID)
	return isPresent
}
