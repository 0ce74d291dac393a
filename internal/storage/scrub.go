package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// DefaultScrubInterval is the value of Options.ScrubInterval that a server uses by default.
const DefaultScrubInterval = 7 * 24 * time.Hour

// scrubbedMarkerName is an empty file in the directory of a clone that scrubClones has finished.
const scrubbedMarkerName = "scrubbed"

// scrubber verifies each sstable once in every Options.ScrubInterval, at an offset that follows from the file's
// number. The work is thus even, and a restart needs no stored position.
type scrubber struct {
	engine   *Engine
	lastTime time.Time
}

// isScrubDue reports whether the file's turn comes after start and no later than end.
func isScrubDue(fileNumber uint64, interval time.Duration, start, end time.Time) bool {
	const goldenRatio = 0x9e3779b97f4a7c15 // It spreads consecutive numbers evenly.
	offset, _ := bits.Mul64(fileNumber*goldenRatio, uint64(interval))
	return end.Add(time.Duration(offset)).Truncate(interval).After(start.Add(time.Duration(offset)).Round(0))
}

func (s *scrubber) scrubDueFiles() error {
	start := s.lastTime
	s.lastTime = time.Now()
	var errs []error
	for d := range s.engine.yieldDatabases {
		errs = append(errs, d.scrubFiles(func(fileNumber uint64) bool {
			return isScrubDue(fileNumber, s.engine.options.ScrubInterval, start, s.lastTime)
		}))
	}
	return errors.Join(append(errs, s.engine.checkpoints.scrubDueFiles(start, s.lastTime))...)
}

// scrubDueFiles verifies the sstables that only checkpoints have, and deletes the checkpoints of a damaged one.
func (s *checkpointStore) scrubDueFiles(start, end time.Time) (err error) {
	e := s.engine
	for file, last := range s.listRetainedFiles() {
		if e.lifetime.Err() != nil || !isScrubDue(file.Number, e.options.ScrubInterval, start, end) {
			continue
		}
		path := s.getPath(last.Number, fmt.Sprintf("%06d.sst", file.Number))
		verifyErr := e.verifyFile(path, &pebble.SSTableInfo{})
		if !isCorruption(verifyErr) {
			err = cmp.Or(err, verifyErr)
			continue
		}
		s.deleteCheckpointsOfFile(file, path, verifyErr)
	}
	return err
}

// scrubClones verifies all sstables of each live clone once, because a restore has not read them. A restart repeats an unfinished pass.
func (e *Engine) scrubClones() error {
	fileSystem, policy := e.options.FileSystem, e.checkpoints.policy.Load()
	for d := range e.yieldDatabases {
		if d == e.root || policy == nil || d.generation != policy.Generation {
			continue
		}
		markerPath := fileSystem.PathJoin(d.directory, scrubbedMarkerName)
		if _, err := fileSystem.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !d.isScrubbed {
			if err := d.scrubFiles(func(uint64) bool { return true }); err != nil || e.lifetime.Err() != nil {
				return err
			}
			d.isScrubbed = true
		}
		// Damage is recorded only in memory, so the pass counts once the repair has ended.
		if !e.hasDamageInDatabase(d.number) {
			e.createEmptyFile(markerPath)
		}
	}
	return nil
}

func (d *database) scrubFiles(isSelected func(fileNumber uint64) bool) error {
	e := d.engine
	levels, err := d.SSTables()
	for _, files := range levels {
		for _, file := range files {
			// The scrub's reference keeps the files of a replaced database on the disk.
			if e.lifetime.Err() != nil || !slices.Contains(e.listDatabases(), d) {
				return err
			}
			if isSelected(uint64(file.BackingSSTNum)) {
				err = cmp.Or(d.scrubFile(&file), err)
			}
		}
	}
	return err
}

func (d *database) scrubFile(info *pebble.SSTableInfo) error {
	path := d.files.GetPath(info)
	err := d.engine.verifyFile(path, info)
	if isCorruption(err) {
		d.reportFileDamage(getFileBounds(info.Smallest.UserKey, info.Largest.UserKey), fmt.Errorf("scrub %s: %w", path, markCorruption(err)))
		return nil
	}
	return err
}

func (e *Engine) verifyFile(path string, info *pebble.SSTableInfo) error {
	file, err := e.options.FileSystem.Open(path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has read and replaced it, or its checkpoint has expired.
	} else if err != nil {
		return err
	}
	evictFromPageCache(file) // Otherwise the scrub could verify memory instead of the disk.
	err = e.files.VerifyFile(&scrubbedFile{File: file, engine: e}, info)
	return cmp.Or(e.lifetime.Err(), err)
}

// scrubbedFile paces its reads, and leaves the page cache when it is closed.
type scrubbedFile struct {
	vfs.File
	engine *Engine
	// creditBytes may be read before the pacer is called again.
	creditBytes int
}

func (f *scrubbedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.creditBytes < len(buffer) {
		stepBytes := max(len(buffer), writeStepBytes)
		if err := f.engine.options.Pacer.WaitForBytes(f.engine.lifetime, pace.PriorityScrub, stepBytes); err != nil {
			return 0, err
		}
		f.creditBytes += stepBytes
		_ = f.Prefetch(offset, int64(f.creditBytes)) // It is only a hint.
	}
	f.creditBytes -= len(buffer)
	scrubbedBytesCounter.Add(float64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (f *scrubbedFile) Close() error {
	evictFromPageCache(f.File)
	return f.File.Close()
}
