package txn

import "github.com/lirawell/stillpoint/internal/base"

type queuedPacket struct {
	from base.NodeID
	data []byte
}

// receiveMessages delivers the oldest packets in the inbox, until they have had messageCount messages.
func (n *testNode) receiveMessages(messageCount int) {
	for ; messageCount > 0 && len(n.inbox) > 0; n.inbox = n.inbox[1:] {
		n.mustSucceed(visitMessages(n.inbox[0].data, func(*message) { messageCount-- }))
		n.mustSucceed(n.core.Receive(n.inbox[0].from, n.inbox[0].data))
	}
	n.core.Flush()
}
