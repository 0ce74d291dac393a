package rollback

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each script runs between two starts of the node, in the parent of the directories data and backup.
// The backup is from the same run as the data.
func TestFileLevelRollbackIsRecognized(t *testing.T) {
	for script, expected := range map[string]bool{
		"true":                                        false,
		"mv data moved && mv moved data":              false,
		"rm data/current/origin":                      false,
		"rm -r data && mv backup data":                true,
		"cp -a backup/. data":                         true,
		"cp -r backup/. data":                         true,
		"tar -C backup -c . | tar -C data -x":         true,
		"cp -p backup/current/log/* data/current/log": true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			parent := t.TempDir()
			runScript := func(script string) {
				// File times have the resolution of the kernel's tick.
				command := exec.Command("sh", "-c", "sleep 0.03 && "+script)
				command.Dir = parent
				must(t, command.Run())
			}
			directory, err := datadir.Lock(filepath.Join(parent, "data"))
			must(t, err)
			defer func() { must(t, directory.Close()) }()
			_, err = directory.LoadIdentity()
			must(t, err)
			runNode := func(expected bool, whileRunning func()) {
				if isCopy, err := CheckOrigin(directory); err != nil || isCopy != expected {
					t.Fatalf("CheckOrigin = %t with error %v, expected %t", isCopy, err, expected)
				}
				log, err := raftlog.Open(directory.GetLogPath(), raftlog.Options{}, func([]byte, raftlog.Position) error { return nil })
				must(t, err)
				whileRunning()
				_, err = log.Append(make([]byte, 100<<10)) // It also prepares the next segment.
				must(t, errors.Join(err, log.Close()))
			}
			runNode(false, func() { runScript("cp -a data backup") })
			runScript(script)
			for range 2 {
				runNode(expected, func() {})
			}
			must(t, MarkAsOriginal(directory))
			runNode(false, func() {})
		})
	}
}

func TestLossStaysDetectableAndDatesLaterTerms(t *testing.T) {
	var history History
	history.StartRun(time.UnixMilli(1000))
	history.Durable = history.TakeNext()
	kept, lost := history.Durable, history.TakeNext()
	history.StartRun(time.UnixMilli(2000))
	history.Durable = history.TakeNext()
	if history.Check(kept) != nil || !errors.Is(history.Check(lost), ErrOutdatedDisk) {
		t.Errorf("errors = %v and %v, expected only the lost sequence to be missing", history.Check(kept), history.Check(lost))
	}
	if terms := [2]uint64{history.FindFirstTermAfterLoss(kept), history.FindFirstTermAfterLoss(lost)}; terms != [2]uint64{0, 2000} {
		t.Errorf("first terms = %v, expected 0 and 2000", terms)
	}
}

// crashingFileSystem never returns from a rename.
type crashingFileSystem struct {
	vfs.FS
	crashed chan struct{}
}

func (f crashingFileSystem) Rename(oldPath, newPath string) error {
	time.Sleep(30 * time.Millisecond) // File times have the resolution of the kernel's tick.
	_ = f.FS.Rename(oldPath, newPath)
	close(f.crashed)
	select {}
}

func TestCrashAfterTheRenameOfASegmentIsNoCopy(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	must(t, err)
	defer func() { must(t, directory.Close()) }()
	_, err = directory.LoadIdentity()
	must(t, errors.Join(err, MarkAsOriginal(directory)))
	crashed := make(chan struct{})
	go func() {
		_, _ = raftlog.Open(directory.GetLogPath(), raftlog.Options{FileSystem: crashingFileSystem{vfs.Default, crashed}}, func([]byte, raftlog.Position) error { return nil })
	}()
	<-crashed
	if isCopy, err := CheckOrigin(directory); isCopy || err != nil {
		t.Errorf("CheckOrigin = %t with error %v, expected false", isCopy, err)
	}
}
