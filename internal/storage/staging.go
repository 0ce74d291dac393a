package storage

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

// maxSeparateGroupCount is the number of groups up to which each has sstables of its own, so that a
// damaged file costs one replica and a dropped group frees whole files.
const maxSeparateGroupCount = 256

// findFileBoundary returns the first keyspace after space that starts a new sstable.
func (e *Engine) findFileBoundary(space keyspace) keyspace {
	stride := keyspace(1) << bits.Len64(uint64(e.groupCount.Load())/(maxSeparateGroupCount+1))
	return (space/stride + 1) * stride
}

func (e *Engine) getStagingPath() string {
	return e.options.FileSystem.PathJoin(e.directory, "staging")
}

func (e *Engine) getStagedPath(number uint64) string {
	return e.options.FileSystem.PathJoin(e.getStagingPath(), fmt.Sprintf("%d.sst", number))
}

// stagedFiles writes ascending Pebble keys to sstables in the staging directory.
type stagedFiles struct {
	engine *Engine
	// database selects the existing files from which the block sizes of a keyspace follow.
	database databaseNumber
	// isBulkLoad makes the files leave the page cache, where they would displace the live data.
	isBulkLoad bool
	// minWritebackBytes is that of pacedFile.
	minWritebackBytes int64
	// fileBytes is the uncompressed size at which a new file starts.
	fileBytes int64
	// getUrgency is that of pacedFile.
	getUrgency func() float64
	numbers    []uint64
	// addedBytes is the uncompressed size of all files, and finishedBytes the stored size of the finished ones.
	addedBytes, finishedBytes int64

	writer *sstable.Writer
	// The current file ends before the keyspace boundary, or once addedBytes reaches endBytes. But it
	// cannot end before deletionEnd, because ingested files must not overlap.
	boundary    keyspace
	endBytes    int64
	deletionEnd []byte
	// A file also ends after each of partEnds, which are ascending.
	partEnds [][]byte
	// separatesEvidence gives evidence its own files. isEvidenceFile describes the current one.
	separatesEvidence, isEvidenceFile bool
	// The current file began when addedBytes was startBytes, and has longKeyBytes of long keys. The files of
	// longKeySpace have large blocks.
	startBytes, longKeyBytes int64
	longKeySpace             keyspace
}

// selectFileKind ends the current file, unless isEvidenceFile equals isEvidence.
func (s *stagedFiles) selectFileKind(isEvidence bool) {
	if isEvidence != s.isEvidenceFile {
		s.isEvidenceFile, s.endBytes = isEvidence, 0
	}
}

func (s *stagedFiles) set(key, value []byte) error {
	s.selectFileKind(s.separatesEvidence && isEvidenceKey(key[prefixBytes:]) && key[keyspaceBytes] == sectionRecords)
	if err := s.prepareWriter(key, len(value)); err != nil {
		return err
	}
	s.engine.observeValue(value)
	return s.writer.Set(key, value)
}

func (s *stagedFiles) delete(key []byte) error {
	s.selectFileKind(false)
	if err := s.prepareWriter(key, 0); err != nil {
		return err
	}
	return s.writer.Delete(key)
}

// deleteRange stages the deletion of the keys in [lower, upper) that earlier ingestions added.
func (s *stagedFiles) deleteRange(lower, upper []byte) error {
	s.selectFileKind(false)
	if err := s.prepareWriter(lower, len(upper)); err != nil {
		return err
	}
	s.deletionEnd = upper
	return s.writer.DeleteRange(lower, upper)
}

// prepareWriter opens the file that receives key.
func (s *stagedFiles) prepareWriter(key []byte, valueBytes int) error {
	for len(s.partEnds) > 0 && bytes.Compare(key, s.partEnds[0]) > 0 {
		s.partEnds, s.endBytes = s.partEnds[1:], 0
	}
	space := s.database.decodeKeyspace(key)
	s.observeKey(space, key)
	if (s.addedBytes >= s.endBytes || space >= s.boundary) && bytes.Compare(key, s.deletionEnd) >= 0 {
		if err := s.finishFile(); err != nil {
			return err
		}
	}
	if s.writer == nil {
		if err := s.createFile(space); err != nil {
			return err
		}
	}
	s.addedBytes += int64(len(key) + valueBytes)
	return nil
}

func (s *stagedFiles) createFile(space keyspace) error {
	e := s.engine
	number := e.lastStagedFile.Add(1)
	file, err := e.options.FileSystem.Create(e.getStagedPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.numbers = append(s.numbers, number)
	paced := e.newPacedFile(file, s.getUrgency)
	paced.evictsOnClose, paced.minWritebackBytes = s.isBulkLoad, s.minWritebackBytes
	if e.sizes.Load().byKeyspace[space].hasLongKeys {
		s.longKeySpace = space
	}
	level := 0
	if s.isBulkLoad {
		level = 1 // The files go to the bottom level, which has the same options.
	}
	options, sizes := e.pebbleOptions.MakeWriterOptions(level, e.root.TableFormat()), selectBlockSizes(s.longKeySpace == space)
	options.BlockSize, options.IndexBlockSize = sizes.DataBytes, sizes.IndexBytes
	if s.isEvidenceFile {
		options.BlockSize = evidenceBlockBytes
	}
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(paced), options)
	s.startBytes, s.longKeyBytes = s.addedBytes, 0
	s.boundary, s.endBytes = e.findFileBoundary(space), s.addedBytes+s.fileBytes
	return nil
}

// finishFile syncs and closes the current file, if there is one.
func (s *stagedFiles) finishFile() error {
	writer := s.writer
	if writer == nil {
		return nil
	}
	s.writer, s.deletionEnd = nil, nil
	if err := writer.Close(); err != nil {
		return err
	}
	metadata, err := writer.Metadata()
	if err == nil {
		s.finishedBytes += int64(metadata.Size)
	}
	return err
}

// estimateStoredBytes returns the stored size of all files, the current one included.
func (s *stagedFiles) estimateStoredBytes() int64 {
	if s.writer == nil {
		return s.finishedBytes
	}
	return s.finishedBytes + int64(s.writer.Raw().EstimatedSize())
}

func (s *stagedFiles) listPaths() (paths []string) {
	for _, number := range s.numbers {
		paths = append(paths, s.engine.getStagedPath(number))
	}
	return paths
}

// ingest atomically and durably adds the files of all outputs to the database of space. The files of runs, which
// are among them, stay in the change log. After a success, it calls publish to make groups refer to runs.
func (e *Engine) ingest(space keyspace, outputs []*stagedFiles, runs []changeRun, publish func()) error {
	var paths []string
	for _, files := range outputs {
		if err := files.finishFile(); err != nil {
			return err
		}
		paths = slices.Concat(paths, files.listPaths())
	}
	linked, err := e.linkRuns(runs)
	defer linked.release()
	if err == nil && len(paths) > 0 {
		err = e.useDatabase(space, func(d *database) error { return d.Ingest(context.Background(), paths) })
	}
	if err != nil {
		return markCorruption(err)
	}
	// The Raft log may be on another file system, so its own check does not confirm these syncs.
	if err := durable.CheckJournal(e.directoryFile); err != nil {
		e.fail(err)
		return err
	}
	for _, files := range outputs {
		files.numbers = nil
	}
	publish()
	return nil
}

// discard deletes the files that were not ingested. Open deletes any that remain.
func (s *stagedFiles) discard() {
	_ = s.finishFile()
	for _, path := range s.listPaths() {
		_ = s.engine.options.FileSystem.Remove(path)
	}
	s.numbers = nil
}
