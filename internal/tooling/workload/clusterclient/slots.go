package clusterclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	// The slot map of a large cluster has megabytes, so the time between two refreshes grows with it.
	minRefreshInterval      = 25 * time.Millisecond
	refreshIntervalPerRange = 250 * time.Microsecond
	// lazyRefreshFactor lengthens that time for replies that seldom mean a change of leader.
	lazyRefreshFactor = 10
	refreshTimeout    = 500 * time.Millisecond
	// failureMemory is how long a failed node is not asked for the slot map.
	failureMemory = time.Second
)

// slotRange is the slots from first to last, inclusive, and the address of their leader.
type slotRange struct {
	first, last int64
	address     string
}

// dial connects, authenticates and checks the node's cluster.
func (c *Client) dial(ctx context.Context, address string) (socket net.Conn, err error) {
	switch {
	case c.options.Dial != nil:
		socket, err = c.options.Dial(ctx, "tcp", address)
	case c.options.TLS != nil:
		socket, err = (&tls.Dialer{Config: c.options.TLS}).DialContext(ctx, "tcp", address)
	default:
		socket, err = (&net.Dialer{}).DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	if c.options.User != "" {
		_, err = exchange(ctx, socket, "AUTH", c.options.User, c.options.Password)
	}
	if err == nil && c.options.RefusesOtherClusters {
		err = c.checkCluster(ctx, socket)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

// exchange sends one command on an idle socket and reads its reply.
func exchange(ctx context.Context, socket net.Conn, arguments ...string) (reply resp.Reply, err error) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if _, err = socket.Write(resp.AppendCommand(nil, arguments...)); err == nil {
		reply, err = resp.NewReplyReader(socket).ReadReply()
	}
	if err != nil {
		return reply, fmt.Errorf("send %s to %s: %w", arguments[0], socket.RemoteAddr(), err)
	}
	if reply.Kind == resp.KindError {
		return reply, fmt.Errorf("%s refused %s: %s", socket.RemoteAddr(), arguments[0], reply.Text)
	}
	return reply, nil
}

// Call sends one command to address on a new connection. An error reply is returned as an error.
func (c *Client) Call(ctx context.Context, address string, arguments ...string) (resp.Reply, error) {
	socket, err := c.dial(ctx, address)
	if err != nil {
		return resp.Reply{}, err
	}
	defer func() { _ = socket.Close() }()
	return exchange(ctx, socket, arguments...)
}

func (c *Client) fetchSlots(ctx context.Context, address string, timeout time.Duration) ([]slotRange, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.Call(ctx, address, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	return parseSlots(reply)
}

func parseSlots(reply resp.Reply) (ranges []slotRange, err error) {
	for _, entry := range reply.Elements {
		fields := entry.Elements
		if len(fields) < 3 || len(fields[2].Elements) < 2 || fields[0].Integer < 0 || fields[1].Integer >= base.SlotCount {
			return nil, fmt.Errorf("malformed CLUSTER SLOTS entry %v", entry)
		}
		leader := fields[2].Elements
		address := net.JoinHostPort(string(leader[0].Text), strconv.FormatInt(leader[1].Integer, 10))
		ranges = append(ranges, slotRange{fields[0].Integer, fields[1].Integer, address})
	}
	if len(ranges) == 0 {
		return nil, fmt.Errorf("CLUSTER SLOTS lists no slot: %v", reply)
	}
	return ranges, nil
}

func (c *Client) storeSlots(ranges []slotRange) {
	c.refreshInterval = max(minRefreshInterval, time.Duration(len(ranges))*refreshIntervalPerRange)
	c.lazyRefreshTime.Store(new(time.Now().Add(lazyRefreshFactor * c.refreshInterval)))
	for _, slots := range ranges {
		leader := c.getNode(slots.address)
		for slot := slots.first; slot <= slots.last; slot++ {
			if c.leaders[slot].Load() != leader {
				c.leaders[slot].Store(leader)
			}
		}
	}
}

func (c *Client) getNode(address string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes[address] == nil {
		c.nodes[address] = &node{client: c, address: address, pipelined: make([]atomic.Pointer[connection], 2*c.options.ConnectionsPerNode)}
	}
	return c.nodes[address]
}

// GetLeaderAddress returns the address to which requests for slot are sent, or "" if there is none.
func (c *Client) GetLeaderAddress(slot base.Slot) string {
	if leader := c.leaders[slot].Load(); leader != nil {
		return leader.address
	}
	return ""
}

func (c *Client) requestRefresh() {
	select {
	case c.refreshSignals <- struct{}{}:
	default:
	}
}

func (c *Client) requestLazyRefresh() {
	if time.Now().After(*c.lazyRefreshTime.Load()) {
		c.requestRefresh()
	}
}

func (c *Client) refreshSlots() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.refreshSignals:
		}
		source := c.selectResponsiveNode()
		if ranges, err := c.fetchSlots(c.ctx, source.address, refreshTimeout); err != nil {
			source.markFailed()
		} else {
			c.storeSlots(ranges)
		}
		_ = syncutil.Sleep(c.ctx, c.refreshInterval) // the loop ends with c.ctx
	}
}

