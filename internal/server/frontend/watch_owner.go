package frontend

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A client that misses the reply to an EXEC may send it again on another connection. So package kv learns the user of each
// watch and EXEC, and an EXEC that is not logged still replaces its watches by its digest. Without base.FeatureExecDigests,
// the watches stay instead, until the connection starts another transaction.

// supportsFeature is false without a topology.
func (s *Server) supportsFeature(feature base.Feature) bool {
	current := s.Membership.GetTopology()
	return current != nil && current.ClusterVersion.Supports(feature)
}

// newWatchOwner returns nil if the cluster version has no owners.
func (c *connection) newWatchOwner() *kv.WatchOwner {
	if !c.server.supportsFeature(base.FeatureWatchOwners) {
		return nil
	}
	return &kv.WatchOwner{User: c.user.Name}
}

// newExecSender returns nil if the cluster version has no owners.
func (c *connection) newExecSender() *kv.ExecSender {
	if !c.server.supportsFeature(base.FeatureWatchOwners) {
		return nil
	}
	if c.execConnectionID == 0 {
		c.execConnectionID = rand.Uint64() | 1
	}
	return &kv.ExecSender{User: c.user.Name, ConnectionID: c.execConnectionID, HasDigests: c.server.supportsFeature(base.FeatureExecDigests)}
}

// finishMulti ends the MULTI of exec, which is enqueued next, and decides who ends its watches. err is its local error.
func (c *connection) finishMulti(exec *call, err error) {
	defer func() { c.multi = multiState{} }()
	if len(c.multi.watches) == 0 {
		return
	}
	if err != nil {
		exec.request.Watches, exec.request.Sender = c.multi.watches, c.newExecSender()
	}
	switch sender := exec.request.Sender; {
	case sender == nil || !sender.HasDigests:
		for _, watch := range c.multi.watches {
			c.execWatches = append(c.execWatches, watch.WithoutKeys())
		}
	case c.multi.refusal != nil: // The commands were discarded, so their digest is unknown.
		c.server.store.AbandonWatches(c.multi.watches)
	case err == nil:
		exec.watchStore = c.server.store
	case c.multi.hasError && c.multi.routeErr == nil: // A resend gets EXECABORT too.
		c.server.store.Unwatch(c.multi.watches)
	default:
		refused := call{request: kv.Request{Watches: c.multi.watches, Sender: sender}}
		for _, queued := range c.multi.queue {
			if queued.command.code != 0 {
				_ = refused.addOperation(queued.command, queued.arguments) // An invalid command is in no digest.
			}
		}
		c.server.store.EndExec(&refused.request)
	}
}

// endWatches follows the completion or the refusal of the call.
func (c *call) endWatches() {
	if store := c.watchStore; store != nil {
		c.watchStore = nil
		store.EndExec(&c.request)
	}
}

// beginExec sets call.waitForWatches if call is an EXEC that must wait.
func (c *connection) beginExec(call *call) {
	if call.kind == callExec && call.request.Sender != nil {
		call.waitForWatches = c.server.store.BeginExec(&call.request)
	}
}

// awaitWatches satisfies the dependency of deferred on eventWatchesEnded, once the other watches have ended or the wait has timed out.
func (p *pipeline) awaitWatches(ctx context.Context, deferred *call) {
	deferred.waitForWatches(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.satisfyDependency(deferred)
}

func (c *connection) releaseExecWatches() {
	if len(c.execWatches) > 0 {
		c.waitForAllCalls() // The release must not overtake the EXEC.
		c.server.store.Unwatch(c.execWatches)
		c.execWatches = nil
	}
}

// takeWatches returns all watches of a connection that reads no further request.
func (c *connection) takeWatches() []kv.Watch {
	watches := slices.Concat(c.execWatches, c.multi.watches)
	c.execWatches, c.multi = nil, multiState{}
	return watches
}
