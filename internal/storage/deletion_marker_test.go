package storage

import (
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestDamagedFileOfADroppedGroupIsDeleted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	engine.root.changeSuspensionCount(1)
	requireNoError(t, errors.Join(installRecord(engine, 1), installRecord(engine, 2)))
	space := mustOpenGroup(t, engine, 2).space
	engine.stop() // Maintenance would excise the keyspace.
	engine.background.Wait()
	requireNoError(t, errors.Join(engine.DropGroup(2), engine.Close()))
	damagedPath, markerPath := slices.Max(listFiles(directory, "*.sst")), engine.root.getDeletionMarkerPath(space)
	info, err := os.Stat(damagedPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(damagedPath, make([]byte, info.Size()), 0o600))

	requireNoError(t, os.Rename(markerPath, directory+".marker"))
	if _, err := Open(directory, Options{}); !errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("error without a label or a marker = %v, expected ErrCorrupt", err)
	}
	requireNoError(t, os.Rename(directory+".marker", markerPath))

	engine = mustOpenEngine(t, directory, Options{})
	testkit.WaitUntil(t, "the damaged file is deleted", func() bool { _, err := os.Stat(damagedPath); return err != nil })
	requireNoError(t, engine.Close())
	engine = mustOpenEngine(t, directory, Options{})
	if ids, _ := engine.ListGroups(); !slices.Equal(ids, []base.GroupID{1}) || engine.root.hasDeletionMarker(space) {
		t.Errorf("groups = %v and has marker = %t, expected group 1 and no marker", ids, engine.root.hasDeletionMarker(space))
	}
	requireRecordCount(t, mustOpenGroup(t, engine, 1), 1)
}

func TestDroppedGroupsLeaveNoFileOnceTheirPinsHaveEnded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	for id := range base.GroupID(8) {
		requireNoError(t, installRecord(engine, id+1))
	}
	fileCountPerGroup := len(listFiles(directory, "*.sst")) / 8
	pin, err := engine.Pin([]base.GroupID{2})
	requireNoError(t, err)
	var drops errgroup.Group
	for _, id := range []base.GroupID{1, 2, 3, 5, 6, 7, 8} {
		drops.Go(func() error { return engine.DropGroup(id) })
	}
	requireNoError(t, errors.Join(drops.Wait(), engine.exciseDeletedKeyspaces()))
	recordCount := 0
	requireNoError(t, pin.GetReader(2).Scan(nil, nil, func(_, _ []byte) bool { recordCount++; return true }))
	if recordCount != 1 {
		t.Errorf("pinned record count = %d, expected 1", recordCount)
	}
	pin.Close()
	testkit.WaitUntil(t, "only group 4 has sstables and a label", func() bool {
		return len(listFiles(directory, "*.sst")) <= fileCountPerGroup && len(listFiles(directory, labelDirectory+"/*")) == 1
	})
	requireRecordCount(t, mustOpenGroup(t, engine, 4), 1)
}
