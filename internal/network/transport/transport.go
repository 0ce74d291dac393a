// Package transport carries all traffic between nodes on one TCP port, with optional mutual TLS.
//
// It offers three services: lanes (Send and Receive), which carry ordered, lossy messages and
// never block the sender; streams (OpenStream and HandleStream) for bulk data; and typed calls
// (Method) for control requests. Connections are dialed on first use and closed when idle.
package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Lane is a class of messages with its own connection to each peer.
type Lane uint8

// The lanes.
const (
	LaneRaft Lane = iota
	LaneBarrier
	LaneTransaction
	laneCount
)

func (l Lane) String() string { return [...]string{"raft", "barrier", "transaction"}[l] }

// MaxPayloadBytes limits one lane message, and the request and the response of a call.
const MaxPayloadBytes = 64 << 20

// ErrUnreachable is wrapped by errors that prove that the peer received no request.
var ErrUnreachable = errors.New("peer is unreachable")

// ErrOtherCluster is wrapped, with ErrUnreachable, when the peer belongs to another cluster.
var ErrOtherCluster = errors.New("peer belongs to another cluster")

// ErrIncompatibleVersion is wrapped, with ErrUnreachable, when the two nodes share no cluster version.
var ErrIncompatibleVersion = errors.New("the nodes run incompatible releases")

// Options configures a Transport.
type Options struct {
	// Dial returns a *net.TCPConn or a MemoryConn. The default is that of net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// LookupHost, unless nil, returns the IP addresses of a host name for ExpandAddress.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// Resolve returns the peer address of a node, or "" if it is unknown. It is called before each dial.
	Resolve func(base.NodeID) string
	// Certificates turns on mutual TLS if it is not nil.
	Certificates *auth.Certificates
	// CheckPeer, unless nil, is called by both ends of each handshake and by RecheckPeers. An error
	// refuses the peer. node is 0 for a peer without an id, and certificate is nil without TLS.
	CheckPeer func(node base.NodeID, certificate *x509.Certificate) error
	// GetCredentials, unless nil, is called before each dial.
	GetCredentials func() Credentials
	// CheckCaller, unless nil, precedes CheckPeer at the accepting end. It returns caller.Node, or 0 to treat the caller
	// as a server without an id. An error refuses the caller.
	CheckCaller func(caller Caller) (base.NodeID, error)
	// IdleTimeout closes a lane connection after one to two such periods without traffic. The default is 5 minutes.
	IdleTimeout time.Duration
	// QueueMemory, unless nil, holds the messages that wait to be written to all peers.
	QueueMemory *memory.Account
	// restrictedMethod is set by Method.NewClient.
	restrictedMethod string
	// maxHandshakeCount lets a test replace computeHandshakeLimit.
	maxHandshakeCount int
	// switchTimeout lets a test replace the constant.
	switchTimeout time.Duration
}

type identity struct {
	clusterID string
	node      base.NodeID
}

// Transport is one node's endpoint. All methods are safe for concurrent use, and handlers may be
// registered at any time.
type Transport struct {
	FailureDetector *FailureDetector

	options     Options
	listener    net.Listener
	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	identity    atomic.Pointer[identity]
	incarnation uint64 // distinguishes this process from earlier ones of the same node
	versions    atomic.Pointer[versionRange]

	admitted       sync.Map // *socket to *connection, from the handshake to Close
	receivers      [laneCount]atomic.Pointer[func(base.NodeID, []byte)]
	frameMemory    [laneCount]atomic.Pointer[frameAccounts]
	links          sync.Map // linkKey to *link
	streamHandlers sync.Map // method name to StreamHandler
	callHandlers   sync.Map // method name to callHandler
	hostNames      sync.Map // result of ExpandAddress to the host name that its certificate must have
	coalescer      writeCoalescer
	poller         *poller
	callClient     atomic.Pointer[http.Transport]
	callListener   *connectionQueue
	refusalLog     rate.Sometimes

	restrictedMethods sync.Map // method name to true

	mu                sync.Mutex
	peerDownCallbacks []func(base.NodeID)
	// handshaking lists the accepted sockets that have not finished their handshake, oldest first.
	handshaking []*socket
}

