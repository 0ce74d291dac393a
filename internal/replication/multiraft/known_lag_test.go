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
