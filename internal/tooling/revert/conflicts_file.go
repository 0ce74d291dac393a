package revert

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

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

// OpenConflictsFile opens the regular file at path for the conflicts of one pass. It removes earlier contents, except up to
// the last line of an overwritten key, which may be the only record of its value.
func OpenConflictsFile(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errors.New("the conflicts file exists and is not a regular file")
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	reader, readBytes, keptBytes := bufio.NewReader(file), 0, 0
	line, err := reader.ReadBytes('\n')
	for ; err == nil; line, err = reader.ReadBytes('\n') {
		if readBytes += len(line); bytes.HasSuffix(line, []byte(overwrittenSuffix)) {
			keptBytes = readBytes
		}
	}
	if errors.Is(err, io.EOF) {
		err = errors.Join(file.Truncate(int64(keptBytes)), durable.SyncAndClose(os.Open(filepath.Dir(path))))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
