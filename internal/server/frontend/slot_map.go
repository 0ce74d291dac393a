package frontend

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// slotMapFormat selects the reply of CLUSTER SLOTS, SHARDS or NODES.
type slotMapFormat uint8

const (
	formatSlots slotMapFormat = iota
	formatShards
	formatNodes
)

// slotRange includes both ends.
type slotRange struct{ first, last base.Slot }

// endpoint is a node as clients see it: a primary without replicas that owns the slots it leads.
type endpoint struct {
	name    string // 40 hexadecimal digits, the last 8 of which are the node id
	host    string
	port    int64
	address string
	ranges  []slotRange
}

func newEndpoint(current *topology.Topology, node *topology.Node) *endpoint {
	host, port, _ := net.SplitHostPort(node.ClientAddress) // The node validated it before joining.
	portNumber, _ := strconv.ParseInt(port, 10, 64)
	return &endpoint{name: formatNodeName(current, node.ID), host: host, port: portNumber, address: formatClientAddress(node)}
}

// formatClientAddress puts no brackets around an IPv6 host, because clients split the address at the last colon.
func formatClientAddress(node *topology.Node) string {
	host, port, _ := net.SplitHostPort(node.ClientAddress)
	return host + ":" + port
}

func formatNodeName(current *topology.Topology, node base.NodeID) string {
	return fmt.Sprintf("%s%08x", base.FormatNodeNamePrefix(current.ClusterID), node)
}

type encodingKey struct {
	format  slotMapFormat
	version resp.Version
}

// slotMap caches the encoded replies for one assignment of shards to nodes.
type slotMap struct {
	topology *topology.Topology
	// leadershipChanges is closed once owners must be computed again.
	leadershipChanges <-chan struct{}
	owners            []base.NodeID // indexed by shard id - 1
	leaderlessShards  []base.ShardID
	encodings         map[encodingKey][]byte
}

// assignOwners sets the node to which clients should send the commands of each shard. Clients require
// every slot to be listed, so a shard without a leader is given to a replica that can wait for one.
//
// Its next leader may be absent from the map, and another node cannot know that it was listed instead. So the SCAN
// of this node covers those shards, and this node takes one of them if it would otherwise not be listed.
func (r *router) assignOwners(m *slotMap) {
	current := m.topology
	for shard, placement := range current.Shards {
		owner := r.findLeader(current, shard)
		if owner == 0 {
			m.leaderlessShards, owner = append(m.leaderlessShards, shard), r.self
			if nodes := placement.ListNodes(); !placement.HasTarget(r.self) {
				owner = nodes[max(0, slices.IndexFunc(nodes, current.IsUp))]
			}
		}
		m.owners = append(m.owners, owner)
	}
	if len(m.leaderlessShards) > 0 && !slices.Contains(m.owners, r.self) && current.GetNode(r.self) != nil {
		m.owners[m.leaderlessShards[0]-1] = r.self
	}
}

// encodeSlotMap returns a shared, read-only reply.
func (r *router) encodeSlotMap(key encodingKey) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, err := r.getTopology()
	if err != nil {
		return nil, err
	}
	if r.isCutOff(current) {
		return nil, errCutOff
	}
	changes := r.leadership.Changes()
	if previous := r.slotMap; previous == nil || previous.topology != current || previous.leadershipChanges != changes {
		r.slotMap = &slotMap{topology: current, leadershipChanges: changes, encodings: map[encodingKey][]byte{}}
		r.assignOwners(r.slotMap)
		if previous != nil && previous.topology.Version == current.Version && slices.Equal(previous.owners, r.slotMap.owners) {
			r.slotMap.encodings = previous.encodings
		}
	}
	cached := r.slotMap
	for _, shard := range cached.leaderlessShards {
		r.coverage.setShard(current, shard, coverageDuration)
	}
	if cached.encodings[key] == nil {
		switch key.format {
		case formatSlots:
			cached.encodings[key] = cached.encodeSlots()
		case formatShards:
			cached.encodings[key] = cached.encodeShards(key.version)
		case formatNodes:
			cached.encodings[key] = cached.encodeNodes(key.version, r.membership.GetID())
		}
	}
	return cached.encodings[key], nil
}

// listEndpoints merges adjacent shards of one owner. rangeOwners has one element per range, in slot order.
func (m *slotMap) listEndpoints() (endpoints map[base.NodeID]*endpoint, rangeOwners []*endpoint) {
	endpoints = make(map[base.NodeID]*endpoint, len(m.topology.Nodes))
	for _, node := range m.topology.Nodes {
		endpoints[node.ID] = newEndpoint(m.topology, node)
	}
	for index, id := range m.owners {
		owner := endpoints[id]
		start, end := base.GetSlotRange(base.ShardID(index+1), len(m.owners))
		if index > 0 && m.owners[index-1] == id {
			owner.ranges[len(owner.ranges)-1].last = end - 1
		} else {
			owner.ranges, rangeOwners = append(owner.ranges, slotRange{start, end - 1}), append(rangeOwners, owner)
		}
	}
	return endpoints, rangeOwners
}

