package witness

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A coordinator of release 0.2.1 claims no incarnation. But a node of that release checks its record once a minute, and
// replaces one that a clone has written. Its own records have no token.
const (
	// LegacyObservationDuration is how long the records of this release must stay to show that no such node runs.
	LegacyObservationDuration = 65 * time.Second

	legacyReadInterval = time.Second
)

// IsLegacyNode reports whether node last ran a release that claims no incarnations.
func IsLegacyNode(node *topology.Node) bool {
	return node != nil && !node.MaxClusterVersion.Supports(base.FeatureIncarnations)
}

// SetMayHaveLegacyOriginal records whether this process may be the clone of a cluster whose coordinator runs release 0.2.1.
func (c *Client) SetMayHaveLegacyOriginal(isPossible bool) { c.mayHaveLegacyOriginal.Store(isPossible) }

// MayHaveLegacyOriginal returns the argument of the last SetMayHaveLegacyOriginal.
func (c *Client) MayHaveLegacyOriginal() bool { return c.mayHaveLegacyOriginal.Load() }

// ObserveLegacyOriginal returns once MayHaveLegacyOriginal is false, or the records of the running voters of getTopology
// have been those of this release for LegacyObservationDuration. On a clone it returns only with an error.
func (s Store) ObserveLegacyOriginal(ctx context.Context, getTopology func() *topology.Topology) error {
	for remaining := LegacyObservationDuration; remaining > 0 && s.client.MayHaveLegacyOriginal(); {
		startTime := time.Now()
		if err := syncutil.Sleep(ctx, legacyReadInterval); err != nil {
			return err
		}
		hasLegacyRecord, err := s.hasLegacyRecord(ctx, getTopology())
		if err != nil {
			return err
		}
		if remaining -= min(time.Since(startTime), 2*legacyReadInterval); hasLegacyRecord {
			remaining = LegacyObservationDuration
		}
	}
	s.client.SetMayHaveLegacyOriginal(false)
	return nil
}

// hasLegacyRecord reports whether a voter of current runs this release, and lacks a record of it.
func (s Store) hasLegacyRecord(ctx context.Context, current *topology.Topology) (bool, error) {
	for _, id := range current.GetShard(topology.SystemShard).ListNodes() {
		if node := current.GetNode(id); current.IsUp(id) && !IsLegacyNode(node) {
			if record, err := s.ReadRecord(ctx, node.Token); err != nil || record.Start.Token == "" {
				return err == nil, err
			}
		}
	}
	return false, nil
}
