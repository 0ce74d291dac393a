package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// damageState tracks the sstables that cannot be read. Nothing is removed while a group may need it, because it
// may be the last copy. Once all groups of a damaged file are replaced or dropped, the file is excised: a
// compaction could not remove it.
type damageState struct {
	mutex   sync.Mutex
	handler func(base.GroupID, error)
	// ranges has the keyspaces of each damaged file.
	ranges    []keyspaceRange
	shared    map[keyspaceRange]*sharedDamage
	excisions atomic.Pointer[[]excision]
}

func (d *damageState) addRangeLocked(spaces keyspaceRange) {
	if !slices.Contains(d.ranges, spaces) {
		d.ranges = append(d.ranges, spaces)
	}
}

// excision makes reads fail in the snapshots up to lastSnapshot, from which Pebble silently removes the keys.
type excision struct {
	spaces       keyspaceRange
	lastSnapshot uint64
}

// HandleDamage makes the engine call handler, in a new goroutine, when a read, a compaction or the scrub first
// finds that a group is damaged. It also calls it for the groups that are damaged already. Installing a complete
// state, or dropping the group, ends the damage.
func (e *Engine) HandleDamage(handler func(group base.GroupID, cause error)) {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.handler = handler
	for _, listed := range e.listByKeyspace() {
		if cause := listed.group.GetDamage(); cause != nil {
			go handler(listed.group.id, cause)
		}
	}
}

// GetDamage returns nil unless a file of the group could not be read.
func (g *Group) GetDamage() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.damage
}

// IsReadableAgain reports whether the group's damage was a read error that does not recur. It may wait for the disk.
func (g *Group) IsReadableAgain() bool { return pebbleutil.IsReadableAgain(g.GetDamage()) }

