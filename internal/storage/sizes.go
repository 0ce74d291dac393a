package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// partBytes is the size of the parts into which keyspaceSize.partEnds divides the bottom level.
const partBytes = 8 * maxFileBytes

// keyspaceSize describes the sstables of one keyspace.
type keyspaceSize struct {
	byteCount, bottomLevelBytes int64
	// bottomEvidenceBytes is the part of bottomLevelBytes in files with only evidence. hasEvidenceFile covers all levels.
	bottomEvidenceBytes int64
	hasEvidenceFile     bool
	// partEnds has the last key of each part but the last. No flushed file spans two parts, because its compaction
	// could then rewrite the whole group at once, for which a nearly full disk has no room.
	partEnds [][]byte
	// entryCount includes tombstoneCount.
	entryCount, tombstoneCount int64
	// sortedRunCount is the number of files that a scan has open: those of level 0, and one of each other level.
	sortedRunCount                       int64
	lastLevel                            int
	rawValueBytes, largestMeanValueBytes int64
	// hasLongKeys is set if pebbleutil.HasLongKeys is true for a file.
	hasLongKeys bool
}

// storedSizes is an immutable summary of the sstables.
type storedSizes struct {
	byKeyspace map[keyspace]keyspaceSize
	totalBytes int64
	// hasLongKeys is set if it is for any keyspace.
	hasLongKeys bool
}

func (n databaseNumber) getKeyspaces(file *pebble.SSTableInfo) keyspaceRange {
	return keyspaceRange{n.decodeKeyspace(file.Smallest.UserKey), n.decodeKeyspace(file.Largest.UserKey)}
}

// refreshSizes summarizes the sstables if they have changed. It does no I/O. The keyspaces that share a file
// get equal parts of it.
func (e *Engine) refreshSizes() error {
	e.sizesMutex.Lock()
	defer e.sizesMutex.Unlock()
	if e.areSizesCurrent.Swap(true) {
		return nil
	}
	sizes := &storedSizes{byKeyspace: map[keyspace]keyspaceSize{}}
	for d := range e.yieldDatabases {
		if err := d.addSizes(sizes, e.sizes.Load()); err != nil {
			return err
		}
	}
	e.sizes.Store(sizes)
	storedBytesGauge.Set(float64(sizes.totalBytes))
	return nil
}

// addSizes adds the sstables of the database to sizes. previous may be nil.
func (d *database) addSizes(sizes, previous *storedSizes) error {
	levels, err := d.SSTables()
	if err != nil {
		return err
	}
	for level, files := range levels {
		for _, file := range files {
			sizes.totalBytes += int64(file.Size)
			if file.TableStats.NumEntries == 0 {
				d.engine.areSizesCurrent.Store(false) // Pebble is still loading the statistics.
			}
			spaces := d.number.getKeyspaces(&file)
			shareCount := int64(spaces.last-spaces.first) + 1
			hasLongKeys := pebbleutil.HasLongKeys(file.TableStats.RawKeySize, file.TableStats.NumEntries)
			isEvidence := isEvidenceRange(file.Smallest.UserKey, file.Largest.UserKey)
			for space := spaces.first; space <= spaces.last; space++ {
				size := sizes.byKeyspace[space]
				size.byteCount += int64(file.Size) / shareCount
				size.hasEvidenceFile = size.hasEvidenceFile || isEvidence
				if level == len(levels)-1 && isEvidence {
					size.bottomEvidenceBytes += int64(file.Size)
				}
				if level == len(levels)-1 {
					size.bottomLevelBytes += int64(file.Size) / shareCount
					if size.bottomLevelBytes/partBytes > int64(len(size.partEnds)) && bytes.HasPrefix(file.Largest.UserKey, space.encodeKey(sectionRecords, nil)) {
						size.partEnds = append(size.partEnds, file.Largest.UserKey)
					}
				}
				size.entryCount += int64(file.TableStats.NumEntries) / shareCount
				size.tombstoneCount += int64(file.TableStats.NumDeletions) / shareCount
				size.rawValueBytes += int64(file.TableStats.RawValueSize) / shareCount
				size.largestMeanValueBytes = max(size.largestMeanValueBytes, int64(file.TableStats.RawValueSize/max(file.TableStats.NumEntries, 1)))
				size.hasLongKeys = size.hasLongKeys || hasLongKeys || file.TableStats.NumEntries == 0 && previous != nil && previous.byKeyspace[space].hasLongKeys
				sizes.hasLongKeys = sizes.hasLongKeys || size.hasLongKeys
				if level == 0 || level > size.lastLevel {
					size.sortedRunCount, size.lastLevel = size.sortedRunCount+1, level
				}
				sizes.byKeyspace[space] = size
			}
		}
	}
	return nil
}

// EstimateGroupBytes returns the size of the sstables and memtables of the group id, or 0 if it does not exist.
// It does no I/O, and its answer may be a second old.
func (e *Engine) EstimateGroupBytes(id base.GroupID) int64 {
	group := e.findGroup(id)
	if group == nil {
		return 0
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return e.sizes.Load().byKeyspace[group.space].byteCount + group.active.getByteCount() + group.frozen.getByteCount()
}
