package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

// unfinishedDumpName is the file that becomes a dump once it is durable.
const unfinishedDumpName = "unfinished.tmp"

// writeDumpFile durably stores the output of writeLines, which it calls several times. The caller holds s.dumps.mutex.
func (s *Service) writeDumpFile(id dumpID, writeLines func(io.Writer) error) (path string, err error) {
	group, directory := id.group, filepath.Join(s.DataDirectory, DumpDirectoryName)
	if !s.Member.GetTopology().HasGroup(group) {
		directory = filepath.Join(s.DataDirectory, replacedDirectoryName)
	}
	_ = s.FileSystem.Remove(filepath.Join(directory, unfinishedDumpName)) // A crash may have left it, and this dump may need its space.
	writeDump, extension, err := s.dumps.selectEncoding(id, s.Engine.MeasureDiskSpace(), s.getShardCount(), writeLines)
	if err := cmp.Or(err, s.dumps.obtainSpace(id, s.Engine)); err != nil {
		return "", err
	}
	if err := s.FileSystem.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	path, err = addDumpFile(s.FileSystem, filepath.Join(directory, fmt.Sprintf("shard-%d-%d-%x", group.Shard(), group.Generation(), uint64(id.replica))), extension, writeDump)
	if err != nil {
		return "", err
	}
	return path, errors.Join(durable.SyncAndClose(s.FileSystem.OpenDir(directory)), durable.SyncAndClose(s.FileSystem.OpenDir(s.DataDirectory)))
}

// addDumpFile stores the output of writeDump at pathPrefix+extension, with a number between them if that path has other
// contents. An earlier dump may have keys that have become unreadable since. The caller syncs the directory.
func addDumpFile(fileSystem vfs.FS, pathPrefix, extension string, writeDump func(io.Writer) error) (path string, err error) {
	unfinishedPath, digest := filepath.Join(filepath.Dir(pathPrefix), unfinishedDumpName), sha256.New()
	file, err := fileSystem.Create(unfinishedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	// The digest comes first, because a vfs.File may modify its argument.
	err = errors.Join(writeDump(io.MultiWriter(digest, file)), durable.SyncAndClose(file, nil))
	path = pathPrefix + extension
	for number := 2; err == nil; number++ {
		if _, err = fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && hasDigest(fileSystem, path, digest.Sum(nil)) {
			return path, fileSystem.Rename(unfinishedPath, path)
		}
		path = fmt.Sprintf("%s-%d%s", pathPrefix, number, extension)
	}
	return "", errors.Join(err, fileSystem.Remove(unfinishedPath))
}

// hasDigest reports whether the file at path is readable, and has the SHA-256 digest expected.
func hasDigest(fileSystem vfs.FS, path string, expected []byte) bool {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return err == nil && bytes.Equal(digest.Sum(nil), expected)
}
