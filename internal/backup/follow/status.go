package follow

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
)

// stallTolerance, plus two recovery intervals, is how long a standby may apply nothing before it is stalled.
const stallTolerance = 5 * time.Second

// The values of Status.State.
const (
	// StateCopying means that the shards hold no whole cut of the source.
	StateCopying   = "COPYING"
	StateFollowing = "FOLLOWING"
	StateStalled   = "STALLED"
)

// Status describes the contents of a standby. It is zero for any other cluster.
type Status struct {
	State          string    `json:"state,omitempty"`
	AppliedCutID   string    `json:"applied_cut_id,omitempty"`
	AppliedCutTime time.Time `json:"applied_cut_time,omitzero"`
	// LagSeconds is the age of the cut that a promotion would serve without reading the source.
	LagSeconds float64 `json:"lag_seconds,omitempty"`
	// IsCatchingUp is set while the source has so many later cuts that they take several steps.
	IsCatchingUp bool `json:"is_catching_up,omitempty"`
	// Error is why the last attempt to apply a cut failed.
	Error string `json:"error,omitempty"`
}

// GetStatus does no I/O.
func (s *Service) GetStatus(context.Context) (status Status, err error) {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err != nil {
		return status, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state.Mode == modeNone {
		return status, nil
	}
	if status.State = StateCopying; c.lastError != nil {
		status.Error = c.lastError.Error()
	}
	if !c.state.Position.hasSourceCut() {
		return status, nil
	}
	cut := &c.state.Position.Cut.Manifest
	lag := max(fault.Now().Sub(cut.CutTime), time.Millisecond)
	status.State, status.AppliedCutID, status.AppliedCutTime, status.LagSeconds = StateFollowing, cut.ID, cut.CutTime, lag.Round(time.Millisecond).Seconds()
	status.IsCatchingUp = c.isCatchingUp
	if c.state.Mode == modeStopped || min(lag, time.Since(c.progressTime)) > 2*time.Duration(c.state.Request.Source.RecoveryInterval)+stallTolerance {
		status.State = StateStalled
	}
	return status, nil
}
