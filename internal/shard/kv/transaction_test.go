package kv

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestEscrowDecidesAtOnceWhenAllCasesAgree(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", "100", 0, 0))
	debit := p.prepare("prepared", 1, PrepareNoWait, "IFGE a 60 INCRBY a -60")
	p.prepare("prepared", 2, PrepareNoWait, "INCRBY a 10")
	p.prepare("prepared", 3, PrepareNoWait, "IFGE a 40 INCRBY a -40")
	p.prepare("GUARDFAILED IFGE a 111 (operation 2)", 4, PrepareNoWait, "SET b 1 IFGE a 111")
	p.prepare("conflict", 5, PrepareNoWait, "IFGE a 1")
	p.prepare("ERR increment or decrement would overflow", 6, PrepareNoWait, "INCRBY b -1 INCRBY b -9223372036854775808")
	// This debit has no guard of its own, but it would break the granted ones.
	p.prepare("waiting", 7, PrepareWait, "INCRBY a -1")
	p.prepare("conflict", 8, PrepareNoWait, "INCRBY a 1")
	p.expect("100", newGet("a"))
	p.resolve(1, debit)
	p.expectResumed()
	p.resolve(3, 0)
	p.expectResumed("prepared")
}

func TestIncrementIsOrderedBeforeAnExpiryThatPassesWhileItIsPending(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", "100", FlagExpireAfter, 50))
	sequence := p.prepare("prepared", 1, PrepareNoWait, "IFGE a 100 INCRBY a -100")
	p.timeMillis += 50
	p.apply(encodeReclaimCommand(p.timeMillis, [][]byte{[]byte("a")}))
	later := p.prepare("waiting", 2, PrepareWait, "INCRBY a 7")
	p.resolve(1, sequence)
	p.expect("nil", newGet("a"))
	p.resolve(2, later)
	p.expect("7 -1", newGet("a"), newOperation(CodeTTL, "a"))
}

func TestDuplicatePrepareIsNotAppliedTwice(t *testing.T) {
	p := newReplicaPair(t)
	sequence := p.prepare("prepared", 1, PrepareNoWait, "INCRBY a 1")
	if repeated := p.prepare("prepared", 1, PrepareNoWait, "INCRBY a 1"); repeated != sequence {
		t.Fatalf("sequence of the repeated prepare = %d, expected %d", repeated, sequence)
	}
	p.resolve(1, sequence)
	p.prepare("prepared", 1, PrepareNoWait, "INCRBY a 1")
	p.resolve(1, sequence)
	p.expect("1", newGet("a"))
	p.expectNothingPending()
}

func TestAbortedAttemptNeverCommits(t *testing.T) {
	p := newReplicaPair(t)
	id := []byte("id")
	decide := func(expected string, outcome record.Outcome, number int) {
		t.Helper()
		p.expectResult(expected, p.apply(EncodeDecideCommand(id, &record.Transaction{Outcome: outcome, Attempt: getTestAttempt(number).Attempt})))
	}
	decide("aborted 2", record.OutcomeAborted, 2)
	decide("aborted 2", record.OutcomeCommitted, 2)
	decide("aborted 2", record.OutcomeCommitted, 1)
	p.apply(EncodeForgetCommand(getTestAttempt(2).Attempt, []RecordedID{{ID: id, Attempt: getTestAttempt(2).Attempt}}))
	decide("aborted 1", record.OutcomeCommitted, 1)
	decide("committed 3", record.OutcomeCommitted, 3)
	p.apply(EncodeForgetCommand(record.Attempt{}, []RecordedID{{ID: id, Attempt: getTestAttempt(1).Attempt}}))
	decide("committed 3", record.OutcomeAborted, 4)
	decide("committed 3", record.OutcomeFailed, 5)
}

func TestGuardFailureIsFinal(t *testing.T) {
	p := newReplicaPair(t)
	const expected = `failed 1GUARDFAILED IFEQ a "\x01" (operation 2)`
	p.prepare(expected, 1, PrepareAndCommit, "SET b 1 IFEQ a \x01")
	p.expect("OK", newSet("a", "\x01", 0, 0))
	p.prepare(expected, 1, PrepareAndCommit, "SET b 1 IFEQ a \x01")
	p.expect("nil", newGet("b"))
}

