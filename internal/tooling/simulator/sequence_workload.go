package simulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

const never = time.Duration(math.MaxInt64)

// newWorkload gives the ledger to every fourth seed, and restores to every eighth.
func newWorkload(s *simulation, seed uint64) workload {
	if seed%4 == 0 {
		return newLedgerWorkload(s)
	}
	if seed%8 == 1 {
		return newRestoreWorkload(s)
	}
	return &sequenceWorkload{simulation: s, shards: make([]shardSequence, s.shardCount)}
}

// sequenceWorkload treats each shard as a sequence of writes. Its state is the sequence's length,
// so every reply, read and piece names a prefix, and linearizability is a comparison of lengths.
type sequenceWorkload struct {
	*simulation
	shards []shardSequence
	writes []*write
}

type shardSequence struct {
	writes []*write
	// observedCount is the longest prefix that a client has seen.
	observedCount int
}

type write struct {
	id int
	// applyTime is when a replica first applied the write, and observeTime when a client first saw it.
	applyTime, observeTime time.Duration
	isRefused              bool
}

type sequenceMachine struct {
	workload *sequenceWorkload
	shard    *shardSequence
}

func readCount(reader storage.Reader) int {
	value, _, _ := reader.Get(nil)
	count, _ := binary.Uvarint(value)
	return int(count)
}

func (sequenceMachine) Publish() {}

func (m sequenceMachine) Apply(writer storage.Writer, command multiraft.Command) ([]byte, error) {
	id, _ := binary.Uvarint(command.Data)
	applied, position := m.workload.writes[id], readCount(writer)
	if position == len(m.shard.writes) && applied.applyTime == never {
		applied.applyTime = m.workload.now
		m.shard.writes = append(m.shard.writes, applied)
	}
	if position >= len(m.shard.writes) || m.shard.writes[position] != applied || applied.isRefused {
		return nil, fmt.Errorf("P1: write %+v at position %d was refused, is applied twice, or replaces another", applied, position)
	}
	count := binary.AppendUvarint(nil, uint64(position+1))
	writer.Set(nil, count)
	return count, nil
}

func (w *sequenceWorkload) openStateMachine(_ *process, group base.GroupID, _ storage.Reader) (multiraft.StateMachine, error) {
	return sequenceMachine{w, &w.shards[group.Shard()-1]}, nil
}

func (w *sequenceWorkload) start() {
	if w.isLoadStopped {
		return
	}
	// Requests are dense around barriers, where their order matters most.
	gap := 60 * time.Millisecond
	for _, n := range w.nodes {
		if n.process != nil && n.process.gate.isClosed {
			gap = 2 * time.Millisecond
		}
	}
	w.schedule(w.drawDuration(0, gap), w.start)
	group := w.listShardGroups()[w.random.IntN(w.shardCount)]
	p := w.findLeader(group)
	if n := w.nodes[w.random.IntN(len(w.nodes))]; !w.faults.isBounded && n.process != nil && n.process.GetLeader(group) == n.id {
		p = n.process // It may be deposed.
	}
	isDone, sendTime := false, w.now
	if w.isExpectedToServe(p, group, sendTime) {
		w.schedule(maxWriteDelay, func() {
			if !isDone && w.isExpectedToServe(p, group, sendTime) {
				w.fail(fmt.Errorf("P4: a request to %s sent at %v has not succeeded within %v", group, sendTime, maxWriteDelay))
			}
		})
	}
	if p != nil && w.drawChance(70) {
		p.schedule(0, func() { w.sendWrite(p, group, &isDone) })
	} else if p != nil {
		p.schedule(0, func() { w.sendRead(p, group, &isDone) })
	}
}

func (w *sequenceWorkload) sendWrite(p *process, group base.GroupID, isDone *bool) {
	sent := &write{id: len(w.writes), applyTime: never, observeTime: never}
	w.writes = append(w.writes, sent)
	shard := &w.shards[group.Shard()-1]
	command := append(binary.AppendUvarint(nil, uint64(sent.id)), make([]byte, w.random.IntN(100))...)
	proposal := &multiraft.Proposal{Group: group, Command: command}
	isCompleted := false
	proposal.Done = multiraft.CompleterFunc(func() {
		if isCompleted {
			w.fail(fmt.Errorf("write %d was completed twice", sent.id))
		}
		isCompleted = true
		if count, _ := binary.Uvarint(proposal.Reply); proposal.Err == nil {
			*isDone = true
			w.AcknowledgedCount++
			if shard.writes[count-1] != sent {
				w.fail(fmt.Errorf("write %d got the reply of write %d", sent.id, shard.writes[count-1].id))
			}
			w.observe(shard, int(count))
			return
		}
		sent.isRefused = !errors.Is(proposal.Err, multiraft.ErrUnknown)
		if sent.isRefused && sent.applyTime != never {
			w.fail(fmt.Errorf("write %d was applied, and refused with: %w", sent.id, proposal.Err))
		}
	})
	p.Propose(proposal)
	// After a freeze, both timeouts may still be ahead.
	p.schedule(multiraft.ProposeTimeout, func() {
		p.schedule(multiraft.DecisionTimeout+300*time.Millisecond, func() {
			p.schedule(multiraft.DecisionTimeout+300*time.Millisecond, func() {
				if !isCompleted {
					w.fail(fmt.Errorf("P4: write %d was silently dropped", sent.id))
				}
			})
		})
	})
}

func (w *sequenceWorkload) sendRead(p *process, group base.GroupID, isDone *bool) {
	term, isServing := p.GetServingTerm(group)
	if !isServing {
		return
	}
	shard := &w.shards[group.Shard()-1]
	expectedCount, count := shard.observedCount, readCount(p.getRecords(group))
	confirmation := &multiraft.Confirmation{Group: group, Term: term}
	confirmation.Done = multiraft.CompleterFunc(func() {
		*isDone = confirmation.Err == nil
		if !*isDone {
			return
		}
		w.ReadCount++
		if count < expectedCount {
			w.fail(fmt.Errorf("stale read of %s on node %d: %d writes, expected at least %d", group, p.node.id, count, expectedCount))
		}
		w.observe(shard, count)
	})
	p.Confirm(confirmation)
}

func (w *sequenceWorkload) observe(shard *shardSequence, count int) {
	for ; shard.observedCount < count; shard.observedCount++ {
		shard.writes[shard.observedCount].observeTime = w.now
	}
}

// checkSnapshot looks for an instant after the request at which every write in the snapshot had
// been applied, and no other write had been seen (P2 and P6).
func (w *sequenceWorkload) checkSnapshot(requestTime time.Duration, shards []records) {
	earliest, latest := requestTime, never
	for index, state := range shards {
		writes, count := w.shards[index].writes, readCount(state)
		if count > 0 {
			earliest = max(earliest, writes[count-1].applyTime)
		}
		if count < len(writes) {
			latest = min(latest, writes[count].observeTime)
		}
	}
	if earliest > latest {
		w.fail(fmt.Errorf("P6: a snapshot is no earlier than %v, but lacks a write that a client saw at %v", earliest, latest))
	}
}

func (w *sequenceWorkload) isSettled() bool { return true }

func (w *sequenceWorkload) checkFinalState(shards []records) {
	for index, state := range shards {
		if count, expected := readCount(state), w.shards[index].observedCount; count < expected {
			w.fail(fmt.Errorf("P1: shard %d ends with %d writes, expected at least %d", index+1, count, expected))
		}
	}
}
