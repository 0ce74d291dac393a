package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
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
	identity.FormatVersion = forkFormatVersion + 1
	require(t, directory.SaveIdentity(identity))
	if _, err := directory.LoadIdentity(); err == nil || errors.Is(err, base.ErrCorrupt) || !strings.Contains(err.Error(), "format version 4") {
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
	if err != nil || len(states) != 1 || states[0] != (QuarantinedState{path, original, directory.fileSystem}) {
		t.Errorf("quarantine = %+v (error %v), expected the original identity at %s", states, err, path)
	}
}

func TestLogOfAnotherNodeIsRefusedWithoutQuarantine(t *testing.T) {
	directory, identity := openJoinedDirectory(t)
	other, otherIdentity := openJoinedDirectory(t)
	require(t, errors.Join(directory.Bind(identity), other.Bind(otherIdentity)))
	require(t, errors.Join(os.RemoveAll(directory.GetLogPath()), os.Symlink(other.GetLogPath(), directory.GetLogPath())))
	if _, err := directory.LoadIdentity(); err == nil || errors.Is(err, base.ErrCorrupt) || !strings.Contains(err.Error(), otherIdentity.Token) {
		t.Errorf("error = %v, expected one that names the other node and is not corruption", err)
	}
}

func TestReplacedStateIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, identity := openJoinedDirectory(t)
		require(t, directory.Bind(identity))
		failures := make(chan error, 1)
		go func() { failures <- directory.WatchPresence(t.Context()) }()
		time.Sleep(5 * presenceCheckInterval / 2)
		if len(failures) > 0 {
			t.Fatalf("error = %v for an untouched directory, expected none", <-failures)
		}
		hidden := filepath.Join(t.TempDir(), "hidden")
		require(t, errors.Join(os.Rename(directory.path, hidden), os.CopyFS(directory.path, os.DirFS(hidden))))
		if err := <-failures; err == nil {
			t.Fatal("error = nil, expected one for the replaced directory")
		}
	})
}
