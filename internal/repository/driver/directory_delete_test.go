package driver_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestDeleteTruncatesOnlyAFileWithoutOtherLinks(t *testing.T) {
	const objectBytes, stepBytes = 20 << 20, 8 << 20
	for name, isLinked := range map[string]bool{"only link": false, "hard-linked backup": true} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store, path := mustOpen(t, directory), filepath.Join(directory, "object")
			mustSucceed(t, driver.WriteObject(t.Context(), store, "object", make([]byte, objectBytes)))
			if isLinked {
				mustSucceed(t, os.Link(path, filepath.Join(t.TempDir(), "backup")))
			}
			file, err := os.Open(path)
			mustSucceed(t, err)
			defer func() { mustSucceed(t, file.Close()) }()
			mustSucceed(t, deleteObject(t, store, "object"))
			info, err := file.Stat()
			mustSucceed(t, err)
			if isLinked && info.Size() != objectBytes || !isLinked && info.Size() > stepBytes {
				t.Fatalf("%d of %d bytes remain, expected all with another link and at most %d without", info.Size(), objectBytes, stepBytes)
			}
		})
	}
}
