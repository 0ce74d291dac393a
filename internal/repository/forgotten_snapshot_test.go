package repository

import (
	"errors"
	"os"
	"slices"
	"testing"
)

// The upgrade to 0.2.0 left the newest snapshot out of the catalog if its manifest was absent, so Retained lacks it.
func TestDeletionKeepsTheObjectsOfASnapshotThatRelease02Forgot(t *testing.T) {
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
	if len(missing) > 0 {
		t.Errorf("the listed snapshot %s lacks %d objects, expected 0", newest.ID, len(missing))
	}
}

func TestSnapshotsOfRelease01WithoutTrustedSignaturesAreDeletedOneByOne(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	mustSucceed(t, os.CopyFS(directory, os.DirFS("../../test/formats/testdata/0.1.0/repository")))
	reader, target := mustOpen(t, directory, Options{}), mustOpen(t, directory, generateSigningOptions(t))
	listing, err := reader.ListSnapshots(ctx)
	mustSucceed(t, err)
	clusterID := getClusterID(listing.Manifests[0].ID)
	// The former key has signed the deletion of snapshot 2.
	for _, number := range []uint64{2, 1, 3, 4} {
		id := FormatID(clusterID, number)
		cluster, err := OpenRetiredCluster(ctx, target, clusterID, "auditor")
		mustSucceed(t, err)
		_, err = cluster.DeleteCuts(ctx, []string{id}, false, "expired")
		mustSucceed(t, err)
		listing.Manifests = slices.DeleteFunc(listing.Manifests, func(manifest Manifest) bool { return manifest.ID == id })
		for _, manifest := range listing.Manifests {
			mustSucceed(t, NewCutChecker(reader).CheckObjectsExist(ctx, manifest))
		}
	}
	mustSucceed(t, reader.ListObjects(ctx, clusterID+"-", func(object Object) error { return errors.New(object.getPath() + " was not deleted") }))
}
