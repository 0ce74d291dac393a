package revert

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"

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

// OpenConflictsFile opens the regular file at path for the conflicts of one pass. It removes earlier contents, except the
// leading lines of overwritten keys, which may be the only record of their values.
func OpenConflictsFile(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errors.New("the conflicts file exists and is not a regular file")
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	reader, keptBytes := bufio.NewReader(file), 0
	line, err := reader.ReadBytes('\n')
	for ; bytes.HasSuffix(line, []byte(overwrittenSuffix)); line, err = reader.ReadBytes('\n') {
		keptBytes += len(line)
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = file.Truncate(int64(keptBytes))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
