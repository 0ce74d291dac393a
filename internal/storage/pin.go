package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

var errChangesOnly = errors.New("the pin holds only changes")

// Pin keeps the state of some groups readable while they change, are replaced or are dropped. It
// retains their current memtables and the disk space of later overwritten values. Its methods are safe
// for concurrent use.
type Pin struct {
	views    []view
	indexes  map[base.GroupID]int
	isClosed atomic.Bool
}

// Pin pins the latest committed state of groups, in constant time per group and without I/O. The
// groups are pinned at one instant only if the caller prevents commits during the call.
func (e *Engine) Pin(groups []base.GroupID) (*Pin, error) {
	return e.openPin(groups, viewOfState|viewOfChanges)
}

// PinChanges is Pin for a caller that reads only changes. It retains the memtables and the change logs, but no
// overwritten values in Pebble. The reads of GetReader and OpenState fail.
func (e *Engine) PinChanges(groups []base.GroupID) (*Pin, error) {
	return e.openPin(groups, viewOfChanges)
}

func (e *Engine) openPin(groups []base.GroupID, kind viewKind) (*Pin, error) {
	pin := &Pin{views: make([]view, len(groups)), indexes: make(map[base.GroupID]int, len(groups))}
	pinsGauge.Inc()
	for index, id := range groups {
		err := ErrNoGroup
		if group := e.findGroup(id); group != nil {
			pin.views[index].kind = kind
			err = pin.views[index].open(group)
		}
		if err != nil {
			pin.Close()
			return nil, fmt.Errorf("pin %v: %w", id, err)
		}
		pin.indexes[id] = index
	}
	return pin, nil
}

func (p *Pin) findView(id base.GroupID) (*view, error) {
	index, found := p.indexes[id]
	if !found {
		return nil, fmt.Errorf("read pin of %v: %w", id, ErrNoGroup)
	}
	return &p.views[index], nil
}

// GetReader returns a reader of the group id. If the pin does not include id, reads return
// ErrNoGroup.
func (p *Pin) GetReader(id base.GroupID) Reader {
	state, err := p.findView(id)
	if err != nil {
		return failedReader{err}
	}
	if state.kind&viewOfState == 0 {
		return failedReader{errChangesOnly}
	}
	return state
}

// OpenState returns all records of the group id.
func (p *Pin) OpenState(id base.GroupID) base.Source { return p.OpenRange(id, nil, nil) }

// OpenRange returns the records of the group id in [lower, upper). A nil upper means no bound.
func (p *Pin) OpenRange(id base.GroupID, lower, upper []byte) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var visitErr error
		err := p.GetReader(id).Scan(lower, upper, func(key, value []byte) bool {
			visitErr = visitUnlessDone(ctx, visit, base.Record{Key: key, Value: value})
			return visitErr == nil
		})
		return cmp.Or(visitErr, err)
	}
}

// visitUnlessDone does not use cmp.Or, which would allocate for each record.
func visitUnlessDone(ctx context.Context, visit func(base.Record) error, record base.Record) error {
	if err := visit(record); err != nil {
		return err
	}
	return ctx.Err()
}

// OpenChanges returns the pinned value, or a tombstone, of each key of the group id that was set or deleted
// after afterIndex. It may include keys that a Loader received together with later ones.
// If the change log does not reach back that far, it returns
// ErrChangeLogGap. So does the source if it finds a damaged file.
func (p *Pin) OpenChanges(id base.GroupID, afterIndex uint64) (base.Source, error) {
	state, err := p.findView(id)
	if err == nil {
		err = state.checkChangeLogStart(afterIndex)
	}
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, visit func(base.Record) error) error {
		return state.readChanges(ctx, afterIndex, visit)
	}, nil
}

// EstimateChangeBytes returns roughly the stored size of the retained changes after afterIndex, and 0 only if
// there are none. It does no I/O.
func (p *Pin) EstimateChangeBytes(id base.GroupID, afterIndex uint64) int64 {
	state, err := p.findView(id)
	if err != nil {
		return 0
	}
	return state.estimateChangeBytes(afterIndex)
}

// GetChangeFloor returns the afterIndex of the changes that a new replica of the group id needs in order to
// continue its backup. OpenChanges accepts it.
func (p *Pin) GetChangeFloor(id base.GroupID) uint64 {
	state, err := p.findView(id)
	if err != nil {
		return 0
	}
	return max(min(state.group.changeFloor.Load(), state.descriptor.applied.Index), state.descriptor.changeLogStart)
}

// GetApplied returns the pinned Applied of the group id, also after Release or Close. It does no I/O.
func (p *Pin) GetApplied(id base.GroupID) (Applied, error) {
	state, err := p.findView(id)
	if err != nil {
		return Applied{}, err
	}
	return state.descriptor.applied, nil
}

// GetChangeLogStart returns the lowest afterIndex that OpenChanges accepts for the group id.
func (p *Pin) GetChangeLogStart(id base.GroupID) (uint64, error) {
	state, err := p.findView(id)
	if err != nil {
		return 0, err
	}
	return state.descriptor.changeLogStart, nil
}

// Release frees what the pin retains for the group id. Later reads of it return ErrClosed.
func (p *Pin) Release(id base.GroupID) {
	if state, err := p.findView(id); err == nil {
		state.close()
	}
}

// Close releases all groups. Reads in progress finish normally. Later calls do nothing.
func (p *Pin) Close() {
	if p.isClosed.Swap(true) {
		return
	}
	pinsGauge.Dec()
	for index := range p.views {
		p.views[index].close()
	}
}

// failedReader returns err from every read.
type failedReader struct{ err error }

func (r failedReader) Get([]byte) ([]byte, bool, error) { return nil, false, r.err }

func (r failedReader) Scan(_, _ []byte, _ func(key, value []byte) bool) error { return r.err }

func (r failedReader) ScanReverse(_, _ []byte, _ func(key, value []byte) bool) error { return r.err }

func (r failedReader) ScanBounded(_, _ []byte, _ int, _ func(key, value []byte) bool) ([]byte, error) {
	return nil, r.err
}
