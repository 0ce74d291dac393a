package multiraft

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// checkLostEntry rolls all replicas back to before a committed entry. They then compact their logs, and restart restartCount
// times. It returns the result of their leader's CheckLeaderHistory for that entry.
func checkLostEntry(t *testing.T, version base.ClusterVersion, restartCount int) error {
	c := newScriptedCluster(t, 1)
	voters, leader := c.nodes[:3], c.nodes[0]
	restartVoters := func() {
		for _, n := range voters {
			n.startCore()
			n.SetClusterVersion(version)
			n.SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: leader.id})
		}
		c.runFor(5 * time.Second)
		c.mustWrite(leader, testGroup, 1)
	}
	compactLogs := func() {
		for lastIndex := leader.GetLastIndex(testGroup); leader.replicas[testGroup].log.compactedIndex <= lastIndex; {
			c.mustWrite(leader, testGroup, 4<<10)
			if leader.GetLastIndex(testGroup) > lastIndex+10_000 {
				t.Fatalf("the leader has not compacted index %d after 10,000 writes", lastIndex)
			}
		}
	}
	var copies []scriptedNode
	for _, n := range voters {
		copies = append(copies, scriptedNode{frames: slices.Clone(n.frames), firstSegment: n.firstSegment, states: maps.Clone(n.states)})
	}
	for range 10 {
		c.mustWrite(leader, testGroup, 1)
	}
	c.runFor(time.Second)
	host := &Host{core: leader.Core}
	lostEntry := host.ListLastCommitted()[0]
	for index, n := range voters {
		n.frames, n.firstSegment, n.states = copies[index].frames, copies[index].firstSegment, copies[index].states
	}
	restartVoters()
	compactLogs()
	for range restartCount {
		restartVoters()
	}
	compactLogs()
	host = &Host{core: leader.Core, config: Config{Node: leader.id}}
	return host.CheckLeaderHistory(t.Context(), leader.id, lostEntry)
}

func TestLeaderThatHasForgottenATermConfirmsNoEntry(t *testing.T) {
	for name, test := range map[string]struct {
		version base.ClusterVersion
		// The leader detects the loss after safeRestartCount restarts, and not after restartCount.
		safeRestartCount, restartCount int
	}{
		"64 later terms":                   {base.MaxClusterVersion, 10, maxTermEndCount},
		"restart before cluster version 5": {base.MinClusterVersion, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkLostEntry(t, test.version, test.safeRestartCount); !errors.Is(err, ErrDiverged) {
				t.Fatalf("error after %d restarts = %v, expected ErrDiverged", test.safeRestartCount, err)
			}
			if err := checkLostEntry(t, test.version, test.restartCount); !errors.Is(err, ErrTermUnknown) {
				t.Errorf("error after %d restarts = %v, expected ErrTermUnknown", test.restartCount, err)
			}
		})
	}
}
