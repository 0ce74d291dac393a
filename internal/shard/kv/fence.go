package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// EncodeFenceCommand returns the command that makes a shard refuse all reads and writes with
// ErrLoading. Result.Number is 1 if the shard holds keys or unfinished transactions. The command is
// idempotent, and has StatusConflict once epoch was unfenced or a higher one was used. Epochs start at 1.
func EncodeFenceCommand(epoch uint64) []byte { return encodeNumberCommand(commandFence, epoch) }

// EncodeUnfenceCommand returns the command that ends the fences with epochs up to epoch.
func EncodeUnfenceCommand(epoch uint64) []byte { return encodeNumberCommand(commandUnfence, epoch) }

// ReadFence reports whether reader, a state of the shard with the slots [start, end), has applied
// EncodeFenceCommand(epoch). If so, hasKeys is what a repetition of that command would report.
func ReadFence(reader storage.Reader, start, end base.Slot, epoch uint64) (isFenced, hasKeys bool, err error) {
	header, err := record.ReadHeader(reader, start)
	if err != nil || !header.IsFenced || header.FenceEpoch != epoch {
		return false, false, err
	}
	err = record.VisitVotes(reader, start, func(vote record.Intent) { hasKeys = hasKeys || vote.State == record.VotePending })
	if err == nil && !hasKeys {
		hasKeys, err = hasUnexpiredKey(reader, start, end, header.ClockMillis)
	}
	return true, hasKeys, err
}

func hasUnexpiredKey(reader storage.Reader, start, end base.Slot, clockMillis int64) (isFound bool, err error) {
	_, err = ScanRecords(reader, RecordRange{Kind: record.KindValue, StartSlot: start, EndSlot: end}, func(_, data []byte) (bool, error) {
		value, err := record.DecodeValue(data)
		isFound = !value.IsExpired(clockMillis)
		return !isFound, err
	})
	return isFound, err
}

// fence refuses all further client commands. Number is 1 if the shard holds keys.
func (m *Machine) fence(epoch uint64) Result {
	if epoch < m.records.header.FenceEpoch || (epoch == m.records.header.FenceEpoch && !m.records.header.IsFenced) {
		return Result{Status: StatusConflict}
	}
	m.records.header.FenceEpoch = epoch
	return m.refuseClients()
}

func (m *Machine) refuseClients() Result {
	m.records.header.IsFenced = true
	m.records.storeHeader()
	m.refuseWaiters(m.waiters.listSequences(), StatusFenced)
	hasKeys := m.votes.intentCount > 0
	if !hasKeys && m.exec.needsReply {
		var err error
		hasKeys, err = hasUnexpiredKey(m.exec.writer, m.startSlot, m.endSlot, m.records.header.ClockMillis)
		m.exec.fail(err)
	}
	if hasKeys {
		return Result{Number: 1}
	}
	return Result{}
}

func (m *Machine) unfence(epoch uint64) {
	if epoch >= m.records.header.FenceEpoch {
		m.records.header.FenceEpoch, m.records.header.IsFenced = epoch, m.hasStandbyFence()
		m.records.storeHeader()
	}
}

// AreFenced reports whether the local replica of each of groups has applied a fence.
func (s *Service) AreFenced(groups []base.GroupID) bool {
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	return !slices.ContainsFunc(groups, func(group base.GroupID) bool {
		local := s.shards[group]
		return local == nil || !local.records.getPublishedHeader().IsFenced
	})
}

// HasKeys reports whether the local replica of group has a key that has not expired, even if it is fenced.
func (s *Service) HasKeys(group base.GroupID) (hasKeys bool, err error) {
	local := s.getShard(group)
	if local == nil {
		return false, multiraft.ErrNotLeader
	}
	err = local.view(func(reader storage.Reader) (err error) {
		hasKeys, err = hasUnexpiredKey(reader, local.startSlot, local.endSlot, local.publishedClockMillis.Load())
		return err
	})
	return hasKeys, err
}
