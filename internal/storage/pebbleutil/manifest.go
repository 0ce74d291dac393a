package pebbleutil

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

// Pebble takes the first invalid record of its manifest for a torn write. It ignores the rest, and then
// deletes every sstable that the rest refers to. The length file tells damage from a torn write. It has
// the synced length of the manifest (8 bytes), and the CRC-32 of the manifest's name and that length.
const (
	lengthFileName  = "synced-manifest-length"
	lengthFileBytes = 12
)

func encodeSyncedLength(manifestName string, length int64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(length))
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(append([]byte(manifestName), encoded...)))
}

// CheckManifest returns an error that wraps base.ErrCorrupt if pebble.Open would ignore a synced part
// of the manifest in directory. It changes nothing.
func CheckManifest(fileSystem vfs.FS, directory string) error {
	database, err := pebble.Peek(directory, fileSystem)
	if err != nil || database.ManifestFilename == "" {
		return err
	}
	expectedLength, isKnown := readSyncedLength(fileSystem, database.ManifestFilename)
	file, err := fileSystem.Open(database.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	if !isKnown {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		expectedLength = max(info.Size(), 1)
	}
	for records, validLength := record.NewReader(file, 0), int64(0); validLength < expectedLength; validLength = records.Offset() {
		contents, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
		if err == io.EOF || record.IsInvalidRecord(err) { //nolint:errorlint // The reader does not wrap these.
			return fmt.Errorf("%s is valid up to byte %d of %d: %w", database.ManifestFilename, validLength, expectedLength, base.ErrCorrupt)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// MeasureManifest returns the size of the manifest in directory, or 0 if it cannot be found.
func MeasureManifest(fileSystem vfs.FS, directory string) int64 {
	database, err := pebble.Peek(directory, fileSystem)
	if err != nil || database.ManifestFilename == "" {
		return 0
	}
	info, err := fileSystem.Stat(database.ManifestFilename)
	if err != nil {
		return 0
	}
	return info.Size()
}

func readSyncedLength(fileSystem vfs.FS, manifestPath string) (length int64, isKnown bool) {
	file, err := fileSystem.Open(fileSystem.PathJoin(fileSystem.PathDir(manifestPath), lengthFileName))
	if err != nil {
		return 0, false
	}
	defer file.Close()
	var encoded [lengthFileBytes]byte
	_, err = io.ReadFull(file, encoded[:])
	length = int64(binary.BigEndian.Uint64(encoded[:]))
	return length, err == nil && string(encoded[:]) == string(encodeSyncedLength(fileSystem.PathBase(manifestPath), length))
}

// ManifestFileSystem updates the length file after each sync of a manifest.
type ManifestFileSystem struct{ vfs.FS }

// Create implements vfs.FS.
func (s ManifestFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(s.PathBase(path), "MANIFEST-") {
		return file, err
	}
	lengthFile, err := s.OpenReadWrite(s.PathJoin(s.PathDir(path), lengthFileName), category)
	if err != nil {
		_ = file.Close() // It is empty.
		return nil, err
	}
	return &manifestFile{File: file, name: s.PathBase(path), lengthFile: lengthFile}, nil
}

// Unwrap implements vfs.FS.
func (s ManifestFileSystem) Unwrap() vfs.FS { return s.FS }

type manifestFile struct {
	vfs.File
	name       string
	length     int64
	lengthFile vfs.File
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.length += int64(count)
	return count, err
}

func (f *manifestFile) Sync() error {
	if err := durable.Sync(f.File); err != nil {
		return err
	}
	// With an earlier length, damage to the new records would pass for a torn write.
	if _, err := f.lengthFile.WriteAt(encodeSyncedLength(f.name, f.length), 0); err != nil {
		return err
	}
	return f.lengthFile.SyncData()
}

func (f *manifestFile) Close() error {
	_ = f.lengthFile.Close() // Each write was synced.
	return f.File.Close()
}

// LinkDatabase durably adds the closed database in source to the directory target. It leaves out the files that are
// modified in place. Pebble appends only to a manifest that the same Open has created.
func LinkDatabase(fileSystem vfs.FS, source, target string) error {
	names, err := fileSystem.List(source)
	for _, name := range names {
		isImmutable := strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, "marker.")
		if err == nil && isImmutable {
			err = vfs.LinkOrCopy(fileSystem, fileSystem.PathJoin(source, name), fileSystem.PathJoin(target, name))
		}
	}
	if err != nil {
		return err
	}
	return durable.SyncAndClose(fileSystem.OpenDir(target))
}
