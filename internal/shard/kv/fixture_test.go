package kv

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

var testGroup = base.NewGroupID(1, 1)

// replicaPair applies each command to a leader, and to a follower that restarts before each
// command. Their records must stay equal.
type replicaPair struct {
	t                        testing.TB
	leader                   *Machine
	records, followerRecords testkit.MapStore
	index                    uint64
	timeMillis               int64
	replica                  *Replica
	term                     uint64
	events                   Events
	commandVersion           byte
}

func newReplicaPair(t testing.TB) *replicaPair {
	pair := &replicaPair{t: t, records: testkit.MapStore{}, followerRecords: testkit.MapStore{}, term: 1, timeMillis: 1_000_000, commandVersion: commandVersion4}
	pair.leader = pair.openMachine(pair.records)
	pair.leader.HandleEvents = func(_ base.GroupID, events Events) { pair.events = events }
	pair.replica = NewReplica(pair.leader, pair)
	return pair
}

func (p *replicaPair) openMachine(records testkit.MapStore) *Machine {
	machine, err := OpenMachine(testGroup, 1, records)
	if err != nil {
		p.t.Fatal(err)
	}
	return machine
}

func (p *replicaPair) View(read func(storage.Reader) error) error { return read(p.records) }
func (p *replicaPair) GetApplied() storage.Applied {
	return storage.Applied{Index: p.index, Term: p.term}
}

func (p *replicaPair) copyWithVersion(command []byte) []byte {
	return append([]byte{p.commandVersion}, command[1:]...)
}

func (p *replicaPair) apply(data []byte) (result Result) {
	p.t.Helper()
	p.index++
	if !legacy.IsLegacy(data) {
		data = p.copyWithVersion(data)
	}
	input := bytes.Clone(data)
	reply, err := p.leader.Apply(p.records, multiraft.Command{Data: input, Index: p.index, Term: p.term, NeedsReply: true})
	clear(input) // The machine must not retain the log's buffer.
	if err == nil {
		_, err = p.openMachine(p.followerRecords).Apply(p.followerRecords, multiraft.Command{Data: CompressCommand(new([]byte), data), Index: p.index, Term: p.term})
	}
	if err == nil && reply != nil {
		result, err = DecodeResult(reply)
	}
	p.events = Events{}
	p.leader.Publish()
	if err != nil {
		p.t.Fatalf("index %d: %v", p.index, err)
	}
	if !maps.EqualFunc(p.records, p.followerRecords, bytes.Equal) {
		p.t.Fatalf("index %d: follower records = %q, expected %q", p.index, p.followerRecords, p.records)
	}
	return result
}

// expect executes operations, and compares the formatted result.
func (p *replicaPair) expect(expected string, operations ...Operation) {
	p.t.Helper()
	p.expectResult(expected, p.apply(AppendOperationsCommand(nil, p.timeMillis, operations, nil)))
}

func (p *replicaPair) expectResult(expected string, result Result) {
	p.t.Helper()
	if actual := formatResult(result); actual != expected {
		p.t.Fatalf("index %d: result = %q, expected %q", p.index, actual, expected)
	}
}

func (p *replicaPair) expectResumed(expected ...string) {
	p.t.Helper()
	var actual []string
	for _, entry := range p.events.Resumed {
		actual = append(actual, formatResult(entry.Result))
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("index %d: resumed = %q, expected %q", p.index, actual, expected)
	}
}

func (p *replicaPair) expectNothingPending() {
	p.t.Helper()
	m := p.leader
	waiterSize := len(m.waiters.bySequence) + len(m.waiters.byAttempt) + m.waiters.byteCount + m.locks.waiterCount
	watchSize := len(m.watches.bySequence) + len(m.watches.intactByKey) + len(m.watches.brokenByKey) + len(m.watches.byExecDigest) + len(m.watches.openBySlot) + m.watches.intactCount + m.watches.byteCount
	if m.locks.count+m.votes.intentCount+waiterSize+watchSize != 0 {
		p.t.Fatalf("machine = %+v, expected no locks, waiters, intents or watches", m)
	}
	var release []byte
	for voted := range m.votes.all() {
		release = AppendAction(release, &Action{Kind: ActionRelease, Key: voted.key})
	}
	if release != nil {
		p.apply(release)
	}
	for key := range p.records {
		if kind := record.Kind(key[2]); kind.HasVotes() || kind == record.KindWaiter || kind == record.KindWatch && !isExecBucketsRecord(p.records[key]) {
			p.t.Fatalf("record %q remains", key)
		}
	}
}

func formatTestID(number int) []byte { return []byte("t" + strconv.Itoa(number)) }

