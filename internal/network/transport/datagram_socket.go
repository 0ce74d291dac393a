package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// defaultMinDatagramNodeCount is the size of cluster from which EnableDatagrams saves packets. In a smaller one, the
	// links are busy enough under load for TCP to acknowledge within messages.
	defaultMinDatagramNodeCount = 16
	// datagramBufferBytes holds what arrives in a pause of a second or two. The system may grant less.
	datagramBufferBytes = 4 << 20
)

var (
	sentDatagrams = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_peer_sent_datagrams_total", Help: "UDP datagrams sent to peers."})
	rejectedDatagrams = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_peer_rejected_datagrams_total", Help: "Received UDP datagrams that were outdated or not authentic."})
	repairedMessages = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_peer_repaired_messages_total", Help: "Messages that arrived by TCP because their UDP datagram was lost or late."})
)

// DatagramConn is a UDP socket. Read returns one datagram, and Send never blocks or retains its argument.
type DatagramConn interface {
	io.ReadCloser
	Send(datagram []byte, to netip.AddrPort) error
}

// datagramSocket is the UDP socket of a node. It has the address of the TCP listener.
type datagramSocket struct {
	DatagramConn
	isBlocked func(datagram []byte) bool
}

// udpConn is the DatagramConn of the operating system.
type udpConn struct{ *socket }

func listenUDP(address netip.AddrPort) (DatagramConn, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_, _ = connection.SetReadBuffer(datagramBufferBytes), connection.SetWriteBuffer(datagramBufferBytes) // TCP repairs an overflow.
	return udpConn{newUnregisteredSocket(connection)}, nil
}

func (c udpConn) Close() error { return c.Conn.Close() }

// BenefitsFromDatagrams reports whether a cluster of nodeCount nodes should call EnableDatagrams.
func (t *Transport) BenefitsFromDatagrams(nodeCount int) bool {
	return nodeCount >= cmp.Or(t.options.MinDatagramNodeCount, defaultMinDatagramNodeCount)
}

// EnableDatagrams opens the UDP port, and lets LaneTransaction use it toward the peers that it reaches. It needs
// base.FeatureDatagrams. Further calls do nothing.
func (t *Transport) EnableDatagrams() {
	t.enableDatagramsOnce.Do(func() {
		connection, err := t.options.ListenDatagrams(t.listener.Addr().(*net.TCPAddr).AddrPort())
		if err != nil {
			slog.Warn("transaction messages use TCP alone", "error", err)
			return
		}
		context.AfterFunc(t.ctx, func() { _ = connection.Close() })
		opened := &datagramSocket{connection, t.options.isDatagramBlocked}
		t.datagrams.Store(opened)
		go t.readDatagrams(opened)
	})
}

func (t *Transport) readDatagrams(source *datagramSocket) {
	for buffer := make([]byte, maxDatagramBytes); ; {
		count, err := source.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if !t.receiveDatagram(buffer[:count]) {
			rejectedDatagrams.Inc()
		}
	}
}

// trySend never blocks. It reports whether the kernel accepted datagram.
func (s *datagramSocket) trySend(datagram []byte, to netip.AddrPort) bool {
	return s.isBlocked != nil && s.isBlocked(datagram) || s.Send(datagram, to) == nil
}
