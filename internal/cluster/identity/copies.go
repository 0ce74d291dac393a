package identity

import (
	"context"
	"math"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

// joinLaterCopies prepares a disk for peers whose disks may have been copied later. What they have seen of this node no
// longer stops it, and each group elects a replica that has every entry which any of the copies has committed.
func (c *checker) joinLaterCopies(ctx context.Context) error {
	current, history := c.GetTopology(), c.Host.GetHistory()
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	request := checkRequest{KnownVersion: current.Version, LastCommitted: c.Host.ListLastCommitted()}
	for index := range request.LastCommitted {
		request.LastCommitted[index].Index = math.MaxUint64
	}
	// A failed call leaves its response zero. That peer then stops if its entries are replaced.
	responses, _ := callNodes(filterNodes(c.start.peers, c.start.hasAnswered), func(peer base.NodeID) (checkResponse, error) {
		return checkMethod.Call(ctx, c.Transport, peer, request)
	})
	copiedSequence := history.GetRunStart() - 1
	for _, response := range responses {
		c.Host.RequireEntries(response.NearestCommitted)
		copiedSequence = max(copiedSequence, response.SeenSequence)
	}
	c.Host.AbandonSequences(copiedSequence)
	if current.ClusterVersion.Supports(base.FeatureStartClaims) {
		c.copiedSequences.Store(new(c.Host.ListSeenSequences()))
	}
	return c.claims.updateClaims(func(claims *storedClaims) bool {
		claims.CopiedSequence = copiedSequence
		return true
	})
}
