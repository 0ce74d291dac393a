package cluster

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The system group records each node's durable log sequence, so that an outdated disk is detected
// even if the node's Raft peers have restarted too.
const (
	sequencePrefix = "cluster/sequence/"
	// sequenceIntervalPerNode paces the records, so that the coordinator gets at most 20 a second.
	sequenceIntervalPerNode = 50 * time.Millisecond
	// minSequenceStep keeps an idle cluster nearly idle. Every log advances once a second, and a record
	// advances that of each voter of the system group.
	minSequenceStep = 32
)

func formatSequenceKey(node base.NodeID) string { return sequencePrefix + strconv.Itoa(int(node)) }

func (m *Member) isSequenceReportDue(_ *topology.Topology, reportedSequence uint64) bool {
	return m.host.GetLogSequence()-reportedSequence >= minSequenceStep
}

func (m *Member) readRecordedSequence(node base.NodeID) (uint64, error) {
	document, _, err := m.readDocument(formatSequenceKey(node))
	sequence, _ := binary.Uvarint(document.Value)
	return sequence, err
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
