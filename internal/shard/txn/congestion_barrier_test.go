package txn

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// creditAfterWindowRefusal sends a transaction to an idle node whose window refused another one 100 ms earlier.
func creditAfterWindowRefusal(t *testing.T, isBarrierStarting bool) (*testCluster, *testReply) {
	c := newTestCluster(t, 0, 4)
	home, congested := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.now = time.Minute
	if isBarrierStarting {
		home.core = NewCore(home.id, startingBarrier{home}, testRetention)
	}
	for round := range 2 {
		congested.isSilent = true
		c.credit("{d}paused"+strconv.Itoa(round), "a")
		c.runFor(300 * time.Millisecond)
		congested.isSilent = false
		c.runFor(time.Second)
	}
	congested.isThrottled = true
	admitted := c.credit("{d}admitted", "a")
	c.expectReply(admitted, resendTimeout+TickInterval, "pending", nil)
	c.expectReply(c.credit("{d}excess", "a"), 0, "", pace.ErrOverloaded)
	congested.isThrottled = false
	congested.receiveMessages(len(congested.inbox))
	c.expectReply(admitted, 100*time.Millisecond, "OK", nil)
	reply := c.credit("{d}next", "a")
	c.runFor(0)
	return c, reply
}

func TestKnownIssueCutRefusesTransactionsTowardACongestedNode(t *testing.T) {
	c, reply := creditAfterWindowRefusal(t, false)
	c.expectReply(reply, 0, "OK", nil)
	var violation error
	if _, reply = creditAfterWindowRefusal(t, true); errors.Is(reply.err, pace.ErrOverloaded) {
		violation = fmt.Errorf("a transaction that commits without a barrier is refused while one starts: %w", reply.err)
	}
	testkit.ExpectFailure(t, violation)
}
