package storage

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

func TestDamagedFileOfADroppedGroupIsDeleted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	pebbleutil.SuspendAutomaticCompactions(engine.database)
	requireNoError(t, errors.Join(installRecord(engine, 1), installRecord(engine, 2)))
	space := mustOpenGroup(t, engine, 2).space
	requireNoError(t, errors.Join(engine.DropGroup(2), engine.Close()))
	damagedPath, markerPath := slices.Max(listFiles(directory, "*.sst")), engine.getDeletionMarkerPath(space)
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
	if ids, _ := engine.ListGroups(); !slices.Equal(ids, []base.GroupID{1}) || engine.hasDeletionMarker(space) {
		t.Errorf("groups = %v and has marker = %t, expected group 1 and no marker", ids, engine.hasDeletionMarker(space))
	}
	requireRecordCount(t, mustOpenGroup(t, engine, 1), 1)
}
