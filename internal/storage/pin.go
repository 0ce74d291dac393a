package storage

import (
	"fmt"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

// Pin keeps the state of some groups readable while they change, are replaced or are dropped. It
// retains their current tables and the disk space of later overwritten values. Its methods are safe
// for concurrent use.
type Pin struct {
	views    []view
	indexes  map[base.GroupID]int
	isClosed atomic.Bool
}

// Pin pins the latest committed state of groups, in constant time per group and without I/O. The
// groups are pinned at one instant only if the caller prevents commits during the call.
func (e *Engine) Pin(groups []base.GroupID) (*Pin, error) {
	pin := &Pin{views: make([]view, len(groups)), indexes: make(map[base.GroupID]int, len(groups))}
	pinsGauge.Inc()
	for index, id := range groups {
		err := ErrNoGroup
		if group := e.findGroup(id); group != nil {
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
	return state
}

// GetApplied returns the pinned Applied of the group id, also after Release or Close. It does no I/O.
func (p *Pin) GetApplied(id base.GroupID) (Applied, error) {
	state, err := p.findView(id)
	if err != nil {
		return Applied{}, err
	}
	return state.descriptor.applied, nil
}

// ScanChanges calls visit, in ascending order, once for each key of the group id that was set or
// deleted after afterIndex and up to the pinned index, until visit returns false. It may include
// keys that were last changed in the batch that contained afterIndex. If the change log does not
// reach back that far, it returns ErrChangeLogGap without calling visit.
func (p *Pin) ScanChanges(id base.GroupID, afterIndex uint64, visit func(key []byte) bool) error {
	state, err := p.findView(id)
	if err != nil {
		return err
	}
	return state.scanChanges(afterIndex, visit)
}

// GetChangeLogStart returns the lowest afterIndex that ScanChanges accepts for the group id.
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
