package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const maxObjectBytes = 256 << 10

// entry is one object of a register. The entries of a register are numbered from 1 without gaps, and the last one is
// its value. Each is created only if its name is free, so of two writers that have read the same entry, one fails.
type entry[Contents any] struct {
	register string
	// index is 0 if the register is empty.
	index    uint64
	contents Contents
	// damage wraps base.ErrCorrupt if the object is not intact. contents is then zero.
	damage error
}

func (s session) formatEntryName(register string, index uint64) string {
	return fmt.Sprintf("%sregisters/%s/%012d", s.getPrefix(), register, index)
}

func (s session) readObject(name string) ([]byte, error) {
	for size := 4 << 10; ; size = maxObjectBytes {
		buffer := make([]byte, size)
		count, err := s.driver.ReadAt(s.ctx, name, buffer, 0)
		if err != nil {
			return nil, err
		}
		if count < size || size == maxObjectBytes {
			return buffer[:count], nil
		}
	}
}

// readLastEntry returns an entry that was the last one at some time during the call.
func readLastEntry[Contents any](s session, register string) (entry[Contents], error) {
	key, last := objectKey{s.location, s.formatEntryName(register, 0)}, entry[Contents]{register: register}
	cached, _ := s.client.indexes.LoadOrStore(key, uint64(0))
	var data []byte
	readEntry := func(index uint64) (bool, error) {
		stored, err := s.readObject(s.formatEntryName(register, index))
		if errors.Is(err, driver.ErrNotFound) {
			return false, nil
		}
		data = stored
		return err == nil, err
	}
	var err error
	if last.index, err = driver.FindLastNumber(cached.(uint64), readEntry); err != nil {
		return last, err
	}
	// Each of these reads proves that the directory was still mounted when the next entry was absent.
	if last.index == 0 {
		_, err = s.findMarker()
		return last, err
	}
	switch isPresent, err := readEntry(last.index); {
	case err != nil:
		return last, err
	case !isPresent:
		s.client.indexes.Delete(key)
		return readLastEntry[Contents](s, register)
	}
	s.client.indexes.Store(key, last.index)
	if err := decodeEnvelope(data, entryKind, &last.contents); err != nil {
		last.damage = fmt.Errorf("%s: %w", s.formatEntryName(register, last.index), err)
	}
	return last, nil
}

// appendNext creates the entry after e. It returns driver.ErrExists if another writer has done so.
func (e entry[Contents]) appendNext(s session, contents Contents) (err error) {
	ctx := driver.WithRequiredObject(s.ctx, s.formatEntryName(e.register, e.index))
	if e.index == 0 {
		if ctx, err = s.requireMarker(); err != nil {
			return err
		}
	}
	return driver.WriteObject(ctx, s.driver, s.formatEntryName(e.register, e.index+1), encodeEnvelope(entryKind, contents))
}

// replaceContents overwrites e, which the caller must have created. In a write-once store it calls appendNext instead.
func (e entry[Contents]) replaceContents(s session, contents Contents) error {
	name := s.formatEntryName(e.register, e.index)
	err := s.driver.Replace(driver.WithRequiredObject(s.ctx, name), name, encodeEnvelope(entryKind, contents))
	if errors.Is(err, driver.ErrAccessDenied) {
		return e.appendNext(s, contents)
	}
	return err
}

// updateRegister calls update with the last entry until that does not lose to another writer.
func updateRegister[Contents any](s session, register string, update func(entry[Contents]) error) error {
	for {
		last, err := readLastEntry[Contents](s, register)
		if err == nil {
			err = update(last)
		}
		if !errors.Is(err, driver.ErrExists) {
			return err
		}
	}
}

const (
	entryKind  = "register"
	noticeKind = "notice"
)

// encodeEnvelope returns contents as an unsigned envelope of docs/snapshot-format.md.
func encodeEnvelope(kind string, contents any) []byte {
	document, _ := json.Marshal(contents) // All contents consist of strings, numbers and flags.
	return appendChecksum(fmt.Appendf(nil, "stillpoint %s 2\n%s\n\n", kind, document))
}

func appendChecksum(data []byte) []byte { return fmt.Appendf(data, "%x\n", sha256.Sum256(data)) }

// decodeEnvelope ignores the signature.
func decodeEnvelope(data []byte, kind string, contents any) error {
	lines := bytes.SplitAfterN(data, []byte("\n"), 4)
	isIntact := len(lines) == 4 && bytes.Equal(data, appendChecksum(bytes.Join(lines[:3], nil)))
	if !isIntact || string(lines[0]) != "stillpoint "+kind+" 2\n" || json.Unmarshal(lines[1], contents) != nil {
		return fmt.Errorf("object is not an intact envelope of the kind %s: %w", kind, base.ErrCorrupt)
	}
	return nil
}
