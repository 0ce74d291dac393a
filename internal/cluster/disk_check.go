package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// Before a node starts to replicate, it compares its disk with its witnesses: the nodes that share a
// group with it, and the voters of the system group. They answer from their own disks, even while
// they are starting too, so the check needs no leader.
const (
	// diskCheckTimeout bounds the delay that a silent witness adds to the start of an original disk.
	diskCheckTimeout = 500 * time.Millisecond
	// copyWarningInterval is the period of the log message of a copy that waits for witnesses.
	copyWarningInterval = 10 * time.Second
)

var diskCheckMethod = transport.Method[diskCheckRequest, diskCheckResponse]{Name: "cluster.check_disk"}

type diskCheckRequest struct {
	KnownVersion uint64
	// SeenSequence is the callee's highest log sequence that the caller has seen.
	SeenSequence  uint64
	LastCommitted []multiraft.EntryID
}

type diskCheckResponse struct {
	Delta []byte
	// IsOpen is set once the callee has replayed its log. The fields below are zero until then.
	IsOpen bool
	// SeenSequence and RecordedSequence are the caller's highest log sequence in the callee's Raft
	// log, and in its replica of the system group.
	SeenSequence, RecordedSequence uint64
	// IsRolledBack is set if the callee's disk lacks the request's SeenSequence.
	IsRolledBack     bool
	NearestCommitted []multiraft.EntryID
}

func (m *Member) handleDiskCheck(_ context.Context, from base.NodeID, request diskCheckRequest) (response diskCheckResponse, err error) {
	current := m.GetTopology()
	if current == nil {
		return response, ErrNotInitialized
	}
	response.Delta = current.EncodeDelta(request.KnownVersion)
	if response.IsOpen = m.engine.Load() != nil; !response.IsOpen {
		return response, nil
	}
	response.SeenSequence = m.host.GetSeenSequence(from)
	response.IsRolledBack = m.host.CheckLogSequence(request.SeenSequence) != nil
	response.NearestCommitted = m.host.FindNearestCommitted(request.LastCommitted)
	if current.GetShard(topology.SystemShard).FindReplica(m.GetID()) != 0 {
		response.RecordedSequence, err = m.readRecordedSequence(from)
	}
	return response, err
}

// checkDisk asks the witnesses once if the disk is the original, because a silent one may need this
// node to form a majority. A copy is likely to be outdated, so it waits for them without a limit.
func (m *Member) checkDisk(ctx context.Context) error {
	if m.identity.HasLog && m.host.GetLogSequence() == 0 {
		return fmt.Errorf("the Raft log in %s is empty: %w", m.config.Directory.GetLogPath(), base.ErrCorrupt)
	}
	confirmed := map[base.NodeID]bool{m.GetID(): true}
	for timeout, warningTime := diskCheckTimeout, time.Now(); ; timeout = callTimeout {
		err := m.askWitnesses(ctx, timeout, confirmed)
		current := m.GetTopology()
		if current.GetNode(m.GetID()) == nil && !errors.Is(err, multiraft.ErrDiverged) {
			return m.recordRemoval(current)
		}
		if err != nil || !m.isCopy {
			return err
		}
		missing := listMissingWitnesses(current, m.GetID(), confirmed)
		if len(missing) == 0 {
			m.logger.Info("the peers have confirmed that the copied data directory is current")
			return m.config.Directory.MarkAsOriginal()
		}
		if time.Now().After(warningTime) {
			warningTime = time.Now().Add(copyWarningInterval)
			m.logger.Warn("the data directory is a copy, and waits for nodes to confirm that it is current; start them, or, if this node "+
				"has not run since the copy was made, delete the origin file and restart it", "nodes", missing, "origin_file", m.config.Directory.GetOriginPath())
		}
		m.registerNewAddresses(ctx)
		if err := syncutil.Sleep(ctx, scaleInterval(100*time.Millisecond, 2*time.Millisecond, len(current.Nodes))); err != nil {
			return err
		}
	}
}

// askWitnesses adds the witnesses that answer to confirmed. It merges their topologies, so that a
// node that missed a restore does not serve the replaced generation.
func (m *Member) askWitnesses(ctx context.Context, timeout time.Duration, confirmed map[base.NodeID]bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cached, lastCommitted := m.GetTopology(), m.host.ListLastCommitted()
	witnesses := listPeers(cached, m.GetID())
	for _, voter := range cached.GetShard(topology.SystemShard).ListNodes() {
		witnesses[voter] = true
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for witness := range witnesses {
		if witness == m.GetID() {
			continue
		}
		request := diskCheckRequest{KnownVersion: cached.Version, SeenSequence: m.host.GetSeenSequence(witness)}
		for _, entry := range lastCommitted {
			if cached.HasGroup(entry.Group) && cached.GetShard(entry.Group.Shard()).FindReplica(witness) != 0 {
				request.LastCommitted = append(request.LastCommitted, entry)
			}
		}
		calls.Go(func() {
			// An error leaves the response zero, which passes and confirms nothing.
			response, _ := diskCheckMethod.Call(ctx, m.transport, witness, request)
			mutex.Lock()
			defer mutex.Unlock()
			confirmed[witness] = confirmed[witness] || response.IsOpen
			// A divergence takes precedence, because it forbids the quarantine that other errors cause.
			if checkErr := m.checkResponse(response); err == nil || errors.Is(checkErr, multiraft.ErrDiverged) {
				err = checkErr
			}
		})
	}
	calls.Wait()
	return err
}

func (m *Member) checkResponse(response diskCheckResponse) error {
	// The topology of the other history does not continue this one.
	if err := m.host.CheckCommitted(response.NearestCommitted, response.IsRolledBack); err != nil {
		return err
	}
	return errors.Join(m.host.CheckLogSequence(response.SeenSequence), m.host.CheckLogSequence(response.RecordedSequence), m.mergeTopology(response.Delta, nil))
}

// listPeers returns the nodes with a replica of one of the groups of node, including node.
func listPeers(current *topology.Topology, node base.NodeID) map[base.NodeID]bool {
	peers := make(map[base.NodeID]bool)
	for _, shard := range current.Groups {
		if shard.FindReplica(node) != 0 {
			for _, replica := range slices.Concat(shard.Replicas, shard.Departing) {
				peers[replica.Node()] = true
			}
		}
	}
	return peers
}

// listMissingWitnesses returns the nodes whose confirmation a copy of the disk of node still needs:
// each of its peers, which may alone hold a write that it acknowledged, and a majority of the system
// group, which knows whether those are still its peers.
func listMissingWitnesses(current *topology.Topology, node base.NodeID, confirmed map[base.NodeID]bool) []base.NodeID {
	isConfirmed := func(id base.NodeID) bool { return confirmed[id] }
	required, voters := listPeers(current, node), current.GetShard(topology.SystemShard).ListNodes()
	if silentVoters := slices.DeleteFunc(slices.Clone(voters), isConfirmed); 2*len(silentVoters) >= len(voters) {
		for _, voter := range silentVoters {
			required[voter] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(required)), isConfirmed)
}

// registerNewAddresses lets two waiting copies that have both moved find each other.
func (m *Member) registerNewAddresses(ctx context.Context) {
	if m.GetTopology().GetNode(m.GetID()).Endpoint == m.config.Endpoint {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := m.newRegistration()
	request.IsWaiting = true
	_, _ = m.register(ctx, request) // The next round repeats it.
}
