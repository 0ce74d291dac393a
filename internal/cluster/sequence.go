package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/topology"
	"github.com/lirawell/stillpoint/internal/transport"
)

// The system group records each node's durable log sequence, so that an outdated disk is detected
// even if the node's Raft peers have restarted too.
const (
	sequencePrefix = "cluster/sequence/"
	// sequenceIntervalPerNode paces the records, so that the coordinator gets at most 20 a second.
	sequenceIntervalPerNode = 50 * time.Millisecond
	// minVoterSequenceStep keeps an idle cluster idle: recording a sequence advances the log of
	// each voter of the system group, which must not cause another record.
	minVoterSequenceStep = 32
	// sequenceCheckTimeout bounds the delay that a silent voter adds to a node's start.
	sequenceCheckTimeout = 500 * time.Millisecond
)

// sequenceMethod takes the caller's topology version. The callee answers from its own replica of
// the system group, so the call works without a coordinator.
var sequenceMethod = transport.Method[uint64, registrationResult]{Name: "cluster.sequence"}

func formatSequenceKey(node base.NodeID) string { return sequencePrefix + strconv.Itoa(int(node)) }

func (m *Member) isSequenceReportDue(current *topology.Topology, reportedSequence uint64) bool {
	step := m.host.GetLogSequence() - reportedSequence
	return step >= minVoterSequenceStep || (step > 0 && current.GetShard(topology.SystemShard).FindReplica(m.GetID()) == 0)
}

func (m *Member) readRecordedSequence(node base.NodeID) (uint64, error) {
	document, _, err := m.readDocument(formatSequenceKey(node))
	sequence, _ := binary.Uvarint(document.Value)
	return sequence, err
}

func (m *Member) handleSequence(_ context.Context, from base.NodeID, knownVersion uint64) (result registrationResult, err error) {
	current := m.GetTopology()
	if current == nil {
		return result, ErrNotInitialized
	}
	result.Delta = current.EncodeDelta(knownVersion)
	if m.engine.Load() != nil && current.GetShard(topology.SystemShard).FindReplica(m.GetID()) != 0 {
		result.LogSequence, err = m.readRecordedSequence(from)
	}
	return result, err
}

// checkWithVoters compares the disk with the record of each voter that answers, and merges their
// topologies, so that a node that missed a restore does not serve the replaced generation. It does
// not wait for the other voters, which may need this node to form a majority.
func (m *Member) checkWithVoters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sequenceCheckTimeout)
	defer cancel()
	cached := m.GetTopology()
	var checks errgroup.Group
	for _, voter := range cached.GetShard(topology.SystemShard).ListNodes() {
		checks.Go(func() error {
			// An error leaves the result zero, which passes.
			result, _ := sequenceMethod.Call(ctx, m.transport, voter, cached.Version)
			return errors.Join(m.host.CheckLogSequence(result.LogSequence), m.mergeTopology(result.Delta, nil))
		})
	}
	return checks.Wait()
}

// saveSequences records the sequences that were reported since its last call.
func (c *Coordinator) saveSequences() error {
	c.observations.mutex.Lock()
	sequences := c.observations.unsavedSequences
	c.observations.unsavedSequences = make(map[base.NodeID]uint64)
	c.observations.mutex.Unlock()
	var update Update
	for node, sequence := range sequences {
		if c.GetTopology().GetNode(node) != nil {
			update.Puts = append(update.Puts, Put{Key: formatSequenceKey(node), Value: binary.AppendUvarint(nil, sequence)})
		}
	}
	if len(update.Puts) == 0 {
		return nil
	}
	return c.Update(update)
}
