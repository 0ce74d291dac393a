package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestLeaderIsElectedAtEveryDelayAtWhichWritesSucceed(t *testing.T) {
	for delay := 300 * time.Millisecond; delay <= DecisionTimeout/2; delay += 10 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			c := newScriptedCluster(t, electionGroupCount)
			for _, n := range c.nodes {
				n.linkBytesPerSecond = 1 << 30
			}
			c.getDelay = func(_, _ base.NodeID) time.Duration { return delay }
			c.runFor(5 * time.Second)
			c.killNode(1)
			c.waitForSuccessors(20 * delay)
		})
	}
}
