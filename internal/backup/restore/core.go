package restore

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Core makes one node's decisions about restores, as a replica and as the coordinator. Its methods
// are safe for concurrent use.
type Core struct {
	Environment
	stager stager

	mutex sync.Mutex
	// coordinator is nil until this node has been the coordinator.
	coordinator *Coordinator
}

// NewCore returns a Core that does nothing until Run and Coordinator.Run are called.
func NewCore(environment Environment) *Core {
	c := &Core{Environment: environment}
	c.stager.Environment = environment
	return c
}

// GetCoordinator returns the one Coordinator of term.
func (c *Core) GetCoordinator(term Term) *Coordinator {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.coordinator != nil && c.coordinator.term == term {
		return c.coordinator
	}
	coordinator := &Coordinator{Environment: c.Environment, term: term, updatePermit: make(chan struct{}, 1),
		unreadCopies: map[base.Generation]writtenCopy{}, intactCopies: map[base.Generation]writtenCopy{}}
	coordinator.updatePermit <- struct{}{}
	if c.coordinator == nil || term.GetTerm() > c.coordinator.term.GetTerm() {
		c.coordinator = coordinator
	}
	return coordinator
}

// Run undoes this node's part of failed operations until ctx ends: it erases staged shards and
// unfences the shards that it leads. It depends only on the topology, so it also works for a node
// that was down when the operation failed.
func (c *Core) Run(ctx context.Context) {
	defer c.stager.stop()
	var cleanedVersion uint64
	unfencedEpochs := map[base.GroupID]uint64{}
	for ctx.Err() == nil {
		signals := []<-chan struct{}{c.Member.Changes()}
		current := c.Member.GetTopology()
		notice, err := readNotice(current)
		if err == nil && notice.UnfenceEpoch != 0 {
			signals = append(signals, c.Host.Changes())
			err = c.unfenceShards(ctx, current, notice.UnfenceEpoch, unfencedEpochs)
		}
		if current.Version != cleanedVersion {
			cleanErr := errors.Join(c.stager.eraseAbandoned(current, notice), c.releaseKeptGenerations(current))
			err = errors.Join(err, cleanErr)
			if cleanErr == nil {
				cleanedVersion = current.Version
			}
		}
		if err != nil {
			c.Logger.Warn("cannot undo a failed restore yet", "error", err)
			waitAtMost(ctx, c, time.Second, signals...)
		} else {
			_ = c.Wait(ctx, signals...)
		}
	}
}
