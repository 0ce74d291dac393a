package health

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/storage"
)

func TestReportedDiskSpaceOffersTheSpaceOfCheckpoints(t *testing.T) {
	reported := newDiskSpace(storage.DiskSpace{TotalBytes: 1000, FreeBytes: 250, ReserveBytes: 100, CheckpointBytes: 400})
	if reported.FreeBytes != 250 || reported.FreeBytes-reported.ReserveBytes != 550 {
		t.Errorf("report = %+v, expected 250 free bytes and room for 550", reported)
	}
}
