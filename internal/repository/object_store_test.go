package repository

import (
	"context"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// outageDriver answers reads with ErrNotFound until a listing, which waits for the end of the outage.
type outageDriver struct {
	driver.Driver
	isDown bool
}

func (d *outageDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if d.isDown {
		return 0, ErrNotFound
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func (d *outageDriver) List(ctx context.Context, prefix string, visit func(string, int64) error) error {
	d.isDown = false
	return d.Driver.List(ctx, prefix, visit)
}

func TestNotFoundOfAnOutageIsNoDamage(t *testing.T) {
	directory, err := driver.OpenWithAccount(t.Context(), t.TempDir(), nil)
	if err == nil {
		err = driver.WriteObject(t.Context(), directory, "data/object", []byte("1"))
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]error{"data/object": nil, "data/lost": ErrNotFound} {
		objects := objectStore{driver: &outageDriver{directory, true}, failures: new(readFailures)}
		if err := objects.readExactly(t.Context(), name, make([]byte, 1), 0); !errors.Is(err, expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, expected)
		}
	}
}
