package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestStarvedNodeIsCPUBoundUnderOrdinaryLoadAndHasFasterFollowers(t *testing.T) {
	for name, test := range map[string]struct {
		isCPUBound, isFollowerSlow       bool
		delayMicros, followerDelayMicros time.Duration
		shardRate                        int64
		isStarved                        bool
	}{
		"starved":          {true, false, 1000, 100, 100, true},
		"briefly delayed":  {false, false, 1000, 100, 100, false},
		"recovered":        {true, false, 220, 100, 100, false},
		"hot":              {true, false, 1000, 100, 300, false},
		"delayed follower": {true, false, 1000, 600, 100, false},
		"marked follower":  {true, true, 1000, 100, 100, false},
	} {
		editor := newSlowMarkModel(12, 360).Edit()
		observed := NewObservations(editor.Topology, 1, time.Time{})
		observed.ShardUsage = make([]ShardUsage, editor.GetShardCount()+1)
		leader := editor.GetShard(1).PreferredLeader
		for id, shard := range editor.Shards {
			observed.Leaderships[id].Node, observed.ShardUsage[id].WritesPerSecond = shard.PreferredLeader, 100
			observed.SchedulerDelays[shard.PreferredLeader] = 100 * time.Microsecond
			if shard.PreferredLeader == leader {
				observed.ShardUsage[id].WritesPerSecond = test.shardRate
			}
		}
		follower := slices.DeleteFunc(editor.GetShard(1).ListNodes(), func(node base.NodeID) bool { return node == leader })[0]
		observed.SchedulerDelays[leader], observed.SchedulerDelays[follower] = test.delayMicros*time.Microsecond, test.followerDelayMicros*time.Microsecond
		editor.UpdateNode(leader, func(node *topology.Node) { node.IsCPUBound = test.isCPUBound })
		setSlowFlag(editor, follower, test.isFollowerSlow)
		var expected []base.NodeID
		if test.isStarved {
			expected = []base.NodeID{leader}
		}
		if actual := observed.listStarvedNodes(editor.Topology); !slices.Equal(actual, expected) {
			t.Errorf("%s: starved nodes = %v, expected %v", name, actual, expected)
		}
	}
}
