package multiraft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestLastContactTimePrecedesTheWritesThatAPausedReplicaMissed(t *testing.T) {
	for name, test := range map[string]struct {
		survivorIndex    int
		leaderClockError time.Duration
	}{
		"leader":                             {0, 0},
		"follower":                           {2, 0},
		"follower of a leader that is ahead": {2, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			c.nodes[0].clockError = test.leaderClockError
			c.runFor(time.Second)
			survivor, others := c.nodes[test.survivorIndex], slices.Delete(slices.Clone(c.nodes[:3]), test.survivorIndex, test.survivorIndex+1)
			pauseTime := survivor.GetWallTime()
			survivor.isDead = true
			c.runFor(300 * time.Millisecond)
			c.isCut = isolateNode(survivor.id)
			c.runFor(3 * time.Second)
			c.mustWrite(c.nodes[others[0].statuses[testGroup].Leader-1], testGroup, 1)
			writeTime := survivor.GetWallTime()
			others[0].isDead, others[1].isDead = true, true
			c.runFor(15 * time.Second)
			survivor.isDead = false
			c.runFor(5 * time.Second)
			description, _ := survivor.DescribeLog(testGroup)
			if actual := description.LastContactTime; !actual.Before(writeTime) || pauseTime.Sub(actual) > 4*time.Second {
				t.Errorf("LastContactTime = %v, expected at most 4 s before the pause at %v, and before the missed write at %v", actual, pauseTime, writeTime)
			}
		})
	}
}

// recoverWithUncommittedEntry re-forms a group from a survivor that does not know its second command to be committed.
// The group has had termIncrease later terms, and committedCount entries beyond its commit index are in a cut.
func recoverWithUncommittedEntry(t *testing.T, survivorIndex int, termIncrease, committedCount uint64, isRestarted bool) (appliedCount uint64) {
	c := newScriptedCluster(t, 1)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.runFor(time.Second)
	c.isCut = func(_, to base.NodeID) bool { return to == 1 }
	c.nodes[0].propose(testGroup, 1)
	c.runFor(10 * time.Millisecond)
	survivor := c.nodes[survivorIndex]
	if c.isCut = isolateNode(survivor.id); isRestarted {
		survivor.startCore()
	}
	log, _ := survivor.DescribeLog(testGroup)
	succession := Succession{LeaderTerm: log.LastTerm + termIncrease, CommitIndex: log.CommitIndex + committedCount}
	must(t, survivor.RecoverReplicaAfter(succession, testGroup, base.NewReplicaID(2, survivor.id), 0, storage.Applied{}, CompleterFunc(func() {})))
	c.runFor(3 * time.Second)
	appliedCount = survivor.getCount(testGroup)
	clear(survivor.states)
	survivor.startCore()
	if c.runFor(3 * time.Second); survivor.getCount(testGroup) != appliedCount {
		t.Errorf("count after a replay = %d, expected %d", survivor.getCount(testGroup), appliedCount)
	}
	return appliedCount
}

func TestRecoveryDiscardsOnlyTheUncommittedEntriesOfADeposedLeader(t *testing.T) {
	for name, test := range map[string]struct {
		survivorIndex                               int
		termIncrease, committedCount, expectedCount uint64
	}{
		"last leader":                            {0, 0, 0, 2},
		"deposed leader":                         {0, 1, 0, 1},
		"deposed leader whose entry is in a cut": {0, 1, 1, 2},
		"follower of a deposed leader":           {2, 1, 0, 2},
	} {
		if count := recoverWithUncommittedEntry(t, test.survivorIndex, test.termIncrease, test.committedCount, false); count != test.expectedCount {
			t.Errorf("%s: count = %d, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestLimitRecoveryKeepsTheUncommittedEntriesOfARestartedLeader(t *testing.T) {
	var violation error
	if recoverWithUncommittedEntry(t, 0, 1, 0, true) != 1 {
		violation = errors.New("the re-formed group has applied an entry that its later leader may have replaced")
	}
	testkit.ExpectFailure(t, violation, "has applied an entry")
}
