package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

// trailerBytes is the length of the result of formatTrailer.
const trailerBytes = 10

// formatTrailer returns the last line of a checksummed file: the CRC-32 of payload in hexadecimal.
func formatTrailer(payload []byte) []byte {
	return fmt.Appendf(nil, "\n%08x\n", crc32.ChecksumIEEE(payload))
}

func readChecksummedFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	payload := data[:max(0, len(data)-trailerBytes)]
	if !bytes.Equal(data[len(payload):], formatTrailer(payload)) {
		return nil, fmt.Errorf("checksum mismatch in %s: %w", path, base.ErrCorrupt)
	}
	return payload, nil
}

// writeChecksummedFile atomically and durably replaces the file at path.
func writeChecksummedFile(path string, payload []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, payloadErr := file.Write(payload)
	_, trailerErr := file.Write(formatTrailer(payload))
	if err := errors.Join(payloadErr, trailerErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error { return durable.SyncAndClose(os.Open(path)) }

// ReadFile returns the payload of a file of WriteFile. Damage causes an error that wraps base.ErrCorrupt.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return readChecksummedFile(d.GetPath(name))
}

// WriteFile atomically and durably replaces a checksummed file in the node's current state.
func (d *Directory) WriteFile(name string, payload []byte) error {
	return writeChecksummedFile(d.GetPath(name), payload)
}
