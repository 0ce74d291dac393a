//go:build faults

package fault

import (
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func findLink(peer base.NodeID, direction Direction) Link {
	for _, link := range current.Load().Links {
		if (link.Peer == 0 || link.Peer == peer) && (link.Direction == "" || link.Direction == direction) {
			return link
		}
	}
	return Link{}
}

// IsPartitioned reports whether the plan drops all traffic to or from the peer.
func IsPartitioned(peer base.NodeID) bool {
	return findLink(peer, Inbound).DropPercent >= 100 || findLink(peer, Outbound).DropPercent >= 100
}

type delayKey struct {
	peer      base.NodeID
	direction Direction
}

type delayedMessage struct {
	deliveryTime time.Time
	deliver      func()
}

var (
	delayMutex sync.Mutex
	// delayQueues has an entry while a goroutine is delivering its messages.
	delayQueues = map[delayKey][]delayedMessage{}
)

// InterceptMessage reports whether the plan drops or delays a message. It calls deliver for a
// delayed one. Messages keep their order, also when the delay is removed.
func InterceptMessage(peer base.NodeID, direction Direction, deliver func()) bool {
	link := findLink(peer, direction)
	if link.DropPercent > 0 && rand.IntN(100) < link.DropPercent {
		return true
	}
	key := delayKey{peer, direction}
	delayMutex.Lock()
	defer delayMutex.Unlock()
	queue, isDelivering := delayQueues[key]
	if link.Delay == 0 && !isDelivering {
		return false
	}
	delayQueues[key] = append(queue, delayedMessage{time.Now().Add(link.Delay), deliver})
	if !isDelivering {
		go deliverDelayedMessages(key)
	}
	return true
}

func deliverDelayedMessages(key delayKey) {
	for {
		delayMutex.Lock()
		queue := delayQueues[key]
		if len(queue) == 0 {
			delete(delayQueues, key)
			delayMutex.Unlock()
			return
		}
		delayQueues[key] = nil
		delayMutex.Unlock()
		for _, message := range queue {
			time.Sleep(time.Until(message.deliveryTime))
			message.deliver()
		}
	}
}

// WrapConnection applies the plan's links to a byte stream.
func WrapConnection(connection net.Conn, peer base.NodeID) net.Conn {
	return &degradedConnection{Conn: connection, peer: peer}
}

type degradedConnection struct {
	net.Conn
	peer                        base.NodeID
	isClosed                    atomic.Bool
	readDeadline, writeDeadline atomic.Pointer[time.Time]
	// unread holds bytes that arrived during a partition and outlasted the read deadline.
	unread []byte
}

func (c *degradedConnection) waitForLink(direction Direction, deadline *atomic.Pointer[time.Time]) error {
	for findLink(c.peer, direction).DropPercent >= 100 {
		if c.isClosed.Load() {
			return net.ErrClosed
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Now().After(*limit) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(findLink(c.peer, direction).Delay)
	return nil
}

func (c *degradedConnection) Read(buffer []byte) (count int, err error) {
	if len(c.unread) > 0 {
		count = copy(buffer, c.unread)
		c.unread = c.unread[count:]
	} else {
		count, err = c.Conn.Read(buffer)
	}
	if linkErr := c.waitForLink(Inbound, &c.readDeadline); linkErr != nil {
		c.unread = append(append([]byte(nil), buffer[:count]...), c.unread...)
		return 0, linkErr
	}
	return count, err
}

func (c *degradedConnection) Write(data []byte) (int, error) {
	if err := c.waitForLink(Outbound, &c.writeDeadline); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *degradedConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func (c *degradedConnection) SetDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetDeadline(deadline)
}

func (c *degradedConnection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *degradedConnection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetWriteDeadline(deadline)
}
