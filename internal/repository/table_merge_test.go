package repository

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestMergeDeletesTheTemporaryFileOfAKilledCoordinator(t *testing.T) {
	directory := t.TempDir()
	target := mustOpen(t, directory, Options{})
	cluster := newModelCluster(t, target, "c", 1)
	manifest := cluster.publishCut(KindManual)
	for manifest.GetPendingTablePath() == "" {
		manifest = cluster.publishCut(KindManual)
	}
	temporaryPath := filepath.Join(directory, dataPrefix, manifest.GetPendingTablePath()+".Q3WNC5AW.tmp")
	mustSucceed(t, os.WriteFile(temporaryPath, nil, 0o600))
	merge := target.startTableMerge(manifest)
	<-merge.done
	mustSucceed(t, merge.err)
	if _, err := os.Stat(temporaryPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat of the temporary file = %v, expected %v", err, fs.ErrNotExist)
	}
}
