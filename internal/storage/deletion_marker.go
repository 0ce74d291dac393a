package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A deletion marker is an empty file beside the labels. It shows that no group needs the damaged files of a keyspace.
// The absence of a label does not, because a crash can lose one. Errors are ignored: without its marker, a damaged
// keyspace fails Open.
const deletionMarkerFormat = "removed-%d"

func (e *Engine) getDeletionMarkerPath(space keyspace) string {
	return e.options.FileSystem.PathJoin(e.directory, labelDirectory, fmt.Sprintf(deletionMarkerFormat, space))
}

// createDeletionMarker follows the durable deletion of space. It ignores the keyspace 0.
func (e *Engine) createDeletionMarker(space keyspace) {
	if space == 0 {
		return
	}
	if file, err := e.options.FileSystem.Create(e.getDeletionMarkerPath(space), vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
}

func (e *Engine) hasDeletionMarker(space keyspace) bool {
	_, err := e.options.FileSystem.Stat(e.getDeletionMarkerPath(space))
	return err == nil
}

// removeObsoleteDeletionMarkers runs in Open, after which the number of a keyspace without sstables can be reused.
// A release that ignores markers may have reused one already.
func (e *Engine) removeObsoleteDeletionMarkers() {
	isUsed := map[keyspace]bool{}
	for _, listed := range e.listByKeyspace() {
		isUsed[listed.space] = true
	}
	hasRemoved := false
	names, _ := e.options.FileSystem.List(e.options.FileSystem.PathJoin(e.directory, labelDirectory))
	for _, name := range names {
		var space keyspace
		if _, err := fmt.Sscanf(name, deletionMarkerFormat, &space); err != nil {
			continue
		}
		if _, hasFiles := e.sizes.Load().byKeyspace[space]; !hasFiles || isUsed[space] {
			hasRemoved = e.options.FileSystem.Remove(e.getDeletionMarkerPath(space)) == nil || hasRemoved
		}
	}
	if hasRemoved {
		e.syncKeyspaceLabels()
	}
}
