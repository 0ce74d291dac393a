package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestVerdictNeedsARoundOfThisGenerationAfterTheStart(t *testing.T) {
	startTime, current := time.Now(), &topology.Topology{Generation: 1}
	for name, test := range map[string]struct {
		round    *roundResult
		expected verdict
	}{
		"no round":         {nil, verdictUnknown},
		"earlier round":    {&roundResult{startTime.Add(-time.Millisecond), 1, 0}, verdictUnknown},
		"other generation": {&roundResult{startTime, 2, 0}, verdictUnknown},
		"zero total":       {&roundResult{startTime, 1, 0}, verdictMatch},
		"new total":        {&roundResult{startTime, 1, 7}, verdictMismatch},
	} {
		if actual := test.round.getVerdict(current, startTime); actual != test.expected {
			t.Errorf("%s: verdict = %d, expected %d", name, actual, test.expected)
		}
	}
}

// Each case has one poll a second, from the election at second 0 on.
func TestStartWaitEndsOnlyWhenNoRoundCanBeExpected(t *testing.T) {
	const never = -1
	outage, running := verdictResponse{Verdict: verdictOutage, LeaderlessCount: 9}, verdictResponse{Verdict: verdictRunning}
	for name, test := range map[string]struct {
		leaseSecond int
		// responses has the response from each second on.
		responses      map[int]verdictResponse
		expectedSecond int
	}{
		"shard down":          {0, map[int]verdictResponse{0: outage}, 5},
		"system group down":   {0, map[int]verdictResponse{0: {Verdict: verdictOutage}}, 5},
		"late lease":          {20, map[int]verdictResponse{0: outage}, 25},
		"no lease":            {never, map[int]verdictResponse{0: outage}, never},
		"nodes keep starting": {0, map[int]verdictResponse{0: outage, 4: {verdictOutage, 0, 8}, 8: {verdictOutage, 0, 7}}, 13},
		"short outage":        {0, map[int]verdictResponse{0: running, 10: outage, 13: running}, 60},
		"outage in a round":   {0, map[int]verdictResponse{0: running, 10: outage}, 14},
		"slow elections":      {0, map[int]verdictResponse{0: {LeaderlessCount: 9}, 25: {LeaderlessCount: 8}, 50: running}, 110},
		"stalled election":    {0, map[int]verdictResponse{0: {LeaderlessCount: 1}}, 30},
		"flapping leader":     {0, map[int]verdictResponse{0: {LeaderlessCount: 1}, 10: {LeaderlessCount: 2}, 20: {LeaderlessCount: 1}}, 30},
		"no coordinator":      {0, nil, 30},
		"lost poll":           {0, map[int]verdictResponse{0: running, 40: {}, 41: running}, 60},
		"mismatch":            {0, map[int]verdictResponse{0: {Verdict: verdictMismatch}, 1: outage}, never},
	} {
		var wait startWait
		var response verdictResponse
		electionTime, actualSecond := time.Unix(1e9, 0), never
		for second := 0; second < 200 && actualSecond == never; second++ {
			now := electionTime.Add(time.Duration(second) * time.Second)
			if next, isChanged := test.responses[second]; isChanged {
				response = next
			}
			if second == test.leaseSecond {
				wait.leaseTime = now
			}
			if wait.addPoll(verdictPoll{verdictResponse: response, startTime: now}); wait.isRoundImpossible(electionTime, now) {
				actualSecond = second
			}
		}
		if actualSecond != test.expectedSecond {
			t.Errorf("%s: the shard serves at second %d, expected %d", name, actualSecond, test.expectedSecond)
		}
	}
}

func TestStartWaitCountsFromARecentElection(t *testing.T) {
	leaseTime := time.Unix(1e9, 0)
	electionTime, wait := leaseTime.Add(time.Minute), startWait{leaseTime: leaseTime}
	for _, delay := range []time.Duration{0, outageTimeout - time.Millisecond, outageTimeout} {
		now := electionTime.Add(delay)
		wait.addPoll(verdictPoll{verdictResponse: verdictResponse{Verdict: verdictOutage}, startTime: now})
		if actual := wait.isRoundImpossible(electionTime, now); actual != (delay == outageTimeout) {
			t.Errorf("%v after the election, isRoundImpossible = %t", delay, actual)
		}
	}
}

func TestLateRedoOverwritesAKeyOnlyOnAShardThatHasNotServed(t *testing.T) {
	for name, test := range map[string]struct {
		isClosedUntilRedo, hasPassedEarlierCheck bool
		expected                                 string
	}{"closed": {true, false, "2"}, "open": {false, false, "1"}, "closed again": {true, true, "1"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, 0)
				c.mustCommit("{b}1 SET {c} 1 SET {d} 1")
				entryCount := len(c.nodes[2].log)
				c.mustCommit("{b}2 SET {c} 2 SET {d} 2")
				openMillis := c.nodes[2].GetTimeMillis(0)
				c.restartFromCopies(func(node *testNode) int {
					if node == c.nodes[2] {
						return entryCount
					}
					return len(node.log)
				})
				if c.isClosedUntilRedo = test.isClosedUntilRedo; test.hasPassedEarlierCheck {
					step := kv.RedoStep{Kind: kv.RedoSeal, Key: kv.AttemptKey{Coordinator: openTimeCoordinator, Sequence: uint64(openMillis)}}
					_, err := c.executeCommand(base.NewGroupID(1, 3), kv.EncodeRedoCommand([]kv.RedoStep{step}))
					c.mustSucceed(err)
				}
				c.runLateRedo()
				c.expectValues("{c}", "2", "{d}", test.expected)
			})
		})
	}
}
