package storage

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// sharedDamage is a damaged file with several keyspaces. Only the groups whose own reads fail count as damaged. Once
// they are replaced, their keyspaces are excised from the file. If either step fails, all its groups count as damaged.
type sharedDamage struct {
	bounds pebble.KeyRange
	cause  error
	// isScanned means that every keyspace was read within bounds, and isLocated that a read of one has failed.
	isScanned, isLocated bool
}

// getFileBounds returns the half-open range of the keys from first to last.
func getFileBounds(first, last []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: slices.Clone(first), End: append(slices.Clone(last), 0)}
}

// reportFileDamage is reportDamage for an unknown block of the file with bounds. It does no I/O.
func (d *database) reportFileDamage(bounds pebble.KeyRange, cause error) {
	e, spaces := d.engine, keyspaceRange{d.number.decodeKeyspace(bounds.Start), d.number.decodeKeyspace(bounds.End)}
	if spaces.first == spaces.last {
		e.reportDamage(spaces, cause)
		return
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.addRangeLocked(spaces)
	if e.damage.shared[spaces] == nil {
		e.damage.shared[spaces] = &sharedDamage{bounds: bounds, cause: cause}
	}
}

// escalateSharedDamage makes all groups of the selected shared files count as damaged.
func (e *Engine) escalateSharedDamage(isSelected func(keyspaceRange) bool) {
	for spaces, damage := range e.listSharedDamage() {
		if isSelected(spaces) {
			e.reportDamage(spaces, damage.cause)
		}
	}
}

func (e *Engine) listSharedDamage() map[keyspaceRange]*sharedDamage {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	return maps.Clone(e.damage.shared)
}

// isolateSharedDamage takes the next step for each sharedDamage.
func (e *Engine) isolateSharedDamage() error {
	var errs []error
	for spaces, damage := range e.listSharedDamage() {
		if !damage.isScanned {
			e.scanForDamage(spaces, damage.bounds)
			damage.isScanned = true
		}
		e.damage.mutex.Lock()
		isLocated := damage.isLocated
		e.damage.mutex.Unlock()
		var err error
		if isLocated {
			err = e.exciseReplacedKeyspaces(spaces)
		}
		if !isLocated || isCorruption(err) {
			e.reportDamage(spaces, damage.cause)
		} else {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// scanForDamage reads each group's keys within bounds. A failed read reports the damage of its group.
func (e *Engine) scanForDamage(spaces keyspaceRange, bounds pebble.KeyRange) {
	snapshot := e.acquireSnapshot()
	if snapshot == nil {
		return
	}
	defer snapshot.release()
	for _, listed := range e.listByKeyspace() {
		state := snapshot.findDatabase(listed.space)
		if !spaces.contains(listed.space) || state == nil {
			continue
		}
		lower, upper := keyspaceRange{listed.space, listed.space}.encodeBounds()
		if listed.space == spaces.first {
			lower = bounds.Start
		}
		iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: selectLowerKey(upper, bounds.End)})
		if err == nil {
			for isValid := iterator.First(); isValid && e.lifetime.Err() == nil; {
				isValid = iterator.Next()
			}
			err = iterator.Close()
		}
		_ = snapshot.checkRead(listed.space, err)
	}
}

// exciseReplacedKeyspaces ends the sharedDamage of spaces, unless one of its groups still awaits a repair.
func (e *Engine) exciseReplacedKeyspaces(spaces keyspaceRange) error {
	unused := []keyspaceRange{spaces}
	for _, listed := range e.listByKeyspace() {
		if !spaces.contains(listed.space) {
			continue
		}
		g := listed.group
		g.mutex.Lock()
		isIntact := g.damage == nil && g.space == listed.space // A repair may have ended since the listing.
		g.mutex.Unlock()
		if !isIntact {
			return nil
		}
		unused[len(unused)-1].last = listed.space - 1
		unused = append(unused, keyspaceRange{listed.space + 1, spaces.last})
	}
	for _, gap := range unused {
		if gap.first > gap.last {
			continue
		}
		if err := e.exciseIfUnused(gap); err != nil {
			return err
		}
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	delete(e.damage.shared, spaces)
	return nil
}
