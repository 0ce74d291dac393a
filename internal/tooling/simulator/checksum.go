package simulator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// checksumState describes the transaction checksum in a run.
type checksumState struct {
	// isEnabled is false if the shards of the workload do not hold production records.
	isEnabled bool
	// isUpgraded means that the cluster starts without the checksum, and is finalized under load.
	isUpgraded bool
	// lossyGenerations has those in which a shard was re-formed. The simulator runs no redo.
	lossyGenerations map[base.Generation]bool
}

func (s *simulation) enableChecksum() {
	s.checksum = checksumState{isEnabled: true, isUpgraded: s.drawChance(40), lossyGenerations: map[base.Generation]bool{}}
}

// scheduleFinalization stands in for `upgrade finalize`. Each node learns of it at another time.
func (s *simulation) scheduleFinalization() {
	if !s.checksum.isUpgraded || s.getTopology().ClusterVersion == base.MaxClusterVersion {
		return
	}
	s.schedule(s.drawDuration(0, 8*time.Second), func() {
		s.runOnCoordinator(func(c *coordinator) { c.process.Go(c.finalizeUpgrade) })
		s.scheduleFinalization()
	})
}

func (c *coordinator) finalizeUpgrade() {
	_ = c.commit(system.Update{}, func(editor *topology.Editor) error { // scheduleFinalization repeats it.
		editor.ClusterVersion, editor.IsChanged = base.MaxClusterVersion, true
		return nil
	})
}

func (c *coordinator) selectChecksumMode() barrier.ChecksumMode {
	if c.process.simulation.checksum.isEnabled {
		return barrier.SelectChecksumMode(c.GetTopology().ClusterVersion)
	}
	return barrier.ChecksumNone
}

// statePin has the shards of one member in one attempt. Those of other members are nil.
type statePin struct {
	attempt barrier.AttemptID
	shards  []records
}

// newChecksumCut reads shards as a member reads its state pin.
func (s *simulation) newChecksumCut(shards []records) (cut *simulatedCut, states []*record.ShardState) {
	cut = &simulatedCut{shards: shards}
	for index, shard := range shards {
		startSlot, _ := base.GetSlotRange(base.ShardID(index+1), len(shards))
		state, err := record.ReadChecksumState(shard, startSlot)
		if err != nil {
			panic(fmt.Sprintf("read the votes of shard %d: %v", index+1, err))
		}
		cut.states, states = append(cut.states, *state), append(states, state)
	}
	return cut, states
}

// pinState follows the pin for the export.
func (b barrierServer) pinState(action barrier.Pin) {
	if action.Attempt.Checksum == barrier.ChecksumNone {
		return
	}
	b.member.statePin = &statePin{action.Attempt, make([]records, b.simulation.shardCount)}
	for shard, state := range b.member.pin {
		b.member.statePin.shards[shard-1] = state.records
	}
}

func (b barrierServer) ReleaseStatePin() { b.member.statePin = nil }

func (b barrierServer) StartSum(action barrier.ComputeSum) {
	for index, leader := range action.Leaders {
		if leader != b.node.id {
			b.member.statePin.shards[index] = nil
		}
	}
	_, states := b.simulation.newChecksumCut(b.member.statePin.shards)
	b.Go(func() {
		sum, err := record.ComputeChecksum(states, func(queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
			return b.sendChecksumQueries(action, queries)
		})
		b.answerMember(func(now time.Duration) []barrier.Action {
			if err != nil {
				return b.member.machine.OnChecksumFailed(now, action.Attempt, barrier.Failure{Cause: barrier.CauseMemberLost, Detail: err.Error()})
			}
			return b.member.machine.OnSumComputed(now, action.Attempt, sum)
		})
	})
}

// sendChecksumQueries stands in for checksum.Exchange. Its delay often outlasts the other members' exports.
func (p *process) sendChecksumQueries(action barrier.ComputeSum, queries []record.ChecksumQuery) (answers []record.ChecksumAnswer, err error) {
	s := p.simulation
	_ = p.sleep(context.Background(), s.drawDuration(0, 100*time.Millisecond)) // That context never ends.
	cuts := map[base.NodeID]*simulatedCut{}
	for _, query := range queries {
		leader := s.getNode(action.Leaders[base.FindShard(query.Slot, len(action.Leaders))-1])
		if leader.process == nil || leader.process.member.statePin == nil || leader.process.member.statePin.attempt != action.Attempt {
			return nil, errors.New("a queried member has no state pin")
		}
		if cuts[leader.id] == nil {
			cuts[leader.id], _ = s.newChecksumCut(leader.process.member.statePin.shards)
		}
		answer, err := query.ReadAnswer(cuts[leader.id])
		s.fail(err)
		answers = append(answers, answer)
	}
	return answers, nil
}