func (m *slotMap) encodeSlots() []byte {
	_, rangeOwners := m.listEndpoints()
	buffer := resp.AppendArrayHeader(nil, len(rangeOwners))
	for _, owner := range rangeOwners {
		slots := owner.ranges[0]
		owner.ranges = owner.ranges[1:]
		buffer = resp.AppendInteger(resp.AppendInteger(resp.AppendArrayHeader(buffer, 3), int64(slots.first)), int64(slots.last))
		buffer = resp.AppendInteger(appendStrings(resp.AppendArrayHeader(buffer, 3), owner.host), owner.port)
		buffer = appendStrings(buffer, owner.name)
	}
	return buffer
}

func (m *slotMap) encodeShards(version resp.Version) []byte {
	endpoints, _ := m.listEndpoints()
	var buffer []byte
	ownerCount := 0
	for _, node := range m.topology.Nodes {
		owner, health := endpoints[node.ID], "online"
		if len(owner.ranges) == 0 {
			continue
		}
		if !m.topology.CanRouteTo(node.ID) {
			health = "fail"
		}
		ownerCount++
		buffer = resp.AppendArrayHeader(appendStrings(resp.AppendMapHeader(buffer, version, 2), "slots"), 2*len(owner.ranges))
		for _, slots := range owner.ranges {
			buffer = resp.AppendInteger(resp.AppendInteger(buffer, int64(slots.first)), int64(slots.last))
		}
		buffer = resp.AppendMapHeader(resp.AppendArrayHeader(appendStrings(buffer, "nodes"), 1), version, 7)
		buffer = resp.AppendInteger(appendStrings(buffer, "id", owner.name, "port"), owner.port)
		buffer = resp.AppendInteger(appendStrings(buffer, "ip", owner.host, "endpoint", owner.host, "role", "master", "replication-offset"), 0)
		buffer = appendStrings(buffer, "health", health)
	}
	return append(resp.AppendArrayHeader(nil, ownerCount), buffer...)
}

func (m *slotMap) encodeNodes(version resp.Version, self base.NodeID) []byte {
	endpoints, _ := m.listEndpoints()
	var text []byte
	for _, node := range m.topology.Nodes {
		owner, flags, linkState := endpoints[node.ID], "master", "connected"
		if node.ID == self {
			flags = "myself,master"
		} else if !m.topology.CanRouteTo(node.ID) {
			flags, linkState = "master,fail", "disconnected"
		}
		_, peerPort, _ := net.SplitHostPort(node.PeerAddress)
		text = fmt.Appendf(text, "%s %s@%s %s - 0 0 %d %s", owner.name, owner.address, peerPort, flags, node.ID, linkState)
		for _, slots := range owner.ranges {
			text = fmt.Appendf(text, " %d", slots.first)
			if slots.last > slots.first {
				text = fmt.Appendf(text, "-%d", slots.last)
			}
		}
		text = append(text, '\n')
	}
	return resp.AppendVerbatimString(nil, version, text)
}

func newSlotMapHandler(format slotMapFormat) handleFunc {
	return func(c *connection, call *call, _ [][]byte) (err error) {
		call.reply, err = c.server.router.encodeSlotMap(encodingKey{format, c.version})
		call.isReplyShared = err == nil
		return err
	}
}

// handleClusterInfo reports the state ok even if a shard is unavailable, because the other shards
// still serve, and ioredis sends nothing in any other state.
func handleClusterInfo(c *connection, call *call, _ [][]byte) error {
	state, assignedCount, failedCount, nodeCount, epoch := "fail", 0, 0, 1, uint64(0)
	leaders := map[base.NodeID]bool{}
	if current, err := c.server.router.getTopology(); err == nil {
		state, assignedCount, nodeCount, epoch = "ok", base.SlotCount, len(current.Nodes), current.Version
		for shard := range current.Shards {
			if leader := c.server.router.findLeader(current, shard); leader != 0 && c.server.router.checkMajority(current, shard) == nil {
				leaders[leader] = true
			} else {
				start, end := base.GetSlotRange(shard, current.GetShardCount())
				failedCount += int(end - start)
			}
		}
	}
	text := fmt.Sprintf("cluster_state:%s\ncluster_slots_assigned:%d\ncluster_slots_ok:%d\ncluster_slots_pfail:0\ncluster_slots_fail:%d\n"+
		"cluster_known_nodes:%d\ncluster_size:%d\ncluster_current_epoch:%d\ncluster_my_epoch:%d\n",
		state, assignedCount, assignedCount-failedCount, failedCount, nodeCount, len(leaders), epoch, c.server.Membership.GetID())
	call.reply = resp.AppendVerbatimString(call.reply, c.version, strings.ReplaceAll(text, "\n", "\r\n"))
	return nil
}

func handleClusterID(c *connection, call *call, _ [][]byte) error {
	current, err := c.server.router.getTopology()
	if err != nil {
		return err
	}
	call.reply = resp.AppendBulkString(call.reply, formatNodeName(current, c.server.Membership.GetID()))
	return nil
}

func handleClusterKeySlot(_ *connection, call *call, arguments [][]byte) error {
	call.reply = resp.AppendInteger(call.reply, int64(base.ComputeSlot(arguments[2])))
	return nil
}
