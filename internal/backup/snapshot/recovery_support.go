package snapshot

import (
	"context"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// GetCatalogHeader returns the header once every earlier change of the catalog is durable, including the change of
// repository with which the term of a re-formed system group can begin. It works only on the coordinator.
func (s *Service) GetCatalogHeader(ctx context.Context) (catalog.Header, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		return c.update(ctx, func(catalog.Clock) ([]catalog.Action, error) { return nil, nil })
	})
}

// AdoptSettings durably applies catalog.Settings.AdoptNewer to each of recorded. It works only on the coordinator.
func (s *Service) AdoptSettings(ctx context.Context, recorded []catalog.RecordedSettings) error {
	return s.updateCatalog(ctx, func(manager *catalog.Manager, now catalog.Clock) ([]catalog.Action, error) {
		return manager.UpdateSettings(now, "", func(settings *catalog.Settings) {
			for _, next := range recorded {
				settings.AdoptNewer(next)
			}
		})
	})
}

// AdoptStatements calls catalog.Manager.AdoptStatements.
func (s *Service) AdoptStatements(ctx context.Context, history repository.History) error {
	return s.updateCatalog(ctx, func(manager *catalog.Manager, now catalog.Clock) ([]catalog.Action, error) {
		return manager.AdoptStatements(now, history), nil
	})
}

// HoldCutsAfter durably calls catalog.Manager.HoldCutsAfter. It does not need the repository.
func (s *Service) HoldCutsAfter(ctx context.Context, shards []catalog.RecoveredShard) error {
	return s.updateCatalog(ctx, func(manager *catalog.Manager, now catalog.Clock) ([]catalog.Action, error) {
		return manager.HoldCutsAfter(now, shards), nil
	})
}

// AddDamageReporter returns options with which a reader tells the catalog of the damage that it meets.
func (s *Service) AddDamageReporter(options repository.Options) repository.Options {
	options.OnDamage = s.newDamageReporter()
	return options
}

// SetCutObserver makes the coordinator call observe before it stages a cut. Call it before the first term.
func (s *Service) SetCutObserver(observe func(repository.Manifest)) { s.observeCut = observe }
