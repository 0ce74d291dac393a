package clustertest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository"
)

// CheckReferences returns an error if the repository, which is a directory, has a temporary file or
// an object that no COMPLETE snapshot refers to. No attempt may be running.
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

// ListReferences returns the paths, below the repository's data directory, that COMPLETE snapshots need.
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
	for _, manifest := range listing.Manifests {
		objects, err := store.ListReferences(ctx, manifest)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			isReferenced[path.Join(object.SnapshotID, object.Name)] = true
		}
	}
	return isReferenced, nil
}
