package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// ChecksumPacketTag takes the place of packetVersion in the packets of package checksum, which share the
// connections of transactions. They need base.FeatureTransactionChecksum.
const ChecksumPacketTag = 0x81

// IsChecksumPacket reports whether packet starts with ChecksumPacketTag.
func IsChecksumPacket(packet []byte) bool { return len(packet) > 0 && packet[0] == ChecksumPacketTag }

// SetChecksumHandler sets the receiver of the packets with ChecksumPacketTag. It must not block.
func (s *Service) SetChecksumHandler(handler func(from base.NodeID, packet []byte)) {
	s.checksumHandler.Store(&handler)
}

// dispatchPacket receives all packets of transport.LaneTransaction.
func (s *Service) dispatchPacket(from base.NodeID, packet []byte) {
	if !IsChecksumPacket(packet) {
		s.receive(from, packet)
	} else if handler := s.checksumHandler.Load(); handler != nil {
		(*handler)(from, packet)
	}
}

// allocateAttemptSequence is allocateSequence with record.CountedFlag, once the cluster version allows that.
func (c *coordinator) allocateAttemptSequence() uint64 {
	if c.lastSequence&record.CountedFlag == 0 && c.getClusterVersion().Supports(base.FeatureTransactionChecksum) {
		c.lastSequence |= record.CountedFlag
	}
	return c.allocateSequence()
}
