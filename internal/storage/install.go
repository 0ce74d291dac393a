package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// installTimeout bounds the wait of an installation for disk space or file descriptors. Its own files may be what fills the disk.
const installTimeout = 10 * time.Second

// IsRecoverable reports whether Loader.Install, having returned err, has changed nothing and left the engine usable.
func IsRecoverable(err error) bool { return isTransient(err) || isCorruption(err) }

// retryInstallation repeats install after transient errors.
func (e *Engine) retryInstallation(install func() error) error {
	for deadline := time.Now().Add(installTimeout); ; {
		err := install()
		if time.Now().After(deadline) || !e.prepareMetadataRetry(err) {
			return err
		}
	}
}

// listOutputs returns the files to ingest.
func (l *Loader) listOutputs() []*stagedFiles {
	outputs := slices.Clone(l.parts[0].expiries.runs)
	for _, part := range l.parts {
		outputs = append(outputs, &part.files)
	}
	return outputs
}

// describeRun returns the run that consists of the files of parts.
func (l *Loader) describeRun(parts ...*LoaderPart) changeRun {
	run := changeRun{lastIndex: l.applied.Index}
	for _, part := range parts {
		run.fileNumbers = append(run.fileNumbers, part.files.numbers...)
		run.byteCount += part.files.finishedBytes
	}
	return run
}

// installChanges atomically and durably adds the loader's files to the keyspace of its target.
func (l *Loader) installChanges() error {
	e, g := l.engine, l.target
	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	switch index := g.GetApplied().Index; {
	case g.space != l.space:
		return ErrNoGroup
	case index < l.afterIndex || index > l.applied.Index:
		return fmt.Errorf("the changes from index %d to %d do not apply to the state at index %d", l.afterIndex, l.applied.Index, index)
	}
	if err := e.flushGroups([]listedGroup{{group: g, space: l.space}}); err != nil {
		return err
	}
	g.mutex.Lock()
	next, runs, damage := g.descriptor, g.runs.getRuns(), g.damage
	g.mutex.Unlock()
	if damage != nil {
		return damage
	}
	next.applied = l.applied
	run, files := l.describeRun(l.parts...), &stagedFiles{engine: e, fileBytes: maxFileBytes}
	defer files.discard()
	if err := files.set(l.space.encodeKey(sectionDescriptor, nil), next.encode(appendRun(runs, run))); err != nil {
		return err
	}
	return e.ingest(l.space, append(l.listOutputs(), files), []changeRun{run}, func() {
		snapshot := e.newSnapshot()
		// A view must get the old descriptor with the old snapshot, or the new with the new.
		g.mutex.Lock()
		snapshot = e.publishSnapshot(snapshot)
		next.changeLogStart = g.descriptor.changeLogStart
		g.resetLocked(l.space, next, appendRun(g.runs.getRuns(), run))
		g.mutex.Unlock()
		snapshot.release()
	})
}

// replacement is one call of replaceGroup. space is 0 if it drops the group.
type replacement struct {
	space   keyspace
	next    descriptor
	runs    []changeRun
	outputs []*stagedFiles
	// ingestMutex guards the result.
	isDone bool
	err    error
}

// replacementQueue holds the replacements that wait for ingestMutex.
type replacementQueue struct {
	mutex   sync.Mutex
	waiting []*replacement
}

// replaceGroup atomically and durably deletes the keyspace of the group id, if there is one, and
// adds the files of loader, unless it is nil.
func (e *Engine) replaceGroup(id base.GroupID, loader *Loader) error {
	own := &replacement{next: descriptor{group: id}}
	if loader != nil {
		addition := &stagedFiles{engine: e, fileBytes: maxFileBytes}
		defer addition.discard()
		own.space, own.next.applied, own.next.changeLogStart = loader.space, loader.applied, loader.applied.Index
		if loader.changePart != nil {
			own.runs, own.next.changeLogStart = appendRun(nil, loader.describeRun(loader.changePart)), min(loader.afterIndex, loader.applied.Index)
		}
		own.outputs = append(loader.listOutputs(), addition)
		if err := addition.set(own.space.encodeKey(sectionDescriptor, nil), own.next.encode(own.runs)); err != nil {
			return err
		}
		if err := addition.finishFile(); err != nil {
			return err
		}
	}
	e.replacements.mutex.Lock()
	e.replacements.waiting = append(e.replacements.waiting, own)
	e.replacements.mutex.Unlock()

	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	if !own.isDone {
		batch := e.takeReplacements(own)
		err := e.ingestReplacements(batch)
		if isCorruption(err) {
			err = e.ingestReplacements(batch) // The first attempt may have found the damaged file.
		}
		for _, finished := range batch {
			finished.isDone, finished.err = true, err
		}
	}
	if own.err == nil && loader != nil && loader.changePart != nil {
		e.InitializeChangeFloor(id, own.next.changeLogStart)
	}
	return own.err
}

// findStoredKeyspace returns 0 if Pebble has no keys of the group id. The caller holds ingestMutex.
func (e *Engine) findStoredKeyspace(id base.GroupID) keyspace {
	// Only holders of ingestMutex change space and isStored.
	if group := e.findGroup(id); group != nil && group.isStored {
		return group.space
	}
	return 0
}

