package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkAll checks a finished round.
func (r *record) checkAll() {
	for key, operations := range r.Lists {
		r.checkList(key, operations)
	}
	for key, operations := range r.Expiries {
		r.checkExpiry(key, operations)
	}
	for key, operations := range r.Drains {
		r.checkDrain(key, operations)
	}
	for key, operations := range r.Extensions {
		r.checkExtension(key, operations[0], operations[1])
	}
	r.checkPairs()
	r.checkTransferOutcomes()
	r.checkState("the final state", r.Final)
	for _, current := range r.Snapshots {
		r.checkState("snapshot "+current.ID, current.Contents)
		r.checkInstant(current)
	}
	for _, point := range r.Points {
		r.checkState("recovery point "+point.ID, point.Contents)
		r.checkInstant(point)
	}
	r.checkBitmasks()
	r.checkPauses()
	for _, current := range r.Tuples {
		r.checkTuple(current)
	}
	for key, operations := range r.Registers {
		r.checkRegister(key, operations)
	}
}

// applyRegister returns the next value and the expected reply text. The empty string is a missing key.
func applyRegister(value string, command []string) (next, expected string) {
	setIf := func(condition bool, newValue, failure string) (string, string) {
		if condition {
			return newValue, "OK"
		}
		return value, failure
	}
	switch name := command[0]; {
	case name == "GET":
		return value, value
	case name == "GETSET":
		return command[2], value
	case name == "GETDEL":
		return "", value
	case name == "DELIFEQ" && value != "" && value == command[2]:
		return "", "1"
	case name == "DELIFEQ":
		return value, "0"
	case name == "TXN" && command[2] == "IFEQ":
		return setIf(value != "" && value == command[4], command[7], "GUARDFAILED")
	case name == "TXN":
		return setIf(value == "", command[6], "GUARDFAILED")
	case len(command) == 3:
		return command[2], "OK"
	case command[3] == "IFEQ":
		return setIf(value != "" && value == command[4], command[2], "")
	default:
		return setIf((value == "") == (command[3] == "NX"), command[2], "")
	}
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		current := input.(operation)
		next, expected := applyRegister(state.(string), current.Command)
		return current.Reply.isUnknown() || current.Reply.Text+current.Reply.getErrorCode() == expected, next
	},
}

// checkRegister checks linearizability. Each cut, and the final state, counts as a read.
func (r *record) checkRegister(key string, operations []operation) {
	read := []string{"GET", key}
	operations = append(slices.Clone(operations), operation{Command: read, Start: infiniteTime - 2, End: infiniteTime - 1, Reply: reply{Text: r.Final[key]}})
	for _, point := range slices.Concat(r.Snapshots, r.listDistinctPoints(key)) {
		operations = append(operations, operation{Command: read, Start: point.Start, End: point.End, Reply: reply{Text: point.Contents[key]}})
	}
	var history []porcupine.Operation
	for _, current := range operations {
		end := current.End
		if current.Reply.isUnknown() && current.Command[0] != "GET" {
			end = infiniteTime
		} else if current.Reply.Error != "" && current.Reply.getErrorCode() != "GUARDFAILED" {
			continue
		}
		history = append(history, porcupine.Operation{Input: current, Call: int64(current.Start), Return: int64(end)})
	}
	if result := porcupine.CheckOperationsTimeout(registerModel, history, time.Minute); result != porcupine.Ok {
		r.addViolation("linearizability", "the search for an order of the key %s, first used at %s, ended as %s", key, formatTime(operations[0].Start), result)
	}
}

// indexTokens maps each token of a list to the length of the list after its APPEND.
func indexTokens(value string) (lengths map[string]int, hasDuplicate bool) {
	lengths = map[string]int{}
	length := 0
	for token := range strings.SplitAfterSeq(value, ",") {
		length += len(token)
		if token != "" {
			hasDuplicate = hasDuplicate || lengths[token] > 0
			lengths[token] = length
		}
	}
	return lengths, hasDuplicate
}

