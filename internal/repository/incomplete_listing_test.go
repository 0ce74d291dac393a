package repository

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
)

// omittingDriver leaves objects out of its listings, as a server does that stops at a run of delete markers.
type omittingDriver struct {
	*mapDriver
	isOmitted func(name string) bool
}

func (d omittingDriver) List(ctx context.Context, prefix string, visit func(string, int64) error) error {
	return d.mapDriver.List(ctx, prefix, func(name string, size int64) error {
		if d.isOmitted(name) {
			return nil
		}
		return visit(name, size)
	})
}

func (d omittingDriver) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (string, error) {
	return d.mapDriver.FindFirst(ctx, directory, func(name string) bool { return !d.isOmitted(name) && isAccepted(name) })
}

func expectListedIDs(t *testing.T, source *Repository, expected []string) {
	t.Helper()
	listing, err := source.ListSnapshots(t.Context())
	if err != nil || !slices.EqualFunc(listing.Manifests, expected, func(manifest Manifest, id string) bool { return manifest.ID == id }) {
		t.Fatalf("the listing has %d snapshots with error %v, expected %q", len(listing.Manifests), err, expected)
	}
}

func TestSequenceWorksWithEmptyListings(t *testing.T) {
	target := New(omittingDriver{newMapDriver(), func(name string) bool { return !strings.HasPrefix(name, clusterPrefix) }}, Options{})
	cluster := newModelCluster(t, target, "c1", 1)
	first := cluster.publishCut(KindManual)
	copied := cluster.fork()
	decided, err := copied.writer.Stage(t.Context(), copied.head, Change{Time: copied.now})
	mustSucceed(t, err)
	for range 5 {
		cluster.publishCut(KindPoint)
	}
	latest, point := cluster.publishCut(KindManual), cluster.publishCut(KindPoint)
	cluster.publish(Change{OldestNumber: cluster.head.Number})
	// A complete listing lets the collection find the expired statements.
	_, err = NewCollector(New(target.driver.(omittingDriver).mapDriver, Options{})).Collect(t.Context(), Collection{Head: cluster.head, Retained: []Link{first.GetLink(), latest.GetLink()}})
	mustSucceed(t, err)

	cluster.expectResolved(Latest, latest)
	cluster.expectResolved("@now", point)
	expectListedIDs(t, target, []string{first.ID, latest.ID})
	if err := target.PublishStatement(t.Context(), decided); !errors.Is(err, ErrForked) {
		t.Fatalf("a copy published at an expired number with error %v, expected ErrForked", err)
	}
}

func TestSnapshotListHasEachOmittedManifest(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c1", 1)
	ids := []string{cluster.publishCut(KindManual).ID, cluster.publishCut(KindManual).ID, cluster.publishCut(KindManual).ID}
	for _, id := range ids {
		expectListedIDs(t, New(omittingDriver{store, func(name string) bool { return name == formatManifestName(id) }}, Options{}), ids)
	}
}

func TestEncryptionStaysRequiredWithEmptyListings(t *testing.T) {
	store := omittingDriver{newMapDriver(), func(string) bool { return true }}
	mustSucceed(t, New(store, Options{}).enforcePolicy(t.Context(), encryptedPrefix, true, 0, errPlaintextRefused))
	if err := New(store, Options{}).CheckProtection(t.Context(), "c1", false); !errors.Is(err, errPlaintextRefused) {
		t.Fatalf("error = %v, expected errPlaintextRefused", err)
	}
}
