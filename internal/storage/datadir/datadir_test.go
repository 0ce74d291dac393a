package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openJoinedDirectory(t *testing.T) (*Directory, Identity) {
	t.Helper()
	directory, err := Lock(t.TempDir())
	require(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	identity, err := directory.LoadIdentity()
	require(t, err)
	identity.ClusterID = "test"
	require(t, errors.Join(directory.SaveTopology([]byte("topology")), os.Mkdir(directory.GetLogPath(), 0o700),
		os.Mkdir(directory.GetEnginePath(), 0o700), directory.SaveIdentity(identity)))
	return directory, identity
}

func TestEveryDamagedByteOfTheIdentityIsCorruption(t *testing.T) {
	directory, expected := openJoinedDirectory(t)
	if actual, err := directory.LoadIdentity(); actual != expected || err != nil {
		t.Fatalf("identity = %+v (error %v), expected %+v", actual, err, expected)
	}
	path := directory.GetPath(identityName)
	data, err := os.ReadFile(path)
	require(t, err)
	for index := range data {
		for _, damaged := range [][]byte{data[:index], append(append(data[:index:index], data[index]^1), data[index+1:]...)} {
			require(t, os.WriteFile(path, damaged, 0o600))
			if _, err := directory.LoadIdentity(); !errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("error = %v for %q, expected corruption", err, damaged)
			}
		}
	}
}

func TestMissingPartIsCorruption(t *testing.T) {
	for _, name := range []string{identityName, topologyName, logName, engineName} {
		directory, _ := openJoinedDirectory(t)
		require(t, os.Remove(directory.GetPath(name)))
		if _, err := directory.LoadIdentity(); !errors.Is(err, base.ErrCorrupt) {
			t.Errorf("error = %v without %s, expected corruption", err, name)
		}
	}
}

func TestNewerFormatIsRefusedWithoutQuarantine(t *testing.T) {
	directory, identity := openJoinedDirectory(t)
	identity.FormatVersion++
	require(t, directory.SaveIdentity(identity))
	if _, err := directory.LoadIdentity(); err == nil || errors.Is(err, base.ErrCorrupt) || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error = %v, expected a version error that is not corruption", err)
	}
}

func TestQuarantineKeepsTheStateAndYieldsANewIdentity(t *testing.T) {
	directory, original := openJoinedDirectory(t)
	path, err := directory.Quarantine()
	require(t, err)
	identity, err := directory.LoadIdentity()
	require(t, err)
	cached, err := directory.ReadTopology()
	require(t, err)
	if identity.Token == original.Token || identity.ClusterID != "" || cached != nil {
		t.Errorf("identity = %+v and topology = %q, expected a new node", identity, cached)
	}
	states, err := directory.ListQuarantine()
	if err != nil || len(states) != 1 || states[0] != (QuarantinedState{path, original}) {
		t.Errorf("quarantine = %+v (error %v), expected the original identity at %s", states, err, path)
	}
}

func TestCopyIsRecognizedAndRenameIsNot(t *testing.T) {
	directory, _ := openJoinedDirectory(t)
	expectCopy := func(description string, directory *Directory, expected bool) {
		t.Helper()
		if isCopy, err := directory.IsCopy(); err != nil || isCopy != expected {
			t.Errorf("%s: IsCopy = %t, %v; expected %t", description, isCopy, err, expected)
		}
	}
	expectCopy("without an origin file", directory, false)
	require(t, directory.MarkAsOriginal())
	expectCopy("original", directory, false)
	time.Sleep(20 * time.Millisecond) // Birth times have the resolution of the kernel's tick.
	copied := &Directory{path: filepath.Join(t.TempDir(), "copy")}
	require(t, os.CopyFS(copied.path, os.DirFS(directory.path)))
	expectCopy("copy", copied, true)

	require(t, directory.MarkAsOriginal())
	require(t, os.Chmod(directory.GetOriginPath(), 0o640))
	renamed := &Directory{path: filepath.Join(t.TempDir(), "renamed")}
	require(t, os.Rename(directory.path, renamed.path))
	expectCopy("renamed", renamed, false)

	oldContents, err := os.ReadFile(copied.GetOriginPath())
	require(t, err)
	require(t, os.WriteFile(renamed.GetOriginPath(), oldContents, 0o600))
	expectCopy("overwritten in place", renamed, true)
}
