package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// cancelStalledPermits keeps the transactions of another node's shard that answers nothing from filling
// this node's limit, which all shards share. participantLimits bounds them instead.
func (c *coordinator) cancelStalledPermits() {
	stalled := map[base.GroupID]bool{}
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
			job.Permit.Cancel()
		}
	}
}
