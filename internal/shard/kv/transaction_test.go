package kv

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

func TestEscrowDecidesAtOnceWhenAllCasesAgree(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", "100", 0, 0))
	p.act("prepared", 1, ActionPrepare, "IFGE a 60 INCRBY a -60")
	p.act("prepared", 2, ActionPrepare, "INCRBY a 10")
	p.act("prepared", 3, ActionPrepare, "IFGE a 40 INCRBY a -40")
	p.act("GUARDFAILED IFGE a 111 (operation 2)", 4, ActionPrepare, "SET b 1 IFGE a 111")
	p.act("waiting", 5, ActionPrepare, "IFGE a 1")
	p.act("conflict", 5, ActionRefuse, "")
	p.act("ERR increment or decrement would overflow", 6, ActionPrepare, "INCRBY b -1 INCRBY b -9223372036854775808")
	// This debit has no guard of its own, but it would break the granted ones.
	p.act("waiting", 7, ActionPrepare, "INCRBY a -1")
	p.act("waiting", 8, ActionWrite, "INCRBY a 1")
	p.expectRead("100", "a")
	p.commit(1)
	p.expectResumed()
	p.abort(3)
	p.expectResumed("prepared", "committed")
}

func TestIncrementIsOrderedBeforeAnExpiryThatPassesWhileItIsPending(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", "100", FlagExpireAfter, 50))
	p.act("prepared", 1, ActionPrepare, "IFGE a 100 INCRBY a -100")
	p.timeMillis += 50
	p.apply(encodeReclaimCommand(p.timeMillis, [][]byte{[]byte("a")}))
	p.act("waiting", 2, ActionPrepare, "INCRBY a 7")
	p.commit(1)
	p.expectRead("nil?", "a")
	p.commit(2)
	p.expect("7 -1", newGet("a"), newOperation(CodeTTL, "a"))
}

func TestKeyWithAnIntentDoesNotExpire(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK OK", newSet("a", "v", FlagExpireAfter, 50), newSet("gone", "v", FlagExpireAfter, 10))
	p.timeMillis += 10
	p.apply(encodeReclaimCommand(p.timeMillis, nil))
	p.act("prepared", 1, ActionPrepare, "IFEQ a v SET a v SET gone w")
	p.timeMillis += 50
	p.apply(encodeReclaimCommand(p.timeMillis, [][]byte{[]byte("a")}))
	p.expectRead("v nil??", "a gone")
	var cut record.ShardState
	for key, data := range p.records {
		_ = cut.AddRecord(record.Kind(key[2]), data)
	}
	clocks := record.KeyClocks{}
	clocks.AddIntent(&cut.Intents[0], false)
	if clockMillis := clocks["a"]; clockMillis != p.timeMillis-50 {
		t.Errorf("clock of the key in a cut = %d, expected that of the grant, %d", clockMillis, p.timeMillis-50)
	}
	p.replica.StoreOutcome(getTestAttempt(1), false)
	p.expectRead("v nil", "a gone")
	p.abort(1)
	p.expectRead("nil nil", "a gone")
}

func TestShardVotesOnceOnAnAttempt(t *testing.T) {
	p := newReplicaPair(t)
	checkVotes := func(expected ...string) {
		t.Helper()
		for index, kind := range []ActionKind{ActionPrepare, ActionWrite, ActionWrite, ActionWrite, ActionPrepare} {
			p.act(expected[index], index+1, kind, "IFLE b 0 INCRBY a 1")
		}
	}
	p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
	p.act("prepared", 1, ActionRefuse, "")
	p.act("committed", 2, ActionWrite, "INCRBY a 1")
	p.act("conflict", 3, ActionRefuse, "")
	p.act("GUARDFAILED IFEXISTS b (operation 1)", 4, ActionWrite, "IFEXISTS b")
	p.abort(5)
	checkVotes("prepared", "committed", "conflict", "GUARDFAILED IFEXISTS b (operation 1)", "conflict")
	p.act("", 1, ActionRelease, "") // It must not delete an intent.
	p.commit(1)
	p.commit(1)
	checkVotes("committed", "committed", "conflict", "GUARDFAILED IFEXISTS b (operation 1)", "conflict")
	p.expectNothingPending()
	checkVotes(slices.Repeat([]string{"reclaimed"}, 5)...)
	p.act("reclaimed", 2, ActionRefuse, "")
	p.expect("2", newGet("a"))
	var ids []string
	err := record.VisitEvidence(p.records, 0, func(evidence *record.Evidence) error {
		ids = append(ids, fmt.Sprintf("%s %d", evidence.ID, evidence.Attempt.Sequence))
		return nil
	})
	slices.Sort(ids)
	if err != nil || !slices.Equal(ids, []string{"t1 1", "t2 2"}) {
		t.Errorf("evidence = %q, %v, expected the two commits", ids, err)
	}
}

