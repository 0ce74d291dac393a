package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// supersessionCodePrefix precedes, in an error code, the timeline of the node that refuses a superseded caller.
const supersessionCodePrefix = "superseded_by_"

// GetCredentials returns credentials with the timelines of this node, whose topology is current.
func (k *Keeper) GetCredentials(current *topology.Topology, credentials transport.Credentials) transport.Credentials {
	credentials.Timeline, credentials.PreparedTimelines = current.GetTimeline(), strings.Join(k.listPrepared(current), " ")
	return credentials
}

// CheckCaller fails unless caller is in the timeline of current, or one of the two nodes is about to follow the other.
// isSuperseded is set if the caller must exit.
func (k *Keeper) CheckCaller(current *topology.Topology, caller transport.Credentials) (isSuperseded bool, err error) {
	own, stated := current.GetTimeline(), cmp.Or(caller.Timeline, current.ClusterID)
	switch {
	case stated == own, slices.Contains(strings.Fields(caller.PreparedTimelines), own), k.isPrepared(current, stated):
		return false, nil
	case caller.Timeline == "" && !current.ClusterVersion.Supports(base.FeatureTimelines):
		return false, nil // Release 0.3.1 states none. If it has missed a branch, the topology lists it as lost.
	case hasSuperseded(current, stated):
		return true, base.NewError(supersessionCodePrefix+own, fmt.Sprintf("timeline %s has superseded timeline %s", own, stated))
	}
	return false, fmt.Errorf("the caller has timeline %s, expected %s", stated, own)
}

// CheckRefusal calls Supersede if callErr has an error of CheckCaller that still applies. isRefusal is set if it has one at all.
func (k *Keeper) CheckRefusal(callErr error) (isRefusal bool, err error) {
	for _, code := range transport.ListErrorCodes(callErr) {
		id, hasPrefix := strings.CutPrefix(code, supersessionCodePrefix)
		// This node may have prepared the timeline during the handshake.
		if current := k.GetTopology(); hasPrefix && !witness.GetChain(current).HasTimeline(id) && !k.isPrepared(current, id) {
			return true, k.Supersede(id)
		}
		isRefusal = isRefusal || hasPrefix
	}
	return isRefusal, nil
}
