package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// cancelStalledPermits keeps the transactions of a shard that answers nothing from filling this node's
// limit, which all shards share. participantLimits, or the proposal queue of the home, bounds them instead.
func (c *coordinator) cancelStalledPermits() {
	stalled := c.findStalledHomes()
	for _, job := range c.jobList {
		if c.now-job.arrivalTime < resendTimeout {
			break
		}
		for index := range job.parts {
			awaited := &job.parts[index]
			if !job.isAwaiting(awaited) || awaited.state == partUnsent || awaited.target == c.node || c.getRequestDelay(awaited) < resendTimeout {
				continue
			}
			if _, isAnswering := c.lateAnswers[awaited.group]; !isAnswering {
				stalled[awaited.group] = true
			}
		}
	}
	for index := 0; index < len(c.jobList) && len(stalled) > 0; index++ {
		if job := c.jobList[index]; !job.isAnswered && slices.ContainsFunc(job.parts, func(listed part) bool { return stalled[listed.group] }) {
			job.Permit.MarkStalled()
		}
	}
}

// appliedProgress is an applied index, and the time at which it was first seen.
type appliedProgress struct {
	index     uint64
	startTime time.Duration
}

// findStalledHomes returns the shards of this node that have applied nothing for resendTimeout although attempts
// wait. It returns none if they are the majority, because the node's limit is meant for a stall of the node.
func (c *coordinator) findStalledHomes() map[base.GroupID]bool {
	stalled, previous := map[base.GroupID]bool{}, c.homeProgress
	c.homeProgress = map[base.GroupID]appliedProgress{}
	for _, job := range c.jobList {
		if c.now-job.arrivalTime < TickInterval {
			break
		}
		if job.phase != phaseExecuting && (job.phase != phaseVoting || job.stage != stageProposed) {
			continue
		}
		if _, isChecked := c.homeProgress[job.group]; isChecked {
			continue
		}
		if replica := c.GetReplica(job.group); replica != nil {
			progress, isKnown := previous[job.group]
			if index := replica.GetAppliedIndex(); !isKnown || index != progress.index {
				progress = appliedProgress{index, c.now}
			}
			c.homeProgress[job.group] = progress
			if c.now-progress.startTime >= resendTimeout {
				stalled[job.group] = true
			}
		}
	}
	if len(stalled) > 0 && 2*len(stalled) > len(c.ListServingReplicas()) {
		clear(stalled)
	}
	return stalled
}
