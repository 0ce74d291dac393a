package nodesim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// observation is a state, with what is known about its instant.
type observation struct {
	state
	history.Interval
	// followsRewind is set if the state may show the effect of the round's rewind.
	followsRewind bool
	// mayBePartial is set if the product has declared that the state may have parts of transactions.
	mayBePartial bool
}

// checkState checks that one instant of the interval explains every key of observed.
func (r *record) checkState(observed observation) error {
	own, inherited := r.parseState(observed.state)
	isRestored := observed.followsRewind && !r.hasLoss()
	isOpen := len(own.Balances) > 0 || observed.Start > r.openTime
	expected := maps.Clone(r.inherited)
	if isRestored {
		var restored workload.Observation
		restored, expected = r.parseState(r.rewind.source)
		isOpen = len(own.Balances)+len(restored.Balances) > 0
	} else if isOpen {
		maps.DeleteFunc(expected, func(key, _ string) bool { return slices.Contains(r.deletedKeys, key) })
	}
	result := own.CheckResult
	result.Merge(compareStates(inherited, expected))

	log := r.buildLog(observed.followsRewind)
	cut := r.describeCut(observed, own)
	interval, orderResult := history.CheckSnapshot(log, cut)
	_, expiryResult := history.CheckExpiry(log, cut, interval, timeToLive)
	result.Merge(orderResult)
	result.Merge(expiryResult)
	if isOpen && !observed.mayBePartial {
		result.Merge(r.auditLedger(own, r.hasLoss()))
	}
	return convertToError(result)
}

func (r *record) describeCut(observed observation, own workload.Observation) history.Snapshot {
	return history.Snapshot{RequestTime: observed.Start, ResponseTime: observed.End, Writes: own.Writes,
		IsExpiring: func(sequence history.Sequence) bool { return r.writes[sequence].Class == classExpiring }}
}

// parseState separates the keys of this round from those of earlier rounds that do not expire.
func (r *record) parseState(parsed state) (own workload.Observation, inherited state) {
	inherited = state{}
	for key, value := range parsed {
		switch {
		case !r.isOwnKey(key):
			if !strings.HasPrefix(key, expiringPrefix) {
				inherited[key] = value
			}
		case strings.HasPrefix(key, plainPrefix), strings.HasPrefix(key, expiringPrefix):
			sequence, err := strconv.Atoi(key[strings.LastIndexByte(key, ':')+1:])
			if err != nil || value != key {
				own.CheckResult.Addf("P5: key %q holds %.40q, which no client wrote", key, value)
			}
			own.Writes = append(own.Writes, history.Sequence(sequence))
		case !strings.HasPrefix(key, registerPrefix) && !strings.HasPrefix(key, scratchPrefix):
			r.ledger.Observe(&own, key, value)
		}
	}
	return own, inherited
}

func compareStates(actual, expected state) (result history.CheckResult) {
	for key, value := range expected {
		if actual[key] != value {
			result.Addf("P1, P5: key %q holds %.40q, expected %.40q", key, actual[key], value)
		}
	}
	for key, value := range actual {
		if _, isExpected := expected[key]; !isExpected {
			result.Addf("P1, P5: key %q holds %.40q, expected no such key", key, value)
		}
	}
	return result
}

// auditLedger checks the balances against the journal entries.
func (r *record) auditLedger(own workload.Observation, hasLoss bool) history.CheckResult {
	ledger := r.ledger
	if hasLoss {
		// A lost credit can leave an account overdrawn, so the audit sees each balance with a credit line.
		const creditLine = 1 << 40
		ledger.OpeningBalance += creditLine
		own.Balances = maps.Clone(own.Balances)
		for account := range own.Balances {
			own.Balances[account] += creditLine
		}
	}
	_, result := ledger.Audit(own, func(sequence history.Sequence) bool {
		return int(sequence) < len(r.writes) && r.writes[sequence].Class == classTransfer
	})
	return result
}

// buildLog returns the writes with the outcomes that bind a state on one side of the rewind.
func (r *record) buildLog(followsRewind bool) *history.Log {
	var log history.Log
	for _, write := range r.writes {
		sequence, logged := log.Append()
		*logged = write
		if r.rewind != nil {
			r.applyRewind(sequence, logged, followsRewind)
		}
	}
	return &log
}

