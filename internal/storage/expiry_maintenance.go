package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	// expiryCheckCount entries are checked at a time, and each is paced as expiryCheckBytes.
	expiryCheckCount = 512
	expiryCheckBytes = 128
	// scanStepBytes is read from one view, so that building an index pins no old data.
	scanStepBytes = 512 << 10
	// minRebuiltIndexBytes is the size below which the stale entries of an index are left until they are due.
	minRebuiltIndexBytes = 1 << 20
)

// checkExpiryIndexes finds the stale entries of groups for which nothing calls ListDueKeys, such as followers.
// A wrong clock is harmless, because an entry is judged by its record, and counts towards a limit only once it is due.
func (e *Engine) checkExpiryIndexes() (err error) {
	for _, listed := range e.listByKeyspace() {
		g, clockMillis := listed.group, fault.Now().UnixMilli()
		g.mutex.Lock()
		hasWork := g.damage == nil && (g.expiry.hasDueEntries || min(g.expiry.nextStoredMillis, g.expiry.rewindMillis) <= clockMillis)
		g.mutex.Unlock()
		for hasWork {
			g.expiry.mutex.Lock()
			_, takenCount, takenBytes, checkErr := g.checkDueEntries(clockMillis, expiryCheckCount)
			// While many records await their deletion, each call would check them all again.
			hasWork = checkErr == nil && (takenCount >= expiryCheckCount/2 || takenBytes >= maxDueBytes/2)
			g.expiry.mutex.Unlock()
			if !errors.Is(checkErr, ErrNoGroup) {
				err = cmp.Or(err, checkErr)
			}
			hasWork = hasWork && e.options.Pacer.WaitForBytes(e.lifetime, pace.PriorityMaintenance, takenCount*expiryCheckBytes+takenBytes) == nil
		}
	}
	return err
}

// buildExpiryIndexes builds the indexes that are incomplete. It also rebuilds those that consist mostly of stale
// entries, which happens when records with a distant expiry time are overwritten or deleted.
func (e *Engine) buildExpiryIndexes() (err error) {
	for _, listed := range e.listByKeyspace() {
		if buildErr := listed.buildExpiryIndexIfNeeded(); buildErr != nil && !errors.Is(buildErr, ErrNoGroup) {
			err = fmt.Errorf("build the expiry index of %v: %w", listed.group.id, buildErr)
		}
	}
	return err
}

func (l listedGroup) buildExpiryIndexIfNeeded() error {
	g, e := l.group, l.group.engine
	g.mutex.Lock()
	isIncomplete, isDamaged := g.descriptor.isExpiryIndexIncomplete, g.damage != nil
	g.mutex.Unlock()
	totalBytes := e.sizes.Load().byKeyspace[l.space].byteCount
	if isDamaged || !isIncomplete && (totalBytes < minRebuiltIndexBytes || totalBytes == g.indexSizes.checkedTotalBytes) {
		return nil
	}
	if !isIncomplete {
		indexBytes, err := l.measureExpiryIndex()
		if err != nil || indexBytes < max(totalBytes/2, 3*g.indexSizes.builtBytes, minRebuiltIndexBytes) {
			g.indexSizes.checkedTotalBytes = totalBytes
			return err
		}
		if err := l.clearExpiryIndex(); err != nil {
			return err
		}
	}
	return l.buildExpiryIndex()
}

func (l listedGroup) measureExpiryIndex() (int64, error) {
	var byteCount uint64
	err := l.group.engine.useDatabase(l.space, func(d *database) (err error) {
		byteCount, err = d.EstimateDiskUsage(l.space.encodeBounds(sectionExpiry, nil, nil))
		return err
	})
	return int64(byteCount), err
}

// clearExpiryIndex durably marks the index as incomplete, and then deletes it.
func (l listedGroup) clearExpiryIndex() error {
	g, e := l.group, l.group.engine
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	if g.space != l.space {
		return ErrNoGroup
	}
	g.setExpiryIndexIncomplete(true)
	if err := e.flushGroups([]listedGroup{l}); err != nil {
		return err
	}
	files := &stagedFiles{engine: e, fileBytes: maxFileBytes}
	defer files.discard()
	if err := cmp.Or(g.GetDamage(), files.deleteRange(l.space.encodeBounds(sectionExpiry, nil, nil))); err != nil {
		return err
	}
	return e.ingest(l.space, []*stagedFiles{files}, nil, e.refreshSnapshot)
}

func (g *Group) setExpiryIndexIncomplete(isIncomplete bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.descriptor.isExpiryIndexIncomplete, g.isDirty = isIncomplete, true
	g.expiry.rewindLocked(0)
}

// buildExpiryIndex adds an entry for each record. Flushes add those of the records that change meanwhile.
func (l listedGroup) buildExpiryIndex() error {
	g, e := l.group, l.group.engine
	sorter := expirySorter{engine: e, space: l.space}
	defer sorter.discard()
	for lower := []byte{}; lower != nil; {
		var byteCount int
		var addErr error
		err := g.View(func(reader Reader) error {
			start := lower
			lower = nil
			return reader.Scan(start, nil, func(key, value []byte) bool {
				if byteCount >= scanStepBytes {
					lower = bytes.Clone(key)
					return false
				}
				byteCount += len(key) + len(value)
				addErr = sorter.addRecord(g.id, key, value)
				return addErr == nil
			})
		})
		if err := cmp.Or(err, addErr, e.options.Pacer.WaitForBytes(e.lifetime, pace.PriorityBulk, byteCount)); err != nil {
			return err
		}
	}
	if err := sorter.finish(); err != nil {
		return err
	}
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	if g.space != l.space {
		return ErrNoGroup
	}
	return e.ingest(l.space, sorter.runs, nil, func() {
		e.refreshSnapshot()
		g.setExpiryIndexIncomplete(false)
		g.indexSizes.builtBytes = 0
		for _, run := range sorter.runs {
			g.indexSizes.builtBytes += run.finishedBytes
		}
	})
}