func getTestAttempt(number int) AttemptKey {
	return AttemptKey{Slot: base.ComputeSlot(formatTestID(number)), Coordinator: 1, Term: 1, Sequence: uint64(number)}
}

// newTestAction takes operations in the syntax of TXN.
func newTestAction(number int, kind ActionKind, text string) *Action {
	action := &Action{Kind: kind, Key: getTestAttempt(number), ID: formatTestID(number), Participants: []record.Participant{{}}}
	for position, operation := range parseOperations(text) {
		action.Operations = AppendTransactionOperation(action.Operations, &operation, position)
	}
	return action
}

func encodeTestAction(number int, kind ActionKind, text string) []byte {
	command := AppendAction(nil, newTestAction(number, kind, text))
	SetActionsTime(command, 1)
	return command
}

func parseOperations(text string) (operations []Operation) {
	for words := strings.Fields(text); len(words) > 0; words = words[2:] {
		syntax := TransactionSyntaxes[slices.IndexFunc(TransactionSyntaxes[:], func(syntax TransactionSyntax) bool { return syntax.Name == words[0] })]
		operation := Operation{Code: syntax.Code, Flags: syntax.Flags, Key: []byte(words[1])}
		if syntax.HasValue {
			operation.Value, words = []byte(words[2]), words[1:]
		} else if syntax.HasInteger {
			operation.Integer, _ = strconv.ParseInt(words[2], 10, 64)
			words = words[1:]
		}
		operations = append(operations, operation)
	}
	return operations
}

func (p *replicaPair) applyAction(action *Action) Result {
	p.t.Helper()
	command := AppendAction(nil, action)
	SetActionsTime(command, p.timeMillis)
	decoder := base.NewDecoder(p.apply(command).Payload)
	return ReadResult(&decoder)
}

func (p *replicaPair) act(expected string, number int, kind ActionKind, text string) {
	p.t.Helper()
	p.expectResult(expected, p.applyAction(newTestAction(number, kind, text)))
}

func (p *replicaPair) commit(number int) { p.t.Helper(); p.act("", number, ActionCommit, "") }
func (p *replicaPair) abort(number int)  { p.t.Helper(); p.act("", number, ActionAbort, "") }

// expectRead reads the keys as a GET does, and appends a question mark for each intent that needs a probe.
func (p *replicaPair) expectRead(expected, keys string) {
	p.t.Helper()
	source, operation := viewSource{budget: MaxReplyBytes}, newMultiKey(CodeMultiGet, keys)
	var actual string
	err := p.replica.View(&source.view, &Selection{Operations: []Operation{operation}, Term: p.term}, func(view *View) error {
		actual = formatReplies(executeRead(&source, &operation, &source.budget).Elements) + strings.Repeat("?", len(view.Undecided))
		return source.err
	})
	if err != nil || actual != expected {
		p.t.Fatalf("index %d: read of %s = %q, %v, expected %q", p.index, keys, actual, err, expected)
	}
}

func formatResult(result Result) string {
	switch result.Status {
	case StatusDone:
		replies, _ := DecodeReplies(nil, result.Payload)
		return formatReplies(replies)
	case StatusFailed:
		return string(result.Payload)
	case StatusRecorded:
		recorded, _ := record.DecodeTransaction(result.Payload)
		return fmt.Sprintf("%s %d%s", [...]string{"none", "aborted", "committed", "failed", "staged"}[recorded.Outcome], recorded.Attempt.Sequence, recorded.Failure)
	default:
		return [...]string{"", "waiting", "conflict", "fenced", "watch failed", "prepared", "committed", "", "", "reclaimed", "out of order", "too large", "expiring"}[result.Status]
	}
}

func formatReplies(replies []Reply) string {
	var words []string
	for _, reply := range replies {
		words = append(words, map[ReplyKind]string{
			ReplyNull: "nil", ReplyStatus: string(reply.Bytes), ReplyError: string(reply.Bytes), ReplyBulk: string(reply.Bytes),
			ReplyInteger: strconv.FormatInt(reply.Integer, 10), ReplyArray: "[" + formatReplies(reply.Elements) + "]",
		}[reply.Kind])
	}
	return strings.Join(words, " ")
}

func newOperation(code Code, key string) Operation { return Operation{Code: code, Key: []byte(key)} }

func newGet(key string) Operation { return newOperation(CodeGet, key) }

func newSet(key, value string, flags Flags, integer int64) Operation {
	return Operation{Code: CodeSet, Key: []byte(key), Value: []byte(value), Flags: flags, Integer: integer}
}

func newIncrement(key string, delta int64) Operation {
	return Operation{Code: CodeIncrement, Key: []byte(key), Integer: delta}
}

func newMultiKey(code Code, arguments string) Operation {
	return Operation{Code: code, Keys: bytes.Fields([]byte(arguments))}
}
