package txn

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// findKey returns a key of the shard of n.
func (n *testNode) findKey() string {
	for number := 0; ; number++ {
		if key := "{" + strconv.Itoa(number) + "}"; n.findNode([]byte(key)) == n {
			return key
		}
	}
}

func (n *testNode) listIntents() []kv.Pending {
	intents, _ := n.machine.ListPending(kv.AllPending)
	return intents
}

// runProbe probes intent as a plain read does, and runs the cluster until the result.
func (n *testNode) runProbe(intent kv.Pending) (hasCommit bool, err error) {
	isDone := false
	n.core.Probe(n.machine.GetGroup(), []kv.Pending{intent}, func(isCommitted bool, probeErr error) { isDone, hasCommit, err = true, isCommitted, probeErr })
	n.core.Flush()
	for n.runFor(0); !isDone; {
		n.runFor(TickInterval)
	}
	return hasCommit, err
}

// followerNode also has a replica of the shard of leader. With hasTail, its log has the leader's unapplied command.
type followerNode struct {
	*testNode
	leader     *testNode
	hasTail    bool
	membership string
}

func (n *followerNode) GetReplica(base.GroupID) *kv.Replica { return n.leader.machine }

func (n *followerNode) ReadLogTail(base.GroupID, uint64) (multiraft.LogTail, bool) {
	tail := multiraft.LogTail{QuorumSize: 2, Membership: []byte(n.membership)}
	if n.hasTail {
		tail.Commands = [][]byte{*n.leader.waitingCommand}
	}
	return tail, true
}

// frozenParticipant describes a transaction whose last participant freezes.
type frozenParticipant struct {
	isLinear, isOutsideCuts, isLogged, isApplied, hasDeadFollower bool
	secondMembership                                              string
	expectedErr                                                   error
}

// probeBesideFrozenParticipant probes the intent of that transaction on a healthy shard.
func probeBesideFrozenParticipant(t *testing.T, test frozenParticipant) (hasCommit bool, duration time.Duration, err error) {
	c := newTestCluster(t, 0, 6)
	c.hasReplicaSets, c.prefersLinear = true, test.isLinear
	home, reader, frozen := c.nodes[0], c.nodes[1], c.nodes[3]
	if test.isLinear {
		reader = home // The only other shard writes directly.
	}
	for _, follower := range []*followerNode{{c.nodes[4], frozen, test.isLogged, ""}, {c.nodes[5], frozen, false, test.secondMembership}} {
		follower.core = NewCore(follower.id, follower, testRetention)
	}
	frozen.isSilent, c.nodes[5].isSilent = !test.isLogged && !test.isApplied, test.hasDeadFollower
	c.credit(home.findKey(), reader.findKey(), frozen.findKey())
	c.deliverAllPackets()
	if test.isLogged {
		frozen.proposals = nil
	}
	c.runRound()
	if test.isLinear {
		c.runRound()
	}
	frozen.isSilent = true
	intent := reader.listIntents()[0]
	intent.IsOutsideCuts = test.isOutsideCuts
	hasCommit, err = reader.runProbe(intent)
	return hasCommit, c.now, err
}

func TestReadBesideAFrozenParticipant(t *testing.T) {
	for name, test := range map[string]frozenParticipant{
		"intent sent after the freeze":       {},
		"direct write sent after the freeze": {isLinear: true},
		"applied intent outside cuts":        {isApplied: true, isOutsideCuts: true},
		"applied intent":                     {isApplied: true, expectedErr: kv.ErrUndecided},
		"applied direct write outside cuts":  {isLinear: true, isApplied: true, isOutsideCuts: true, expectedErr: kv.ErrUndecided},
		"request in one follower's log":      {isLogged: true, expectedErr: kv.ErrUndecided},
		"one follower":                       {hasDeadFollower: true, expectedErr: kv.ErrUndecided},
		"two memberships":                    {secondMembership: "older", expectedErr: kv.ErrUndecided},
	} {
		t.Run(name, func(t *testing.T) {
			hasCommit, duration, err := probeBesideFrozenParticipant(t, test)
			if hasCommit || !errors.Is(err, test.expectedErr) || duration >= 100*time.Millisecond {
				t.Errorf("probe = %t, %v after %v, expected false, %v within 100 ms", hasCommit, err, duration, test.expectedErr)
			}
		})
	}
}

// After a barrier the home must ask the failed shard, and it asks the followers only when the probe is repeated.
func TestKnownIssueBarrierAddsAWaitToAReadBesideAFrozenParticipant(t *testing.T) {
	_, usualDuration, _ := probeBesideFrozenParticipant(t, frozenParticipant{isOutsideCuts: true})
	_, duration, violation := probeBesideFrozenParticipant(t, frozenParticipant{})
	if violation == nil && duration > usualDuration {
		violation = fmt.Errorf("the probe took %v, expected the %v that it takes without a barrier", duration, usualDuration)
	}
	testkit.ExpectFailure(t, violation, "^the probe took 40ms")
}

// Only the frozen leader knows whether it has applied the write, or whether a cut has the grant.
func TestKnownIssueReadThatNeedsAFrozenParticipantIsRefused(t *testing.T) {
	for name, test := range map[string]frozenParticipant{
		"direct write":    {isLinear: true, isApplied: true, isOutsideCuts: true},
		"after a barrier": {isApplied: true},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := probeBesideFrozenParticipant(t, test)
			testkit.ExpectFailure(t, err, "^"+regexp.QuoteMeta(kv.ErrUndecided.Error()))
		})
	}
}

