package health

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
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

// FormatSequenceKey returns the key of the document with the log sequence of node.
func FormatSequenceKey(node base.NodeID) string { return sequencePrefix + strconv.Itoa(int(node)) }

func (r *Reporter) isSequenceReportDue(reportedSequence uint64) bool {
	return r.Host.GetLogSequence()-reportedSequence >= minSequenceStep
}

// ReadRecordedSequence returns the log sequence of node in the replica of the system group on local.
func ReadRecordedSequence(local *system.Node, node base.NodeID) (uint64, error) {
	document, _, err := local.ReadDocument(FormatSequenceKey(node))
	sequence, _ := binary.Uvarint(document.Value)
	return sequence, err
}

// SaveSequences records the sequences that were reported since its last call.
func (m *Monitor) SaveSequences() error {
	m.received.mutex.Lock()
	sequences := m.received.unsavedSequences
	m.received.unsavedSequences = make(map[base.NodeID]uint64)
	m.received.mutex.Unlock()
	var update system.Update
	for node, sequence := range sequences {
		if m.GetTopology().GetNode(node) != nil {
			update.Puts = append(update.Puts, system.Put{Key: FormatSequenceKey(node), Value: binary.AppendUvarint(nil, sequence)})
		}
	}
	if len(update.Puts) == 0 {
		return nil
	}
	return m.Update(update)
}
