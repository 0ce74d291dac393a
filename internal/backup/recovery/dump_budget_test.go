package recovery

import (
	"io"
	"testing"

	"github.com/lirawell/stillpoint/internal/storage"
)

func TestDumpNeedsSpaceAboveTheReserve(t *testing.T) {
	for _, test := range []struct {
		dumpBytes, freeBytes int64
		isAllowed            bool
	}{{640, 300, false}, {250, 300, false}, {250, 450, true}, {5, 50, true}} {
		var budget dumpBudget
		if err := budget.measureSize(dumpID{}, func(output io.Writer) error {
			_, err := output.Write(make([]byte, test.dumpBytes))
			return err
		}); err != nil {
			t.Fatal(err)
		}
		err := budget.checkSpace(dumpID{}, storage.DiskSpace{TotalBytes: 1000, FreeBytes: test.freeBytes, ReserveBytes: 100})
		if (err == nil) != test.isAllowed {
			t.Errorf("%+v: checkSpace = %v", test, err)
		}
	}
}
