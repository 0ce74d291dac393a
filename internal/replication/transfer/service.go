package transfer

import (
	"bytes"
	"context"
	"errors"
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
	// maxLargeCount transfers of largeBytes or more run at a time in each direction, and
	// proportionally more small ones. More would only keep the senders' pins for longer.
	maxLargeCount = 4
	largeBytes    = 16 << 20
)

// Config configures a Service.
type Config struct {
	Engine    *storage.Engine
	Transport *transport.Transport
	Pacer     *pace.Pacer
	Memory    *memory.Account
}

// Service sends the states of a node's groups to its peers, and receives theirs.
type Service struct {
	Config
	sending, receiving *semaphore.Weighted
}

// NewService starts to serve peers. run calls serve with a context that ends when the node stops or
// the peer is down, unless the node has stopped.
func NewService(config Config, run func(peer base.NodeID, serve func(context.Context) error)) *Service {
	s := &Service{Config: config, sending: semaphore.NewWeighted(maxLargeCount * largeBytes), receiving: semaphore.NewWeighted(maxLargeCount * largeBytes)}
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
	weight, bufferBytes := min(max(8*byteCount, largeBytes/16), largeBytes), min(max(byteCount, minBufferBytes), maxBufferBytes)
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

// StagedState is a received state that is synced but not installed.
type StagedState struct {
	// Loader must be installed or discarded.
	Loader  *storage.Loader
	Applied storage.Applied
	// IsPartial means that Loader holds only the changes since the local state.
	IsPartial bool
}

// Request names the state to receive.
type Request struct {
	Group base.GroupID
	From  base.NodeID
	// LocalIndex is the durable index of an intact local state, or 0 if there is none.
	LocalIndex uint64
	// CanUse reports whether the sender's state is worth receiving.
	CanUse func(storage.Applied) bool
}

func (s *Service) sendState(ctx context.Context, stream *Stream) error {
	request, err := stream.ReadChunk()
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(request)
	group := base.GroupID(decoder.ReadUvarint())
	release, err := s.admit(ctx, s.sending, largeBytes)
	if err != nil {
		return err
	}
	defer release()
	pin, err := s.Engine.Pin([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	applied, _ := pin.GetApplied(group) // The pin has the group.
	if err := stream.WriteChunk(append(base.AppendUvarints(nil, applied.Index, applied.Term), applied.Configuration...)); err != nil {
		return err
	}
	return stream.SendRecords(ctx, func(_ context.Context, visit func(base.Record) error) (err error) {
		scanErr := pin.GetReader(group).Scan(nil, nil, func(key, value []byte) bool {
			err = visit(base.Record{Key: key, Value: value})
			return err == nil
		})
		return errors.Join(scanErr, err)
	})
}

// ErrUnusable means that Request.CanUse refused the sender's state.
var ErrUnusable = errors.New("the sender has not applied enough yet")

// Receive stages the state of a group from a peer, and passes it to install. It then discards what
// was not installed.
func (s *Service) Receive(ctx context.Context, request Request, install func(StagedState) error) error {
	release, err := s.admit(ctx, s.receiving, largeBytes)
	if err != nil {
		return err
	}
	defer release()
	connection, err := s.Transport.OpenStream(ctx, request.From, stateMethod)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream := NewStream(connection, s.Pacer)
	if err := stream.WriteChunk(base.AppendUvarints(nil, uint64(request.Group))); err != nil {
		return err
	}
	header, err := stream.ReadChunk()
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(header)
	state := StagedState{Applied: storage.Applied{Index: decoder.ReadUvarint(), Term: decoder.ReadUvarint(), Configuration: bytes.Clone(decoder.ReadRest())}}
	if !request.CanUse(state.Applied) {
		return ErrUnusable
	}
	state.Loader, err = s.Engine.NewLoader(request.Group)
	if err != nil {
		return err
	}
	defer state.Loader.Discard()
	if err := stream.ReceiveRecords(ctx, func(record base.Record) error { return state.Loader.Add(record.Key, record.Value) }); err != nil {
		return err
	}
	if err := state.Loader.Finish(state.Applied); err != nil {
		return err
	}
	return install(state)
}
