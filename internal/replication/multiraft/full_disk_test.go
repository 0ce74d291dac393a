package multiraft

import (
	"testing"
	"time"
)

func TestFullFollowerIsOfferedAStateInsteadOfEntries(t *testing.T) {
	c := newScriptedCluster(t, 1)
	full := c.nodes[2]
	full.SetDiskFull(true)
	c.runFor(time.Second)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.runUntil(5*time.Second, "the full follower to have the write", func() bool { return full.getCount(testGroup) == 1 })
	if count := len(full.replicas[testGroup].log.locations); count != 0 {
		t.Errorf("the full follower's log has %d entries, expected none", count)
	}
}
