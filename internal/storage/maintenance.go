package storage

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	maintenanceInterval = time.Second
	// maintenanceRetryDelay follows a failure, which will usually recur.
	maintenanceRetryDelay = 4 * time.Second
)

// startMaintenance starts the periodic tasks. Those that can take long have a goroutine each.
func (e *Engine) startMaintenance() {
	replays := replayLimiter{engine: e}
	e.repeatTask(maintenanceInterval, func() error {
		replays.limitReplay()
		err := e.refreshSizes()
		syncutil.Wake(e.checkpoints.spaceWakeups)
		e.trimChangeLogs()
		if e.hasNewScans.Swap(false) {
			e.wakeCompactions()
		}
		e.resizeBlockCache()
		filterBytesGauge.Set(float64(e.files.GetFilterBytes()))
		return errors.Join(err, e.exciseDamagedFiles())
	})
	e.repeatTask(maintenanceInterval, func() error { return errors.Join(e.isolateSharedDamage(), e.exciseDeletedKeyspaces()) })
	e.repeatTask(maintenanceInterval, e.growReserveFile)
	e.repeatTask(maintenanceInterval, (&checkpointScheduler{store: &e.checkpoints}).runStep)
	e.repeatTask(2*maintenanceInterval, e.scrubClones)
	e.repeatTask(2*maintenanceInterval, e.flushIfNearlyFull)
	e.repeatTask(probeInterval, e.disk.probeDisk)
	e.repeatTask(2*maintenanceInterval, (&spaceReclaimer{engine: e}).reclaimSpace)
	if e.options.GetExpiry != nil {
		e.repeatTask(2*maintenanceInterval, e.checkExpiryIndexes)
		e.repeatTask(2*maintenanceInterval, e.buildExpiryIndexes)
	}
	if e.options.ScrubInterval > 0 {
		e.repeatTask(min(e.options.ScrubInterval/8, time.Minute), (&scrubber{engine: e, lastTime: time.Now()}).scrubDueFiles)
	}
}

func (e *Engine) repeatTask(interval time.Duration, task func() error) {
	e.background.Go(func() {
		for syncutil.Sleep(e.lifetime, interval) == nil {
			if err := task(); err != nil && e.lifetime.Err() == nil {
				slog.Warn("storage maintenance will be retried", "error", err.Error())
				_ = syncutil.Sleep(e.lifetime, maintenanceRetryDelay)
			}
		}
	})
}
