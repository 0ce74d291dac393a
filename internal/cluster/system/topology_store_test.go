package system

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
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
	previous := placementtest.NewTopology(3)
	previous.ClusterVersion = base.MinClusterVersion
	store.storeTopology(previous)
	editor := store.GetTopology().Edit()
	editor.ClusterVersion = base.MaxClusterVersion
	mergeErr := store.MergeTopology(editor.EncodeDelta(0), nil)
	data, readErr := directory.ReadTopology()
	cached, err := DecodeTopology(data)
	if err := errors.Join(identityErr, mergeErr, readErr, err, directory.Close()); err != nil || cached.ClusterVersion != base.MaxClusterVersion {
		t.Fatalf("cached topology = %+v with error %v, expected the highest cluster version", cached, err)
	}
}

func TestCacheOfAnEarlierClusterVersionIsRewrittenWhenLoaded(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	_, identityErr := directory.LoadIdentity()
	cached := placementtest.NewTopology(3)
	cached.ClusterVersion = base.MinClusterVersion - 1
	saveErr := directory.SaveTopology(EncodeTopology(cached))
	loadErr := new(topologyStore).LoadTopology(directory, datadir.Identity{Token: cached.Nodes[0].Token})
	actual, readErr := directory.ReadTopology()
	if err := errors.Join(identityErr, saveErr, loadErr, readErr, directory.Close()); err != nil {
		t.Fatal(err)
	}
	cached.ClusterVersion = base.MinClusterVersion
	if expected := EncodeTopology(cached); !bytes.Equal(actual, expected) {
		t.Errorf("cache = %x, expected %x", actual, expected)
	}
}
