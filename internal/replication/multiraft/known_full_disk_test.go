package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// Without a writable quorum, the leader sends the backlog whatever the follower's free space.
func TestKnownIssueFullFollowerGetsItsWholeBacklogWhenAPeerStops(t *testing.T) {
	const writeCount, writeBytes = 10, 1000
	c := newScriptedCluster(t, 1)
	full := c.nodes[2]
	full.SetDiskFull(true)
	c.runFor(time.Second)
	c.isCut = isolateNode(3) // It prevents a state transfer, for which a full disk has no space.
	for range writeCount {
		c.mustWrite(c.nodes[0], testGroup, writeBytes)
	}
	initialBytes := full.GetLogBytes()
	c.isCut = nil
	c.killNode(2)
	c.runFor(10 * time.Second)
	var violation error
	if byteCount := full.GetLogBytes() - initialBytes; byteCount >= writeCount*writeBytes {
		violation = fmt.Errorf("the log of the full follower has grown by %d bytes, which is its whole backlog", byteCount)
	}
	testkit.ExpectFailure(t, violation)
}
