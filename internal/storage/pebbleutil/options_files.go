package pebbleutil

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DeleteOptionsFiles removes the OPTIONS files of the closed database in directory. They have no checksum and no state
// depends on them, but pebble.Open fails if one is damaged. It ignores errors, because an intact file does no harm.
func DeleteOptionsFiles(fileSystem vfs.FS, directory string) {
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			_ = fileSystem.Remove(fileSystem.PathJoin(directory, name))
		}
	}
}
