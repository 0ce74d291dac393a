package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestDamagedOptionsFilesCostNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	requireNoError(t, cloneTwoShards(engine, mustCreateCheckpoint(t, engine)))
	mustCreateCheckpoint(t, engine)
	requireNoError(t, engine.Close())
	paths := slices.Concat(listFiles(directory, "OPTIONS-*"), listFiles(directory, generationDirectory+"/*/OPTIONS-*"), listFiles(directory, checkpointDirectory+"/2/OPTIONS-*"))
	if len(paths) != 3 {
		t.Fatalf("options files = %v, expected 3", paths)
	}
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		flipBit(t, path, bytes.Index(contents, []byte("BytewiseComparator")))
	}
	engine = mustOpenEngine(t, directory, Options{})
	requireRecordCount(t, mustOpenGroup(t, engine, base.NewGroupID(1, 1)), 100)
	requireRecordCount(t, mustOpenGroup(t, engine, base.NewGroupID(2, 1)), clonedRecordCount)
	_, err := engine.OpenCheckpoint(engine.ListCheckpoints()[1])
	requireNoError(t, err)
}

func TestLabelsOfACloneNameOnlyItsGroups(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	engine := mustOpenEngine(t, directory, Options{})
	requireNoError(t, errors.Join(cloneTwoShards(engine, mustCreateCheckpoint(t, engine)), engine.Close()))
	engine = mustOpenEngine(t, directory, Options{})
	if paths := listFiles(directory, filepath.Join(generationDirectory, "*", labelDirectory, "*")); len(paths) != 2 {
		t.Errorf("labels after a restart = %v, expected 2", paths)
	}
	// Release 0.3.0 wrote this label, which sorts after that of the clone.
	clone, space := engine.selectDatabase(2), engine.findGroup(base.NewGroupID(2, 1)).space
	clone.createKeyspaceLabel(space, base.NewGroupID(1, 1))
	if labels, err := clone.readKeyspaceLabels(); err != nil || labels[space] != base.NewGroupID(2, 1) {
		t.Errorf("label = %v with error %v, expected the group of generation 2", labels[space], err)
	}
}
