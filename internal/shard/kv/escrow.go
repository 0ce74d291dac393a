package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// evaluator decides the operations of a TXN from the values and the locks of their keys. It changes
// nothing that clients see: its caller applies the effects, or stores them in an intent.
type evaluator struct {
	exec    *execution
	records *shardRecords
	values  *valueTable
	locks   *lockTable
}

// evaluation is the outcome of the operations of one transaction on one shard.
type evaluation struct {
	// effects is valid until the next evaluation, and so is counters, which describes the key of each.
	effects  []record.Effect
	counters []knownCounter
	// isBlocked means that the outcome depends on pending intents or on earlier waiters.
	isBlocked bool
	// isExpiring means that the key of an operation with MayOvertake has an expiry in the future, or is near an overflow.
	isExpiring bool
	// failure is the error reply with the lowest rank, or nil. See StatusFailed.
	failure               []byte
	failureRank           uint64
	failureSlot           base.Slot
	outputBytes, keyBytes int
}

func (e *evaluation) addFailure(operation *Operation, rank uint64, reply []byte) {
	if e.failure == nil || rank < e.failureRank {
		e.failure, e.failureRank, e.failureSlot = reply, rank, base.ComputeSlot(operation.Key)
	}
}

func (e *evaluation) addError(operation *Operation, reply Reply) {
	e.addFailure(operation, MaxStepCount+uint64(operation.position), reply.Bytes)
}

func (e *evaluation) addFalseGuard(operation *Operation) {
	e.addFailure(operation, uint64(operation.position), []byte("GUARDFAILED "+formatGuard(operation, int(operation.position))))
}

