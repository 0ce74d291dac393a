package frontend

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A client that misses the reply to an EXEC may send it again on another connection. So its watches stay, for
// package kv to recognize that EXEC, until the connection starts another transaction or is known to have the reply.

// hasWatchOwners needs a topology.
func (s *Server) hasWatchOwners() bool {
	return s.Membership.GetTopology().ClusterVersion.Supports(base.FeatureWatchOwners)
}

// newWatchOwner returns nil if the cluster version has no owners.
func (c *connection) newWatchOwner() *kv.WatchOwner {
	if !c.server.hasWatchOwners() {
		return nil
	}
	execSequence := cmp.Or(c.multi.execSequence, new(atomic.Uint64))
	c.multi.execSequence = execSequence
	return &kv.WatchOwner{User: c.user.Name, WatchTime: c.arrivalTime, HasExecReply: func() bool { return c.hasDeliveredReply(execSequence.Load()) }}
}

// newExecSender returns nil if the cluster version has no owners.
func (c *connection) newExecSender() *kv.ExecSender {
	if !c.server.hasWatchOwners() {
		return nil
	}
	// Of the libraries that resend an EXEC, only redis-py has a pool. The others replace a connection by a new one.
	if strings.HasPrefix(c.libraryName, "redis-py") {
		return &kv.ExecSender{User: c.user.Name, SelectionTime: c.arrivalTime}
	}
	return &kv.ExecSender{User: c.user.Name, SelectionTime: c.startTime}
}

// hasDeliveredReply is false for the sequence 0. Any goroutine may call it. A connection that has ended
// proves nothing, because a proxy may have taken the reply.
func (c *connection) hasDeliveredReply(sequence uint64) bool {
	isFinished := sequence != 0 && sequence <= c.pipeline.finishedSequence.Load()
	return isFinished && !c.hasInputEnded.Load() && !hasUnacknowledgedOutput(c.tcpSocket)
}

// finishMulti ends the MULTI of the EXEC that is enqueued next, and keeps its watches.
func (c *connection) finishMulti() {
	if c.multi.execSequence != nil {
		c.multi.execSequence.Store(c.pipeline.lastSequence + 1)
	}
	for _, watch := range c.multi.watches {
		c.execWatches = append(c.execWatches, watch.WithoutKeys())
	}
	c.multi = multiState{}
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
	c.hasInputEnded.Store(true)
	watches := slices.Concat(c.execWatches, c.multi.watches)
	c.execWatches, c.multi = nil, multiState{}
	return watches
}
