package datadir

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

// trailerBytes is the length of the result of formatTrailer.
const trailerBytes = 10

// formatTrailer returns the last line of a checksummed file: the CRC-32 of payload in hexadecimal.
func formatTrailer(payload []byte) []byte {
	return fmt.Appendf(nil, "\n%08x\n", crc32.ChecksumIEEE(payload))
}

// ReadChecksummedFile returns the payload of WriteChecksummedFile. Damage causes an error that wraps base.ErrCorrupt.
func ReadChecksummedFile(fileSystem vfs.FS, path string) ([]byte, error) {
	data, err := durable.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	payload := data[:max(0, len(data)-trailerBytes)]
	if !bytes.Equal(data[len(payload):], formatTrailer(payload)) {
		return nil, fmt.Errorf("checksum mismatch in %s: %w", path, base.ErrCorrupt)
	}
	return payload, nil
}

// WriteChecksummedFile atomically and durably replaces the file at path.
func WriteChecksummedFile(fileSystem vfs.FS, path string, payload []byte) error {
	return durable.ReplaceFile(fileSystem, path, slices.Concat(payload, formatTrailer(payload)))
}

func (d *Directory) syncDirectory(path string) error {
	return durable.SyncAndClose(d.fileSystem.OpenDir(path))
}

// ReadFile returns the payload of a file of WriteFile. Damage causes an error that wraps base.ErrCorrupt.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return ReadChecksummedFile(d.fileSystem, d.GetPath(name))
}

// WriteFile atomically and durably replaces a checksummed file in the node's current state.
func (d *Directory) WriteFile(name string, payload []byte) error {
	return WriteChecksummedFile(d.fileSystem, d.GetPath(name), payload)
}
