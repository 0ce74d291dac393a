package packcache

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// A node that has not answered within callTimeout is not called for bypassDuration. Neither is one that has answered
	// maxPollCount times with IsPending, because its route to the repository may be the slow one.
	callTimeout    = 3 * time.Second
	maxPollCount   = 10
	bypassDuration = 30 * time.Second
	// A call needs about callOverheadBytes of memory, and copyCount copies of its range.
	callOverheadBytes = 32 << 10
	copyCount         = 3
	// maxCallsPerNode is the number of connections to a node that the transport keeps open.
	maxCallsPerNode = 4
)

// CallFunc calls Server.ReadRange on node.
type CallFunc func(ctx context.Context, node base.NodeID, stored repository.PackRange) (Response, error)

// Client reads ranges from the servers of their blocks. It is safe for concurrent use.
type Client struct {
	nodes       []base.NodeID
	call        CallFunc
	memoryBytes int64
	memory      *semaphore.Weighted
	callsByNode map[base.NodeID]*semaphore.Weighted
	// bypassTimes has, by node, the time.Time at which it was last too slow.
	bypassTimes sync.Map
}

// NewClient returns a client of nodes, which is not empty and is the same for all clients. memoryBytes bounds its calls,
// unless one alone needs more.
func NewClient(nodes []base.NodeID, call CallFunc, memoryBytes int64) *Client {
	c := &Client{nodes: nodes, call: call, memoryBytes: memoryBytes, memory: semaphore.NewWeighted(memoryBytes), callsByNode: map[base.NodeID]*semaphore.Weighted{}}
	for _, node := range nodes {
		c.callsByNode[node] = semaphore.NewWeighted(maxCallsPerNode)
	}
	return c
}

// ReadRange is a repository.PackCacheFunc.
func (c *Client) ReadRange(ctx context.Context, stored repository.PackRange, buffer []byte) bool {
	for len(buffer) > 0 {
		stored.Length = min(int64(len(buffer)), BlockBytes-stored.Offset%BlockBytes)
		if !c.readWithinBlock(ctx, stored, buffer) {
			return false
		}
		stored.Offset, buffer = stored.Offset+stored.Length, buffer[stored.Length:]
	}
	return true
}

func (c *Client) selectNode(stored repository.PackRange) base.NodeID {
	hash := sha256.Sum256(fmt.Append(nil, stored.SnapshotID, "/", stored.Name, "/", stored.Offset/BlockBytes))
	return c.nodes[binary.BigEndian.Uint64(hash[:])%uint64(len(c.nodes))]
}

func (c *Client) readWithinBlock(ctx context.Context, stored repository.PackRange, buffer []byte) bool {
	node, memoryBytes := c.selectNode(stored), min(callOverheadBytes+copyCount*stored.Length, c.memoryBytes)
	if c.callsByNode[node].Acquire(ctx, 1) != nil {
		return false
	}
	defer c.callsByNode[node].Release(1)
	if c.memory.Acquire(ctx, memoryBytes) != nil {
		return false
	}
	defer c.memory.Release(memoryBytes)
	for range maxPollCount {
		if bypassTime, isFound := c.bypassTimes.Load(node); isFound && time.Since(bypassTime.(time.Time)) < bypassDuration {
			return false
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := c.call(callContext, node, stored)
		isSilent := err != nil && callContext.Err() != nil && ctx.Err() == nil
		cancel()
		if isSilent {
			break
		}
		if err != nil || !response.IsPending {
			copy(buffer[:stored.Length], response.Data)
			return err == nil && int64(len(response.Data)) == stored.Length
		}
	}
	c.bypassTimes.Store(node, time.Now())
	return false
}
