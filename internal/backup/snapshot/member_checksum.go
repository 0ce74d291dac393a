package snapshot

import (
	"context"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/checksum"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func (s *Service) startChecksumExchange() {
	s.checksums = &checksum.Exchange{
		Node: s.config.Member.GetID(),
		Send: s.config.Transport.Send,
		ListRelays: func() (relays []base.NodeID) {
			for _, node := range s.config.Member.GetTopology().Nodes {
				if !node.IsDown {
					relays = append(relays, node.ID)
				}
			}
			return relays
		},
	}
	s.config.Transactions.SetChecksumHandler(func(from base.NodeID, packet []byte) {
		s.receiveChecksumPacket(transport.LaneTransaction, from, packet)
	})
}

func (s *Service) receiveChecksumPacket(lane transport.Lane, from base.NodeID, packet []byte) {
	if err := s.checksums.Receive(lane, from, packet); err != nil {
		s.config.Logger.Warn("dropped a checksum packet", "peer", from, "error", err)
	}
}

// pinState takes a pin of its own, because the export releases each shard that it has read.
func (m *member) pinState(action barrier.Pin) error {
	groups := barrier.ListGroups(action.Generation, action.Leaderships)
	pin, err := m.config.Engine.Pin(groups)
	if err != nil {
		return err
	}
	shards := make(map[base.ShardID]record.Scanner, len(groups))
	for _, group := range groups {
		shards[group.Shard()] = pin.GetReader(group)
	}
	ctx, cancel := context.WithCancel(m.ctx)
	id := checksum.PinID{Term: action.Attempt.Term, Number: action.Attempt.Number, Series: uint64(action.Attempt.Checksum)}
	m.statePin = m.checksums.AddPin(ctx, id, m.config.Member.GetTopology().GetShardCount(), shards, func(err error) { m.failChecksum(action.Attempt, err) })
	m.closeStatePin = func() {
		cancel()
		pin.Close()
	}
	return nil
}

func (m *member) ReleaseStatePin() {
	if m.statePin != nil {
		m.closeStatePin()
		m.statePin, m.closeStatePin = nil, nil
	}
}

func (m *member) StartSum(action barrier.ComputeSum) {
	pin := m.statePin
	m.routines.Go(func() {
		var sum record.Checksum
		err := injectFault(action.Attempt.IsRecoveryPoint, PointMemberChecksum)
		if err == nil {
			sum, err = m.checksums.ComputeSum(pin, action.Leaders)
		}
		if err != nil {
			m.failChecksum(action.Attempt, err)
			return
		}
		m.handle(func(now time.Duration) []barrier.Action { return m.node.OnSumComputed(now, action.Attempt, sum) })
	})
}

func (m *member) failChecksum(attempt barrier.AttemptID, err error) {
	failure := barrier.Failure{Node: m.id, Cause: barrier.CauseStorage, Detail: "compute the transaction checksum: " + err.Error()}
	if silent, isSilent := errors.AsType[*checksum.NoAnswerError](err); isSilent {
		failure.Node, failure.Cause = silent.Node, barrier.CauseMemberLost
	}
	m.handle(func(now time.Duration) []barrier.Action { return m.node.OnChecksumFailed(now, attempt, failure) })
}
