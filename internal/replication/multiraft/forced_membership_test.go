package multiraft

import (
	"slices"
	"testing"
	"time"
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