// checkList checks one list against its final value, which gives the order of all appends.
func (r *record) checkList(key string, operations []operation) {
	final := r.Final[key]
	lengths, hasDuplicate := indexTokens(final)
	if hasDuplicate {
		r.addViolation("duplicate-write", "key %s is %q", key, final)
	}
	// position is 2*length for an append, and one more for a read that returned that length.
	type ordered struct {
		operation
		position int
	}
	var order []ordered
	appliedCount := 0
	for _, current := range operations {
		description := func() string {
			return fmt.Sprintf("%v at %s got %+v", current.Command, formatTime(current.Start), current.Reply)
		}
		if current.Command[0] == "GET" {
			if current.Reply.Error == "" {
				if !strings.HasPrefix(final, current.Reply.Text) {
					r.addViolation("dirty-read", "%s; the final value is %q", description(), final)
				}
				order = append(order, ordered{current, 2*len(current.Reply.Text) + 1})
			}
			continue
		}
		length := lengths[current.Command[2]]
		switch {
		case current.Reply.Error == "" && current.Reply.Text != strconv.Itoa(length):
			r.addViolation("lost-write", "%s; its token ends at %d in the final value", description(), length)
		case current.Reply.Error != "" && !current.Reply.isUnknown() && length > 0:
			r.addViolation("refused-write", "%s and was applied", description())
		}
		if length > 0 {
			appliedCount++
			order = append(order, ordered{current, 2 * length})
		}
	}
	if appliedCount != len(lengths) {
		r.addViolation("foreign-write", "key %s has %d tokens, of which %d were sent", key, len(lengths), appliedCount)
	}
	for _, first := range order {
		for _, second := range order {
			if first.position <= second.position || first.Reply.isUnknown() {
				continue
			}
			if first.End < second.Start {
				r.addViolation("real-time-order", "%v at %s took effect before the completed %v", second.Command, formatTime(second.Start), first.Command)
			} else if first.Start == second.Start && first.End == second.End && first.Sequence < second.Sequence {
				r.addViolation("pipeline-order", "%v at %s (%+v) took effect before the earlier %v", second.Command, formatTime(second.Start), second.Reply.Error, first.Command)
			}
		}
	}
}

// checkInstant checks P2 and P6: one instant between the request and its reply must follow the start of
// everything that the snapshot contains, and precede the end of everything that it lacks.
func (r *record) checkInstant(current snapshot) {
	lower, upper := operation{Command: []string{"request"}, Start: current.Start}, operation{Command: []string{"reply"}, End: current.End}
	addBound := func(bound operation, isContained bool) {
		if isContained && bound.Start > lower.Start {
			lower = bound
		} else if !isContained && bound.Reply.Error == "" && bound.End < upper.End {
			upper = bound
		}
	}
	for key, operations := range r.Lists {
		value := current.Contents[key]
		if !strings.HasPrefix(r.Final[key], value) {
			r.addViolation("snapshot-value", "snapshot %s has %s = %q; the final value is %q", current.ID, key, value, r.Final[key])
		}
		lengths, _ := indexTokens(value)
		for _, bound := range operations {
			if bound.Command[0] == "APPEND" {
				addBound(bound, lengths[bound.Command[2]] > 0)
			} else if bound.Reply.Error == "" && len(bound.Reply.Text) != len(value) {
				addBound(bound, len(bound.Reply.Text) < len(value))
			}
		}
	}
	for _, candidate := range r.Transfers {
		if current.Contents[candidate.getJournalKey()] != "" {
			addBound(slices.MinFunc(candidate.Sends, func(a, b operation) int { return int(a.Start - b.Start) }), true)
			continue
		}
		for _, send := range candidate.Sends {
			addBound(send, false)
		}
	}
	if lower.Start > upper.End {
		r.addViolation("snapshot-instant", "snapshot %s follows %v, sent at %s, and precedes %v, which was answered %v earlier",
			current.ID, lower.Command, formatTime(lower.Start), upper.Command, lower.Start-upper.End)
	}
}