func TestWaiterBelowTheWatermarkIsNotAcknowledged(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "SET a 1")
	p.act("waiting", 2, ActionPrepare, "SET a 2")
	p.act("committed", 3, ActionWrite, "SET b 1")
	p.act("", 3, ActionRelease, "")
	if waiting, released := p.replica.StoreOutcome(getTestAttempt(2), true), p.replica.StoreOutcome(getTestAttempt(3), true); waiting.HasVoted || !released.HasVoted {
		t.Errorf("stored outcomes = %+v and %+v, expected only the released attempt to have voted", waiting, released)
	}
}

// The follower restarts before each command, so it loses whatever a command leaves in memory.
func TestWriteThatACancellationResumesStoresItsEvidence(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
	waiting := p.apply(AppendOperationsCommand(nil, 0, []Operation{newIncrement("a", 1)}, nil))
	p.act("waiting", 2, ActionWrite, "INCRBY a 1")
	p.apply(EncodeCancelCommand(waiting.Number))
	p.expectResumed("conflict", "committed")
	p.commit(1)
}

// A former leader reports the results of its waiters. It can apply an entry of the next term before
// that leader does, so it must never report one that has an effect.
func TestWaitersRunOnlyInTheirOwnTerm(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "SET a 1")
	p.expect("waiting", newIncrement("a", 1))
	p.act("waiting", 2, ActionWrite, "INCRBY a 1")
	p.term++
	p.commit(1)
	p.expectResumed("conflict", "conflict")
	p.expect("1", newGet("a"))
}

// preemptedStore runs preempt once, after a reader has opened a view and checked its index, unless
// the reader excludes Apply at that moment.
type preemptedStore struct {
	*replicaPair
	isViewOpen bool
	preempt    func()
}

func (s *preemptedStore) View(read func(storage.Reader) error) error {
	s.isViewOpen = true
	defer func() { s.isViewOpen = false }()
	return read(maps.Clone(s.records))
}

func (s *preemptedStore) GetApplied() storage.Applied {
	applied := s.replicaPair.GetApplied()
	if s.isViewOpen && s.leader.mutex.TryLock() {
		s.leader.mutex.Unlock()
		s.preempt()
	}
	return applied
}

func TestReadSessionNoticesACommitDuringItsRead(t *testing.T) {
	p := newReplicaPair(t)
	store := &preemptedStore{replicaPair: p, preempt: sync.OnceFunc(func() {
		p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
		p.replica.StoreOutcome(getTestAttempt(1), true)
	})}
	p.expect("1", newIncrement("a", 1))
	session := NewReplica(p.leader, store).OpenReadSession([][]byte{[]byte("a")})
	first, firstErr := session.Read(0, 100, true)
	store.preempt()
	second, secondErr := session.Read(0, 100, true)
	if firstErr != nil || secondErr != nil || formatReplies(first.Values) != "1" || formatReplies(second.Values) != "2" || !second.IsChanged {
		t.Errorf("reads = %+v, %v and %+v, %v, expected a change from 1 to 2", first, firstErr, second, secondErr)
	}
}

func TestVoteFollowsItsPredecessors(t *testing.T) {
	p := newReplicaPair(t)
	follow := func(expected string, number, predecessor int) {
		t.Helper()
		action := newTestAction(number, ActionWrite, "INCRBY a 1")
		action.Predecessors = []AttemptKey{getTestAttempt(predecessor)}
		p.expectResult(expected, p.applyAction(action))
	}
	follow("out of order", 3, 2)
	p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
	p.act("waiting", 2, ActionWrite, "IFGE a 1 INCRBY a -1")
	follow("waiting", 3, 2)
	p.act("conflict", 2, ActionRefuse, "")
	p.expectResumed("conflict", "conflict")
	follow("out of order", 4, 2)
	follow("committed", 4, 1)
}

