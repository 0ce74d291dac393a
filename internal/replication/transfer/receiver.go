package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ErrUnusable means that Request.CanUse refused the sender's state, or that a nearly full disk cannot take it.
var ErrUnusable = errors.New("the sender's state cannot be used yet")

var receivedStates = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stillpoint_raft_state_transfers_received_total", Help: "States received from peers: complete ones, or only the changes.",
}, []string{"kind"})

var receivedComplete, receivedChanges = receivedStates.WithLabelValues("complete"), receivedStates.WithLabelValues("changes")

// Request names the state to receive.
type Request struct {
	Group base.GroupID
	From  base.NodeID
	// LocalIndex is the applied index of an intact local state whose last entry the sender has too, or 0.
	LocalIndex uint64
	// IsNeededForQuorum means that the group can commit nothing until this replica is current.
	IsNeededForQuorum bool
	// CanUse reports whether the sender's state is worth receiving.
	CanUse func(storage.Applied) bool
}

// StagedState is a received state that is synced but not installed.
type StagedState struct {
	Loader  *storage.Loader
	Applied storage.Applied
	// SenderTerm is at least the term of the leader that committed Applied.
	SenderTerm uint64
	// IsPartial means that Loader holds only the changes since the local state.
	IsPartial bool
}

// Receive stages the state of a group from a peer, and passes it to install. It then discards what
// was not installed. It receives only changes if the peer has retained enough of them.
func (s *Service) Receive(ctx context.Context, request Request, install func(StagedState) error) error {
	startTime := time.Now()
	isNearlyFull := s.Engine.IsNearlyFull() || fault.Inject("transfer.space") != nil
	if request.Group != base.SystemGroup && isNearlyFull && !s.mayUseReserve(request.Group) {
		return ErrUnusable
	}
	callContext, cancelCall := context.WithTimeout(ctx, chunkTimeout)
	defer cancelCall()
	size, err := estimateMethod.Call(callContext, s.Transport, request.From, estimateRequest{selection{request.Group, request.LocalIndex}, request.LocalIndex != 0})
	if err != nil {
		return err
	}
	size, omitsChanges := s.fitEstimate(callContext, request, size)
	if request.IsNeededForQuorum {
		s.backlog.addState(request.Group, size.ByteCount)
	} else {
		s.backlog.removeState(request.Group)
	}
	release, err := s.receiving.admitTransfer(ctx, request.From, size.ByteCount)
	if err != nil {
		return err
	}
	defer release()
	guard, releaseSpace, err := s.admitState(ctx, request, size, startTime)
	if err != nil {
		return err
	}
	defer releaseSpace()
	guard.omitsChanges = omitsChanges
	connection, err := s.Transport.OpenStream(ctx, request.From, stateMethod)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream := s.newStream(connection)
	description, err := requestSelection(stream, size.Selection)
	if err != nil {
		return err
	}
	if !request.CanUse(description.applied) {
		return ErrUnusable
	}
	s.chains.adjustPacing(stream, chainKey{group: request.Group}, size.Selection.AfterIndex, description.applied.Index)
	return s.stageState(ctx, stream, size.Selection, description, guard, install)
}

// HasIntactReplica reports whether node answers that it could send the complete state of group.
func (s *Service) HasIntactReplica(ctx context.Context, node base.NodeID, group base.GroupID) bool {
	_, err := estimateMethod.Call(ctx, s.Transport, node, estimateRequest{selection: selection{Group: group}})
	return err == nil
}

func requestSelection(stream *Stream, selected selection) (header, error) {
	if err := stream.WriteChunk(base.AppendUvarints(nil, uint64(selected.Group), selected.AfterIndex)); err != nil {
		return header{}, err
	}
	data, err := stream.ReadChunk()
	if err != nil {
		return header{}, err
	}
	return decodeHeader(data)
}

func (s *Service) stageState(ctx context.Context, stream *Stream, selected selection, description header, guard *spaceGuard, install func(StagedState) error) (err error) {
	state, counter := StagedState{Applied: description.applied, SenderTerm: description.senderTerm, IsPartial: selected.AfterIndex != 0}, receivedChanges
	if state.IsPartial {
		state.Loader, err = s.Engine.NewChangeLoader(selected.Group, selected.AfterIndex)
	} else {
		counter = receivedComplete
		state.Loader, err = s.Engine.NewLoader(selected.Group)
	}
	if err != nil {
		return err
	}
	defer state.Loader.Discard()
	err = stream.ReceiveRecords(ctx, guard.guardRecords(state.Loader, state.Loader.AddRecord))
	if err == nil && guard.omitsChanges {
		err = stream.ReceiveRecords(ctx, func(base.Record) error { return nil })
	} else if err == nil && !state.IsPartial {
		err = stream.ReceiveRecords(ctx, guard.guardRecords(state.Loader, state.Loader.NewChangePart(description.changeFloor).AddRecord))
	}
	if err == nil {
		err = state.Loader.Finish(state.Applied)
	}
	if err == nil {
		err = guard.acceptState(state.Loader)
	}
	if err != nil {
		return err
	}
	counter.Inc()
	return install(state)
}
