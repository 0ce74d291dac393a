package snapshot

import (
	"context"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

// GetCatalogHeader returns the header of the catalog. It works only on the coordinator.
func (s *Service) GetCatalogHeader(ctx context.Context) (catalog.Header, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) { return c.getHeader(), nil })
}
