package repository

import (
	"fmt"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// The upgrade to 0.2.0 left the newest snapshot out of the catalog if its manifest was absent, so Retained lacks it.
func TestKnownIssueDeletionDamagesASnapshotThatRelease02Forgot(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	mustSucceed(t, os.CopyFS(directory, os.DirFS("../../test/formats/testdata/0.1.0/repository")))
	source := mustOpen(t, directory, Options{SigningKey: generateSigningOptions(t).SigningKey})
	listing, err := source.ListSnapshots(ctx)
	mustSucceed(t, err)
	newest, missing := listing.Manifests[2], objectSet{}
	mustSucceed(t, source.addReferences(ctx, newest, missing))
	cluster := newModelCluster(t, source, getClusterID(newest.ID), 1)
	deleted := []Link{listing.Manifests[0].GetLink(), listing.Manifests[1].GetLink()}
	for _, link := range deleted {
		cluster.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: link}}})
	}
	_, err = NewCollector(source).Collect(ctx, Collection{Head: cluster.head, Deleted: deleted})
	mustSucceed(t, err)
	expectListed(t, source, newest.ID)
	stored := objectSet{}
	mustSucceed(t, source.ListObjects(ctx, cluster.id+"-", func(object Object) error {
		stored.add(object)
		return nil
	}))
	for object := range stored {
		delete(missing, object)
	}
	var violation error
	if len(missing) > 0 {
		violation = fmt.Errorf("the listed snapshot %s lacks %d objects, expected 0", newest.ID, len(missing))
	}
	testkit.ExpectFailure(t, violation)
}
