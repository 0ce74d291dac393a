package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// After the receiver's selection, a stream has a header, the selected records, and for a complete
// state also the retained changes, with which the new replica can continue the group's backup.
type header struct {
	senderTerm  uint64
	changeFloor uint64
	applied     storage.Applied
}

func (h header) encode() []byte {
	return append(base.AppendUvarints(nil, h.senderTerm, h.changeFloor, h.applied.Index, h.applied.Term), h.applied.Configuration...)
}

func decodeHeader(data []byte) (header, error) {
	decoder := base.NewDecoder(data)
	decoded := header{
		senderTerm: decoder.ReadUvarint(), changeFloor: decoder.ReadUvarint(),
		applied: storage.Applied{Index: decoder.ReadUvarint(), Term: decoder.ReadUvarint(), Configuration: bytes.Clone(decoder.ReadRest())},
	}
	return decoded, decoder.Err()
}

func (s *Service) estimateState(requested selection) (estimate, error) {
	group := s.FindGroup(requested.Group)
	if group == nil {
		return estimate{}, fmt.Errorf("send %s: %w", requested.Group, storage.ErrNoGroup)
	}
	stateBytes := s.Engine.EstimateGroupBytes(requested.Group)
	if byteCount, err := group.EstimateChangeBytes(requested.AfterIndex); err == nil && requested.AfterIndex != 0 {
		// A key that changed often is counted as often, but sent once.
		return estimate{requested, min(byteCount, stateBytes)}, nil
	}
	if err := group.GetDamage(); err != nil {
		return estimate{}, fmt.Errorf("the sender's replica of %s is damaged too", requested.Group)
	}
	pin, err := s.Engine.PinChanges([]base.GroupID{requested.Group})
	if err != nil {
		return estimate{}, err
	}
	defer pin.Close()
	changeBytes := pin.EstimateChangeBytes(requested.Group, pin.GetChangeFloor(requested.Group))
	return estimate{selection{Group: requested.Group}, stateBytes + min(changeBytes, stateBytes)}, nil
}

func (s *Service) sendState(ctx context.Context, to base.NodeID, stream *Stream) error {
	request, err := stream.ReadChunk()
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(request)
	selected := selection{base.GroupID(decoder.ReadUvarint()), decoder.ReadUvarint()}
	size, err := s.estimateState(selected)
	if err != nil || decoder.Err() != nil {
		return errors.Join(decoder.Err(), err)
	}
	release, err := s.sending.admitTransfer(ctx, to, size.ByteCount)
	if err != nil {
		return err
	}
	defer release()
	return s.sendSelection(ctx, to, stream, selected)
}

func (s *Service) sendSelection(ctx context.Context, to base.NodeID, stream *Stream, selected selection) error {
	group, isComplete, pinGroups := selected.Group, selected.AfterIndex == 0, s.Engine.PinChanges
	if isComplete {
		pinGroups = s.Engine.Pin
	}
	initialApplied := s.GetInitialApplied(group)
	pin, err := pinGroups([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	// The term is read after the pin, so no later leader committed any of the pinned entries.
	description := header{senderTerm: s.GetTerm(group), changeFloor: cmp.Or(selected.AfterIndex, pin.GetChangeFloor(group))}
	description.applied, _ = pin.GetApplied(group) // The pin has the group.
	if description.applied.Index == 0 {
		// The only replica with the data of a restore can commit nothing before another has received it.
		description.applied = initialApplied
	}
	if description.senderTerm == 0 {
		return fmt.Errorf("send %s: %w", group, storage.ErrNoGroup)
	}
	s.chains.adjustPacing(stream, chainKey{group, to}, selected.AfterIndex, description.applied.Index)
	changes, err := pin.OpenChanges(group, description.changeFloor)
	if err == nil {
		err = stream.WriteChunk(description.encode())
	}
	if err == nil && isComplete {
		err = stream.SendRecords(ctx, pin.OpenState(group))
	}
	if err != nil {
		return err
	}
	return stream.SendRecords(ctx, changes)
}
