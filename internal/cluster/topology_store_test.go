package cluster

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestClusterVersionIsDurableBeforeItIsUsed(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	_, identityErr := directory.LoadIdentity()
	store := topologyStore{directory: directory}
	store.id.Store(1)
	previous := newTestTopology(3)
	previous.ClusterVersion = base.MinClusterVersion
	store.storeTopology(previous)
	editor := store.GetTopology().Edit()
	editor.ClusterVersion = base.ClusterVersion3
	mergeErr := store.mergeTopology(editor.EncodeDelta(0), nil)
	data, readErr := directory.ReadTopology()
	cached, err := decodeTopology(data)
	if err := errors.Join(identityErr, mergeErr, readErr, err, directory.Close()); err != nil || cached.ClusterVersion != base.ClusterVersion3 {
		t.Fatalf("cached topology = %+v with error %v, expected cluster version 3", cached, err)
	}
}
