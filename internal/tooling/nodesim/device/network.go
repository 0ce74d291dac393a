// Package device has the network, the disks and the object store of the whole-node simulation. They
// are in memory, wait only on the clock and on each other, and can fail as real ones do.
package device

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	minLinkDelay = 100 * time.Microsecond
	// synInterval is the time after which a dial that got no answer tries again, at most maxSynCount times.
	synInterval   = time.Second
	maxSynCount   = 5
	listenBacklog = 1024
)

// Link is one direction between two hosts, which are IP addresses.
type Link struct{ From, To string }

// LinkFault disturbs the links that Selects accepts.
type LinkFault struct {
	Selects func(Link) bool
	// IsBlocked loses datagrams, and withholds all other data until the fault ends, when TCP would retransmit it.
	IsBlocked bool
	// MaxDelay bounds a random delay of each write.
	MaxDelay  time.Duration
	Datagrams DatagramFault
}

// Network connects Sockets.
type Network struct {
	// mutex guards the network, and all its sockets and connections.
	mutex     sync.Mutex
	listeners map[string]*listener
	faults    map[*LinkFault]struct{}
	conns     map[*conn]struct{}

	datagramConns map[netip.AddrPort]*datagramConn
	datagramCount int
}

// NewNetwork returns a network without faults.
func NewNetwork() *Network {
	return &Network{
		listeners: map[string]*listener{}, faults: map[*LinkFault]struct{}{}, conns: map[*conn]struct{}{}, datagramConns: map[netip.AddrPort]*datagramConn{},
	}
}

// AddFault applies fault until remove is called.
func (n *Network) AddFault(fault LinkFault) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faults[&fault] = struct{}{}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.faults, &fault)
		for connection := range n.conns {
			connection.input.deliver()
		}
	}
}

// ResetConnections breaks the connections on the selected links, and drops their data in flight.
func (n *Network) ResetConnections(selects func(Link) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.conns {
		if selects(connection.input.link) || selects(connection.output.link) {
			connection.input.end(syscall.ECONNRESET)
		}
	}
}

func (n *Network) getCondition(link Link) (delay time.Duration, isBlocked bool) {
	delay = minLinkDelay + rand.N(minLinkDelay)
	for fault := range n.faults {
		if link.From != link.To && fault.Selects(link) {
			delay, isBlocked = delay+rand.N(fault.MaxDelay+1), isBlocked || fault.IsBlocked
		}
	}
	return delay, isBlocked
}

// Sockets is one process's access to the network.
type Sockets struct {
	network  *Network
	host     string
	isClosed bool
}

// NewSockets returns the sockets of a new process on host.
func (n *Network) NewSockets(host string) *Sockets { return &Sockets{network: n, host: host} }

// Close ends the process's use of the network for good. Its peers learn of that after noticeDelay.
func (s *Sockets) Close(noticeDelay time.Duration) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.isClosed = true
	for _, l := range s.network.listeners {
		if l.owner == s {
			l.closeLocked()
		}
	}
	for connection := range s.network.conns {
		if connection.owner == s {
			connection.closeLocked(noticeDelay)
		}
	}
	for _, connection := range s.network.datagramConns {
		if connection.owner == s {
			connection.closeLocked()
		}
	}
}

// Listen is net.Listen.
func (s *Sockets) Listen(_, address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case s.isClosed:
		return nil, net.ErrClosed
	case s.network.listeners[address] != nil:
		return nil, syscall.EADDRINUSE
	}
	l := &listener{owner: s, address: net.TCPAddrFromAddrPort(parsed), backlog: make(chan *conn, listenBacklog)}
	s.network.listeners[address] = l
	return l, nil
}

// Dial is net.Dialer.DialContext.
func (s *Sockets) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	var connection *conn
	err := syncutil.Sleep(ctx, 2*minLinkDelay)
	for synCount := 1; err == nil; synCount++ {
		connection, err = s.connect(address)
		if err == nil {
			return connection, nil
		}
		if errors.Is(err, syscall.ETIMEDOUT) && synCount < maxSynCount {
			err = syncutil.Sleep(ctx, synInterval)
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

func (s *Sockets) connect(address string) (*conn, error) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host, _, _ := net.SplitHostPort(address)
	forward, backward, l := Link{s.host, host}, Link{host, s.host}, n.listeners[address]
	_, isForwardBlocked := n.getCondition(forward)
	_, isBackwardBlocked := n.getCondition(backward)
	switch {
	case s.isClosed:
		return nil, net.ErrClosed
	case isForwardBlocked || isBackwardBlocked || l != nil && len(l.backlog) == listenBacklog:
		return nil, syscall.ETIMEDOUT
	case l == nil:
		return nil, syscall.ECONNREFUSED
	}
	client := &conn{owner: s, input: n.newPipe(backward), output: n.newPipe(forward), local: &net.TCPAddr{IP: net.ParseIP(s.host)}, remote: l.address}
	server := &conn{owner: l.owner, input: client.output, output: client.input, local: client.remote, remote: client.local}
	n.conns[client], n.conns[server] = struct{}{}, struct{}{}
	l.backlog <- server
	return client, nil
}

type listener struct {
	owner   *Sockets
	address net.Addr
	backlog chan *conn
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.backlog; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.owner.network.mutex.Lock()
	defer l.owner.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if listeners := l.owner.network.listeners; listeners[l.address.String()] == l {
		delete(listeners, l.address.String())
		close(l.backlog)
		for connection := range l.backlog {
			connection.closeLocked(0)
		}
	}
}
