// Package clusterclient is an asynchronous, pipelined Redis Cluster client for load generation.
// Sending never blocks, so a slow server cannot slow down an open-loop schedule, and every
// request reports whether an earlier send of it may also have been applied.
package clusterclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	// replyTimeout exceeds the 1.5 s after which a live server answers UNKNOWN.
	replyTimeout     = 2500 * time.Millisecond
	watchdogInterval = 250 * time.Millisecond
	// The delay before a resend doubles from minBackoff to maxBackoff. With a constant one, an open loop
	// sends a shard without a leader a hundred times its load.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// defaultConnectionCount is divided between the nodes if ConnectionsPerNode is 0.
	defaultConnectionCount = 48
)

// ErrClosed is the result of a request that was outstanding when the client was closed.
var ErrClosed = errors.New("client is closed")

// Options configures a Client.
type Options struct {
	Addresses []string    // client addresses of one or more nodes
	TLS       *tls.Config // nil for plain TCP
	User      string      // empty for no AUTH
	Password  string
	// RefusesOtherClusters makes each new connection check that its node is in ClusterID or, if that is empty, in the
	// cluster of all Addresses that answer. Only a Stillpoint node's name reveals its cluster.
	RefusesOtherClusters bool
	ClusterID            string
	// ConnectionsPerNode is the number of pipelined connections for writes, and again for reads.
	ConnectionsPerNode int
	// IsUnpipelined gives each outstanding request a connection of its own.
	IsUnpipelined bool
	// ConfirmCommand, if set, follows each batch of writes, which then complete with its reply.
	// Valkey needs WAITAOF here in order to acknowledge only replicated, synced writes.
	ConfirmCommand []byte
	// Dial, if set, replaces net.Dialer and tls.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Request is one command. The client owns it from Send until it calls OnDone.
type Request struct {
	Command  []byte // encoded with resp.AppendCommand
	Slot     base.Slot
	IsRead   bool      // reads have their own connections, so they never queue behind a write
	Affinity uint32    // selects one of a node's connections
	Deadline time.Time // no resend starts after it
	// Cancelled, once closed, ends the resends as Deadline does. It may be nil.
	Cancelled <-chan struct{}
	// OnDone receives the final reply, or the last error if the deadline passed. It must not
	// block. It may send with batch, which the caller flushes. The reply is valid during the call.
	OnDone func(batch *Batch, reply resp.Reply, err error)

	// IsAmbiguous is set if a send ended with an unknown outcome, and may still be applied.
	IsAmbiguous bool
	// RetryCount is the number of sends after the first.
	RetryCount int
}

func (r *Request) isAbandoned() bool {
	select {
	case <-r.Cancelled:
		return true
	default:
		return time.Now().After(r.Deadline)
	}
}

// Batch collects the connections that one goroutine has queued requests on. The zero value is empty.
type Batch struct{ connections []*connection }

// Flush starts writing the requests that were sent with this batch.
func (b *Batch) Flush() {
	for _, connection := range b.connections {
		connection.wakeWriter()
	}
	b.connections = b.connections[:0]
}

// Client routes requests to the leaders of their slots.
type Client struct {
	options         Options
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	leaders         [base.SlotCount]atomic.Pointer[node]
	refreshSignals  chan struct{}
	refreshInterval time.Duration // owned by refreshSlots
	lazyRefreshTime atomic.Pointer[time.Time]
	nodeNamePrefix  atomic.Pointer[string] // of the only cluster, with Options.RefusesOtherClusters

	mutex       sync.Mutex
	nodes       map[string]*node
	connections map[*connection]struct{}
}

// Connect loads the slot map from one of options.Addresses.
func Connect(ctx context.Context, options Options) (*Client, error) {
	client := &Client{
		options:        options,
		refreshSignals: make(chan struct{}, 1),
		nodes:          make(map[string]*node),
		connections:    make(map[*connection]struct{}),
	}
	if options.ClusterID != "" {
		client.nodeNamePrefix.Store(new(base.FormatNodeNamePrefix(options.ClusterID)))
	} else if options.RefusesOtherClusters {
		if err := client.checkAddresses(ctx); err != nil {
			return nil, err
		}
	}
	var ranges []slotRange
	err := errors.New("no address is given")
	for _, address := range options.Addresses {
		ranges, err = client.fetchSlots(ctx, address, replyTimeout)
		if err == nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load the slot map: %w", err)
	}
	if options.ConnectionsPerNode == 0 {
		addresses := make(map[string]bool)
		for _, slots := range ranges {
			addresses[slots.address] = true
		}
		client.options.ConnectionsPerNode = max(min(defaultConnectionCount/len(addresses), 4), 1)
	}
	for _, address := range options.Addresses {
		client.getNode(address)
	}
	client.storeSlots(ranges)
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.goroutines.Go(client.refreshSlots)
	client.goroutines.Go(client.closeStalledConnections)
	return client, nil
}

// Close closes all connections. Outstanding requests end with ErrClosed.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// Send queues request. It is written once batch is flushed, or sooner.
func (c *Client) Send(batch *Batch, request *Request) {
	request.IsAmbiguous, request.RetryCount = false, 0
	c.route(batch, request)
}

func (c *Client) route(batch *Batch, request *Request) {
	leader := c.leaders[request.Slot].Load()
	if leader == nil {
		c.requestRefresh()
		c.retry(request, fmt.Errorf("slot %d has no known leader", request.Slot))
	} else if err := leader.getConnection(request).enqueue(batch, request); err != nil {
		c.retry(request, err)
	}
}

// handleReply completes request, or resends it if the reply says that this can help.
func (c *Client) handleReply(batch *Batch, request *Request, reply resp.Reply) {
	if reply.Kind != resp.KindError {
		request.OnDone(batch, reply, nil)
		return
	}
	text := string(reply.Text)
	switch fields := strings.Split(text, " "); {
	case fields[0] == "MOVED" && len(fields) == 3:
		c.leaders[request.Slot].Store(c.getNode(fields[2]))
		c.requestRefresh()
		if request.RetryCount == 0 {
			request.RetryCount++
			c.route(batch, request)
			return
		}
	case fields[0] == "UNKNOWN":
		request.IsAmbiguous = true
		c.requestLazyRefresh()
	case fields[0] == "TRYAGAIN" && strings.Contains(text, pace.ErrOverloaded.Error()):
		// The leader is right.
	case fields[0] == "TRYAGAIN" || fields[0] == "LOADING":
		c.requestLazyRefresh()
	case fields[0] == "CLUSTERDOWN":
		c.requestRefresh()
	default:
		request.OnDone(batch, reply, nil)
		return
	}
	c.retry(request, errors.New(text))
}

// retry resends request after a backoff, or ends it with cause. It does both in another
// goroutine, because an OnDone that sends again would otherwise recurse without limit.
func (c *Client) retry(request *Request, cause error) {
	limit := min(minBackoff<<min(request.RetryCount, 10), maxBackoff)
	request.RetryCount++
	time.AfterFunc(limit/2+rand.N(limit/2), func() {
		var batch Batch
		switch {
		case c.ctx.Err() != nil:
			request.OnDone(&batch, resp.Reply{}, ErrClosed)
		case request.isAbandoned():
			request.OnDone(&batch, resp.Reply{}, cause)
		default:
			c.route(&batch, request)
		}
		batch.Flush()
	})
}

// closeStalledConnections detects frozen and partitioned nodes, which send no TCP reset.
func (c *Client) closeStalledConnections() {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		c.mutex.Lock()
		for connection := range c.connections {
			if stallTime := connection.measureStall(watchdogInterval); stallTime >= replyTimeout {
				connection.cancel(fmt.Errorf("%s sent no reply for %v", connection.node.address, replyTimeout))
			} else if stallTime > 0 {
				connection.node.markFailed()
			}
		}
		c.mutex.Unlock()
	}
}