func TestOvertakingIncrementIsRefusedOnlyBeforeAnExpiry(t *testing.T) {
	p := newReplicaPair(t)
	applyFlagged := func(expected string, number int, text string) {
		t.Helper()
		action := newTestAction(number, ActionWrite, text)
		action.Operations[0] |= overtakeFlag
		p.expectResult(expected, p.applyAction(action))
	}
	p.expect("OK", newSet("a", "6", FlagExpireAfter, 50))
	applyFlagged("expiring", 1, "INCRBY a 1")
	applyFlagged("committed", 2, "INCRBY b 1 INCRBY a 1")

	// A waiter that is refused cancels its successor.
	p.act("prepared", 3, ActionPrepare, "IFEQ a 7")
	applyFlagged("waiting", 4, "INCRBY a 1")
	successor := newTestAction(5, ActionWrite, "IFGE a 8")
	successor.Predecessors = []AttemptKey{getTestAttempt(4)}
	p.expectResult("waiting", p.applyAction(successor))
	p.commit(3)
	p.expectResumed("expiring", "conflict")

	p.timeMillis += 50
	applyFlagged("conflict", 1, "INCRBY a 1")
	applyFlagged("committed", 6, "INCRBY a 1")
	p.expectRead("1 1", "a b")
	p.expectNothingPending()
}

func TestOutcomeChangesOnlyItsOwnStagedRecord(t *testing.T) {
	p := newReplicaPair(t)
	act := func(expected string, kind ActionKind, sequence uint64, outcome record.Outcome) {
		t.Helper()
		action := newTestAction(1, kind, "SET a 1")
		action.Key.Sequence, action.Outcome = sequence, outcome
		p.expectResult(expected, p.applyAction(action))
	}
	act("none 0", ActionFinalize, 1, record.OutcomeCommitted)
	act("", ActionStage, 1, 0)
	act("", ActionStage, 1, 0)
	act("staged 1", ActionStage, 2, 0)
	act("staged 1", ActionExecute, 2, 0)
	act("staged 1", ActionFinalize, 2, record.OutcomeFailed)
	act("", ActionFinalize, 1, record.OutcomeAborted)
	p.term = 2
	act("conflict", ActionStage, 3, 0)
	p.term = 1
	act("", ActionStage, 4, 0)
	act("", ActionFinalize, 4, record.OutcomeCommitted)
	act("committed 4", ActionFinalize, 4, record.OutcomeAborted)
	act("committed 4", ActionStage, 5, 0)
}

func TestReadsShowOutcomesInMemoryAndProbeInheritedIntents(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newMultiKey(CodeMultiSet, "{s}a 5 {s}c 1 {s}e 1"))
	p.act("prepared", 1, ActionPrepare, "INCRBY {s}a 1 SET {s}b 2 DEL {s}c SET {s}f 3")
	p.act("prepared", 2, ActionPrepare, "INCRBY {s}a 10 SET {s}d 1")
	p.act("prepared", 3, ActionPrepare, "INCRBY {s}a 100")
	p.replica.StoreOutcome(getTestAttempt(1), true)
	p.replica.StoreOutcome(getTestAttempt(3), true)
	p.expectRead("106 2 nil nil??", "{s}a {s}b {s}c {s}d")
	p.expect("waiting", newGet("{s}b"))
	p.term++
	p.expectRead("106?", "{s}a")
	var scanned []string
	visit := func(key, data []byte) bool {
		scanned = append(scanned, string(key[len(key)-1:])+string(data[1:]))
		return true
	}
	err := p.replica.View(new(View), &Selection{IsRange: true, KeyPrefix: []byte("{s}")}, func(view *View) error {
		lower, upper := record.AppendValueKey(nil, []byte("{s}")), record.AppendValueKey(nil, []byte("{s}z"))
		_, err := view.ScanBounded(lower, upper, 10, visit)
		return errors.Join(err, view.ScanReverse(lower, upper, visit))
	})
	if actual := strings.Join(scanned, " "); err != nil || actual != "a106 b2 e1 f3 f3 e1 b2 a106" {
		t.Errorf("scans = %q, %v, expected the committed keys in both orders", actual, err)
	}
}

// The gate keeps the store behind the machine.
func TestUnappliedEntriesAreInvisible(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
	p.replica.StoreOutcome(getTestAttempt(1), true)
	session, batch := p.replica.OpenReadSession([][]byte{[]byte("a")}), maps.Clone(p.records)
	expectChange := func(expected bool) {
		t.Helper()
		if read, err := session.Read(0, 100, true); err != nil || read.IsChanged != expected {
			t.Fatalf("read = %+v, %v, expected IsChanged to be %t", read, err, expected)
		}
	}
	expectChange(true)
	command := AppendAction(AppendAction(encodeTestAction(1, ActionCommit, ""), newTestAction(2, ActionWrite, "INCRBY a 5")), newTestAction(3, ActionWrite, "INCRBY a -5"))
	if _, err := p.leader.Apply(batch, multiraft.Command{Data: command, Index: p.index + 1, Term: 1}); err != nil {
		t.Fatal(err)
	}
	if _, found := p.replica.FindVote(getTestAttempt(2)); found {
		t.Error("a vote behind the gate was reported")
	}
	p.expectRead("1", "a")
	expectChange(false)
	p.records, p.index = batch, p.index+1
	p.expectRead("1", "a")
	p.leader.Publish()
	expectChange(true) // The value is the same, but it was different in between.
	expectChange(false)
}

