package storage

import (
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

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
	return e.ingest(append(l.listOutputs(), files), []changeRun{run}, func() {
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

// replaceGroup atomically and durably deletes the keyspace of the group id, if there is one, and
// adds the files of loader, unless it is nil.
func (e *Engine) replaceGroup(id base.GroupID, loader *Loader) error {
	next, space := descriptor{group: id}, keyspace(0)
	var runs []changeRun
	deletion, addition := &stagedFiles{engine: e, fileBytes: maxFileBytes}, &stagedFiles{engine: e, fileBytes: maxFileBytes}
	defer deletion.discard()
	defer addition.discard()
	outputs := []*stagedFiles{deletion, addition}
	if loader != nil {
		space, next.applied, next.changeLogStart = loader.space, loader.applied, loader.applied.Index
		if loader.changePart != nil {
			defer loader.changePart.files.discard() // They are only linked, not ingested.
			runs, next.changeLogStart = appendRun(nil, loader.describeRun(loader.changePart)), min(loader.afterIndex, loader.applied.Index)
		}
		outputs = append(outputs, loader.listOutputs()...)
		if err := addition.set(space.encodeKey(sectionDescriptor, nil), next.encode(runs)); err != nil {
			return err
		}
		if err := addition.finishFile(); err != nil {
			return err
		}
	}

	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	if e.snapshot.Load() == nil {
		return ErrClosed
	}
	group := e.findGroup(id)
	if group == nil && loader == nil {
		return nil
	}
	// Only holders of ingestMutex change space and isStored.
	var previousSpace keyspace
	if group != nil && group.isStored {
		previousSpace = group.space
		if err := deletion.deleteRange(keyspaceRange{previousSpace, previousSpace}.encodeBounds()); err != nil {
			return err
		}
	}
	return e.ingest(outputs, runs, func() {
		e.switchKeyspace(space, next, runs)
		e.removeKeyspaceLabel(previousSpace, id)
		e.createKeyspaceLabel(space, id)
	})
}

// switchKeyspace publishes the ingestion that has moved a group to space, or dropped it if space is 0.
func (e *Engine) switchKeyspace(space keyspace, stored descriptor, runs []changeRun) {
	snapshot := e.newSnapshot()
	e.mutex.Lock()
	group := e.openGroupLocked(stored.group)
	if space == 0 {
		delete(e.groups, stored.group)
		e.groupCount.Add(-1)
	}
	// A view must get the old keyspace with the old snapshot, or the new with the new.
	group.mutex.Lock()
	snapshot = e.publishSnapshot(snapshot)
	group.resetLocked(space, stored, runs)
	group.isDropped, group.damage, group.isFlushBlocked, group.isDescriptorLost = space == 0, nil, false, false
	group.mutex.Unlock()
	e.mutex.Unlock()
	snapshot.release()
}
