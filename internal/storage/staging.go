package storage

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackBytes is the interval at which written data is handed to the disk. Without it, the final
// fsync of a file would queue megabytes in front of the Raft log's syncs.
const writebackBytes = 256 << 10

func (e *Engine) getStagingPath() string {
	return e.options.FileSystem.PathJoin(e.directory, "staging")
}

// stagedFiles writes ascending Pebble keys to sstables in the staging directory.
type stagedFiles struct {
	engine *Engine
	// level selects the writer options of that Pebble level.
	level int
	// fileBytes is the uncompressed size at which a new file starts.
	fileBytes    int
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
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.pebbleOptions.MakeWriterOptions(s.level, e.database.TableFormat()))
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

// ingest atomically and durably adds the files, and those of others, to the database.
func (s *stagedFiles) ingest(otherPaths ...string) error {
	if err := s.finishFile(); err != nil {
		return err
	}
	if err := s.engine.database.Ingest(context.Background(), append(s.paths, otherPaths...)); err != nil {
		return s.engine.classifyError(err)
	}
	s.paths = nil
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
