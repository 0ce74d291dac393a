package health

import (
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	maxSlowDuration = 10 * time.Minute
	// Pings do not show every cause. If a node that answers them in time is blamed again within
	// slowRepetitionInterval of the end of its mark, the new mark lasts slowDurationFactor times as long.
	slowRepetitionInterval = time.Minute
	slowDurationFactor     = 3
	// A node that alone is blamed persistentBlameCount times within slowRepetitionInterval is marked in any case.
	persistentBlameCount = 3
)

// slowMark describes the last time that Node.IsSlow was set. A wrong clock only changes its duration.
type slowMark struct {
	Node        base.NodeID   `json:"node"`
	StartTime   time.Time     `json:"start_time"`
	MinDuration time.Duration `json:"min_duration"`
}

func (m slowMark) hasEnded(now time.Time, isTimely bool) bool {
	age := now.Sub(m.StartTime).Abs()
	return age >= maxSlowDuration || isTimely && age >= m.MinDuration
}

// slowMarks has at most one element for each node, oldest first. A flag without one is older than all.
type slowMarks []slowMark

func (s slowMarks) findIndex(node base.NodeID) int {
	return slices.IndexFunc(s, func(mark slowMark) bool { return mark.Node == node })
}

func (s slowMarks) findMark(node base.NodeID) slowMark {
	if index := s.findIndex(node); index >= 0 {
		return s[index]
	}
	return slowMark{}
}

// hasSaturatedSuccessor reports whether a mark of node would pass a leadership to a node without room, which
// would then delay the next snapshot in its place.
func (o Observations) hasSaturatedSuccessor(current *topology.Topology, node base.NodeID) bool {
	for id, shard := range current.Shards {
		isSaturatedSuccessor := func(other base.NodeID) bool {
			return other != node && o.NodeUsage[other].IsSaturated && current.GetNode(other).CanLead()
		}
		if o.Leaderships[id].Node == node && slices.ContainsFunc(shard.ListNodes(), isSaturatedSuccessor) {
			return true
		}
	}
	return false
}

// blameHistory has the times of the latest consecutive blames of one node.
type blameHistory struct {
	mutex sync.Mutex
	node  base.NodeID
	times []time.Time
}

func (h *blameHistory) recordBlame(node base.NodeID, now time.Time) (isPersistent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isObsolete := func(blameTime time.Time) bool { return node != h.node || now.Sub(blameTime) >= slowRepetitionInterval }
	h.times, h.node = append(slices.DeleteFunc(h.times, isObsolete), now), node
	return len(h.times) >= persistentBlameCount
}

func setSlowFlag(editor *topology.Editor, node base.NodeID, isSlow bool) {
	editor.UpdateNode(node, func(entry *topology.Node) { entry.IsSlow = isSlow })
}

// computeMaxSlowCount keeps an overload of the whole cluster from concentrating the leaderships on a few nodes.
func computeMaxSlowCount(current *topology.Topology) int { return max(len(current.Nodes)/3, 1) }

// markNodes marks blamed, unless it is 0, and lateNodes, unless they are too many.
func (s slowMarks) markNodes(editor *topology.Editor, blamed base.NodeID, lateNodes []base.NodeID, minDuration time.Duration, now time.Time) slowMarks {
	blamedDuration := minDuration
	if previous := s.findMark(blamed); !slices.Contains(lateNodes, blamed) && now.Sub(previous.StartTime).Abs() < previous.MinDuration+slowRepetitionInterval {
		blamedDuration = max(minDuration, min(slowDurationFactor*previous.MinDuration, maxSlowDuration))
	}
	if len(lateNodes) <= computeMaxSlowCount(editor.Topology) {
		for _, node := range lateNodes {
			s = s.addMark(editor, slowMark{node, now, minDuration})
		}
	}
	return s.addMark(editor, slowMark{blamed, now, blamedDuration})
}

// addMark ends the oldest marks that would leave a group of added.Node without a leader to move to, or that are too many.
func (s slowMarks) addMark(editor *topology.Editor, added slowMark) slowMarks {
	node := editor.GetNode(added.Node)
	if node == nil {
		return s
	}
	if previous := s.findMark(added.Node); node.IsSlow {
		added.MinDuration = max(added.MinDuration, previous.MinDuration-added.StartTime.Sub(previous.StartTime).Abs())
	}
	s = append(slices.DeleteFunc(s, func(mark slowMark) bool { return mark.Node == added.Node || editor.GetNode(mark.Node) == nil }), added)
	setSlowFlag(editor, added.Node, true)
	for _, shard := range editor.Groups {
		if !shard.HasTarget(added.Node) || slices.ContainsFunc(shard.ListNodes(), func(id base.NodeID) bool { return editor.GetNode(id).CanLead() }) {
			continue
		}
		s.endOldestMarks(editor, 1, slices.DeleteFunc(shard.ListNodes(), func(id base.NodeID) bool {
			return id == added.Node || !editor.GetNode(id).CanStore() || editor.GetNode(id).IsPartitioned
		}))
	}
	var slowNodes []base.NodeID
	for _, listed := range editor.Nodes {
		if listed.IsSlow {
			slowNodes = append(slowNodes, listed.ID)
		}
	}
	s.endOldestMarks(editor, len(slowNodes)-computeMaxSlowCount(editor.Topology), slowNodes)
	return s
}

func (s slowMarks) endOldestMarks(editor *topology.Editor, count int, nodes []base.NodeID) {
	slices.SortStableFunc(nodes, func(a, b base.NodeID) int { return s.findIndex(a) - s.findIndex(b) })
	for index := range min(count, len(nodes)) {
		setSlowFlag(editor, nodes[index], false)
	}
}
