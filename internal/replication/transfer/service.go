package transfer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

// The receiver drives a transfer, because only it knows its free space and how much is arriving from
// all peers. It asks for an estimate, waits for memory and disk space, and then opens a stream.

const stateMethod = "transfer.state"

var estimateMethod = transport.Method[estimateRequest, estimate]{Name: "transfer.estimate"}

// stateBytesMethod returns the stored size of a group without its changes.
var stateBytesMethod = transport.Method[base.GroupID, int64]{Name: "transfer.state_bytes"}

// selection names the changes of Group after AfterIndex, or its complete state if AfterIndex is 0.
type selection struct {
	Group      base.GroupID
	AfterIndex uint64
}

// estimateRequest is the selection that the receiver asks for.
type estimateRequest struct {
	selection
	// IsHistoryChecked is set if the receiver has found its entry at AfterIndex in the sender's log.
	IsHistoryChecked bool `json:",omitempty"`
}

// getPermittedSelection returns the complete state for an unchecked AfterIndex, which may belong to another history.
func (r estimateRequest) getPermittedSelection() selection {
	if !r.IsHistoryChecked {
		return selection{Group: r.Group}
	}
	return r.selection
}

// estimate has the selection that the sender can serve, and about its stored size.
type estimate struct {
	Selection selection
	ByteCount int64
}

// Config configures a Service.
type Config struct {
	Engine    *storage.Engine
	Transport *transport.Transport
	Pacer     *pace.Pacer
	Memory    *memory.Account
	// FindGroup and GetTerm return the state and the Raft term of a local replica, or zero values.
	FindGroup func(group base.GroupID) *storage.Group
	GetTerm   func(group base.GroupID) uint64
	// GetInitialApplied describes the state of a local replica that has applied no entry. It is zero unless that state is intact.
	GetInitialApplied func(group base.GroupID) storage.Applied
	// LeadsAnyShard reports whether clients wait for this node.
	LeadsAnyShard func() bool
}

// Service sends the states of a node's groups to its peers, and receives theirs.
type Service struct {
	Config
	sending, receiving *limiter
	chains             chainTracker
	// reserveUsers admits one state to the disk's reserve. retryTimes has the time.Time of each group's next attempt.
	reserveUsers *semaphore.Weighted
	retryTimes   sync.Map
	shortageTime atomic.Pointer[time.Time]
	// growthBytes is the size of the states that have freed no space, and were installed during the present shortage.
	growthBytes atomic.Int64
	backlog     quorumBacklog
}

// NewService starts to serve peers. run calls serve with a context that ends when the node stops or
// the peer is down, unless the node has stopped.
func NewService(config Config, run func(peer base.NodeID, serve func(context.Context) error)) *Service {
	s := &Service{Config: config, sending: newLimiter(config.Memory), receiving: newLimiter(config.Memory)}
	s.reserveUsers, s.chains.chains = semaphore.NewWeighted(1), map[chainKey]chain{}
	estimateMethod.Handle(config.Transport, func(_ context.Context, _ base.NodeID, request estimateRequest) (estimate, error) {
		return s.estimateState(request.getPermittedSelection())
	})
	stateBytesMethod.Handle(config.Transport, func(_ context.Context, _ base.NodeID, group base.GroupID) (int64, error) {
		return s.Engine.EstimateGroupBytes(group), nil
	})
	config.Transport.HandleStream(stateMethod, func(_ context.Context, from base.NodeID, connection net.Conn) {
		run(from, func(ctx context.Context) error {
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			return s.sendState(ctx, from, s.newStream(connection))
		})
	})
	return s
}

// newStream returns a stream that is paced only while the node leads. As a follower it delays no commit.
func (s *Service) newStream(connection net.Conn) *Stream {
	return &Stream{connection: connection, pacer: s.Pacer, isPaced: s.LeadsAnyShard}
}
