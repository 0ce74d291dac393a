package identity

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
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
	nodes := filterNodes(mergeNodes(c.start.peers, c.start.voters), c.start.hasAnswered)
	responses, _ := syncutil.CallConcurrently(nodes, func(node base.NodeID) (checkResponse, error) {
		return checkMethod.Call(ctx, c.Transport, node, request)
	})
	// The rest of the gap shows a silent peer that returns with its current disk that its writes were lost.
	var copiedSequence uint64
	if c.start.isNewFork || len(c.start.selectByAnswer(c.start.peers, answerNone)) == 0 {
		copiedSequence = history.GetRunStart() - 1
	}
	entries := make([][]rollback.EntryID, len(nodes))
	for index, response := range responses {
		entries[index], copiedSequence = response.NearestCommitted, max(copiedSequence, response.SeenSequence, response.RecordedSequence)
	}
	if c.Host.RequireEntries(slices.Concat(entries...)) {
		c.Routines.Go(func() { c.watchLaterCopies(nodes, entries) })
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

// watchLaterCopies gives up the entries of each of nodes that stays silent for jointStartTimeout, so that its groups
// can elect a leader without it.
func (c *checker) watchLaterCopies(nodes []base.NodeID, entries [][]rollback.EntryID) {
	answerTimes := slices.Repeat([]time.Time{time.Now()}, len(nodes))
	for syncutil.Sleep(c.Context, system.RetryInterval) == nil && c.Host.RequireEntries(slices.Concat(entries...)) {
		ctx, cancel := context.WithTimeout(c.Context, system.CallTimeout)
		_, errs := syncutil.CallConcurrently(nodes, func(node base.NodeID) (uint64, error) { return processMethod.Call(ctx, c.Transport, node, struct{}{}) })
		cancel()
		for index, err := range errs {
			if err == nil {
				answerTimes[index] = time.Now()
			} else if time.Since(answerTimes[index]) > jointStartTimeout {
				entries[index] = nil
			}
		}
	}
}
