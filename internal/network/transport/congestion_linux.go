package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// readStatistics returns zero if the socket is closed.
func (s *socket) readStatistics() (statistics tcpStatistics) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// A delayed acknowledgement can cause a retransmission, which the peer then reports as a duplicate.
			statistics.lossCount = int64(info.Total_retrans) - int64(info.Dsack_dups) + int64(info.Rcv_ooopack)
			statistics.queueingDelay = (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond
		}
	})
	return statistics
}
