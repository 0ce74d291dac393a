package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

var errKeyOrder = errors.New("keys are not in ascending order")

// Loader builds the complete state of one group, or changes to it, beside the live data. It is not safe for
// concurrent use, except that each of its parts may have a goroutine. It is not paced: its caller paces the
// input. A restart discards an uninstalled loader.
type Loader struct {
	engine *Engine
	id     base.GroupID
	space  keyspace
	parts  []*LoaderPart
	// target is the group whose changes the parts hold, or nil if they hold a complete state.
	target *Group
	// changePart may be nil. It, or the parts for a target, hold the changes after afterIndex.
	changePart *LoaderPart
	afterIndex uint64
	applied    Applied
	isFinished bool
	// minWritebackBytes is that of pacedFile.
	minWritebackBytes int64
	// err is the first failure, or ErrClosed after Install or Discard.
	err error
}

// LoaderPart receives the records of one key range of a Loader.
type LoaderPart struct {
	loader            *Loader
	files             stagedFiles
	expiries          expirySorter
	firstKey, lastKey []byte
	err               error
}

// NewLoader returns an empty loader for the group id, which need not exist.
func (e *Engine) NewLoader(id base.GroupID) (*Loader, error) {
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	loader := &Loader{engine: e, id: id, space: e.allocateKeyspace(id)}
	loader.NewPart()
	return loader, nil
}

// NewChangeLoader returns an empty loader for the result of Pin.OpenChanges(id, afterIndex) on another replica.
// Its Install adds the records to the group's state and change log. That fails unless the group's applied index
// is then between afterIndex and the argument of Finish.
func (e *Engine) NewChangeLoader(id base.GroupID, afterIndex uint64) (*Loader, error) {
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	group := e.findGroup(id)
	if group == nil {
		return nil, fmt.Errorf("load changes of %v: %w", id, ErrNoGroup)
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	loader := &Loader{engine: e, id: id, space: group.space, target: group, afterIndex: afterIndex}
	loader.NewPart()
	return loader, nil
}

// UseLargeWritebacks raises the loader's throughput, and delays the node's log syncs. Call it before NewPart.
func (l *Loader) UseLargeWritebacks() {
	l.minWritebackBytes = 2 << 20
	l.parts[0].files.minWritebackBytes = l.minWritebackBytes
}

// NewPart returns a part whose keys must be greater than those of all earlier parts and of Loader.Add.
func (l *Loader) NewPart() *LoaderPart {
	part := l.newPart()
	l.parts = append(l.parts, part)
	return part
}

// NewChangePart returns a part for the changes after afterIndex that led to the complete state. They become
// the group's change log. A loader from NewLoader may have one such part, which must exist before other
// goroutines use the loader.
func (l *Loader) NewChangePart(afterIndex uint64) *LoaderPart {
	if l.target != nil || l.changePart != nil {
		panic(fmt.Sprintf("the loader of %v already holds changes", l.id))
	}
	l.changePart, l.afterIndex = l.newPart(), afterIndex
	return l.changePart
}

func (l *Loader) newPart() *LoaderPart {
	return &LoaderPart{
		loader: l, files: stagedFiles{engine: l.engine, isBulkLoad: true, minWritebackBytes: l.minWritebackBytes, fileBytes: maxFileBytes},
		expiries: expirySorter{engine: l.engine, space: l.space},
	}
}

// Add adds one value to the first part.
func (l *Loader) Add(key, value []byte) error { return l.parts[0].Add(key, value) }

// AddRecord adds one record to the first part.
func (l *Loader) AddRecord(record base.Record) error { return l.parts[0].AddRecord(record) }

// Add is AddRecord for a value.
func (p *LoaderPart) Add(key, value []byte) error {
	return p.AddRecord(base.Record{Key: key, Value: value})
}

// AddRecord adds one record. Keys must be strictly ascending.
func (p *LoaderPart) AddRecord(record base.Record) error {
	switch l := p.loader; {
	case l.err != nil:
		return l.err
	case p.err != nil:
	case l.isFinished:
		return fmt.Errorf("load %v: a record was added after Finish", l.id)
	case p.lastKey != nil && bytes.Compare(record.Key, p.lastKey[prefixBytes:]) <= 0:
		p.err = l.wrapError(errKeyOrder)
	default:
		p.err = l.wrapError(p.writeRecord(record))
	}
	return p.err
}

func (p *LoaderPart) writeRecord(record base.Record) error {
	l := p.loader
	p.lastKey = l.space.appendKey(p.lastKey[:0], sectionRecords, record.Key)
	if p.firstKey == nil {
		p.firstKey = bytes.Clone(p.lastKey)
	}
	if record.IsTombstone {
		return p.files.delete(p.lastKey)
	}
	if err := p.files.set(p.lastKey, record.Value); err != nil || p == l.changePart {
		return err
	}
	return p.expiries.addRecord(l.id, record.Key, record.Value)
}

// Finish completes and syncs the part's files. Loader.Finish does the same for one part after another.
func (p *LoaderPart) Finish() error {
	if p.err == nil {
		p.err = p.loader.wrapError(p.files.finishFile())
	}
	return p.err
}

func (l *Loader) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("load %v: %w", l.id, err)
}

// Finish completes and syncs the files. It may be called again before Install to replace applied.
func (l *Loader) Finish(applied Applied) error {
	if l.err == nil && !l.isFinished {
		l.err = l.finishParts()
	}
	applied.Configuration = bytes.Clone(applied.Configuration)
	l.applied, l.isFinished = applied, true
	return l.err
}

func (l *Loader) finishParts() error {
	var lastKey []byte
	expiries := &l.parts[0].expiries
	for index, part := range l.parts {
		if err := part.Finish(); err != nil {
			return err
		}
		if part.firstKey != nil {
			if bytes.Compare(part.firstKey, lastKey) <= 0 {
				return l.wrapError(errKeyOrder)
			}
			lastKey = part.lastKey
		}
		if index > 0 {
			expiries.takeEntries(&part.expiries)
		}
	}
	err := l.wrapError(expiries.finish())
	if l.changePart != nil {
		err = cmp.Or(err, l.changePart.Finish())
	}
	return err
}

// EstimateStoredBytes returns the disk space of the records so far. No part may be in concurrent use.
func (l *Loader) EstimateStoredBytes() (byteCount int64) {
	for _, part := range l.parts {
		byteCount += part.files.estimateStoredBytes()
	}
	if l.changePart != nil {
		byteCount += l.changePart.files.estimateStoredBytes()
	}
	return byteCount
}

// Install atomically and durably replaces the group's state, and creates the group if necessary. An
// existing handle stays valid and reads the new state. The group must have no batch in progress.
func (l *Loader) Install() error {
	if l.err != nil {
		return l.err
	}
	switch {
	case !l.isFinished:
		return fmt.Errorf("load %v: Install was called before Finish", l.id)
	case l.target != nil:
		l.err = l.wrapError(l.engine.retryInstallation(l.installChanges))
	default:
		l.err = l.wrapError(l.engine.retryInstallation(func() error { return l.engine.replaceGroup(l.id, l) }))
	}
	if l.changePart != nil {
		l.changePart.files.discard() // They are only linked, not ingested.
	}
	err := l.err
	l.err = cmp.Or(err, ErrClosed)
	return err
}

// Discard deletes the loader's files. It does nothing after a successful Install.
func (l *Loader) Discard() {
	for _, part := range l.parts {
		part.files.discard()
		part.expiries.discard()
	}
	if l.changePart != nil {
		l.changePart.files.discard()
	}
	l.err = ErrClosed
}