func TestNewGuardsAndExpiryInATransaction(t *testing.T) {
	p := newReplicaPair(t)
	p.act("committed", 1, ActionExecute, "IFNE a x SET a x PEXPIRE a 100 PEXPIRE missing 5 SET b 1 PEXPIRE b 0")
	p.expect("100 0", newOperation(CodeTTLMillis, "a"), newMultiKey(CodeExists, "missing b"))
	p.act("GUARDFAILED IFNE a x (operation 2)", 2, ActionPrepare, "IFEXISTS a IFNE a x")
	p.act("prepared", 3, ActionPrepare, "IFLE limit 5 INCRBY limit 5")
	p.act("prepared", 4, ActionPrepare, "IFLE limit 5 INCRBY limit 5")
	p.act("waiting", 5, ActionWrite, "IFLE limit 5 INCRBY limit 5")
	p.commit(3)
	p.commit(4)
	p.expectResumed("GUARDFAILED IFLE limit 5 (operation 1)")
}

func TestGuardFailureIsFinal(t *testing.T) {
	p := newReplicaPair(t)
	const expected = `failed 1GUARDFAILED IFEQ a "\x01" (operation 2)`
	p.act(expected, 1, ActionExecute, "SET b 1 IFEQ a \x01")
	p.expect("OK", newSet("a", "\x01", 0, 0))
	p.act(expected, 1, ActionExecute, "SET b 1 IFEQ a \x01")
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
		case CodeIfAtMost:
			value, isInteger := parseValue(state, step.Key)
			isValid = isInteger && value.Cmp(big.NewInt(step.Integer)) <= 0
		case CodeIfNotEqual:
			isValid = !existed || before != string(step.Value)
		case CodeIfPresent:
			isValid = existed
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
			words = append(words, fmt.Sprint([]string{"IFGE ", "IFGE ", "IFLE "}[draw%3], key, " ", integer))
		default:
			value := []string{"0", "x", fmt.Sprint(integer)}[random.IntN(3)]
			words = append(words, []string{"SET " + key + " " + value, "DEL " + key, "IFEQ " + key + " " + value, "IFABSENT " + key, "IFNE " + key + " " + value, "IFEXISTS " + key}[random.IntN(6)])
		}
	}
	return strings.Join(words, " ")
}

// Intents are decided and resolved in random orders. Each commit must be valid in the order of the
// decisions, each failure at the moment that it is reported, and the final states must agree.
func TestRandomTransactionsAreSerializable(t *testing.T) {
	type modelTransaction struct {
		text                  string
		isPrepared, isDecided bool
	}
	var commitCount, failureCount, resumedCount int
	for seed := range uint64(600) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newReplicaPair(t)
		scale := []int64{1, 1, math.MaxInt64 / 5}[seed%3]
		state, open := map[string]string{}, map[int]*modelTransaction{}
		receive := func(number int, result Result) {
			transaction := open[number]
			transaction.isPrepared = result.Status == StatusPrepared
			if result.Status == StatusCommitted && !executeSerially(state, parseOperations(transaction.text)) {
				t.Fatalf("seed %d: %q was written directly, but is invalid on %v", seed, transaction.text, state)
			}
			if result.Status == StatusFailed {
				failureCount++
				if executeSerially(maps.Clone(state), parseOperations(transaction.text)) {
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
				receive(number, p.applyAction(newTestAction(number, ActionPrepare+ActionKind(random.IntN(4)/3), open[number].text)))
				continue
			}
			chosen := slices.Sorted(maps.Keys(open))[random.IntN(len(open))]
			switch transaction := open[chosen]; {
			case transaction.isDecided:
				p.commit(chosen)
			case random.IntN(10) == 0 && (transaction.isPrepared || number < 150):
				p.abort(chosen)
			case transaction.isPrepared:
				transaction.isDecided = true
				if !executeSerially(state, parseOperations(transaction.text)) {
					t.Fatalf("seed %d: %q was prepared, but is invalid on %v", seed, transaction.text, state)
				}
				commitCount++
				continue
			default:
				continue
			}
			for _, entry := range p.events.Resumed {
				resumedCount++
				receive(int(entry.Key.Sequence), entry.Result)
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
