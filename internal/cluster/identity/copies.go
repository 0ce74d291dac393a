package identity

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

// joinLaterCopies prepares a disk for peers whose disks may have been copied later. What they have seen of this node no
// longer stops it, and each group elects a replica that has every entry which any of the copies has committed.
func (c *checker) joinLaterCopies(ctx context.Context) error {
	nodes := c.start.selectByAnswer(mergeNodes(c.start.peers, c.start.voters), answerIntact, answerUnchecked, answerBehind, answerRolledBack)
	responses := c.askCopies(ctx, nodes)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	history := c.Host.GetHistory()
	err := c.claims.updateClaims(func(claims *storedClaims) bool {
		// The rest of the gap shows a silent peer that returns with its current disk that its writes were lost.
		knowsAllPeers := c.start.isNewFork || len(c.start.selectByAnswer(c.start.peers, answerNone)) == 0
		if knowsAllPeers {
			claims.CopiedSequence = history.GetRunStart() - 1
		}
		required := map[base.NodeID][]rollback.EntryID{}
		maps.Copy(required, claims.RequiredEntries)
		for index, response := range responses {
			if response.IsOpen {
				required[nodes[index]] = response.NearestCommitted
			}
			if knowsAllPeers || c.start.hasLaterCopy {
				claims.CopiedSequence = max(claims.CopiedSequence, response.SeenSequence, response.RecordedSequence)
			}
		}
		claims.RequiredEntries = required
		if c.start.isNewFork || c.start.peersStoreClaims {
			claims.SeenWhenCopied = c.Host.ListSeenSequences()
			c.copiedSequences.Store(new(claims.SeenWhenCopied))
		}
		return true
	})
	c.Host.AbandonSequences(c.claims.getClaims().CopiedSequence)
	return err
}

// askCopies returns the last committed entries of each of nodes. The response of a node that is silent for
// jointStartTimeout is zero. That node then stops if its entries are replaced.
func (c *checker) askCopies(ctx context.Context, nodes []base.NodeID) []checkResponse {
	request := checkRequest{KnownVersion: c.GetTopology().Version, LastCommitted: c.Host.ListLastCommitted()}
	for index := range request.LastCommitted {
		request.LastCommitted[index].Index = math.MaxUint64
	}
	ctx, cancel := context.WithTimeout(ctx, jointStartTimeout)
	defer cancel()
	responses, _ := callNodes(nodes, func(node base.NodeID) (checkResponse, error) {
		for {
			callContext, cancelCall := context.WithTimeout(ctx, system.CallTimeout)
			response, err := checkMethod.Call(callContext, c.Transport, node, request)
			cancelCall()
			if response.IsOpen || syncutil.Sleep(ctx, roundInterval) != nil {
				return response, err
			}
		}
	})
	return responses
}

// requireEntries stores added, passes the stored entries of later copies to the Host, and deletes those that no replica
// lacks, and those of abandonedNodes.
func (c *checker) requireEntries(added map[base.NodeID][]rollback.EntryID, abandonedNodes []base.NodeID) error {
	c.requirementMutex.Lock()
	defer c.requirementMutex.Unlock()
	required := map[base.NodeID][]rollback.EntryID{}
	maps.Copy(required, c.claims.getClaims().RequiredEntries)
	for node, entries := range added {
		required[node] = slices.Concat(required[node], entries)
	}
	maps.DeleteFunc(required, func(node base.NodeID, _ []rollback.EntryID) bool { return slices.Contains(abandonedNodes, node) })
	lacking := c.Host.RequireEntries(required)
	for node, entries := range required {
		required[node] = slices.DeleteFunc(slices.Clone(entries), func(entry rollback.EntryID) bool { return !slices.Contains(lacking, entry.Group) })
	}
	maps.DeleteFunc(required, func(_ base.NodeID, entries []rollback.EntryID) bool { return len(entries) == 0 })
	return c.claims.updateClaims(func(claims *storedClaims) bool {
		isChanged := !maps.EqualFunc(claims.RequiredEntries, required, slices.Equal)
		claims.RequiredEntries = required
		return isChanged
	})
}

// checkLaterCopies deletes the required entries that the local replicas have. With isAccepted it also gives up those of the
// holders that are silent, so that their groups can elect a leader without them.
func (c *checker) checkLaterCopies(isAccepted bool) error {
	holders := slices.Sorted(maps.Keys(c.claims.getClaims().RequiredEntries))
	if len(holders) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.Context, system.CallTimeout)
	defer cancel()
	_, errs := callNodes(holders, func(node base.NodeID) (uint64, error) { return processMethod.Call(ctx, c.Transport, node, struct{}{}) })
	silentNodes := filterNodes(holders, func(node base.NodeID) bool { return errs[slices.Index(holders, node)] != nil })
	if !isAccepted && len(silentNodes) > 0 {
		c.logWait(wait{reasonLaterCopy, silentNodes})
		silentNodes = nil
	}
	return c.requireEntries(nil, silentNodes)
}
