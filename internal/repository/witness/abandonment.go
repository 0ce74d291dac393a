package witness

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// An abandonment is the fence with which release 0.3 stops the nodes that joined after the state of an accepted disk. It has
// no author, and its body is the disk's last node id. Timelines replace it, but that release neither reads nor starts them.
const abandonmentFormat = "%020d-0-0"

// ErrAbandoned means that the fence excludes the whole history of a topology.
var ErrAbandoned = errors.New("earlier disks were accepted in the absence of this node, which gave up its data; keep this data directory, " +
	"which may hold the only copy of the later writes; to continue from it, stop all nodes and run `stillpoint node accept-disk` on those that have that data")

// AbandonsTopology reports whether the fence v has given up the history of current.
func (v Value) AbandonsTopology(current *topology.Topology) bool {
	var version uint64
	lastNodeID, err := strconv.ParseUint(string(v.Body), 10, 32)
	if err == nil {
		_, _ = fmt.Sscanf(v.Version, abandonmentFormat, &version) // A failure leaves version 0.
	}
	return current.Version < version && uint64(current.LastNodeID) > lastNodeID
}

// IsSuperseded reports whether the register of timelines or the fence of s forbids current to serve. A store that the cluster has never used has neither.
func (s Store) IsSuperseded(ctx context.Context, current *topology.Topology) (bool, error) {
	fence, fenceErr := s.ReadValue(ctx, s.GetFenceName())
	chain, chainErr := s.ReadChain(ctx)
	errs := slices.DeleteFunc([]error{fenceErr, chainErr}, func(err error) bool { return errors.Is(err, base.ErrCorrupt) || errors.Is(err, ErrNotMounted) })
	return fence.AbandonsTopology(current) || chain.Supersedes(GetChain(current)), errors.Join(errs...)
}

// WriteLegacyFence abandons every topology that selects the Timeline.LegacyFence of the head of chain, if it has one.
func (s Store) WriteLegacyFence(ctx context.Context, chain Chain) error {
	first := chain[slices.IndexFunc(chain, func(entry Timeline) bool { return entry.ID == chain.GetHead().ID })]
	if first.LegacyFence == "" {
		return nil
	}
	return s.WriteAbandonment(ctx, first.LegacyFence)
}

// WriteAbandonment stops every node, of release 0.3.1 too, that reads the fence fenceName.
func (s Store) WriteAbandonment(ctx context.Context, fenceName string) error {
	// That release adds to this version after another acceptance.
	return s.WriteValue(ctx, fenceName, Value{Version: fmt.Sprintf(abandonmentFormat, uint64(math.MaxInt64/2)), Body: []byte("0")})
}
