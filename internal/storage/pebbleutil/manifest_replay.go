package pebbleutil

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

// The tags of Pebble's version edits that this engine causes. Its own decoder is internal.
const (
	tagComparator, tagLogNumber, tagNextFileNumber, tagLastSequence, tagPreviousLogNumber = 1, 2, 3, 4, 9
	tagDeletedFile, tagNewFile2, tagNewFile4                                              = 6, 100, 103
	tagCreatedBacking, tagRemovedBacking                                                  = 105, 106
	customTagEnd, customTagNeedsCompaction, customTagCreationTime, customTagVirtual       = 1, 2, 6, 66
)

// OpenDatabase is pebble.Open, which keeps the metadata of every sstable that the manifest has ever added, at about six times
// the manifest's size. So it reads a manifest above maxReplayedBytes without the deleted sstables. That file is not modified.
func OpenDatabase(directory string, options *pebble.Options, maxReplayedBytes int64) (*pebble.DB, error) {
	if described, err := pebble.Peek(directory, options.FS); err == nil && MeasureManifest(options.FS, directory) > maxReplayedBytes {
		if filtered, err := filterManifest(options.FS, described.ManifestFilename); err != nil {
			slog.Warn("replaying a large manifest in full", "path", described.ManifestFilename, "error", err.Error())
		} else {
			replaying := &replayFileSystem{FS: options.FS, manifestPath: described.ManifestFilename}
			replaying.filtered.Store(&filtered)
			options.FS = replaying
		}
	}
	return pebble.Open(directory, options)
}

// replayFileSystem returns filtered for the first Open of manifestPath.
type replayFileSystem struct {
	vfs.FS
	manifestPath string
	filtered     atomic.Pointer[vfs.File]
}

func (s *replayFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == s.manifestPath {
		if file := s.filtered.Swap(nil); file != nil {
			return *file, nil
		}
	}
	return s.FS.Open(path, options...)
}

func (s *replayFileSystem) Unwrap() vfs.FS { return s.FS }

// filterManifest returns a file in memory with the edits of path, less the entries of sstables that are deleted at its end.
func filterManifest(fileSystem vfs.FS, path string) (vfs.File, error) {
	// A move between levels deletes and adds the same number. No other sstable ever gets it.
	liveCounts := map[uint64]int{}
	if err := visitEdits(fileSystem, path, func(edit []byte) error {
		return visitEntries(edit, func(_ []byte, table uint64, addend int) {
			if liveCounts[table] += addend; liveCounts[table] == 0 {
				delete(liveCounts, table)
			}
		})
	}); err != nil {
		return nil, err
	}
	memory := vfs.NewMem()
	output, err := memory.Create("manifest", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := record.NewWriter(output)
	err = visitEdits(fileSystem, path, func(edit []byte) error {
		var kept []byte
		err := visitEntries(edit, func(entry []byte, table uint64, addend int) {
			if addend == 0 || liveCounts[table] != 0 {
				kept = append(kept, entry...)
			}
		})
		if err == nil && len(kept) > 0 {
			_, err = writer.WriteRecord(kept)
		}
		return err
	})
	if err := errors.Join(err, writer.Close(), output.Close()); err != nil {
		return nil, err
	}
	return memory.Open("manifest")
}

// visitEdits ends at the first invalid record, as Pebble does.
func visitEdits(fileSystem vfs.FS, path string, visit func(edit []byte) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		var edit []byte
		contents, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(contents)
		}
		if err == io.EOF || record.IsInvalidRecord(err) { //nolint:errorlint // The reader does not wrap these.
			return nil
		}
		if err == nil {
			err = visit(edit)
		}
		if err != nil {
			return err
		}
	}
}

// visitEntries splits edit. addend is 1 for an entry that adds table, -1 for one that deletes it, and otherwise 0.
func visitEntries(edit []byte, visit func(entry []byte, table uint64, addend int)) error {
	for decoder := base.NewDecoder(edit); decoder.Len() > 0; {
		start, table, addend := len(edit)-decoder.Len(), uint64(0), 0
		switch tag := decoder.ReadUvarint(); tag {
		case tagComparator:
			decoder.ReadBytes()
		case tagLogNumber, tagNextFileNumber, tagLastSequence, tagPreviousLogNumber, tagRemovedBacking:
			decoder.ReadUvarint()
		case tagCreatedBacking:
			_, _ = decoder.ReadUvarint(), decoder.ReadUvarint() // The number and the size.
		case tagDeletedFile:
			_, table, addend = decoder.ReadUvarint(), decoder.ReadUvarint(), -1 // The level comes first.
		case tagNewFile2, tagNewFile4:
			_, table, addend = decoder.ReadUvarint(), decoder.ReadUvarint(), 1
			// The size, the smallest and the largest key, and their sequence numbers.
			_, _, _, _, _ = decoder.ReadUvarint(), decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadUvarint(), decoder.ReadUvarint()
			if tag == tagNewFile4 {
				if err := skipCustomFields(&decoder); err != nil {
					return err
				}
			}
		default:
			return fmt.Errorf("a version edit has the unknown tag %d", tag)
		}
		if err := decoder.Err(); err != nil {
			return err
		}
		visit(edit[start:len(edit)-decoder.Len()], table, addend)
	}
	return nil
}

func skipCustomFields(decoder *base.Decoder) error {
	for {
		switch tag := decoder.ReadUvarint(); tag {
		case customTagEnd:
			return nil
		case customTagNeedsCompaction, customTagCreationTime:
			decoder.ReadBytes()
		case customTagVirtual:
			decoder.ReadUvarint()
		default:
			return fmt.Errorf("an sstable has the unknown custom tag %d", tag)
		}
	}
}