// takeReplacements dequeues first, and the replacements that can share its ingestion: additions that delete nothing,
// so that a view of their groups is right with either snapshot, or else drops of undamaged groups.
func (e *Engine) takeReplacements(first *replacement) []*replacement {
	batch, isTaken := []*replacement{first}, map[base.GroupID]bool{first.next.group: true}
	isPlainDrop := func(r *replacement) bool {
		return r.space == 0 && !e.hasDamagedFile(e.findStoredKeyspace(r.next.group))
	}
	d, takesDrops := e.selectDatabase(first.next.group.Generation()), isPlainDrop(first)
	e.replacements.mutex.Lock()
	defer e.replacements.mutex.Unlock()
	e.replacements.waiting = slices.DeleteFunc(e.replacements.waiting, func(other *replacement) bool {
		id := other.next.group
		canShare := other.space != 0 && e.findStoredKeyspace(id) == 0
		if takesDrops {
			canShare = isPlainDrop(other)
		}
		if !canShare || isTaken[id] || e.selectDatabase(id.Generation()) != d {
			return other == first
		}
		batch, isTaken[id] = append(batch, other), true
		return true
	})
	return batch
}

// ingestReplacements carries out the result of takeReplacements.
func (e *Engine) ingestReplacements(batch []*replacement) error {
	first := batch[0]
	if e.snapshot.Load() == nil {
		return ErrClosed
	}
	if len(batch) == 1 && first.space == 0 && e.findGroup(first.next.group) == nil {
		return nil
	}
	d := e.selectDatabase(first.next.group.Generation())
	deletion := &stagedFiles{engine: e, database: d.number, fileBytes: maxFileBytes}
	defer deletion.discard()
	var runs []changeRun
	outputs, previousGroups := []*stagedFiles{deletion}, map[keyspace]base.GroupID{}
	for _, added := range batch {
		outputs, runs = append(outputs, added.outputs...), append(runs, added.runs...)
		if added.space != 0 { // The generation may have lost its database since NewLoader.
			added.space = d.number.getKeyspace(added.space.getPrefix())
		}
		if space := e.findStoredKeyspace(added.next.group); space != 0 {
			previousGroups[space] = added.next.group
		}
	}
	for _, spaces := range joinAdjacentKeyspaces(slices.Sorted(maps.Keys(previousGroups))) {
		if err := e.stageKeyspaceDeletion(deletion, spaces, batch); err != nil {
			return err
		}
	}
	if len(previousGroups) > 0 {
		e.dropped.addDrop(d, slices.Collect(maps.Keys(previousGroups)))
		defer e.dropped.cancelUnpublishedDrop(e)
	}
	return e.ingest(d.number.getKeyspace(0), outputs, runs, func() {
		// A dropped group must not be read with the new snapshot, nor an added one with the old.
		for _, dropped := range batch[1:] {
			if dropped.space == 0 {
				e.switchKeyspace(dropped, nil)
			}
		}
		e.switchKeyspace(first, e.newSnapshot())
		for space, id := range previousGroups {
			e.createEmptyFile(d.getDeletionMarkerPath(space))
			d.removeKeyspaceLabel(space, id)
			e.queueExcision(space)
		}
		for _, added := range batch {
			if added != first && added.space != 0 {
				e.switchKeyspace(added, nil)
			}
			d.createKeyspaceLabel(added.space, added.next.group)
		}
		d.syncKeyspaceLabels()
		if d != e.root && e.removeEmptyDatabases() {
			e.refreshSnapshot()
		}
	})
}

// joinAdjacentKeyspaces returns the ranges that consist of the sorted spaces.
func joinAdjacentKeyspaces(spaces []keyspace) (ranges []keyspaceRange) {
	for _, space := range spaces {
		if last := len(ranges) - 1; last >= 0 && ranges[last].last+1 == space {
			ranges[last].last = space
		} else {
			ranges = append(ranges, keyspaceRange{space, space})
		}
	}
	return ranges
}

// stageKeyspaceDeletion stages the deletion of spaces, for an ingestion together with batch. Pebble reads an existing
// file if an ingested one lies strictly inside it. So the staged file extends to the end of the damaged files that
// a single keyspace shares, with a second range that no key can have.
func (e *Engine) stageKeyspaceDeletion(deletion *stagedFiles, spaces keyspaceRange, batch []*replacement) error {
	last, hasSeveralDrops := e.findDamagedRange(spaces.last).last, len(batch) > 1 && batch[1].space == 0
	if err := deletion.deleteRange(spaces.encodeBounds()); err != nil || last == spaces.last || hasSeveralDrops {
		return err
	}
	for _, added := range batch {
		if (keyspaceRange{spaces.first, last}).contains(added.space) {
			return fmt.Errorf("the new keyspace %d lies inside a damaged file: %w", added.space, base.ErrCorrupt)
		}
	}
	deletion.boundary = last + 1
	return deletion.deleteRange(last.encodeBounds(sectionExpiry, binary.BigEndian.AppendUint64(nil, math.MaxUint64), nil))
}

// switchKeyspace publishes an ingested replacement together with snapshot, which is nil if the current one includes it.
func (e *Engine) switchKeyspace(ingested *replacement, snapshot *sharedSnapshot) {
	e.mutex.Lock()
	group := e.openGroupLocked(ingested.next.group)
	if ingested.space == 0 {
		delete(e.groups, ingested.next.group)
		e.groupCount.Add(-1)
	}
	// A view must get the old keyspace with the old snapshot, or the new with the new.
	group.mutex.Lock()
	if snapshot != nil {
		snapshot = e.publishSnapshot(snapshot)
	}
	group.resetLocked(ingested.space, ingested.next, ingested.runs)
	group.isDropped, group.damage, group.isFlushBlocked, group.isDescriptorLost = ingested.space == 0, nil, false, false
	group.mutex.Unlock()
	e.mutex.Unlock()
	snapshot.release()
}
