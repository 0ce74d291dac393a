package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// The link can carry the live writes to one follower, but not to two, and nothing slows them for the second.
func TestKnownIssueReturningReplicaStaysBehindAFullLink(t *testing.T) {
	o := runOutage(t, 1, 1000, 1_500_000, 2*time.Second)
	o.writeFor(time.Minute)
	var violation error
	if !o.isCaughtUp() {
		violation = fmt.Errorf("after a minute, the returned replica has %d of %d writes", o.nodes[2].getCount(testGroup), o.leader.getCount(testGroup))
	}
	testkit.ExpectFailure(t, violation)
}

// The entries may be the last copy, and exceed the frame in which they could move to a new segment.
func TestKnownIssueHaltedReplicasWithoutARepairSourceGrowTheLog(t *testing.T) {
	c := newScriptedCluster(t, 2)
	leader := c.nodes[0]
	for range 8 {
		c.mustWrite(leader, testGroup, scriptedQueueBytes/4)
	}
	for _, n := range c.nodes[:3] {
		delete(n.states, testGroup)
		n.ReportDamage(testGroup, true)
	}
	for range 5 * scriptedLogBytes / 5000 {
		c.mustWrite(leader, testGroup+1, 5000)
	}
	var violation error
	if byteCount := leader.GetLogBytes(); byteCount > 3*scriptedLogBytes {
		violation = fmt.Errorf("the log has %d bytes, expected about %d", byteCount, 2*scriptedLogBytes)
	}
	testkit.ExpectFailure(t, violation)
}
