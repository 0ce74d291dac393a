package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// replicaSet stands for the shards that have one leader and the same nodes as voters.
type replicaSet struct {
	leader     base.NodeID
	membership Membership
	// shard is the first of those shards.
	shard base.ShardID
}

// replicaSets has the distinct sets of all shards, as the leaders have reported them.
type replicaSets struct {
	sets []replicaSet
	// indexesByNode has the indexes in sets of those that a node leads or votes in.
	indexesByNode map[base.NodeID][]int
}

func groupReplicaSets(claims []claim, memberships []Membership) *replicaSets {
	grouped, indexesByLeader := &replicaSets{indexesByNode: map[base.NodeID][]int{}}, map[base.NodeID][]int{}
	haveSameNodes := func(first, second []base.ReplicaID) bool {
		return slices.EqualFunc(first, second, func(a, b base.ReplicaID) bool { return a.Node() == b.Node() })
	}
	for index, membership := range memberships {
		leader := claims[index].member.node
		if slices.ContainsFunc(indexesByLeader[leader], func(setIndex int) bool {
			return slices.EqualFunc(grouped.sets[setIndex].membership.VoterSets[:], membership.VoterSets[:], haveSameNodes)
		}) {
			continue
		}
		setIndex := len(grouped.sets)
		grouped.sets = append(grouped.sets, replicaSet{leader: leader, membership: membership, shard: base.ShardID(index + 1)})
		indexesByLeader[leader], grouped.indexesByNode[leader] = append(indexesByLeader[leader], setIndex), append(grouped.indexesByNode[leader], setIndex)
		for _, voter := range slices.Concat(membership.VoterSets[:]...) {
			grouped.indexesByNode[voter.Node()] = append(grouped.indexesByNode[voter.Node()], setIndex)
		}
	}
	return grouped
}

// answer is a node's KindReady or KindHeld.
type answer struct{ incarnation, logSequence uint64 }

// coverage finds the moment at which the leader or a quorum of each replica set has answered one request.
type coverage struct {
	*replicaSets
	startTime    time.Duration
	answers      map[base.NodeID]answer
	isCovered    []bool
	coveredCount int
	// arrivals has the time of each answer since startTime, in ascending order.
	arrivals []Measurement
}

func newCoverage(now time.Duration, sets *replicaSets) *coverage {
	return &coverage{replicaSets: sets, startTime: now, answers: map[base.NodeID]answer{}, isCovered: make([]bool, len(sets.sets))}
}

func (c *coverage) hasAnswered(node base.NodeID) bool {
	_, hasAnswered := c.answers[node]
	return hasAnswered
}

func (c *coverage) isComplete() bool { return c.coveredCount == len(c.sets) }

func (c *coverage) haveAllLeadersAnswered() bool {
	return !slices.ContainsFunc(c.sets, func(set replicaSet) bool { return !c.hasAnswered(set.leader) })
}

// addAnswer ignores duplicates.
func (c *coverage) addAnswer(now time.Duration, response *Message) {
	if c.hasAnswered(response.Origin) {
		return
	}
	c.answers[response.Origin] = answer{incarnation: response.Incarnation, logSequence: response.LogSequences[response.Origin]}
	c.arrivals = append(c.arrivals, Measurement{Node: response.Origin, Duration: now - c.startTime})
	for _, index := range c.indexesByNode[response.Origin] {
		if set := &c.sets[index]; !c.isCovered[index] && (set.leader == response.Origin || set.membership.hasQuorum(c.hasAnswered)) {
			c.isCovered[index] = true
			c.coveredCount++
		}
	}
}

// findUncovered returns a set that was not covered within limit.
func (c *coverage) findUncovered(limit time.Duration) replicaSet {
	timely := newCoverage(0, c.replicaSets)
	for _, arrival := range c.arrivals {
		if arrival.Duration <= limit {
			timely.addAnswer(0, &Message{Origin: arrival.Node})
		}
	}
	return c.sets[max(slices.Index(timely.isCovered, false), 0)]
}