// formatGuard names operation, which has the index position in its TXN, in an error reply.
func formatGuard(operation *Operation, position int) string {
	syntax := TransactionSyntaxes[findSyntaxIndex(operation)]
	guard := syntax.Name + " " + formatArgument(operation.Key)
	if syntax.HasValue {
		guard += " " + formatArgument(operation.Value)
	} else if syntax.HasInteger {
		guard += " " + strconv.FormatInt(operation.Integer, 10)
	}
	return fmt.Sprintf("%s (operation %d)", guard, position+1)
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

// evaluateOperations sorts operations by key and evaluates those of each key. A false guard decides
// the outcome even if another key has intents. It never overtakes a waiter, which may be an earlier
// transaction of the same connection.
func (e *evaluator) evaluateOperations(operations []Operation, self *waiter) evaluation {
	for index := 0; index < len(operations) && e.locks.waiterCount > 0; index++ {
		if keyLock := e.locks.find(operations[index].Key); keyLock != nil && keyLock.hasEarlierWaiter(self) {
			return evaluation{isBlocked: true}
		}
	}
	slices.SortStableFunc(operations, func(left, right Operation) int { return bytes.Compare(left.Key, right.Key) })
	outcome := evaluation{effects: e.exec.effects[:0], counters: e.exec.counters[:0]}
	for len(operations) > 0 {
		count := 1
		for count < len(operations) && bytes.Equal(operations[count].Key, operations[0].Key) {
			count++
		}
		e.evaluateKey(operations[:count], &outcome)
		operations = operations[count:]
	}
	if outcome.failure != nil && outcome.failureRank < MaxStepCount {
		outcome.isBlocked = false
	}
	e.exec.effects, e.exec.counters = outcome.effects, outcome.counters
	return outcome
}

func (e *evaluator) evaluateKey(operations []Operation, outcome *evaluation) {
	effect, needsValue := summarizeOperations(operations)
	if e.exec.isVersion4 && isSetWithExpiry(operations) {
		needsValue = false
	}
	keyLock := e.locks.find(effect.Key)
	hasHolders := keyLock != nil && keyLock.holderCount > 0
	if hasHolders && !canShareKey(keyLock.kind, effect.Kind) {
		outcome.isBlocked = true
		return
	}
	var value record.Value
	var found bool
	if needsValue || (e.exec.isVersion3 && operations[len(operations)-1].Code == CodeDeleteIf) {
		value, found = e.values.loadValue(effect.Key)
	}
	if found && e.values.observeExpiry(value.ExpiresAtMillis) {
		if hasHolders {
			// The holders are ordered before the expiry, and this transaction after it.
			outcome.isBlocked = true
			return
		}
		e.values.deleteRecord(effect.Key)
		value, found = record.Value{}, false
	}
	if slices.ContainsFunc(operations, func(operation Operation) bool { return operation.MayOvertake }) {
		dependsOnOrder := value.ExpiresAtMillis != 0 || (e.exec.isVersion3 && isNearOverflow(value, &effect, keyLock))
		outcome.isExpiring = outcome.isExpiring || dependsOnOrder
	}
	if hasHolders && effect.Kind.IsEscrow() {
		counter, _ := parseCounter(value, found)
		evaluateEscrow(operations, &effect, counter, keyLock, outcome)
	} else {
		e.evaluateExactly(operations, &effect, value, found, outcome)
	}
	outcome.outputBytes, outcome.keyBytes = outcome.outputBytes+len(effect.Value.Data), outcome.keyBytes+len(effect.Key)
	if outcome.outputBytes > maxRequestOutputBytes || (e.exec.isVersion3 && outcome.outputBytes+outcome.keyBytes > maxEffectBytes) {
		outcome.addError(&operations[0], replyOutputTooLarge)
		return
	}
	var counter knownCounter
	if found && effect.Kind.IsEscrow() {
		counter = e.values.describeCounter(value)
	}
	outcome.effects, outcome.counters = append(outcome.effects, effect), append(outcome.counters, counter)
}

// isSetWithExpiry reports whether operations replace the value and the expiry of their key, whatever those are.
func isSetWithExpiry(operations []Operation) bool {
	return len(operations) == 2 && operations[0].Code == CodeSet && operations[1].Code == CodeExpire
}

// isNearOverflow reports whether effect and the intents of keyLock, which may be nil, can take value into
// the outer half of the range of int64. There the order of increments can decide which one overflows.
func isNearOverflow(value record.Value, effect *record.Effect, keyLock *lock) bool {
	low, _ := base.ParseInteger(value.Data)
	high := low
	if keyLock != nil {
		low, high = low+keyLock.debit, high+keyLock.credit
	}
	return !isRangeRepresentable(low, high, effect) || low+effect.Debit < math.MinInt64/2 || high+effect.Credit > math.MaxInt64/2
}

func canShareKey(left, right record.EffectKind) bool {
	return (left.IsEscrow() && right.IsEscrow()) || (left == record.EffectRead && right == record.EffectRead)
}

// summarizeOperations returns the weakest effect that covers operations. EffectSet stands for any
// exclusive effect, which evaluateExactly completes.
func summarizeOperations(operations []Operation) (effect record.Effect, needsValue bool) {
	effect = record.Effect{Key: operations[0].Key, Minimum: math.MinInt64, Maximum: math.MaxInt64}
	hasWrite, commutes := false, true
	for index := range operations {
		operation, isInRange := &operations[index], true
		switch {
		case operation.Code == CodeIfAtLeast:
			effect.Minimum = max(effect.Minimum, operation.Integer)
		case operation.Code == CodeIfAtMost:
			effect.Maximum = min(effect.Maximum, operation.Integer)
		case operation.Code == CodeIncrement && operation.Integer > 0:
			effect.Credit, isInRange = base.AddIntegers(effect.Credit, operation.Integer)
		case operation.Code == CodeIncrement:
			effect.Debit, isInRange = base.AddIntegers(effect.Debit, operation.Integer)
		}
		hasWrite, commutes = hasWrite || !operation.Code.IsGuard(), commutes && isInRange && operation.Code.Commutes()
		needsValue = needsValue || (operation.Code != CodeSet && operation.Code != CodeDeleteIf)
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
	return effect, needsValue
}

// evaluateExactly runs operations on a value that no intent can change.
func (e *evaluator) evaluateExactly(operations []Operation, effect *record.Effect, before record.Value, existed bool, outcome *evaluation) {
	counter, isInteger := parseCounter(before, existed)
	if effect.Kind.IsEscrow() && isInteger && isRangeRepresentable(counter, counter, effect) {
		evaluateBounds(operations, counter, counter, outcome)
		return
	}
	after, exists, hasExisted := before, existed, existed
	for index := range operations {
		operation, isTrue := &operations[index], true
		switch operation.Code {
		case CodeIfEqual, CodeIfNotEqual:
			isTrue = (existed && bytes.Equal(before.Data, operation.Value)) == (operation.Code == CodeIfEqual)
		case CodeIfAbsent, CodeIfPresent:
			isTrue = existed == (operation.Code == CodeIfPresent)
		case CodeIfExpiresAt:
			isTrue = existed && before.ExpiresAtMillis == operation.Integer
		case CodeIfAtLeast, CodeIfAtMost:
			if isInteger {
				evaluateBounds(operations[index:index+1], counter, counter, outcome)
			} else if !operation.acceptsNonInteger {
				outcome.addError(operation, replyNotInteger)
			} else if effect.Kind == record.EffectBound {
				effect.Kind = record.EffectRead // An increment must not share the key.
			}
		case CodeSet:
			after, exists = record.Value{Data: operation.Value}, true
		case CodeDeleteIf:
			after, exists = record.Value{}, false
		case CodeExpire:
			after.ExpiresAtMillis = e.values.computeExpiry(operation)
			hasPassed := operation.Integer <= 0 || (operation.Flags&FlagExpireAt != 0 && operation.Integer <= e.exec.nowMillis)
			if !exists || hasPassed {
				after, exists = record.Value{}, false
			} else if !e.records.header.HasExpiries {
				e.values.advanceClock() // A cut may commit the intent, and its header must then allow for the expiry.
			}
		case CodeIncrement:
			var reply Reply
			after, reply = incrementValue(after, exists, operation.Integer)
			exists = true
			if reply.Kind == ReplyError {
				outcome.addError(operation, reply)
			}
		}
		if !isTrue {
			outcome.addFalseGuard(operation)
		}
		hasExisted = hasExisted || exists
	}
	if effect.IsWrite() && e.exec.isVersion3 && !hasExisted {
		effect.Kind = record.EffectRead // It must only keep the key missing, and breaks no watch.
	}
	if effect.IsWrite() {
		effect.Kind, effect.Value, effect.Credit, effect.Debit = record.EffectSet, after, 0, 0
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

// evaluateBounds decides each IFGE and IFLE that has one answer for all values in [low, high].
func evaluateBounds(operations []Operation, low, high int64, outcome *evaluation) {
	for index := range operations {
		operation := &operations[index]
		isLower, isUpper := operation.Code == CodeIfAtLeast, operation.Code == CodeIfAtMost
		if (isLower && high < operation.Integer) || (isUpper && low > operation.Integer) {
			outcome.addFalseGuard(operation)
		} else if (isLower && low < operation.Integer) || (isUpper && high > operation.Integer) {
			outcome.isBlocked = true
		}
	}
}

// evaluateEscrow decides operations if all subsets of the pending increments give the same answer.
// It keeps two invariants for every such subset: the sum does not overflow, and each granted
// bound holds without the increment of its own transaction. Its time does not depend on their number.
func evaluateEscrow(operations []Operation, effect *record.Effect, counter int64, keyLock *lock, outcome *evaluation) {
	low, high := counter+keyLock.debit, counter+keyLock.credit
	evaluateBounds(operations, low, high, outcome)
	if isRangeRepresentable(low, high, effect) {
		outcome.isBlocked = outcome.isBlocked || !keyLock.keepsBounds(low+effect.Debit, high+effect.Credit)
		return
	}
	increments := slices.DeleteFunc(slices.Clone(operations), func(operation Operation) bool { return operation.Code != CodeIncrement })
	if overflowsAlways := len(increments) == 1 && !isRangeRepresentable(high, low, effect); overflowsAlways {
		outcome.addError(&increments[0], replyOverflow)
	} else {
		outcome.isBlocked = true
	}
}
