package revert

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

const overwrittenSuffix = `,"is_overwritten":true}` + "\n"

func (k *changedKey) appendConflictLine(lines []byte, isOverwritten bool) []byte {
	lines = contents.AppendKeyField(append(lines, '{'), k.name)
	lines = contents.AppendValueObject(append(lines, `,"from":`...), k.from)
	lines = contents.AppendValueObject(append(lines, `,"to":`...), k.to)
	lines = contents.AppendValueObject(append(lines, `,"live":`...), k.live)
	if isOverwritten {
		return append(lines, overwrittenSuffix...)
	}
	return append(lines, "}\n"...)
}

// OpenConflictsFile opens the regular file at path for the conflicts of one pass. Every pass holds a shared lock on it, and
// one that finds no other removes the earlier contents that are no longer needed.
func OpenConflictsFile(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errors.New("the conflicts file exists and is not a regular file")
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		err = removeEarlierConflicts(file)
	}
	err = errors.Join(err, os.NewSyscallError("flock", syscall.Flock(int(file.Fd()), syscall.LOCK_SH)), durable.SyncAndClose(os.Open(filepath.Dir(path))))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeEarlierConflicts truncates file after the last line of an overwritten key, which may be the only record of its value.
func removeEarlierConflicts(file *os.File) error {
	reader, readBytes, keptBytes := bufio.NewReader(file), 0, 0
	line, err := reader.ReadBytes('\n')
	for ; err == nil; line, err = reader.ReadBytes('\n') {
		if readBytes += len(line); bytes.HasSuffix(line, []byte(overwrittenSuffix)) {
			keptBytes = readBytes
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return file.Truncate(int64(keptBytes))
}
