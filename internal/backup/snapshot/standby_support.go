package snapshot

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
)

const cutPollInterval = 2 * time.Millisecond

// SetCutGate makes each attempt wait until readGate opens. Call it before the member starts.
func (s *Service) SetCutGate(readGate func(*cluster.Coordinator) catalog.CutGate) {
	s.readGate = readGate
}

func (c *coordinator) readCutGate() catalog.CutGate {
	if c.readGate == nil {
		return catalog.CutGate{}
	}
	return c.readGate(c.system)
}

// WaitForRunningCut follows the closing of the gate. Afterwards no cut includes a new write until the gate opens.
func (s *Service) WaitForRunningCut(ctx context.Context) error {
	for {
		isCutting, err := runOnCoordinator(ctx, s, func(c *coordinator) (bool, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.manager.IsCutting(), nil
		})
		if !isCutting {
			return err
		}
		if err := syncutil.Sleep(ctx, cutPollInterval); err != nil {
			return err
		}
	}
}

// NotifyOpenGate starts an attempt that waits for the gate.
func (s *Service) NotifyOpenGate() {
	if c := s.coordinator.Load(); c != nil {
		c.handle(c.manager.Tick)
	}
}

// GetHeader returns the header of the catalog. It works only on the coordinator.
func (s *Service) GetHeader(ctx context.Context) (catalog.Header, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) { return c.getHeader(), nil })
}
