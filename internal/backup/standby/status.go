package standby

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const noLeaseReason = "neither the standby nor the repository grants a lease, and after a restart of all nodes only the standby can; " +
	"make the standby reachable, or, unless it was promoted, run `stillpoint standby detach` once the repository is"

var (
	roleDescription    = prometheus.NewDesc("stillpoint_site_role", "1 for the role that this node knows its cluster to have: PRIMARY, STANDBY or FENCED.", []string{"role"}, nil)
	lagDescription     = prometheus.NewDesc("stillpoint_standby_lag_seconds", "Age of the cut that the standby has applied. It is infinite while none is known, and 0 without a standby.", nil, nil)
	silenceDescription = prometheus.NewDesc("stillpoint_standby_peer_silence_seconds", "Time since the other site last answered this coordinator.", nil, nil)
)

// getOperation returns the name of the command that has not ended in state, or "".
func getOperation(state site.State) string {
	switch {
	case state.Phase == site.PhasePaired && state.IsDetaching:
		return "detach"
	case state.Phase == site.PhasePromoting && state.Promotion.Mode != site.ModeSwitchover:
		return "promote"
	case state.Phase == site.PhasePromoting, state.IsStandby() && state.Switchover.IsOpen(), state.IsRegistered() && state.Switchover.IsPending(),
		state.IsPrimary() && state.HasFencedShards:
		return "switchover"
	case state.Phase == site.PhaseStandby && !state.Start.IsDone, state.Phase == site.PhasePaired && !state.IsAnnounced:
		return "start"
	}
	return ""
}

func (c *coordinator) handleStatus(ctx context.Context, _ admin.Empty) (status Status, err error) {
	state, last := c.getState(), c.contact.getLastResult()
	status.Role, status.Operation = state.GetRole(), getOperation(state)
	if failure := c.stepError.Load(); failure != nil {
		status.OperationError = *failure
	}
	if status.Role == site.RoleFenced {
		status.Reason = state.CheckRole().Error()
	} else if state.Phase == site.PhasePaired && c.Member.CheckServing() != nil {
		status.Role, status.Reason = site.RoleFenced, noLeaseReason
	}
	if !state.IsRegistered() {
		return status, nil
	}
	status.PeerClusterID, status.Registration = state.PeerID, state.Registration
	status.PeerSilenceSeconds = time.Since(cmp.Or(last.responseTime, c.term.ElectionTime)).Round(time.Millisecond).Seconds()
	if last.err != nil {
		status.PeerError = last.err.Error()
	}
	if state.IsStandby() {
		status.Status, err = c.getProgress(ctx, state)
	} else if last.progress.State != "" {
		status.Standby = &last.progress
		if last.progress.AppliedCutID != "" {
			status.Standby.LagSeconds += status.PeerSilenceSeconds
		}
		if last.err != nil {
			status.Standby.State = "" // It is unknown.
		}
	}
	return status, err
}

// getProgress ignores the cut of an earlier registration.
func (c *coordinator) getProgress(ctx context.Context, state site.State) (progress follow.Status, err error) {
	if !state.Start.IsDone {
		return follow.Status{State: follow.StateCopying}, nil
	}
	return c.Follower.GetStatus(ctx)
}

// Describe implements prometheus.Collector.
func (s *service) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{roleDescription, lagDescription, silenceDescription} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (s *service) Collect(metrics chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	status, err := s.getStatus(context.Background(), s.Member.GetCoordinator())
	addGauge(roleDescription, 1, string(cmp.Or(status.Role, site.ReadState(s.Member.GetTopology()).GetRole())))
	if err != nil {
		return
	}
	progress := cmp.Or(status.Standby, &status.Status)
	if status.PeerClusterID != "" && progress.AppliedCutID == "" {
		progress.LagSeconds = math.Inf(1)
	}
	addGauge(lagDescription, progress.LagSeconds)
	addGauge(silenceDescription, status.PeerSilenceSeconds)
}
