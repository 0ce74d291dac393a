package repository

import (
	"context"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestPackCachePrecedesTheDriverAndIsChecked(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		store := &readCounter{Driver: newMapDriver()}
		pieces := writePack(t, New(store, options), FormatID("c", 1), recipients, recordSet{"key": []byte("value")})
		for _, test := range []struct{ isHit, isCorrupt bool }{{true, false}, {true, true}, {false, true}} {
			options.ReadPackCache = func(ctx context.Context, stored PackRange, buffer []byte) bool {
				path, err := stored.GetPath()
				if err == nil {
					_, err = store.Driver.ReadAt(ctx, path, buffer, stored.Offset)
				}
				if test.isCorrupt {
					buffer[len(buffer)-1]++
				}
				return err == nil && test.isHit
			}
			store.readCount.Store(0)
			records, err := readChain(t.Context(), New(store, options), pieces)
			if test.isHit && test.isCorrupt {
				if !errors.Is(err, base.ErrCorrupt) {
					t.Errorf("%+v: error = %v, expected ErrCorrupt", test, err)
				}
			} else if readCount := store.readCount.Load(); err != nil || string(records["key"]) != "value" || (readCount == 0) != test.isHit {
				t.Errorf("%+v: records = %q after %d reads of the driver, with error %v", test, records, readCount, err)
			}
		}
	})
}
