package snapshot

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Damage that any reader in the cluster meets is recorded in the catalog, and then judged by a scrub of those
// objects. That scrub runs even if the scheduled one is off.

const (
	// damageReportTimeout is how long ReportReadFailure waits for the scrub.
	damageReportTimeout    = 10 * time.Second
	suspicionRetryInterval = 5 * time.Second
)

// ReportReadFailure has the objects that readErr names checked. Unless that takes long, the cuts that
// need a damaged one are unlisted when it returns. It works only on the coordinator.
func (s *Service) ReportReadFailure(ctx context.Context, readErr error) {
	ctx, cancel := context.WithTimeout(ctx, damageReportTimeout)
	defer cancel()
	// The caller reports readErr, whatever happens here.
	_, _ = runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		paths := repository.ListNamedObjects(readErr.Error(), c.getHeader().Series)
		if err := c.addSuspectedPaths(ctx, paths); err != nil || len(paths) == 0 {
			return struct{}{}, err
		}
		return struct{}{}, c.waitUntil(ctx, func() bool { return len(c.manager.GetHeader().SuspectedPaths) == 0 })
	})
}

// newDamageReporter returns a repository.Options.OnDamage. It reports an error once, because every collection
// meets the damage of a retained cut again.
func (s *Service) newDamageReporter() func(error) {
	var reported sync.Map
	return func(err error) {
		if _, isKnown := reported.LoadOrStore(err.Error(), true); !isKnown {
			go s.ReportReadFailure(s.ctx, err)
		}
	}
}

func (c *coordinator) addSuspectedPaths(ctx context.Context, paths []string) error {
	_, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.AddSuspectedPaths(now, paths), nil })
	return err
}

// scrubSuspectedPaths returns when the term ends.
func (c *coordinator) scrubSuspectedPaths() {
	var paths []string
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool {
		paths = c.manager.GetHeader().SuspectedPaths
		return len(paths) > 0
	}) == nil {
		c.scrubUntilPathsChange(paths)
	}
}

// scrubUntilPathsChange gives way to further paths, because cuts wait for the first step of their scrub.
func (c *coordinator) scrubUntilPathsChange(paths []string) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = c.waitUntil(ctx, func() bool { return !slices.Equal(c.manager.GetHeader().SuspectedPaths, paths) })
	}()
	_, err := c.scrub(ctx, scrubScope{suspectedPaths: paths})
	if err == nil {
		_, err = c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			return c.manager.RemoveSuspectedPaths(now, paths), nil
		})
	}
	if err != nil && ctx.Err() == nil {
		c.logFailure("cannot scrub the objects that a reader could not use", err)
		_ = syncutil.Sleep(ctx, suspicionRetryInterval)
	}
}

func (c *coordinator) setClearedPaths(paths []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.manager.SetClearedPaths(paths)
	c.changes.Notify()
}

// waitForClearedChains delays a cut until it is known not to build on a suspected object. If it does, the scrub cancels it.
func (c *coordinator) waitForClearedChains(ctx context.Context) error {
	if err := c.waitUntil(ctx, c.manager.AreChainsCleared); err != nil {
		return fmt.Errorf("wait for the scrub of objects that may be damaged: %w", err)
	}
	return nil
}
