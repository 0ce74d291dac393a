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
	"github.com/lirawell/stillpoint/internal/shard/record"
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
	resumed                  []Resumed
}

func newReplicaPair(t testing.TB) *replicaPair {
	pair := &replicaPair{t: t, records: testkit.MapStore{}, followerRecords: testkit.MapStore{}, timeMillis: 1_000_000}
	pair.leader = pair.openMachine(pair.records)
	return pair
}

func (p *replicaPair) openMachine(records testkit.MapStore) *Machine {
	machine, err := OpenMachine(testGroup, 1, records)
	if err != nil {
		p.t.Fatal(err)
	}
	return machine
}

func (p *replicaPair) apply(data []byte) (result Result) {
	p.t.Helper()
	p.index++
	input := bytes.Clone(data)
	reply, err := p.leader.Apply(p.records, multiraft.Command{Data: input, Index: p.index, NeedsReply: true})
	clear(input) // The machine must not retain the log's buffer.
	if err == nil {
		_, err = p.openMachine(p.followerRecords).Apply(p.followerRecords, multiraft.Command{Data: data, Index: p.index})
	}
	if err == nil {
		result, p.resumed, err = DecodeResults(reply)
	}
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
	for _, entry := range p.resumed {
		actual = append(actual, formatResult(entry.Result))
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("index %d: resumed = %q, expected %q", p.index, actual, expected)
	}
}

func (p *replicaPair) expectNothingPending() {
	p.t.Helper()
	m := p.leader
	if count := len(m.locks) + len(m.waiters) + len(m.attempts) + len(m.watches) + len(m.watchesByKey) + m.waiterBytes + m.watchBytes; count != 0 {
		p.t.Fatalf("machine = %+v, expected no locks, waiters, attempts or watches", m)
	}
	for key := range p.records {
		if kind := record.Kind(key[2]); kind.IsShardLevel() && kind != record.KindHeader {
			p.t.Fatalf("record %q remains", key)
		}
	}
}

func formatTestID(number int) []byte { return []byte("t" + strconv.Itoa(number)) }

func getTestAttempt(number int) AttemptKey {
	return AttemptKey{Slot: base.ComputeSlot(formatTestID(number)), Attempt: record.Attempt{Generation: 1, Term: 1, Sequence: uint64(number)}}
}

// encodeTestPrepare takes steps in the syntax of TXN.
func encodeTestPrepare(number int, mode PrepareMode, timeMillis int64, text string) []byte {
	var encoded []byte
	for position, step := range parseSteps(text) {
		encoded = AppendTransactionOperation(encoded, &step, position)
	}
	prepare := Prepare{Mode: mode, TimeMillis: timeMillis, Coordinator: 1, ID: formatTestID(number), Attempt: getTestAttempt(number).Attempt}
	return EncodePrepareCommand(&prepare, encoded)
}

func parseSteps(text string) (steps []Operation) {
	for words := strings.Fields(text); len(words) > 0; {
		step := Operation{Code: CodeSet, Key: []byte(words[1])}
		for _, syntax := range TransactionSyntaxes {
			if syntax.Name == words[0] {
				step.Code = syntax.Code
			}
		}
		switch words = words[2:]; step.Code {
		case CodeSet, CodeIfEqual:
			step.Value, words = []byte(words[0]), words[1:]
		case CodeIncrement, CodeIfAtLeast:
			step.Integer, _ = strconv.ParseInt(words[0], 10, 64)
			words = words[1:]
		}
		steps = append(steps, step)
	}
	return steps
}

// prepare returns the sequence of the intent or waiter.
func (p *replicaPair) prepare(expected string, number int, mode PrepareMode, text string) uint64 {
	p.t.Helper()
	result := p.apply(encodeTestPrepare(number, mode, p.timeMillis, text))
	p.expectResult(expected, result)
	return result.Number
}

func (p *replicaPair) resolve(number int, committedSequence uint64) {
	p.t.Helper()
	p.apply(EncodeResolveCommand(getTestAttempt(number), committedSequence))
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
		return fmt.Sprintf("%s %d%s", [...]string{"", "aborted", "committed", "failed"}[recorded.Outcome], recorded.Attempt.Sequence, recorded.Failure)
	default:
		return [...]string{"", "waiting", "conflict", "fenced", "watch failed", "prepared"}[result.Status]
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
