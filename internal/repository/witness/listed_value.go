package witness

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// Release 0.2.1 names an object after the version of its value, and finds the highest by a listing. Such values are
// written beside the registers until the upgrade is finalized, and cannot change afterwards.

func isTemporary(name string) bool { return strings.HasSuffix(name, ".tmp") }

// listVersions returns the size of the body of each version.
func (s session) listVersions(ctx context.Context, name string) (map[string]int64, error) {
	directory, sizes := s.getPrefix()+name+"/", make(map[string]int64)
	return sizes, s.driver.List(ctx, directory, func(listed string, size int64) error {
		if !isTemporary(listed) {
			sizes[strings.TrimPrefix(listed, directory)] = size
		}
		return nil
	})
}

func (s session) readListedValue(name string) (value Value, err error) {
	key := objectKey{s.location, s.getPrefix() + name + "/"}
	if cached, isCached := s.client.listedValues.Load(key); isCached {
		return cached.(Value), nil
	}
	sizes, err := s.listVersions(s.ctx, name)
	if err == nil && len(sizes) == 0 {
		var mountCheck errgroup.Group
		mountCheck.Go(func() error {
			_, err := s.findMarker()
			return err
		})
		sizes, err = s.listVersions(driver.WithVersionListing(s.ctx), name)
		err = cmp.Or(err, mountCheck.Wait())
	}
	for version := range sizes {
		value.Version = max(value.Version, version)
	}
	if err == nil && sizes[value.Version] > 0 {
		value.Body, err = s.readObject(key.name + value.Version)
	}
	if errors.Is(err, driver.ErrNotFound) {
		return s.readListedValue(name) // Its writer has replaced it since the listing.
	}
	if err == nil && !s.writesListedValues {
		s.client.listedValues.Store(key, value)
	}
	return value, err
}

// writeListedValue does nothing once the upgrade is finalized.
func (s session) writeListedValue(name string, value Value) error {
	if !s.writesListedValues {
		return nil
	}
	directory := s.getPrefix() + name + "/"
	ctx, err := s.requireMarker()
	if err == nil {
		err = s.createIfAbsent(ctx, directory+value.Version, value.Body)
	}
	if err != nil {
		return err
	}
	// Former versions only take space, and the credentials need not permit their deletion.
	versions, _ := s.listVersions(ctx, name)
	for version := range versions {
		if version < value.Version && err == nil {
			_, err = s.driver.Delete(ctx, directory+version)
		}
	}
	return nil
}