// checkState checks the invariants of a snapshot or of the final state: P7, MULTI and the static keys.
func (r *record) checkState(name string, contents map[string]string) {
	changes := map[string]int{}
	for _, current := range r.Transfers {
		count := contents[current.getJournalKey()]
		if count == "" {
			continue
		}
		if count != "1" || r.Final[current.getJournalKey()] == "" {
			r.addViolation("transfer-count", "%s has %s %s times; the final count is %q", name, current.ID, count, r.Final[current.getJournalKey()])
		}
		changes[current.From] -= current.Amount
		changes[current.To] += current.Amount - current.Fee
		changes[current.FeeAccount] += current.Fee
	}
	for index := range accountCount {
		key := fmt.Sprintf("%saccount:%d", r.Prefix, index)
		if expected := openingBalance + changes[key]; contents[key] != strconv.Itoa(expected) {
			r.addViolation("transfer-atomicity", "%s has %s = %q; its journal gives %d", name, key, contents[key], expected)
		} else if expected < 0 {
			r.addViolation("transfer-guard", "%s has %s = %d", name, key, expected)
		}
	}
	for key := range r.Pairs {
		r.checkPairValues(key+" in "+name, contents[key+"a"], contents[key+"b"])
	}
	for index := range staticKeyCount {
		key := fmt.Sprintf("%sstatic:%d", r.Prefix, index)
		r.checkStaticValue(key+" in "+name, contents[key])
	}
}

// checkTransferOutcomes checks that all final replies of one id agree with each other and with its effect.
func (r *record) checkTransferOutcomes() {
	for _, current := range r.Transfers {
		isApplied, mayBeApplied := r.Final[current.getJournalKey()] != "", false
		for _, send := range current.Sends {
			isCommitted, isFailed := send.Reply.Text == "OK", send.Reply.getErrorCode() == "GUARDFAILED"
			mayBeApplied = mayBeApplied || isCommitted || send.Reply.isUnknown()
			if isCommitted && !isApplied || isFailed && isApplied {
				r.addViolation("transfer-outcome", "%s got %+v at %s; applied: %t", current.ID, send.Reply, formatTime(send.End), isApplied)
			}
		}
		if isApplied && !mayBeApplied {
			r.addViolation("transfer-refusal", "%s was applied, and every send was refused: %+v", current.ID, current.Sends)
		}
	}
}

// checkTransferReads checks two reads that were sent after the transfer's OK.
func (r *record) checkTransferReads(current *transfer, journal, balance reply) {
	if journal.Error == "" && journal.Text != "1" {
		r.addViolation("transfer-visibility", "the journal key of %s is %+v after OK, at %s", current.ID, journal, formatTime(getTime()))
	}
	if strings.HasPrefix(balance.Text, "-") {
		r.addViolation("transfer-guard", "GET %s returned %s at %s", current.From, balance.Text, formatTime(getTime()))
	}
}

// checkConflictReply checks the reply to an id that had the final reply first, and was then sent with other operations.
func (r *record) checkConflictReply(id string, first, second reply) {
	expected := "IDCONFLICT committed"
	if first.Error != "" {
		expected = "IDCONFLICT failed"
	}
	if !second.isRefused() && !second.isUnknown() && !strings.HasPrefix(second.Error, expected) {
		r.addViolation("id-conflict", "%s got %+v, and with other operations %+v at %s", id, first, second, formatTime(getTime()))
	}
}

func (r *record) checkLedgerRead(balances []reply) {
	total, lowest := 0, 0
	for _, element := range balances {
		balance, _ := strconv.Atoi(element.Text)
		total, lowest = total+balance, min(lowest, balance)
	}
	if total != accountCount*openingBalance || lowest < 0 {
		r.addViolation("ledger-read", "a read-only TXN at %s has the total %d and the balance %d", formatTime(getTime()), total, lowest)
	}
}

// checkMixedPipeline compares the replies of a pipeline with a sequential execution, up to the first unknown one.
func (r *record) checkMixedPipeline(operations []operation) {
	values := map[string]int{}
	for index, current := range operations {
		if current.Reply.isUnknown() {
			return
		}
		if current.Reply.Error != "" && current.Reply.getErrorCode() != "GUARDFAILED" {
			continue
		}
		words, expected := current.Command, "OK"
		if words[0] == "TXN" {
			words = words[2:]
		}
		for ; len(words) >= 3 && expected == "OK"; words = words[3:] {
			switch amount, _ := strconv.Atoi(words[2]); {
			case words[0] == "INCRBY":
				values[words[1]] += amount
			case words[0] == "SET":
				values[words[1]] = amount
			case values[words[1]] < amount: // IFGE, which comes first
				expected = "GUARDFAILED"
			}
		}
		if current.Command[0] != "TXN" {
			expected = strconv.Itoa(values[current.Command[1]])
		}
		if actual := cmp.Or(current.Reply.Text+current.Reply.getErrorCode(), "0"); actual != expected {
			r.addViolation("transaction-order", "reply %d at %s is %s, expected %s: %v", index, formatTime(current.End), actual, expected, operations[:index+1])
			return
		}
	}
}

