package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository"
)

// CheckReferences returns an error if the repository, which is a directory, has a temporary file or
// an object that neither a COMPLETE snapshot nor an unexpired cut refers to. No attempt may be running.
func (c *Cluster) CheckReferences(ctx context.Context) error {
	isReferenced, err := c.ListReferences(ctx)
	if err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(c.Repository), ".", func(name string, entry fs.DirEntry, err error) error {
		dataPath, isData := strings.CutPrefix(name, "data/")
		if err == nil && !entry.IsDir() && (strings.HasSuffix(name, ".tmp") || isData && !isReferenced[dataPath]) {
			return fmt.Errorf("no snapshot refers to %s", name)
		}
		return err
	})
}

// ListReferences returns the paths, below the repository's data directory, that COMPLETE snapshots and
// the cuts of unexpired statements need, or that the next cut may adopt.
func (c *Cluster) ListReferences(ctx context.Context) (isReferenced map[string]bool, err error) {
	store, err := repository.Open(ctx, c.Repository, repository.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	listing, err := store.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	isReferenced = map[string]bool{}
	cuts, err := c.listUnexpiredCuts()
	if err != nil {
		return nil, err
	}
	for index, manifest := range slices.Concat(listing.Manifests, cuts) {
		objects, referenceErr := store.ListReferences(ctx, manifest)
		added, err := store.ListAddedPieces(ctx, manifest)
		// The statement of a deleted snapshot can outlast its objects.
		if err := errors.Join(referenceErr, err); err != nil && index < len(listing.Manifests) {
			return nil, err
		}
		isReferenced[manifest.GetPendingTablePath()] = true
		for _, piece := range added {
			isReferenced[path.Join(piece.Pack.SnapshotID, piece.Pack.Name)] = true
		}
		for _, object := range objects {
			isReferenced[path.Join(object.SnapshotID, object.Name)] = true
		}
	}
	return isReferenced, nil
}

func (c *Cluster) listUnexpiredCuts() (cuts []repository.Manifest, err error) {
	paths, err := filepath.Glob(filepath.Join(c.Repository, "sequence", "*", "*", "[0-9][0-9][0-9]"))
	for _, statementPath := range paths {
		envelope, err := os.ReadFile(statementPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A collection has deleted it since the listing.
		}
		if err != nil {
			return nil, err
		}
		statement, err := repository.DecodeStatement(bytes.Split(envelope, []byte("\n"))[1])
		if err != nil {
			return nil, err
		}
		if statement.Manifest != nil {
			cuts = append(cuts, *statement.Manifest)
		}
	}
	return cuts, err
}
