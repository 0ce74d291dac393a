package storage

import (
	"math"
	"slices"
	"sync"
)

// droppedKeyspaces has the deleted keyspaces that an earlier snapshot still reads. A compaction rewrites all their keys and
// frees nothing, but Pebble prefers it, because of the tombstone. So its compactions wait while those keys exceed the
// usable disk space. Those of level 0 continue.
type droppedKeyspaces struct {
	mutex sync.Mutex
	// snapshotNumbers has the number of each open sharedSnapshot.
	snapshotNumbers map[uint64]bool
	drops           []keyspaceDrop
}

// keyspaceDrop is the deletion of spaces, which the snapshots up to lastSnapshot do not include.
type keyspaceDrop struct {
	spaces       []keyspace
	byteCount    int64
	lastSnapshot uint64
	// suspended is nil, or the database whose compactions wait. The drop has a reference to it.
	suspended *database
}

func (k *droppedKeyspaces) addSnapshot(number uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.snapshotNumbers == nil {
		k.snapshotNumbers = map[uint64]bool{}
	}
	k.snapshotNumbers[number] = true
}

// removeSnapshot ends the drops that all other open snapshots include.
func (k *droppedKeyspaces) removeSnapshot(number uint64) {
	var ended []keyspaceDrop
	k.mutex.Lock()
	delete(k.snapshotNumbers, number)
	oldest := uint64(math.MaxUint64)
	for open := range k.snapshotNumbers {
		oldest = min(oldest, open)
	}
	for len(k.drops) > 0 && k.drops[0].lastSnapshot < oldest {
		ended, k.drops = append(ended, k.drops[0]), k.drops[1:]
	}
	k.mutex.Unlock()
	for _, drop := range ended {
		drop.resumeCompactions()
	}
}

func (k keyspaceDrop) resumeCompactions() {
	if k.suspended != nil {
		k.suspended.changeSuspensionCount(-1)
		k.suspended.release()
	}
}

// cancelUnpublishedDrop ends the last drop if no snapshot has followed it, because its ingestion has failed.
func (k *droppedKeyspaces) cancelUnpublishedDrop(e *Engine) {
	var cancelled keyspaceDrop
	k.mutex.Lock()
	if last := len(k.drops) - 1; last >= 0 && k.drops[last].lastSnapshot == e.snapshot.Load().number {
		cancelled, k.drops = k.drops[last], k.drops[:last]
	}
	k.mutex.Unlock()
	cancelled.resumeCompactions()
}

// addDrop precedes the deletion of spaces from d. The caller holds ingestMutex until it has called cancelUnpublishedDrop.
func (k *droppedKeyspaces) addDrop(d *database, spaces []keyspace) {
	e := d.engine
	_ = e.refreshSizes() // The earlier sizes then serve.
	drop, disk := keyspaceDrop{spaces: spaces, lastSnapshot: e.snapshot.Load().number}, e.MeasureDiskSpace()
	for _, space := range spaces {
		drop.byteCount += e.sizes.Load().byKeyspace[space].byteCount
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	totalBytes := drop.byteCount
	for _, earlier := range k.drops {
		totalBytes += earlier.byteCount
	}
	if disk.TotalBytes > 0 && totalBytes > disk.GetUsableBytes(UseStaging) {
		d.references.Acquire()
		d.changeSuspensionCount(1)
		drop.suspended = d
	}
	k.drops = append(k.drops, drop)
}

func (k *droppedKeyspaces) hasKeyspace(space keyspace) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.ContainsFunc(k.drops, func(drop keyspaceDrop) bool { return slices.Contains(drop.spaces, space) })
}
