package repository

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// minMergedTableCount is the lowest number of tables that are worth merging.
const minMergedTableCount = 8

// tableMerge replaces consecutive tables of a manifest with one, in the background. The other fields
// are valid once done is closed.
type tableMerge struct {
	inputs []TableReference
	cancel context.CancelFunc
	done   chan struct{}
	output TableReference
	err    error
}

// selectMergeInputs returns the earliest run of at least minMergedTableCount tables whose first is no
// larger than the others together, or nil. Sizes therefore fall geometrically, and an entry is
// rewritten a logarithmic number of times. Appending tables does not change the result, so the
// successor of a coordinator repeats the same merge and leaves no unreferenced table behind.
func selectMergeInputs(tables []TableReference) (inputs []TableReference) {
	for end := minMergedTableCount; end <= len(tables) && inputs == nil; end++ {
		var newerBytes int64
		for start := end - 1; start >= 0; start-- {
			if end-start >= minMergedTableCount && tables[start].Size <= newerBytes {
				inputs = tables[start:end]
			}
			newerBytes += tables[start].Size
		}
	}
	return inputs
}

// getMergeOutputKey returns the name of the table that merges inputs. It is zero for no inputs.
func getMergeOutputKey(inputs []TableReference, variant int) objectKey {
	if inputs == nil {
		return objectKey{}
	}
	return objectKey{inputs[len(inputs)-1].ID, fmt.Sprintf("%s-%d-%d", ShardTableName, getAttemptNumber(inputs[0].ID), variant)}
}

// getPendingMergeKey returns the name of the table that a cut after m may adopt, or zero.
func (m Manifest) getPendingMergeKey() objectKey {
	return getMergeOutputKey(selectMergeInputs(m.Tables), 0)
}

// GetPendingTablePath returns the path, below the data directory, of the merged shard table that a cut
// after m may adopt, or "".
func (m Manifest) GetPendingTablePath() string {
	key := m.getPendingMergeKey()
	return path.Join(key.snapshotID, key.name)
}

// startTableMerge returns nil if manifest has no tables to merge.
func (r *Repository) startTableMerge(manifest Manifest) *tableMerge {
	inputs := selectMergeInputs(manifest.Tables)
	if inputs == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(RequireCluster(context.Background(), getClusterID(manifest.ID)))
	merge := &tableMerge{inputs: inputs, cancel: cancel, done: make(chan struct{}), err: driver.ErrExists}
	go func() {
		defer close(merge.done)
		defer cancel()
		// A name is taken by other bytes if they are damaged, or if another release compressed them.
		for variant := 0; errors.Is(merge.err, driver.ErrExists); variant++ {
			key := getMergeOutputKey(inputs, variant)
			// A coordinator that was killed during this merge has left its file. A failure only keeps that file.
			_ = NewCollector(r).deleteTemporaryFiles(ctx, 0, dataPrefix+path.Join(key.snapshotID, key.name))
			merge.output, merge.err = r.writeTable(ctx, key.snapshotID, key.name, func(add func(Shard) error) error {
				return r.visitEntries(ctx, inputs, 1, base.ShardID(manifest.ShardCount), add)
			})
		}
	}()
	return merge
}

func (m *tableMerge) isDone() bool {
	select {
	case <-m.done:
		return true
	default:
		return false
	}
}

// findInputs returns the position of the inputs in tables, or -1.
func (m *tableMerge) findInputs(tables []TableReference) int {
	start := slices.Index(tables, m.inputs[0])
	if end := start + len(m.inputs); start < 0 || end > len(tables) || !slices.Equal(tables[start:end], m.inputs) {
		return -1
	}
	return start
}
