package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// seedTimeout is how long a silent --join address delays a server that does not know its cluster's id.
const seedTimeout = time.Second

// joinIfSeedsAgree is requestJoin for a server that knows its cluster only by --join. It fails if another of those
// addresses answers for another cluster than address does, because either of the two may be stale.
func (j *Joiner) joinIfSeedsAgree(ctx context.Context, address string, request registration) (*topology.Topology, error) {
	inquiry := request
	inquiry.IsMember = true // The callee then does not add the server.
	candidate, err := requestJoin(ctx, j.Transport, address, inquiry)
	if err != nil || candidate.FindToken(request.Endpoint.Token) != nil {
		return candidate, err
	}
	seedContext, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	expanded, _ := syncutil.CallConcurrently(j.Config.JoinAddresses, func(seed string) ([]string, error) {
		return j.Transport.ExpandAddress(seedContext, seed), nil
	})
	seeds := slices.DeleteFunc(slices.Concat(expanded...), func(seed string) bool { return seed == address || seed == j.Config.Endpoint.PeerAddress })
	others, errs := syncutil.CallConcurrently(seeds, func(seed string) (*topology.Topology, error) {
		return requestJoin(seedContext, j.Transport, seed, inquiry)
	})
	for index, other := range others {
		if errs[index] == nil && other.ClusterID != candidate.ClusterID {
			j.seedClusterID.Store(nil)
			return nil, fmt.Errorf("the --join addresses belong to different clusters: %s at %s, and %s at %s; correct --join, or give --cluster",
				candidate.ClusterID, address, other.ClusterID, seeds[index])
		}
	}
	j.seedClusterID.Store(&candidate.ClusterID)
	return requestJoin(ctx, j.Transport, address, request)
}

// GetJoiningClusterID returns the id of the cluster that this server joins once that admits it, or "" if it knows none.
func (j *Joiner) GetJoiningClusterID() string {
	if id := j.seedClusterID.Load(); id != nil {
		return *id
	}
	return j.Config.ClusterID
}