// checkDrain checks the debits of an account without credits: none fails before it is empty, and none succeeds after one failed.
func (r *record) checkDrain(key string, debits []operation) {
	balance, _ := strconv.Atoi(r.Final[key])
	committedCount, unknownCount := 0, 0
	for _, debit := range debits {
		switch {
		case debit.Reply.isUnknown():
			unknownCount++
		case debit.Reply.Text == "OK":
			committedCount++
		case debit.Reply.getErrorCode() == "GUARDFAILED":
			isOvertaken := slices.ContainsFunc(debits, func(later operation) bool {
				return later.Reply.Text == "OK" && (later.Start > debit.End || later.Start == debit.Start && later.Sequence > debit.Sequence)
			})
			if isOvertaken || balance != 0 {
				r.addViolation("guard-order", "%v at %s failed; a later debit succeeded: %t; final balance %d", debit.Command, formatTime(debit.Start), isOvertaken, balance)
			}
		}
	}
	if appliedCount := drainedBalance - balance; balance < 0 || appliedCount < committedCount || appliedCount > committedCount+unknownCount {
		r.addViolation("drain-balance", "%s is %d after %d committed and %d unknown debits", key, balance, committedCount, unknownCount)
	}
}

func (r *record) checkPairValues(name, first, second string) {
	if first != second {
		r.addViolation("multi-atomicity", "pair %s is %q and %q", name, first, second)
	}
}

// checkPairs checks that WATCH lets only one EXEC write each value of a counter.
func (r *record) checkPairs() {
	for key, operations := range r.Pairs {
		final, _ := strconv.Atoi(r.Final[key+"a"])
		written := map[int]bool{}
		for _, current := range operations {
			if value, _ := strconv.Atoi(current.Command[1]); len(current.Reply.Elements) > 0 {
				if written[value] || value > final {
					r.addViolation("watch", "EXEC at %s set %s to %d, twice or above the final %d", formatTime(current.Start), key, value, final)
				}
				written[value] = true
			}
		}
	}
}

func (r *record) checkStaticValue(name, value string) {
	if value != "static" {
		r.addViolation("static-key", "%s is %q", name, value)
	}
}

func (r *record) checkScan(address string, expected, returned map[string]bool) {
	for key := range expected {
		if !returned[key] {
			r.addViolation("scan", "a full SCAN of %s, which ended at %s, omitted %s", address, formatTime(getTime()), key)
		}
	}
}

// checkExpiry checks that a key does not expire early, and that it never reappears in a read or a snapshot.
func (r *record) checkExpiry(key string, operations []operation) {
	index := slices.IndexFunc(operations, func(o operation) bool { return o.Command[0] == "SET" && o.Reply.Text == "OK" })
	if index < 0 {
		return
	}
	write, expiredTime := operations[index], infiniteTime
	for _, read := range operations {
		if read.Reply.IsNull && read.Start > write.End {
			expiredTime = min(expiredTime, read.End)
		}
	}
	milliseconds, _ := strconv.Atoi(write.Command[4])
	r.checkExpiryInCuts(write, time.Duration(milliseconds)*time.Millisecond, operations)
	if lifetime := expiredTime - write.Start; lifetime < time.Duration(milliseconds)*time.Millisecond-*clockError {
		r.addViolation("early-expiry", "%v at %s was gone after %v", write.Command, formatTime(write.Start), lifetime)
	}
	for _, read := range operations {
		if read.Command[0] == "GET" && read.Reply.Text != "" && read.Start > expiredTime {
			r.addViolation("expired-key", "%s reappeared at %s", key, formatTime(read.Start))
		}
	}
	for _, current := range slices.Concat(r.Snapshots, r.Points) {
		if current.Contents[key] != "" && current.Start > expiredTime {
			r.addViolation("expired-key", "%s reappeared in snapshot %s", key, current.ID)
		}
	}
}