func (r *record) applyRewind(sequence history.Sequence, write *history.Operation, followsRewind bool) {
	isUndecided, overlapsRewind := false, write.EndTime >= r.rewind.start && write.SendTime <= r.rewind.end
	_, isInSource := r.rewind.source[r.getWrittenKey(sequence, write.Class)]
	switch {
	case !followsRewind:
		isUndecided = write.IsAmbiguous && overlapsRewind // Its reply may be that of a resend after the rewind.
	case r.hasLoss():
		isUndecided = write.SendTime <= r.rewind.end && slices.ContainsFunc(r.getCommand(sequence, write.Class), func(argument string) bool {
			return r.isOwnKey(argument) && r.rewind.isLost(base.ComputeSlot([]byte(argument)), write.EndTime)
		})
	case isInSource:
		write.Outcome, write.EndTime = history.OutcomeSucceeded, min(write.EndTime, r.rewind.start)
	case write.EndTime < r.rewind.start && !write.IsAmbiguous:
		write.Outcome = history.OutcomeRejected
	default:
		isUndecided = write.Outcome == history.OutcomeSucceeded && write.SendTime <= r.rewind.end
	}
	if isUndecided {
		write.Outcome, write.IsAmbiguous = history.OutcomeFailed, true
	}
}

// checkSafetySnapshot checks that every acknowledged write is in the safety snapshot or in final.
func (r *record) checkSafetySnapshot(final state) error {
	if r.rewind == nil || r.rewind.safety == nil {
		return nil
	}
	for sequence, write := range r.writes {
		key := r.getWrittenKey(history.Sequence(sequence), write.Class)
		if write.Outcome == history.OutcomeSucceeded && write.Class != classExpiring && final[key] == "" && r.rewind.safety[key] == "" {
			return fmt.Errorf("key %q was acknowledged, but is neither in the safety snapshot nor in the restored cluster", key)
		}
	}
	return nil
}

func (r *record) checkForks() error {
	for _, fork := range r.forks {
		own, _ := r.parseState(fork.state)
		result := r.auditLedger(own, fork.isSkewed)
		_, orderResult := history.CheckSnapshot(r.buildLog(false), r.describeCut(fork.observation, own))
		if !fork.isSkewed {
			result.Merge(orderResult)
		}
		if result.ViolationCount > 0 {
			return fmt.Errorf("the keys of the fork: %w", convertToError(result))
		}
	}
	return nil
}

// checkReads checks that the registers and the statuses of transfers are linearizable, and that no read has seen part of a transfer.
func (r *record) checkReads() error {
	var operations []history.RegisterOperation
	for _, operation := range r.registers {
		// Operations after a rewind use other keys.
		if r.rewind != nil && operation.EndTime >= r.rewind.start && operation.SendTime <= r.rewind.end {
			operation.IsAmbiguous, operation.HasObserved = true, false
		}
		if operation.Written != "" || operation.HasObserved {
			operations = append(operations, operation)
		}
	}
	_, result := history.CheckLinearizability(operations, time.Minute)
	result.Merge(r.checkStatuses())
	for _, total := range r.totals {
		if !r.isPartial() || total.endTime < r.rewind.partialTime {
			result.Merge(history.CheckTotal(total.sum, int64(r.ledger.AccountCount)*r.ledger.OpeningBalance))
		}
	}
	return convertToError(result)
}

// checkPartialCut checks the state PARTIAL of a cut, which has the committed transaction ids committedIDs.
func (r *record) checkPartialCut(observed observation, committedIDs map[string]bool) error {
	own, _ := r.parseState(observed.state)
	if r.auditLedger(own, r.hasLoss()).ViolationCount > 0 {
		return nil
	}
	for index, write := range r.writes {
		if sequence := history.Sequence(index); write.Class == classTransfer {
			if _, isApplied := observed.state[r.ledger.GetJournalKey(sequence)]; isApplied != committedIDs[r.getCommand(sequence, classTransfer)[1]] {
				return nil
			}
		}
	}
	return errors.New("the cut is PARTIAL, but each of its transactions is whole")
}