// checkChecksum returns the total of shards, which are one instant of generation. It must be the total with which
// the generation started, if and only if all transactions are whole.
func (s *simulation) checkChecksum(description string, generation base.Generation, shards []records) record.Checksum {
	cut, states := s.newChecksumCut(shards)
	total, err := record.ComputeCutChecksum(cut, states...)
	s.fail(err)
	var headerTotal, expected record.Checksum
	for _, state := range states {
		headerTotal += state.Header.TransactionSum
	}
	s.ChecksumCount++
	if total != headerTotal {
		s.CorrectedChecksumCount++
	}
	if s.restores != nil {
		expected = s.restores.findRestoredChecksum(generation)
	}
	if s.checksum.lossyGenerations[generation] && s.restores.hasPartialTransaction(generation, cut) {
		s.PartialCutCount++
		if total == expected && !s.checksum.isUpgraded {
			s.fail(fmt.Errorf("P7: the transaction checksum of %s is unchanged, although it has a partial transaction", description))
		}
	} else if total != expected {
		s.fail(fmt.Errorf("P7: the transaction checksum of %s is %s, expected %s", description, total, expected))
	}
	return total
}

// checkCutChecksum also compares the total that the members have reported with that of the stored cut.
func (s *simulation) checkCutChecksum(published *cut) {
	if !s.checksum.isEnabled {
		return
	}
	generation, shards := s.repository.readSnapshot(published.manifest.ID)
	total, reported := s.checkChecksum("a cut", generation, shards), published.manifest.TransactionChecksum
	if reported == nil && !s.checksum.isUpgraded || reported != nil && *reported != total {
		s.fail(fmt.Errorf("P7: the transaction checksum in the manifest of %s is %v, expected %s", published.manifest.ID, reported, total))
	}
}

// findRestoredChecksum returns the total of the cut from which generation was restored, or 0.
func (w *restoreWorkload) findRestoredChecksum(generation base.Generation) record.Checksum {
	for _, operation := range w.operations {
		if source := w.repository.cuts[operation.SnapshotID]; operation.Generation == generation && source != nil {
			return source.manifest.GetRestoredChecksum()
		}
	}
	return 0
}

// hasPartialTransaction reports whether the resolved contents of cut have only some of the two keys and the id
// of a transaction. It reads no sum.
func (w *restoreWorkload) hasPartialTransaction(generation base.Generation, cut *simulatedCut) bool {
	values := w.ledger.resolveValues(cut.shards)
	for _, written := range w.writesByKey {
		if len(written.keys) == 1 || written.generation != generation {
			continue
		}
		_, hasFirstKey := values[written.keys[0]]
		_, hasSecondKey := values[written.keys[1]]
		if hasFirstKey != hasSecondKey || hasFirstKey != w.isIDCommitted(cut, []byte(written.keys[0])) {
			return true
		}
	}
	return false
}

func (s *simulation) isIDCommitted(cut *simulatedCut, id []byte) bool {
	homeSlot := base.ComputeSlot(id)
	data, _, err := cut.states[base.FindShard(homeSlot, len(cut.states))-1].Header.FindTransaction(cut, nil, id)
	if data != nil {
		data, err = record.ResolveTransaction(cut, homeSlot, data)
	}
	var resolved record.Transaction
	if data != nil {
		resolved, err = record.DecodeTransaction(data)
	}
	s.fail(err)
	return resolved.Outcome == record.OutcomeCommitted
}

func (r *repository) isPartial(id string) bool {
	return r.cuts[id] != nil && r.cuts[id].manifest.IsPartial()
}

// restoreNewSnapshot restores the current contents, whose total the new generation must keep even if that is not 0.
func (w *restoreWorkload) restoreNewSnapshot() {
	w.runUntil(recoveryTimeout, "all replicas to be in place", w.isWhole)
	w.requestSnapshot()
	w.runUntil(recoveryTimeout, "the snapshot request to end", w.requests.isIdle)
	if ids := w.repository.snapshotIDs; len(ids) > 0 {
		w.waitForOutcome(w.startRestore(restore.Request{SnapshotID: ids[len(ids)-1], Replace: true, AllowsPartial: true}))
	}
}

// getExpectedState returns the state in which the request for the published cut id must end.
func (s *simulation) getExpectedState(id string) catalog.State {
	if s.repository.isPartial(id) {
		return catalog.StatePartial // checkCutChecksum has confirmed it.
	}
	return catalog.StateComplete
}
