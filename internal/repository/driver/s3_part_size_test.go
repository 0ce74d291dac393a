package driver

import "testing"

func TestPartsOfOneUploadHoldATebibyte(t *testing.T) {
	var totalBytes int64
	for index := range 10_000 {
		totalBytes += int64(computePartBytes(index))
	}
	if totalBytes < 1<<40 {
		t.Errorf("10,000 parts hold %d GiB, expected at least 1,024", totalBytes>>30)
	}
}
