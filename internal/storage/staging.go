package storage

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (e *Engine) getStagingPath() string {
	return e.options.FileSystem.PathJoin(e.directory, "staging")
}

// stagedFiles writes ascending Pebble keys to sstables in the staging directory.
type stagedFiles struct {
	engine *Engine
	// isBulkLoad is for files that will be in the bottom level. They get no filter, which would not be
	// read, and leave the page cache, where they would displace the live data.
	isBulkLoad bool
	// fileBytes is the uncompressed size at which a new file starts.
	fileBytes int
	// getUrgency is that of pacedFile.
	getUrgency   func() float64
	paths        []string
	writer       *sstable.Writer
	writtenBytes int
}

func (s *stagedFiles) set(key, value []byte) error {
	if err := s.prepareWriter(len(key) + len(value)); err != nil {
		return err
	}
	return s.writer.Set(key, value)
}

func (s *stagedFiles) delete(key []byte) error {
	if err := s.prepareWriter(len(key)); err != nil {
		return err
	}
	return s.writer.Delete(key)
}

// deleteKeyspace stages, in a file of its own, the deletion of all keys of space.
func (s *stagedFiles) deleteKeyspace(space keyspace) error {
	if err := s.finishFile(); err != nil {
		return err
	}
	if err := s.prepareWriter(s.fileBytes); err != nil {
		return err
	}
	return s.writer.DeleteRange(space.encodeKey(sectionRecords, nil), space.encodeKey(sectionEnd, nil))
}

// prepareWriter opens the file that receives the next byteCount bytes.
func (s *stagedFiles) prepareWriter(byteCount int) error {
	if s.writtenBytes >= s.fileBytes {
		if err := s.finishFile(); err != nil {
			return err
		}
	}
	s.writtenBytes += byteCount
	if s.writer != nil {
		return nil
	}
	e := s.engine
	path := e.options.FileSystem.PathJoin(e.getStagingPath(), fmt.Sprintf("%d.sst", e.lastStagedFile.Add(1)))
	file, err := e.options.FileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.paths = append(s.paths, path)
	paced := e.newPacedFile(file, s.getUrgency)
	paced.evictsOnClose = s.isBulkLoad
	options := e.pebbleOptions.MakeWriterOptions(0, e.database.TableFormat())
	if s.isBulkLoad {
		options.FilterPolicy = nil
	}
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(paced), options)
	return nil
}

// finishFile syncs and closes the current file, if there is one.
func (s *stagedFiles) finishFile() error {
	writer := s.writer
	if writer == nil {
		return nil
	}
	s.writer, s.writtenBytes = nil, 0
	return writer.Close()
}

// ingest atomically and durably adds the files of all outputs to the database.
func (e *Engine) ingest(outputs ...*stagedFiles) error {
	var paths []string
	for _, files := range outputs {
		if err := files.finishFile(); err != nil {
			return err
		}
		paths = append(paths, files.paths...)
	}
	if err := e.database.Ingest(context.Background(), paths); err != nil {
		return e.classifyError(err)
	}
	for _, files := range outputs {
		files.paths = nil
	}
	return nil
}

// discard deletes the files that were not ingested. Open deletes any that remain.
func (s *stagedFiles) discard() {
	_ = s.finishFile()
	for _, path := range s.paths {
		_ = s.engine.options.FileSystem.Remove(path)
	}
	s.paths = nil
}
