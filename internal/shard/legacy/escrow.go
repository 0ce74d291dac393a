package legacy

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// evaluation is the outcome of the steps of one transaction on one shard.
type evaluation struct {
	effects []record.Effect
	// isBlocked means that the outcome depends on pending intents or on earlier waiters.
	isBlocked bool
	// failure is the error reply with the lowest rank, or nil. See StatusFailed.
	failure     []byte
	failureRank uint64
}

func (e *evaluation) addFailure(rank int, reply []byte) {
	if e.failure == nil || uint64(rank) < e.failureRank {
		e.failure, e.failureRank = reply, uint64(rank)
	}
}

func (e *evaluation) addError(step *Step, reply Reply) {
	e.addFailure(MaxStepCount+step.position, reply.Bytes)
}

func (e *evaluation) addFalseGuard(step *Step) {
	guard := step.Code.String() + " " + formatArgument(step.Key)
	switch step.Code {
	case StepIfEqual:
		guard += " " + formatArgument(step.Value)
	case StepIfAtLeast:
		guard += " " + strconv.FormatInt(step.Integer, 10)
	}
	e.addFailure(step.position, fmt.Appendf(nil, "GUARDFAILED %s (operation %d)", guard, step.position+1))
}

// formatArgument returns a short, printable form of a key or value. The result is stored, so it
// must not depend on the Unicode tables of the Go release.
func formatArgument(argument []byte) string {
	const maxLength = 128
	if len(argument) > maxLength {
		return formatArgument(argument[:maxLength]) + "..."
	}
	if len(argument) == 0 || slices.ContainsFunc(argument, func(value byte) bool { return value <= ' ' || value > '~' || value == '"' }) {
		return strconv.QuoteToASCII(string(argument))
	}
	return string(argument)
}

// evaluateSteps sorts the steps of c by key and evaluates those of each key. A false guard decides the
// outcome even if another key is blocked.
func (m *Machine) evaluateSteps(c *command, self *waiter) evaluation {
	steps := c.steps
	slices.SortStableFunc(steps, func(left, right Step) int { return bytes.Compare(left.Key, right.Key) })
	var outcome evaluation
	for len(steps) > 0 {
		count := 1
		for count < len(steps) && bytes.Equal(steps[count].Key, steps[0].Key) {
			count++
		}
		// Pipelined single-shard transactions rely on the order of the log, so their guards must
		// not fail for lack of the credit of an earlier waiter.
		if keyLock := m.locks[string(steps[0].Key)]; c.prepare.Mode == PrepareAndCommit && keyLock != nil && keyLock.hasEarlierWaiter(self) {
			outcome.isBlocked = true
		} else {
			m.evaluateKey(steps[:count], self, &outcome)
		}
		steps = steps[count:]
	}
	if outcome.failure != nil && outcome.failureRank < MaxStepCount {
		outcome.isBlocked = false
	}
	return outcome
}

func (m *Machine) evaluateKey(steps []Step, self *waiter, outcome *evaluation) {
	effect := summarizeSteps(steps)
	var holders []*record.Effect
	if keyLock := m.locks[string(effect.Key)]; keyLock != nil {
		holders = keyLock.holders
		outcome.isBlocked = outcome.isBlocked || keyLock.hasEarlierWaiter(self)
	}
	// All holders of a key share it with each other, so the first stands for all.
	if len(holders) > 0 && !canShareKey(holders[0].Kind, effect.Kind) {
		outcome.isBlocked = true
		return
	}
	var value record.Value
	var found bool
	if slices.ContainsFunc(steps, func(step Step) bool { return step.Code != StepSet && step.Code != StepDelete }) {
		value, found = m.loadValue(effect.Key)
	}
	if found && m.observeExpiry(value.ExpiresAtMillis) {
		if len(holders) > 0 {
			// The holders are ordered before the expiry, and this transaction after it.
			outcome.isBlocked = true
			return
		}
		m.deleteValueRecord(effect.Key)
		value, found = record.Value{}, false
	}
	if len(holders) > 0 && isEscrow(effect.Kind) {
		counter, _ := parseCounter(value, found)
		evaluateEscrow(steps, &effect, counter, holders, outcome)
	} else {
		evaluateExactly(steps, &effect, value, found, outcome)
	}
	outcome.effects = append(outcome.effects, effect)
}

