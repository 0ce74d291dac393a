package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A deletion marker is an empty file beside the labels. It shows that no group needs the damaged files of a keyspace.
// The absence of a label does not, because a crash can lose one. It exists from the durable deletion of the keyspace
// until its excision. Errors are ignored: without its marker, a damaged keyspace fails Open.
const deletionMarkerFormat = "removed-%d"

func (d *database) getDeletionMarkerPath(space keyspace) string {
	return d.engine.options.FileSystem.PathJoin(d.getLabelsPath(), fmt.Sprintf(deletionMarkerFormat, space.getPrefix()))
}

func (d *database) hasDeletionMarker(space keyspace) bool {
	_, err := d.engine.options.FileSystem.Stat(d.getDeletionMarkerPath(space))
	return err == nil
}

// queueExcision is called by Open, or by a holder of ingestMutex.
func (e *Engine) queueExcision(space keyspace) {
	e.deletedSpaces = append(e.deletedSpaces, space)
	e.hasDeletedSpaces.Store(true)
}

// loadDeletionMarkers runs in Open, after which the number of a keyspace without sstables can be reused.
// A release that ignores markers may have reused one already.
func (d *database) loadDeletionMarkers() {
	e, hasRemoved := d.engine, false
	groups := e.listByKeyspace()
	names, _ := e.options.FileSystem.List(d.getLabelsPath())
	for _, name := range names {
		var prefix uint32
		if _, err := fmt.Sscanf(name, deletionMarkerFormat, &prefix); err != nil {
			continue
		}
		space := d.number.getKeyspace(prefix)
		if _, hasFiles := e.sizes.Load().byKeyspace[space]; hasFiles && !(keyspaceRange{space, space}).containsAny(groups) {
			e.queueExcision(space)
		} else {
			hasRemoved = e.options.FileSystem.Remove(d.getDeletionMarkerPath(space)) == nil || hasRemoved
		}
	}
	if hasRemoved {
		d.syncKeyspaceLabels()
	}
}

// exciseDeletedKeyspaces removes the remaining files and the markers of the deleted keyspaces. It waits until no view
// has an earlier snapshot, from which Pebble would remove the keys too.
func (e *Engine) exciseDeletedKeyspaces() error {
	if !e.hasDeletedSpaces.Load() {
		return nil
	}
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	if e.snapshotCount.Load() > 1 {
		return nil
	}
	slices.Sort(e.deletedSpaces)
	var ranges []keyspaceRange
	groups := e.listByKeyspace()
	for _, space := range e.deletedSpaces {
		switch last := len(ranges) - 1; {
		case e.hasDamagedFile(space): // exciseDamagedFiles comes first.
		case last >= 0 && ranges[last].last.getDatabase() == space.getDatabase() && !(keyspaceRange{ranges[last].last, space}).containsAny(groups):
			ranges[last].last = space
		default:
			ranges = append(ranges, keyspaceRange{space, space})
		}
	}
	for _, spaces := range ranges {
		if err := e.exciseKeyspaces(spaces); err != nil {
			return err
		}
	}
	return nil
}

// exciseKeyspaces removes the files and the deletion markers of spaces. The caller holds ingestMutex.
func (e *Engine) exciseKeyspaces(spaces keyspaceRange) error {
	err := e.useDatabase(spaces.first, func(d *database) error {
		if err := d.exciseKeyspaces(spaces); err != nil {
			return err
		}
		e.refreshSnapshot()
		for _, space := range e.deletedSpaces {
			if spaces.contains(space) {
				_ = e.options.FileSystem.Remove(d.getDeletionMarkerPath(space))
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrNoGroup) {
		return err
	}
	e.deletedSpaces = slices.DeleteFunc(e.deletedSpaces, spaces.contains)
	e.hasDeletedSpaces.Store(len(e.deletedSpaces) > 0)
	return nil
}

func (d *database) exciseKeyspaces(spaces keyspaceRange) error {
	lower, upper := spaces.encodeBounds()
	if err := d.Excise(context.Background(), pebble.KeyRange{Start: lower, End: upper}); err != nil {
		return fmt.Errorf("excise keyspaces %d to %d of %s: %w", spaces.first.getPrefix(), spaces.last.getPrefix(), d.directory, err)
	}
	return nil
}