// New starts to serve on listener, whose connections are like those of Options.Dial. Until
// SetIdentity, only Method.CallAddress works, in either direction.
func New(listener net.Listener, options Options) *Transport {
	if options.IdleTimeout == 0 {
		options.IdleTimeout = 5 * time.Minute
	}
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	t := &Transport{options: options, listener: listener, incarnation: rand.Uint64()}
	t.FailureDetector = NewFailureDetector(t.readActivity)
	t.coalescer.startTime = time.Now()
	t.refusalLog.Interval = 10 * time.Second
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.identity.Store(&identity{})
	t.SetClusterVersion(0)
	if options.Certificates != nil {
		go t.watchAuthorities()
	}
	t.poller = startPoller(t.ctx)
	t.startCalls()
	go t.acceptConnections()
	return t
}

// SetIdentity sets the ids that later handshakes present. Peers with another clusterID are refused.
func (t *Transport) SetIdentity(clusterID string, node base.NodeID) {
	t.identity.Store(&identity{clusterID, node})
	t.replaceCallClient() // A callee knows the caller by the handshake of the connection.
}

// SetClusterVersion makes later handshakes refuse peers that support only versions below version.
func (t *Transport) SetClusterVersion(version base.ClusterVersion) {
	t.versions.Store(&versionRange{max(version, base.MinPeerVersion), base.MaxClusterVersion})
}

func (t *Transport) getVersions() versionRange { return *t.versions.Load() }

// GetNodeID returns the node given to SetIdentity, or 0.
func (t *Transport) GetNodeID() base.NodeID { return t.identity.Load().node }

// GetAddress returns the address of the listener.
func (t *Transport) GetAddress() string { return t.listener.Addr().String() }

// Close closes the listener and all connections, and cancels the contexts of handlers. It does
// not wait for handlers to return.
func (t *Transport) Close() error {
	err := t.listener.Close()
	t.cancel()
	return err
}

func (t *Transport) acceptConnections() {
	maxHandshakeCount := cmp.Or(t.options.maxHandshakeCount, computeHandshakeLimit())
	for {
		raw, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept peer connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		socket := t.newSocket(raw)
		t.mu.Lock()
		t.handshaking = append(t.handshaking, socket)
		if len(t.handshaking) > maxHandshakeCount {
			_ = t.handshaking[0].Close()
			t.handshaking = t.handshaking[1:]
		}
		t.mu.Unlock()
		go t.serveConnection(socket)
	}
}

// computeHandshakeLimit keeps silent connections from using up the open files. The oldest one is
// closed instead of the newest refused, so that they do not keep peers out either.
func computeHandshakeLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	return int(min(max(limit.Cur/16, 16), 4096))
}

func (t *Transport) serveConnection(socket *socket) {
	connection, request, err := t.acceptHandshake(socket)
	t.mu.Lock()
	if index := slices.Index(t.handshaking, socket); index >= 0 {
		t.handshaking = slices.Delete(t.handshaking, index, index+1)
	}
	t.mu.Unlock()
	if err != nil {
		_ = socket.Close()
		// The dialing end logs errOtherNode, which is normal while this node has no id yet.
		if !isPeerGone(err) && !errors.Is(err, errOtherNode) {
			t.refusalLog.Do(func() { slog.Warn("refused peer connection", "remote", socket.RemoteAddr(), "error", err) })
		}
		return
	}
	switch request.purpose {
	case purposeLane:
		t.getLink(request.lane, request.from).acceptConnection(connection)
	case purposeStream:
		t.serveStream(connection, request.method)
	case purposeCall:
		t.callListener.add(connection)
	case purposeProbe:
		_ = connection.Close()
	}
}

func (t *Transport) dialNode(ctx context.Context, request handshakeRequest) (*connection, error) {
	address := t.options.Resolve(request.to)
	if address == "" || request.to == 0 {
		return nil, fmt.Errorf("node %d has no known address: %w", request.to, ErrUnreachable)
	}
	connection, err := t.dialAddress(ctx, address, request)
	t.FailureDetector.recordFailure(request.to, err)
	return connection, err
}
