package multiraft

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// acknowledgementTimeout exceeds peerTimeout, so a peer that has received nothing for that long takes this node for down too.
const acknowledgementTimeout = peerTimeout + tickInterval/2

// sendHistory has the last time at which a peer had acknowledged new data, or all data.
type sendHistory struct {
	acknowledgedBytes uint64
	progressTime      time.Duration
}

// detectOneWayPartitions takes a peer for down once its TCP stack has stopped acknowledging data. Such a peer would
// set flagNotHearing, but it gets no acknowledgements either, so its congestion window holds that batch back. What
// it has sent until then, on any lane, would delay peerTimeout.
func (c *Core) detectOneWayPartitions() {
	if c.GetSendProgress == nil {
		return
	}
	if c.sendHistories == nil {
		c.sendHistories = map[base.NodeID]sendHistory{}
	}
	for _, p := range c.orderedPeers {
		if !p.isUp {
			delete(c.sendHistories, p.id)
			continue
		}
		progress := c.GetSendProgress(p.id)
		switch history, isKnown := c.sendHistories[p.id]; {
		case !isKnown || !progress.HasUnacknowledgedData || progress.AcknowledgedBytes != history.acknowledgedBytes:
			c.sendHistories[p.id] = sendHistory{progress.AcknowledgedBytes, c.now}
		case c.isExpired(history.progressTime, acknowledgementTimeout) && c.isExpired(p.heardTime, heartbeatInterval):
			c.ReportPeerDown(p.id)
		}
	}
}
