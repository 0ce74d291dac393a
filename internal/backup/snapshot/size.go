package snapshot

import (
	"context"
	"net/http"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
)

// SizeRoute reads the size of a listed snapshot from its shard tables.
var SizeRoute = admin.Route[SizeRequest, Size]{Method: http.MethodGet, Path: "/v1/snapshots/size", Role: auth.RoleAny, RunsOnCoordinator: true}

// SizeRequest names a snapshot of the catalog.
type SizeRequest struct {
	ID string `json:"id"`
}

// Size is the response of SizeRoute.
type Size struct {
	ID string `json:"id"`
	// StoredBytes is the compressed size of all pieces that the snapshot needs, including those of earlier cuts.
	StoredBytes int64 `json:"stored_bytes"`
}

func (c *coordinator) readSize(ctx context.Context, request SizeRequest) (Size, error) {
	size := Size{ID: request.ID}
	if !slices.ContainsFunc(c.getCatalog().Snapshots, func(snapshot catalog.Snapshot) bool { return snapshot.ID == request.ID }) {
		return size, admin.Errorf(admin.ErrNotFound, "the catalog has no snapshot with the id %q", request.ID)
	}
	store, err := c.openRepository(ctx, c.getHeader().Repository)
	if err != nil {
		return size, err
	}
	manifest, err := store.ReadManifest(ctx, request.ID)
	if err != nil {
		return size, err
	}
	err = store.VisitNeededChains(ctx, manifest, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			size.StoredBytes += piece.Length
		}
		return nil
	})
	return size, err
}
