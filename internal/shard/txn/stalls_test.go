package txn

import (
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestRepeatedPausesOfANodeDelayNoTransactionAfterItResumes(t *testing.T) {
	for name, pause := range map[string]struct {
		duration, recoveryDelay time.Duration
		isCongested             bool
	}{
		"brief":             {340 * time.Millisecond, TickInterval, false},
		"with lost packets": {300 * time.Millisecond, time.Second, true},
		"repeated failure":  {2 * time.Second, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newAdmittingCluster(t, 16, func() bool { return pause.isCongested })
			pausing, committedCount := c.findNode([]byte("a")), 0
			runFor := func(duration time.Duration) {
				for range duration / TickInterval {
					c.advanceAdmission(TickInterval)
					c.runFor(TickInterval)
				}
			}
			sendCredit := func(id, key string) {
				c.beginAdmitted(id, []kv.Operation{{Code: kv.CodeIncrement, Key: []byte(key), Integer: 1}}, func(_ kv.Reply, err error) {
					if err == nil {
						committedCount++
					}
				})
			}
			for round := range 4 {
				pausing.isSilent = true
				sendCredit(fmt.Sprint("{d}paused", round), "a")
				runFor(pause.duration)
				pausing.isSilent = false
				runFor(pause.recoveryDelay)
				committedCount = 0
				for number := range 100 {
					sendCredit(fmt.Sprint("{d}", round, ":", number), "{a}other")
				}
				sendCredit(fmt.Sprint("{d}other", round), "b")
				if runFor(5 * TickInterval); committedCount != 101 {
					t.Errorf("%s, round %d: committed count = %d, expected 101", name, round, committedCount)
				}
			}
		})
	}
}

// detectionDelay is how long the transport polls a frozen node before it suspects it: 40 ms until a ping, and 120 ms for the answer.
const detectionDelay = 160 * time.Millisecond

// pingingNode suspects a silent node after detectionDelay, and not at once.
type pingingNode struct {
	*testNode
	firstPollTimes map[base.NodeID]time.Duration
}

// delaySuspicion restarts the Core of node as a pingingNode.
func (c *testCluster) delaySuspicion(node *testNode) pingingNode {
	pinging := pingingNode{node, map[base.NodeID]time.Duration{}}
	node.core = NewCore(node.id, pinging, testRetention)
	node.machine.HandleEvents = node.core.HandleEvents
	return pinging
}

func (n pingingNode) IsSuspected(node base.NodeID) bool {
	if !n.testNode.IsSuspected(node) {
		delete(n.firstPollTimes, node)
		return false
	}
	n.firstPollTimes[node] = cmp.Or(n.firstPollTimes[node], n.now)
	return n.now-n.firstPollTimes[node] >= detectionDelay
}

// A restart on saturated cores can stall another node for 160 ms.
func TestBriefStallOfAParticipantGivesNoUnknown(t *testing.T) {
	const answerTimeout = 200*time.Millisecond + TickInterval
	c := newTestCluster(t, 0, 4)
	home, stalled := c.delaySuspicion(c.findNode([]byte("{d}"))), c.findNode([]byte("a"))
	for index, duration := range []time.Duration{160 * time.Millisecond, 700 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, answerTimeout, 160 * time.Millisecond} {
		clear(home.firstPollTimes)
		stalled.isSilent = true
		reply := c.credit(fmt.Sprint("{d}", index), "{d}", "a")
		c.runFor(min(duration, answerTimeout))
		if duration >= answerTimeout {
			c.expectReply(reply, 0, "", multiraft.ErrUnknown)
			c.runFor(duration - answerTimeout)
		}
		stalled.isSilent = false
		if c.runFor(time.Second); duration < answerTimeout {
			c.expectReply(reply, 0, "OK", nil)
		}
	}
}

// A restart on saturated cores can stall another node for that long.
func TestKnownIssueRepeatedStallOfAParticipantGivesUnknown(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.delaySuspicion(c.findNode([]byte("{d}")))
	stalled := c.findNode([]byte("a"))
	creditDuringStall := func(id string, duration time.Duration) *testReply {
		stalled.isSilent = true
		reply := c.credit(id, "{d}", "a")
		c.runFor(duration)
		stalled.isSilent = false
		c.runFor(time.Second)
		return reply
	}
	c.expectReply(creditDuringStall("{d}first", 4*suspicionDelay), 0, "OK", nil)
	var violation error
	if reply := creditDuringStall("{d}repeated", 700*time.Millisecond); reply.err != nil || reply.text != "OK" {
		violation = fmt.Errorf("reply after a repeated stall = %q, %w, expected OK", reply.text, reply.err)
	}
	testkit.ExpectFailure(t, violation, multiraft.ErrUnknown.Error())
}