// executeSerially is an independent model of TXN. It changes state only if it returns true.
func executeSerially(state map[string]string, steps []Operation) bool {
	next := maps.Clone(state)
	parseValue := func(values map[string]string, key []byte) (*big.Int, bool) {
		if value, found := values[string(key)]; found {
			return new(big.Int).SetString(value, 10)
		}
		return new(big.Int), true
	}
	for _, step := range steps {
		before, existed := state[string(step.Key)]
		isValid := true
		switch step.Code {
		case CodeSet:
			next[string(step.Key)] = string(step.Value)
		case CodeDeleteIf:
			delete(next, string(step.Key))
		case CodeIfEqual:
			isValid = existed && before == string(step.Value)
		case CodeIfAbsent:
			isValid = !existed
		case CodeIfAtLeast:
			value, isInteger := parseValue(state, step.Key)
			isValid = isInteger && value.Cmp(big.NewInt(step.Integer)) >= 0
		case CodeIncrement:
			value, isInteger := parseValue(next, step.Key)
			isValid = isInteger && value.Add(value, big.NewInt(step.Integer)).IsInt64()
			next[string(step.Key)] = value.String()
		}
		if !isValid {
			return false
		}
	}
	clear(state)
	maps.Copy(state, next)
	return true
}

func drawSteps(random *rand.Rand, scale int64) string {
	var words []string
	for range 1 + random.IntN(3) {
		key, integer := string(rune('a'+random.IntN(3))), (random.Int64N(9)-4)*scale
		switch draw := random.IntN(40); {
		case draw < 22:
			words = append(words, fmt.Sprint("INCRBY ", key, " ", integer))
		case draw < 34:
			words = append(words, fmt.Sprint("IFGE ", key, " ", integer))
		default:
			value := []string{"0", "x", fmt.Sprint(integer)}[random.IntN(3)]
			words = append(words, []string{"SET " + key + " " + value, "DEL " + key, "IFEQ " + key + " " + value, "IFABSENT " + key}[random.IntN(4)])
		}
	}
	return strings.Join(words, " ")
}

// Intents are decided and resolved in random orders. Each commit must be valid in the order of the
// decisions, each failure at the moment that it is reported, and the final states must agree.
func TestRandomTransactionsAreSerializable(t *testing.T) {
	type modelTransaction struct {
		text                  string
		sequence              uint64
		isPrepared, isDecided bool
	}
	var commitCount, failureCount, resumedCount int
	for seed := range uint64(600) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newReplicaPair(t)
		scale := []int64{1, 1, math.MaxInt64 / 5}[seed%3]
		state, open := map[string]string{}, map[int]*modelTransaction{}
		receive := func(number int, result Result) {
			transaction := open[number]
			transaction.sequence, transaction.isPrepared = result.Number, result.Status == StatusPrepared
			if result.Status == StatusFailed {
				if failureCount++; executeSerially(maps.Clone(state), parseSteps(transaction.text)) {
					t.Fatalf("seed %d: %q failed with %q, but is valid on %v", seed, transaction.text, result.Payload, state)
				}
			}
			if result.Status != StatusPrepared && result.Status != StatusWaiting {
				delete(open, number)
			}
		}
		for number := 1; number < 150 || len(open) > 0; number++ {
			if number > 5000 {
				t.Fatalf("seed %d: %d transactions are stuck", seed, len(open))
			}
			if number < 150 && (len(open) == 0 || random.IntN(len(open)+2) < 3) {
				open[number] = &modelTransaction{text: drawSteps(random, scale)}
				receive(number, p.apply(encodeTestPrepare(number, PrepareMode(1+random.IntN(2)), 0, open[number].text)))
				continue
			}
			chosen := slices.Sorted(maps.Keys(open))[random.IntN(len(open))]
			switch transaction := open[chosen]; {
			case transaction.isDecided:
				p.resolve(chosen, transaction.sequence)
			case random.IntN(10) == 0 && (transaction.isPrepared || number < 150):
				p.resolve(chosen, 0)
			case transaction.isPrepared:
				if transaction.isDecided = true; !executeSerially(state, parseSteps(transaction.text)) {
					t.Fatalf("seed %d: %q was prepared, but is invalid on %v", seed, transaction.text, state)
				}
				commitCount++
				continue
			default:
				continue
			}
			for _, entry := range p.resumed {
				resumedCount++
				receive(int(entry.AttemptKey.Attempt.Sequence), entry.Result)
			}
			delete(open, chosen)
		}
		p.expectNothingPending()
		for _, key := range []string{"a", "b", "c"} {
			expected, found := state[key]
			if !found {
				expected = "nil"
			}
			p.expect(expected, newGet(key))
		}
	}
	if min(commitCount, failureCount, resumedCount) < 1000 {
		t.Errorf("commits, failures and resumptions = %d, %d, %d, expected at least 1000 each", commitCount, failureCount, resumedCount)
	}
}