// selectResponsiveNode returns a random node, if possible one without a recent failure.
func (c *Client) selectResponsiveNode() *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var responsive, failed []*node
	for _, candidate := range c.nodes {
		if time.Since(time.Unix(0, candidate.failureTime.Load())) > failureMemory {
			responsive = append(responsive, candidate)
		} else {
			failed = append(failed, candidate)
		}
	}
	if len(responsive) == 0 {
		responsive = failed
	}
	return responsive[rand.IntN(len(responsive))]
}

// ReadServerCPU returns the CPU seconds that each node has used so far, by address.
func (c *Client) ReadServerCPU(ctx context.Context) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	reply, err := c.Call(ctx, c.selectResponsiveNode().address, "CLUSTER", "NODES")
	if err != nil {
		return nil, err
	}
	var addresses []string
	for line := range strings.Lines(string(reply.Text)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			address, _, _ := strings.Cut(fields[1], "@")
			addresses = append(addresses, address)
		}
	}
	seconds := make([]float64, len(addresses))
	var group errgroup.Group
	group.SetLimit(64)
	for index, address := range addresses {
		group.Go(func() error {
			information, err := c.Call(ctx, address, "INFO", "cpu")
			for line := range strings.Lines(string(information.Text)) {
				if name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name == "used_cpu_sys" || name == "used_cpu_user" {
					number, _ := strconv.ParseFloat(value, 64)
					seconds[index] += number
				}
			}
			return err
		})
	}
	err = group.Wait()
	secondsByAddress := make(map[string]float64)
	for index, address := range addresses {
		secondsByAddress[address] = seconds[index]
	}
	return secondsByAddress, err
}

// CountKeys returns the number of keys in an idle cluster. A shard whose leader changes during one
// count is counted twice or not at all, so it counts until two consecutive results agree.
func (c *Client) CountKeys(ctx context.Context) (int64, error) {
	const interval, maxPassCount = 200 * time.Millisecond, 50
	var counts []int64
	for len(counts) < maxPassCount {
		keyCount, err := c.sumLeaderKeyCounts(ctx)
		if err != nil && strings.Contains(err.Error(), "TRYAGAIN") && syncutil.Sleep(ctx, interval) == nil {
			continue
		}
		if err != nil || len(counts) > 0 && keyCount == counts[len(counts)-1] {
			return keyCount, err
		}
		counts = append(counts, keyCount)
		if len(counts) > 1 {
			slog.Warn("the number of keys changed between two counts", "counts", counts)
		}
		if err := syncutil.Sleep(ctx, interval); err != nil {
			return 0, err
		}
	}
	return 0, fmt.Errorf("the number of keys does not settle: %v", counts)
}

func (c *Client) sumLeaderKeyCounts(ctx context.Context) (int64, error) {
	ranges, err := c.fetchSlots(ctx, c.selectResponsiveNode().address, replyTimeout)
	if err != nil {
		return 0, err
	}
	// A node's first DBSIZE starts to read its keys, so all nodes get one even if some fail.
	var total atomic.Int64
	var calls errgroup.Group
	isCounted := make(map[string]bool)
	for _, slots := range ranges {
		if !isCounted[slots.address] {
			isCounted[slots.address] = true
			calls.Go(func() error {
				reply, err := c.Call(ctx, slots.address, "DBSIZE")
				total.Add(reply.Integer)
				return err
			})
		}
	}
	err = calls.Wait()
	return total.Load(), err
}
