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

func TestStartCheckTimeoutCountsFromTheLaterOfElectionAndFirstLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		expired, longAgo := now.Add(-roundStartTimeout), now.Add(-time.Hour)
		for name, test := range map[string]struct {
			electionTime, leaseTime time.Time
			lastVerdict             verdict
			expected                bool
		}{
			"no lease":        {longAgo, time.Time{}, verdictUnknown, false},
			"recent lease":    {longAgo, expired.Add(time.Millisecond), verdictUnknown, false},
			"recent election": {expired.Add(time.Millisecond), longAgo, verdictUnknown, false},
			"no round":        {expired, expired, verdictUnknown, true},
			"running round":   {expired, expired, verdictRunning, false},
			"endless round":   {longAgo, longAgo, verdictRunning, true},
			"mismatch":        {longAgo, longAgo, verdictMismatch, false},
		} {
			c := startCheck{leaseTime: test.leaseTime, lastVerdict: test.lastVerdict}
			if actual := c.hasTimedOut(test.electionTime); actual != test.expected {
				t.Errorf("%s: hasTimedOut = %t, expected %t", name, actual, test.expected)
			}
		}
	})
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