func TestStalledIntentsDelayAllTheirReadsByUnder100Milliseconds(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	frozenHome, healthyHome, reader := c.nodes[0], c.nodes[1], c.nodes[2]
	for number := range 100 {
		c.credit(frozenHome.findKey()+strconv.Itoa(number), reader.findKey())
	}
	c.runRound()
	frozenHome.isSilent = true
	stalled := reader.listIntents()
	var totalDelay time.Duration
	for range 20 {
		startTime := c.now
		for _, intent := range stalled {
			if _, err := reader.runProbe(intent); !errors.Is(err, kv.ErrUndecided) {
				t.Fatalf("probe error = %v, expected ErrUndecided", err)
			}
		}
		totalDelay += c.now - startTime
		c.runFor(100 * time.Millisecond)
	}
	if totalDelay >= 100*time.Millisecond {
		t.Errorf("the reads took %v in total, expected under 100 ms", totalDelay)
	}
	c.credit(healthyHome.findKey(), reader.findKey())
	c.runRound()
	if _, err := reader.runProbe(reader.listIntents()[len(stalled)]); err != nil {
		t.Errorf("probe error with a healthy home = %v, expected none", err)
	}
	frozenHome.isSilent = false
	_, _ = reader.runProbe(stalled[0]) // It is refused, and repeats the inquiry.
	if _, err := reader.runProbe(stalled[0]); err != nil {
		t.Errorf("probe error after the home has returned = %v, expected none", err)
	}
}

func TestProbeWaitsLongerOnASlowNetwork(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	reader, result := c.nodes[1], errors.New("pending")
	c.credit(c.nodes[0].findKey(), reader.findKey(), c.nodes[2].findKey())
	c.packets = c.packets[:1]
	c.runRound()
	reader.core.Probe(reader.machine.GetGroup(), reader.listIntents(), func(_ bool, err error) { result = err })
	reader.core.Flush()
	// Each packet and each quorum check takes three ticks.
	var inTransit [3][]func()
	for tick := range maxProbeTickCount {
		due := inTransit[tick%len(inTransit)]
		for _, deliver := range due {
			deliver()
		}
		inTransit[tick%len(inTransit)], c.packets = c.packets, nil
		c.tick()
	}
	if result != nil {
		t.Errorf("probe error = %v, expected none", result)
	}
}

// probeSlowHome starts a transaction of home, and probes its intent on reader. home is silent for delay.
func probeSlowHome(home, reader *testNode, delay time.Duration) (duration time.Duration, err error) {
	home.credit(home.findKey()+strconv.Itoa(int(home.now)), reader.findKey())
	home.runRound()
	home.isSilent = true
	startTime := home.now
	err = errors.New("pending")
	reader.core.Probe(reader.machine.GetGroup(), reader.listIntents(), func(_ bool, probeErr error) { err, duration = probeErr, home.now-startTime })
	reader.core.Flush()
	home.runFor(delay)
	home.isSilent = false
	home.runFor(500 * time.Millisecond)
	return duration, err
}

func TestProbeWaitsForAHomeThatKeepsAnsweringLate(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	home, reader := c.nodes[0], c.nodes[1]
	_, _ = probeSlowHome(home, reader, 120*time.Millisecond) // Until its answer, this home looks frozen.
	for round := range 5 {
		if _, err := probeSlowHome(home, reader, 120*time.Millisecond); err != nil {
			t.Errorf("round %d: probe error = %v, expected none", round, err)
		}
		c.runFor(10 * time.Second)
	}
}

func TestSeparatePausesOfAHomeDoNotExtendTheTimeoutOfProbes(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	for round := range 5 {
		if duration, err := probeSlowHome(c.nodes[0], c.nodes[1], 300*time.Millisecond); !errors.Is(err, kv.ErrUndecided) || duration >= 100*time.Millisecond {
			t.Errorf("round %d: probe error = %v after %v, expected ErrUndecided within 100 ms", round, err, duration)
		}
		c.runFor(time.Second)
	}
}

// slowPathNode reports a slow path to slowNode.
type slowPathNode struct {
	*testNode
	slowNode base.NodeID
}

func (n slowPathNode) IsPathSlow(node base.NodeID) bool { return node == n.slowNode }

func TestFirstProbeWaitsOnlyForAHomeThatKeepsSendingOnASlowPath(t *testing.T) {
	for name, test := range map[string]struct {
		slowNode           base.NodeID
		delay, maxDuration time.Duration
		expectedErr        error
	}{
		"slow home":       {1, 200 * time.Millisecond, 300 * time.Millisecond, nil},
		"no answer":       {1, time.Second, maxProbeTickCount * TickInterval, kv.ErrUndecided},
		"other slow node": {3, 200 * time.Millisecond, minProbeTickCount * TickInterval, kv.ErrUndecided},
	} {
		c := newTestCluster(t, 0, 3)
		reader := c.nodes[1]
		reader.core = NewCore(reader.id, slowPathNode{reader, test.slowNode}, testRetention)
		reader.machine.HandleEvents = reader.core.HandleEvents
		if duration, err := probeSlowHome(c.nodes[0], reader, test.delay); !errors.Is(err, test.expectedErr) || duration > test.maxDuration {
			t.Errorf("%s: probe error = %v after %v, expected %v within %v", name, err, duration, test.expectedErr, test.maxDuration)
		}
	}
}

// A link that delivers nothing within the timeout of a probe cannot be told from a frozen node.
func TestKnownIssueFirstReadBehindANewlySlowLinkIsRefused(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	_, err := probeSlowHome(c.nodes[0], c.nodes[1], 120*time.Millisecond)
	testkit.ExpectFailure(t, err, "^"+regexp.QuoteMeta(kv.ErrUndecided.Error()))
}
