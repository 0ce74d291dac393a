package transfer

import (
	"context"
	"net"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

// The receiver drives a transfer, because only it knows its free space and how much is arriving from
// all peers. It asks for an estimate, waits for memory and disk space, and then opens a stream.

const (
	stateMethod = "transfer.state"
	// A transfer holds memory of its own size within these bounds: two chunks, and the blocks of an sstable.
	minBufferBytes = 256 << 10
	maxBufferBytes = 2 << 20
	// maxLargeCount transfers of largeBytes or more run at a time in each direction, or up to 16
	// times as many small ones. More would only keep the senders' pins for longer.
	maxLargeCount = 4
	largeBytes    = 4 << 20
)

var estimateMethod = transport.Method[selection, estimate]{Name: "transfer.estimate"}

// selection names the changes of Group after AfterIndex, or its complete state if AfterIndex is 0.
type selection struct {
	Group      base.GroupID
	AfterIndex uint64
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
}

// Service sends the states of a node's groups to its peers, and receives theirs.
type Service struct {
	Config
	sending, receiving *semaphore.Weighted
	space              spaceLedger
}

// NewService starts to serve peers. run calls serve with a context that ends when the node stops or
// the peer is down, unless the node has stopped.
func NewService(config Config, run func(peer base.NodeID, serve func(context.Context) error)) *Service {
	s := &Service{Config: config, sending: semaphore.NewWeighted(maxLargeCount * largeBytes), receiving: semaphore.NewWeighted(maxLargeCount * largeBytes)}
	s.space.getDiskSpace = config.Engine.GetDiskSpace
	estimateMethod.Handle(config.Transport, func(_ context.Context, _ base.NodeID, request selection) (estimate, error) {
		return s.estimateState(request)
	})
	config.Transport.HandleStream(stateMethod, func(_ context.Context, from base.NodeID, connection net.Conn) {
		run(from, func(ctx context.Context) error {
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			return s.sendState(ctx, NewStream(connection, config.Pacer))
		})
	})
	return s
}

// admit waits until a transfer of about byteCount bytes may run.
func (s *Service) admit(ctx context.Context, direction *semaphore.Weighted, byteCount int64) (release func(), err error) {
	weight, bufferBytes := min(max(byteCount, largeBytes/16), largeBytes), min(max(byteCount, minBufferBytes), maxBufferBytes)
	if err := direction.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	// Waiting for memory could deadlock two nodes that receive from each other. The weights bound it.
	s.Memory.ChargeBytes(bufferBytes)
	return func() {
		s.Memory.ReleaseBytes(bufferBytes)
		direction.Release(weight)
	}, nil
}
