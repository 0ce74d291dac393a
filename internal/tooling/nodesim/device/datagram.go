package device

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/network/transport"
)

// datagramBacklog is the number of unread datagrams beyond which a socket drops further ones.
const datagramBacklog = 256

// DatagramFault disturbs the datagrams of a link, but not its connections. Each fraction is drawn independently.
type DatagramFault struct {
	LostFraction, DuplicatedFraction, DamagedFraction float64
	// MaxDelay bounds a random delay of each copy, so it also reorders them.
	MaxDelay time.Duration
}

type datagramConn struct {
	owner   *Sockets
	address netip.AddrPort
	backlog chan []byte
}

// ListenDatagrams is transport.Options.ListenDatagrams.
func (s *Sockets) ListenDatagrams(address netip.AddrPort) (transport.DatagramConn, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	switch {
	case s.isClosed:
		return nil, net.ErrClosed
	case s.network.datagramConns[address] != nil:
		return nil, syscall.EADDRINUSE
	}
	c := &datagramConn{owner: s, address: address, backlog: make(chan []byte, datagramBacklog)}
	s.network.datagramConns[address] = c
	return c, nil
}

// CountDatagrams returns the number of datagrams that have been sent.
func (n *Network) CountDatagrams() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.datagramCount
}

func (c *datagramConn) Read(buffer []byte) (int, error) {
	if datagram, isOpen := <-c.backlog; isOpen {
		return copy(buffer, datagram), nil
	}
	return 0, net.ErrClosed
}

func (c *datagramConn) Send(datagram []byte, to netip.AddrPort) error {
	n, link := c.owner.network, Link{c.owner.host, to.Addr().String()}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.datagramConns[c.address] != c {
		return net.ErrClosed
	}
	n.datagramCount++
	delay, isBlocked := n.getCondition(link)
	var combined DatagramFault
	for fault := range n.faults {
		if own := fault.Datagrams; fault.Selects(link) {
			combined = DatagramFault{
				max(combined.LostFraction, own.LostFraction), max(combined.DuplicatedFraction, own.DuplicatedFraction),
				max(combined.DamagedFraction, own.DamagedFraction), max(combined.MaxDelay, own.MaxDelay),
			}
		}
	}
	copyCount := 1
	if rand.Float64() < combined.DuplicatedFraction {
		copyCount++
	}
	for range copyCount {
		if isBlocked || rand.Float64() < combined.LostFraction {
			continue
		}
		sent := bytes.Clone(datagram)
		if rand.Float64() < combined.DamagedFraction {
			sent[rand.N(len(sent))] ^= 1 << rand.N(8)
		}
		time.AfterFunc(delay+rand.N(combined.MaxDelay+1), func() { n.deliverDatagram(sent, to) })
	}
	return nil
}

// deliverDatagram passes datagram to the current socket of its address, which may belong to a later process.
func (n *Network) deliverDatagram(datagram []byte, to netip.AddrPort) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if c := n.datagramConns[to]; c != nil && len(c.backlog) < datagramBacklog {
		c.backlog <- datagram
	}
}

func (c *datagramConn) Close() error {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *datagramConn) closeLocked() {
	if conns := c.owner.network.datagramConns; conns[c.address] == c {
		delete(conns, c.address)
		close(c.backlog)
	}
}
