package transactions

import (
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestTTLIsCompleteIfALeaderWithAWrongClockHearsOnlyDelayedBatches(t *testing.T) {
	const ttl, delay, tolerance = 10 * time.Minute, 300 * time.Millisecond, 125 * time.Millisecond
	c := startCluster(t, devcluster.Options{})
	leader := c.FindLeader("k")
	remoteID := c.findKey("id", leader)
	c.expect("SET {k}marker v EX 1800", "OK")
	c.SetFaultPlan(leader, fault.Plan{Links: []fault.Link{{Direction: fault.Inbound, Delay: delay}}})
	// After this step, the leader's clock is the wrong one, and all its samples of the others are delayed.
	for _, node := range c.Nodes() {
		if node != leader {
			c.SetFaultPlan(node, fault.Plan{ClockOffset: time.Hour})
		}
	}
	c.waitForReply("GET {k}marker", "nil")
	for _, key := range []string{"{k}expire", "{k}getex", "{k}home", "{k}participant"} {
		c.expect("SET "+key+" v", "OK")
	}
	sendTimes := map[string]time.Time{}
	for key, test := range map[string]struct{ command, expected string }{
		"{k}set":         {"SET {k}set v EX 600", "OK"},
		"{k}expire":      {"EXPIRE {k}expire 600", "1"},
		"{k}getex":       {"GETEX {k}getex EX 600", "v"},
		"{k}home":        {"TXN {k}id PEXPIRE {k}home 600000", "OK"},
		"{k}participant": {"TXN " + remoteID + " PEXPIRE {k}participant 600000", "OK"},
	} {
		sendTimes[key] = time.Now()
		c.expect(test.command, test.expected)
	}
	c.SetFaultPlan(leader, fault.Plan{})
	time.Sleep(time.Second)
	for key, sendTime := range sendTimes {
		remainingMillis, err := strconv.Atoi(c.send("PTTL " + key))
		c.Must(err)
		if lifetime := time.Since(sendTime) + time.Duration(remainingMillis)*time.Millisecond; lifetime < ttl-tolerance || lifetime > ttl+time.Minute {
			t.Errorf("%s expires %v after its command was sent, expected %v", key, lifetime, ttl)
		}
	}
}
