package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	maxObjectBytes = 16 << 20
	// versionsPerEntry bounds the versions that one object gets in a versioned bucket.
	versionsPerEntry = 1000
)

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
	for size := 4 << 10; ; size *= 16 {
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

// readEntry returns nil if the entry does not exist.
func (s session) readEntry(register string, index uint64) ([]byte, error) {
	data, err := s.readObject(s.formatEntryName(register, index))
	if errors.Is(err, driver.ErrNotFound) {
		return nil, nil
	}
	return data, err
}

// findLastEntry searches from the index known. After an error it returns the last entry that it has read, if any.
// Its first round trip reads two entries, because a fence takes effect only on a node that reads it in time.
func (s session) findLastEntry(register string, known uint64) (index uint64, data []byte, err error) {
	var next [2][]byte
	var reads errgroup.Group
	for offset := range uint64(len(next)) {
		reads.Go(func() (err error) {
			next[offset], err = s.readEntry(register, known+1+offset)
			return err
		})
	}
	switch err = reads.Wait(); {
	case next[1] != nil:
		index, data = known+2, next[1]
		_, err = driver.FindLastNumber(index, func(later uint64) (bool, error) {
			laterData, err := s.readEntry(register, later)
			if laterData != nil {
				index, data = later, laterData
			}
			return laterData != nil, err
		})
		return index, data, err
	case next[0] != nil:
		return known + 1, next[0], err
	case err != nil:
		return 0, nil, err
	}
	// These reads prove that the directory was still mounted when the next entry was absent.
	if known == 0 {
		_, err = s.findMarker()
		return 0, nil, err
	}
	if data, err = s.readEntry(register, known); data == nil && err == nil {
		return s.findLastEntry(register, 0)
	}
	return known, data, err
}

// readLastEntry returns an entry that was the last one at some time during the call. With an error it may return an
// earlier one.
func readLastEntry[Contents any](s session, register string) (entry[Contents], error) {
	key := objectKey{s.location, s.formatEntryName(register, 0)}
	known, _ := s.client.indexes.LoadOrStore(key, uint64(0))
	index, data, err := s.findLastEntry(register, known.(uint64))
	last := entry[Contents]{register: register, index: index}
	if data == nil {
		return last, err
	}
	s.client.indexes.Store(key, index)
	if err := decodeEnvelope(data, entryKind, &last.contents); err != nil {
		last.damage = fmt.Errorf("%s: %w", s.formatEntryName(register, index), err)
	}
	return last, err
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

// replaceContents overwrites e, which the caller must have created. It calls appendNext instead in a write-once store, and
// after a request for e whose outcome is unknown, because that could still overwrite later contents.
func (e entry[Contents]) replaceContents(s session, contents Contents) error {
	name := s.formatEntryName(e.register, e.index)
	key := objectKey{s.location, s.formatEntryName(e.register, 0)}
	if index, _ := s.client.uncertainIndexes.Load(key); index == e.index {
		return e.appendNext(s, contents)
	}
	markAsUncertain := func() { s.client.uncertainIndexes.Store(key, e.index) }
	ctx := driver.WithReplaceRetryReport(driver.WithRequiredObject(s.ctx, name), markAsUncertain)
	err := s.driver.Replace(ctx, name, encodeEnvelope(entryKind, contents))
	if errors.Is(err, driver.ErrAccessDenied) {
		return e.appendNext(s, contents)
	}
	if err != nil {
		markAsUncertain()
	}
	return err
}

// countReplacement returns how often this client has been about to overwrite an entry of register, including this time.
func (s session) countReplacement(register string) uint64 {
	count, _ := s.client.replacementCounts.LoadOrStore(objectKey{s.location, s.formatEntryName(register, 0)}, new(atomic.Uint64))
	return count.(*atomic.Uint64).Add(1)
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