func isEscrow(kind record.EffectKind) bool {
	return kind == record.EffectIncrement || kind == record.EffectBound
}

func canShareKey(left, right record.EffectKind) bool {
	return (isEscrow(left) && isEscrow(right)) || (left == record.EffectRead && right == record.EffectRead)
}

// summarizeSteps returns the weakest effect that covers steps. EffectSet stands for any exclusive
// effect, which evaluateExactly completes.
func summarizeSteps(steps []Step) record.Effect {
	effect := record.Effect{Key: steps[0].Key, Minimum: math.MinInt64}
	hasWrite, commutes := false, true
	for index := range steps {
		step, isInRange := &steps[index], true
		switch {
		case step.Code == StepIfAtLeast:
			effect.Minimum = max(effect.Minimum, step.Integer)
		case step.Code == StepIncrement && step.Integer > 0:
			effect.Credit, isInRange = base.AddIntegers(effect.Credit, step.Integer)
		case step.Code == StepIncrement:
			effect.Debit, isInRange = base.AddIntegers(effect.Debit, step.Integer)
		}
		hasWrite, commutes = hasWrite || !step.Code.IsGuard(), commutes && isInRange && step.Code.Commutes()
	}
	switch {
	case commutes && hasWrite:
		effect.Kind = record.EffectIncrement
	case commutes:
		effect.Kind = record.EffectBound
	case hasWrite:
		effect.Kind = record.EffectSet
	default:
		effect.Kind = record.EffectRead
	}
	return effect
}

// evaluateExactly runs steps on a value that no intent can change.
func evaluateExactly(steps []Step, effect *record.Effect, before record.Value, existed bool, outcome *evaluation) {
	counter, isInteger := parseCounter(before, existed)
	after, exists := before, existed
	for index := range steps {
		step, isTrue := &steps[index], true
		switch step.Code {
		case StepIfEqual:
			isTrue = existed && bytes.Equal(before.Data, step.Value)
		case StepIfAbsent:
			isTrue = !existed
		case StepIfAtLeast:
			isTrue = !isInteger || counter >= step.Integer
			if !isInteger {
				outcome.addError(step, replyNotInteger)
			}
		case StepSet:
			after, exists = record.Value{Data: step.Value}, true
		case StepDelete:
			after, exists = record.Value{}, false
		case StepIncrement:
			var reply Reply
			after, reply = incrementValue(after, exists, step.Integer)
			if reply.Kind == ReplyError {
				outcome.addError(step, reply)
			}
			exists = true
		}
		if !isTrue {
			outcome.addFalseGuard(step)
		}
	}
	if effect.Kind == record.EffectSet || (effect.Kind == record.EffectIncrement && !isRangeRepresentable(counter, counter, effect)) {
		effect.Kind, effect.Value = record.EffectSet, after
		if !exists {
			effect.Kind = record.EffectDelete
		}
	}
}

// isRangeRepresentable reports whether adding effect to a value in [low, high] cannot overflow.
func isRangeRepresentable(low, high int64, effect *record.Effect) bool {
	_, isLowInRange := base.AddIntegers(low, effect.Debit)
	_, isHighInRange := base.AddIntegers(high, effect.Credit)
	return isLowInRange && isHighInRange
}

// evaluateEscrow decides steps if all subsets of the pending increments give the same answer.
// It keeps two invariants for every such subset: the sum does not overflow, and each granted
// bound holds without the increment of its own transaction.
func evaluateEscrow(steps []Step, effect *record.Effect, counter int64, holders []*record.Effect, outcome *evaluation) {
	low, high := counter, counter
	for _, holder := range holders {
		low, high = low+holder.Debit, high+holder.Credit
	}
	var increments []*Step
	for index := range steps {
		if step := &steps[index]; step.Code == StepIncrement {
			increments = append(increments, step)
		} else if high < step.Integer {
			outcome.addFalseGuard(step)
		} else if low < step.Integer {
			outcome.isBlocked = true
		}
	}
	if !isRangeRepresentable(low, high, effect) {
		if overflowsAlways := len(increments) == 1 && !isRangeRepresentable(high, low, effect); overflowsAlways {
			outcome.addError(increments[0], replyOverflow)
		} else {
			outcome.isBlocked = true
		}
		return
	}
	for _, holder := range holders {
		if low-holder.Debit+effect.Debit < holder.Minimum {
			outcome.isBlocked = true
		}
	}
}
