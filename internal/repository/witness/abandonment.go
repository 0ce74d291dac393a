package witness

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// An abandonment is the fence of an accepted disk against the nodes that joined after its state. It has no author, and its
// body is the disk's last node id. Earlier releases take it for the fence of a coordinator that they cannot reach.
const abandonmentFormat = "%020d-0-0"

// ErrAbandoned means that the fence excludes the whole history of a topology.
var ErrAbandoned = errors.New("earlier disks were accepted in the absence of this node, which gave up its data; keep this data directory, " +
	"which may hold the only copy of the later writes; to continue from it, stop all nodes and run `stillpoint node accept-disk` on those that have that data")

// parseAbandonment returns zeros unless the fence v is an abandonment.
func (v Value) parseAbandonment() (version, lastNodeID uint64) {
	lastNodeID, err := strconv.ParseUint(string(v.Body), 10, 32)
	if err == nil {
		_, _ = fmt.Sscanf(v.Version, abandonmentFormat, &version) // A failure leaves version 0.
	}
	return version, lastNodeID
}

// AbandonsTopology reports whether the fence v has given up the history of current.
func (v Value) AbandonsTopology(current *topology.Topology) bool {
	version, lastNodeID := v.parseAbandonment()
	return current.Version < version && uint64(current.LastNodeID) > lastNodeID
}

// IsTopologyAbandoned reports whether the fence of s has given up the history of current. A store that the cluster has never used has no fence.
func (s Store) IsTopologyAbandoned(ctx context.Context, current *topology.Topology) (bool, error) {
	stored, err := s.ReadValue(ctx, s.GetFenceName())
	if errors.Is(err, base.ErrCorrupt) || errors.Is(err, ErrNotMounted) {
		err = nil
	}
	return stored.AbandonsTopology(current), err
}

// ReadAbandonedVersion returns the version of the abandonment, or 0 if the fence is none or is damaged.
func (s Store) ReadAbandonedVersion(ctx context.Context) (uint64, error) {
	stored, err := s.ReadValue(ctx, s.GetFenceName())
	if errors.Is(err, base.ErrCorrupt) {
		err = nil
	}
	version, _ := stored.parseAbandonment()
	return version, err
}

// ReadAuthoredFence returns the version and the author of the fence, or zeros if it is none, is damaged or is an abandonment.
func (s Store) ReadAuthoredFence(ctx context.Context) (version uint64, author base.NodeID, err error) {
	stored, err := s.ReadValue(ctx, s.GetFenceName())
	if errors.Is(err, base.ErrCorrupt) {
		return 0, 0, nil
	}
	if abandonedVersion, _ := stored.parseAbandonment(); abandonedVersion == 0 {
		_, _ = fmt.Sscanf(stored.Version, "%d-%d-%d", &version, new(int64), &author) // It fails only if there is no fence.
	}
	return version, author, err
}

// HasFenceSince reports whether a coordinator or an accepted disk has published a fence, other than an abandonment, at
// topologyVersion or later. A damaged fence counts as one.
func (s Store) HasFenceSince(ctx context.Context, topologyVersion uint64) (bool, error) {
	stored, err := s.ReadValue(ctx, s.GetFenceName())
	if errors.Is(err, base.ErrCorrupt) {
		return true, nil
	}
	abandonedVersion, _ := stored.parseAbandonment()
	// The versions of fences start with 20 digits, and so have the order of those numbers.
	return abandonedVersion == 0 && stored.Version >= fmt.Sprintf("%020d", topologyVersion), err
}

// WriteAbandonment fences every topology below version that has nodes after lastNodeID. It keeps an abandonment above
// diskVersion, because the accepted cluster may already run on a version between the two.
func (s Store) WriteAbandonment(ctx context.Context, diskVersion, version uint64, lastNodeID base.NodeID) error {
	return s.writeUnlessAbandoned(ctx, diskVersion, Value{Version: fmt.Sprintf(abandonmentFormat, version), Body: strconv.AppendUint(nil, uint64(lastNodeID), 10)})
}

// WriteAcceptanceFence writes the fence that author would publish as a coordinator at version. A topology below version then gets no
// lease from the repository, and its coordinator serves only if it reaches author. It keeps an abandonment above diskVersion.
func (s Store) WriteAcceptanceFence(ctx context.Context, diskVersion, version uint64, author base.NodeID) error {
	return s.writeUnlessAbandoned(ctx, diskVersion, NewFenceValue(version, 0, author))
}

// NewFenceValue returns the fence of the coordinator author at the topology version.
func NewFenceValue(version uint64, failureTimeMillis int64, author base.NodeID) Value {
	return Value{Version: fmt.Sprintf("%020d-%d-%d", version, failureTimeMillis, author)}
}

func (s Store) writeUnlessAbandoned(ctx context.Context, diskVersion uint64, fence Value) error {
	if storedVersion, err := s.ReadAbandonedVersion(ctx); err != nil || storedVersion > diskVersion {
		return err
	}
	return s.WriteValue(ctx, s.GetFenceName(), fence)
}
