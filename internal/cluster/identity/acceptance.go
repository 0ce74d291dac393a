package identity

import (
	"context"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// compareWithHead marks an accepted or copied disk of a superseded timeline as behind, so that it waits for its acceptance and
// then starts a timeline. The records do not show that it is behind if the cluster has continued without its node.
func (c *checker) compareWithHead(ctx context.Context) {
	if c.timelines.GetSupersession() != nil {
		c.start.isBehind = true
		return
	}
	if !c.isAcceptedInAdvance && !c.start.isCopy || c.start.isNewFork || !c.start.isRecordRead[c.GetID()] {
		return
	}
	// After an error, only the records decide.
	current := c.GetTopology()
	store := c.Witness.GetStore(current)
	head, _ := store.FindHead(ctx)
	fence, _ := store.ReadValue(ctx, store.GetFenceName())
	if c.timelines.IsSupersededBy(current, head.Chain) || lease.IsLegacyExclusion(fence, current) {
		c.start.isBehind = true
	}
}

// checkNotSuperseded ends a wait for the incarnation, which would last for as long as the coordinator of a later timeline runs.
func (c *checker) checkNotSuperseded(ctx context.Context) error {
	if time.Since(c.headReadTime) < witness.ClaimInterval {
		return nil
	}
	current := c.GetTopology()
	read, _ := c.Witness.GetStore(current).WithTimeout(optionalRecordTimeout).ReadChain(ctx) // The first lease needs another read.
	if c.headReadTime = time.Now(); c.timelines.IsSupersededBy(current, read) {
		return c.timelines.Supersede(read.GetHead().ID)
	}
	return nil
}

// FinishAcceptance returns once the shards of an accepted disk have resumed, or the node stops. It must follow the start of the Host.
func (g *Guard) FinishAcceptance() {
	g.checker.timelines.FinishAcceptance(func(entries map[base.NodeID][]rollback.EntryID) error { return g.checker.requireEntries(entries, nil) })
}

// watchAcceptances applies those that follow the admission. None applies to a later start.
func (c *checker) watchAcceptances() {
	for syncutil.Sleep(c.Context, system.RetryInterval) == nil {
		isAccepted := hasAcceptance(c.Config.Directory)
		err := c.checkLaterCopies(isAccepted)
		if isAccepted {
			err = errors.Join(err, c.timelines.RenewAcceptance())
		}
		if err != nil {
			c.Logger.Warn("cannot store an acceptance, or the entries that later copies have", "error", err)
		} else if isAccepted {
			discardAcceptance(c.Config.Directory)
		}
	}
}
