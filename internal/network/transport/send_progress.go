package transport

import "github.com/lirawell/stillpoint/internal/base"

// SendProgress describes the TCP acknowledgements of the lanes to one node. It is zero on systems that do not report them.
type SendProgress struct {
	// AcknowledgedBytes changes whenever the node acknowledges new data, or a connection is replaced.
	AcknowledgedBytes     uint64
	HasUnacknowledgedData bool
}

// GetSendProgress does not block.
func (t *Transport) GetSendProgress(node base.NodeID) (total SendProgress) {
	for lane := range laneCount {
		l := t.getLink(lane, node)
		l.mu.Lock()
		connection := l.current
		l.mu.Unlock()
		if connection != nil {
			progress := connection.socket.getSendProgress()
			total.AcknowledgedBytes += progress.AcknowledgedBytes
			total.HasUnacknowledgedData = total.HasUnacknowledgedData || progress.HasUnacknowledgedData
		}
	}
	return total
}
