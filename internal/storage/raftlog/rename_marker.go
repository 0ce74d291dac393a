package raftlog

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// renameMarkerSuffix extends the name of a segment for an empty file that exists while the segment gets that name.
const renameMarkerSuffix = ".renaming"

// markRename returns the function that removes the marker. Both ignore errors, because the marker only
// spares a start after a crash the wait for all peers.
func (d *segmentDirectory) markRename(number uint32) (removeMarker func()) {
	path := d.getPath(number, segmentSuffix) + renameMarkerSuffix
	if file, err := d.fileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
	return func() { _ = d.fileSystem.Remove(path) }
}

// IsRenameInterrupted reports whether a crash followed the rename of the segment at path, which still has no frame.
func IsRenameInterrupted(fileSystem vfs.FS, path string) bool {
	if _, err := fileSystem.Stat(path + renameMarkerSuffix); err != nil {
		return false
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	data := make([]byte, segmentHeaderBytes+frameHeaderBytes)
	if _, err := io.ReadAtLeast(file, data, segmentHeaderBytes); err != nil {
		return false
	}
	salt, err := decodeSegmentHeader(data, binary.LittleEndian.Uint32(data[12:]))
	return err == nil && binary.LittleEndian.Uint64(data[segmentHeaderBytes:]) != salt
}
