package driver_test

import (
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestS3UploadReportsProgressWhileCommitSendsItsBuffer(t *testing.T) {
	var reportCount atomic.Int64
	store := startUploadServer(t, nil, func(string, int, []byte) {})
	ctx := driver.WithUploadProgress(t.Context(), func() { reportCount.Add(1) })
	mustSucceed(t, driver.WriteObject(ctx, store, "object", make([]byte, partBytes)))
	if count := reportCount.Load(); count < partBytes/(128<<10) {
		t.Errorf("report count = %d, expected one for each 128 KiB of %d bytes", count, partBytes)
	}
}