// ClearTransientDamage ends the group's damage, and reports true, if the damage consists of read errors of which
// neither the first nor the last recurs. Any other unreadable block is found again by its next read. It may wait for the disk.
func (g *Group) ClearTransientDamage() bool {
	e := g.engine
	g.mutex.Lock()
	first, last, space, isDescriptorLost := g.damage, g.lastDamage, g.space, g.isDescriptorLost
	g.mutex.Unlock()
	if isDescriptorLost || !pebbleutil.IsReadableAgain(first) || !pebbleutil.IsReadableAgain(last) {
		return false
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	g.mutex.Lock()
	isCleared := g.space == space && errors.Is(g.lastDamage, last)
	if isCleared {
		e.flusher.blockedBytes.Add(-g.blockedBytes)
		g.damage, g.isFlushBlocked, g.blockedBytes = nil, false, 0
	}
	g.mutex.Unlock()
	// A range with several keyspaces stays, because it may also stand for other damage.
	e.damage.ranges = slices.DeleteFunc(e.damage.ranges, func(spaces keyspaceRange) bool { return isCleared && spaces == keyspaceRange{space, space} })
	return isCleared
}

// reportDamage does no I/O, so Pebble's callbacks may call it.
func (e *Engine) reportDamage(spaces keyspaceRange, cause error) {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.addRangeLocked(spaces)
	for fileSpaces, shared := range e.damage.shared {
		shared.isLocated = shared.isLocated || fileSpaces.contains(spaces.first)
	}
	for _, listed := range e.listByKeyspace() {
		g := listed.group
		g.mutex.Lock()
		isNew := spaces.contains(g.space) && g.damage == nil
		if spaces.contains(g.space) {
			g.lastDamage = cause
			if isNew || pebbleutil.IsReadError(g.damage) && !pebbleutil.IsReadError(cause) {
				g.damage = cause
			}
		}
		g.mutex.Unlock()
		if !isNew {
			continue
		}
		damagedGroupsCounter.Inc()
		e.checkpoints.noteDamage(g.id.Shard())
		slog.Error("a replica's files are damaged", "group", g.id, "error", cause.Error())
		if e.damage.handler != nil {
			go e.damage.handler(g.id, cause)
		}
	}
}

func (e *Engine) hasDamagedFile(space keyspace) bool {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	return slices.ContainsFunc(e.damage.ranges, func(spaces keyspaceRange) bool { return spaces.contains(space) })
}

func (e *Engine) hasDamageInDatabase(number databaseNumber) bool {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	return slices.ContainsFunc(e.damage.ranges, func(spaces keyspaceRange) bool { return spaces.first.getDatabase() == number })
}

// findDamagedRange returns the keyspaces that share a damaged file with space, and space itself.
func (e *Engine) findDamagedRange(space keyspace) keyspaceRange {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	result := keyspaceRange{space, space}
	for _, spaces := range e.damage.ranges {
		if spaces.contains(space) {
			result = keyspaceRange{min(result.first, spaces.first), max(result.last, spaces.last)}
		}
	}
	return result
}

// exciseDamagedFiles removes the damaged files that no group uses any more.
func (e *Engine) exciseDamagedFiles() error {
	e.damage.mutex.Lock()
	ranges := slices.Clone(e.damage.ranges)
	e.damage.mutex.Unlock()
	// A read reports its own keyspace beside those of the file. Excising only that could read the damaged block.
	slices.SortFunc(ranges, func(first, second keyspaceRange) int {
		return int(second.last-second.first) - int(first.last-first.first)
	})
	var errs []error
	for fileSpaces := range e.listSharedDamage() { // isolateSharedDamage excises these.
		ranges = slices.DeleteFunc(ranges, func(spaces keyspaceRange) bool { return fileSpaces.contains(spaces.first) })
	}
	for _, spaces := range ranges {
		errs = append(errs, e.exciseIfUnused(spaces))
	}
	return errors.Join(errs...)
}

func (e *Engine) exciseIfUnused(spaces keyspaceRange) error {
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	if spaces.containsAny(e.listByKeyspace()) {
		return nil
	}
	excisions := []excision{{spaces, e.snapshot.Load().number}}
	if earlier := e.damage.excisions.Load(); earlier != nil {
		excisions = append(excisions, slices.DeleteFunc(slices.Clone(*earlier), func(other excision) bool { return other.spaces == spaces })...)
	}
	e.damage.excisions.Store(&excisions)
	if err := e.exciseKeyspaces(spaces); err != nil {
		return err
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.ranges = slices.DeleteFunc(e.damage.ranges, func(other keyspaceRange) bool { return other == spaces })
	return nil
}

// isShortage reports whether the process only lacks file descriptors or memory.
func isShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// isTransient reports whether an operation that failed with err can succeed once a resource has been freed.
func isTransient(err error) bool { return base.IsDiskFull(err) || isShortage(err) }

func isCorruption(err error) bool {
	return errors.Is(err, base.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// markCorruption makes an error for damaged Pebble files wrap base.ErrCorrupt.
func markCorruption(err error) error {
	if isCorruption(err) && !errors.Is(err, base.ErrCorrupt) {
		return fmt.Errorf("%w: %w", base.ErrCorrupt, err)
	}
	return err
}

// checkRead returns the error, wrapping ErrUnreadable, of a read of space that has ended with err. A failed system
// call fails the engine, so that other replicas take over, unless it concerns one block or a passing shortage.
func (s *sharedSnapshot) checkRead(space keyspace, err error) error {
	e := s.engine
	if excisions := e.damage.excisions.Load(); excisions != nil {
		for _, excised := range *excisions {
			if excised.spaces.contains(space) && s.number <= excised.lastSnapshot {
				return fmt.Errorf("%w: the damaged files of a replaced or dropped group were deleted", ErrUnreadable)
			}
		}
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%w: %w", ErrUnreadable, markCorruption(err))
	switch _, isSystemError := errors.AsType[syscall.Errno](err); {
	case isCorruption(err):
		e.reportDamage(keyspaceRange{space, space}, err)
	case isSystemError && !isShortage(err):
		e.fail(err)
	}
	return err
}
