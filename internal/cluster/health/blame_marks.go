package health

import (
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Relief (multiraft/relief.go) moves the leaderships of a slow node. A blame mark is the backstop for what it cannot see:
// a node that keeps failing snapshots although it replicates in time, for example because it cannot upload.
const (
	maxMarkDuration = 10 * time.Minute
	// If a node is blamed again within repetitionInterval of the end of its mark, the new mark lasts markDurationFactor times as long.
	repetitionInterval = time.Minute
	markDurationFactor = 3
	// A node that alone is blamed persistentBlameCount times within repetitionInterval is marked despite saturated successors.
	persistentBlameCount = 3
)

// blameMark describes the last time that Node.IsBlamed was set. A wrong clock only changes its duration.
type blameMark struct {
	Node        base.NodeID   `json:"node"`
	StartTime   time.Time     `json:"start_time"`
	MinDuration time.Duration `json:"min_duration"`
}

func (m blameMark) hasEnded(now time.Time) bool { return now.Sub(m.StartTime).Abs() >= m.MinDuration }

// blameMarks has at most one element for each node, oldest first. A flag without one is older than all.
type blameMarks []blameMark

func (s blameMarks) findIndex(node base.NodeID) int {
	return slices.IndexFunc(s, func(mark blameMark) bool { return mark.Node == node })
}

func (s blameMarks) findMark(node base.NodeID) blameMark {
	if index := s.findIndex(node); index >= 0 {
		return s[index]
	}
	return blameMark{}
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

// hasOnlySlowSuccessors reports whether a mark of node would return a leadership to a slow node.
func (o Observations) hasOnlySlowSuccessors(current *topology.Topology, node base.NodeID) bool {
	for id, shard := range current.Shards {
		successors := slices.DeleteFunc(shard.ListNodes(), func(other base.NodeID) bool { return other == node || !current.GetNode(other).CanLead() })
		if o.Leaderships[id].Node == node && len(successors) > 0 && !slices.ContainsFunc(successors, func(other base.NodeID) bool { return !o.SlowNodes[other] }) {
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
	isObsolete := func(blameTime time.Time) bool { return node != h.node || now.Sub(blameTime) >= repetitionInterval }
	h.times, h.node = append(slices.DeleteFunc(h.times, isObsolete), now), node
	return len(h.times) >= persistentBlameCount
}

func setBlameFlag(editor *topology.Editor, node base.NodeID, isBlamed bool) {
	editor.UpdateNode(node, func(entry *topology.Node) { entry.IsBlamed = isBlamed })
}

// computeMaxMarkCount keeps an overload of the whole cluster from concentrating the leaderships on a few nodes.
func computeMaxMarkCount(current *topology.Topology) int { return max(len(current.Nodes)/3, 1) }

// markNode marks blamed for duration, or for longer after a repetition.
func (s blameMarks) markNode(editor *topology.Editor, blamed base.NodeID, duration time.Duration, now time.Time) blameMarks {
	if previous := s.findMark(blamed); now.Sub(previous.StartTime).Abs() < previous.MinDuration+repetitionInterval {
		duration = max(duration, min(markDurationFactor*previous.MinDuration, maxMarkDuration))
	}
	return s.addMark(editor, blameMark{blamed, now, duration})
}

// addMark ends the oldest marks that would leave a group of added.Node without a leader to move to, or that are too many.
func (s blameMarks) addMark(editor *topology.Editor, added blameMark) blameMarks {
	node := editor.GetNode(added.Node)
	if node == nil {
		return s
	}
	if previous := s.findMark(added.Node); node.IsBlamed {
		added.MinDuration = max(added.MinDuration, previous.MinDuration-added.StartTime.Sub(previous.StartTime).Abs())
	}
	s = append(slices.DeleteFunc(s, func(mark blameMark) bool { return mark.Node == added.Node || editor.GetNode(mark.Node) == nil }), added)
	setBlameFlag(editor, added.Node, true)
	for _, shard := range editor.Groups {
		if !shard.HasTarget(added.Node) || slices.ContainsFunc(shard.ListNodes(), func(id base.NodeID) bool { return editor.GetNode(id).CanLead() }) {
			continue
		}
		s.endOldestMarks(editor, 1, slices.DeleteFunc(shard.ListNodes(), func(id base.NodeID) bool {
			return id == added.Node || !editor.GetNode(id).CanStore() || editor.GetNode(id).IsPartitioned
		}))
	}
	var blamedNodes []base.NodeID
	for _, listed := range editor.Nodes {
		if listed.IsBlamed {
			blamedNodes = append(blamedNodes, listed.ID)
		}
	}
	s.endOldestMarks(editor, len(blamedNodes)-computeMaxMarkCount(editor.Topology), blamedNodes)
	return s
}

func (s blameMarks) endOldestMarks(editor *topology.Editor, count int, nodes []base.NodeID) {
	slices.SortStableFunc(nodes, func(a, b base.NodeID) int { return s.findIndex(a) - s.findIndex(b) })
	for index := range min(count, len(nodes)) {
		setBlameFlag(editor, nodes[index], false)
	}
}
