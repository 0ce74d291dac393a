package promises

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	tupleKeyCount          = 3
	maxTupleOperationCount = 40
	// maxUnknownCount bounds the search for a serial order: a history with that many unknown outcomes gets no further writes.
	maxUnknownCount = 4
)

// tuple is a few keys that get every kind of TXN operation, plain writes and short TTLs.
// Each key ends with its index.
type tuple struct {
	Keys         [tupleKeyCount]string
	Operations   []operation
	unknownCount int
}

// tupleState has the empty string for a missing key. A key may expire at any time from its nonzero deadline on.
type tupleState struct {
	values    [tupleKeyCount]string
	deadlines [tupleKeyCount]time.Duration
}

// createTuple puts the first two keys into one slot in a third of its calls.
func createTuple(prefix string) *tuple {
	first := prefix + createHashTag()
	second := []string{prefix + createHashTag(), first}[rand.N(3)/2]
	return &tuple{Keys: [tupleKeyCount]string{first + "0", second + "1", prefix + createHashTag() + "2"}}
}

func (t *tuple) buildRead() []string {
	command := []string{"TXN", createHashTag()}
	for _, key := range t.Keys {
		command = append(command, "GET", key)
	}
	return command
}

func (t *tuple) buildRandomCommand(token string) []string {
	chooseOperation := func(templates ...string) []string {
		return strings.Fields(strings.NewReplacer("key", t.Keys[rand.N(tupleKeyCount)], "value", strconv.Itoa(rand.N(6)),
			"delta", strconv.Itoa(rand.N(7)-3), "ttl", strconv.Itoa(1+rand.N(60))).Replace(templates[rand.N(len(templates))]))
	}
	switch rand.N(5) {
	case 0:
		return t.buildRead()
	case 1:
		return chooseOperation("SET key value", "PSETEX key ttl value", "INCRBY key delta", "GETDEL key", "GETEX key PX ttl", "PERSIST key")
	case 2:
		if source := rand.N(2); computeSlot(t.Keys[0]) == computeSlot(t.Keys[1]) {
			return [][]string{{"RENAME", t.Keys[source], t.Keys[1-source]}, {"COPY", t.Keys[source], t.Keys[1-source], "REPLACE"}}[rand.N(2)]
		}
	}
	command := []string{"TXN", []string{createHashTag(), t.Keys[rand.N(tupleKeyCount)]}[rand.N(2)] + token}
	for range 1 + rand.N(3) {
		command = append(command, chooseOperation("SET key value", "DEL key", "INCRBY key delta", "INCRBY key delta", "INCRBY key delta", "INCRBY key delta",
			"PEXPIRE key ttl", "PEXPIRE key ttl", "PEXPIRE key 0")...)
		if rand.N(2) == 0 {
			command = addOperation(command, chooseOperation("IFEQ key value", "IFNE key value", "IFEXISTS key", "IFABSENT key",
				"IFGE key delta", "IFGE key delta", "IFLE key value", "IFLE key value")...)
		}
	}
	return command
}

// addOperation appends an operation to a TXN, except that an IFGE or IFLE goes first, because it must not follow an INCRBY of its key.
func addOperation(command []string, operation ...string) []string {
	if operation[0] == "IFGE" || operation[0] == "IFLE" {
		return slices.Insert(command, 2, operation...)
	}
	return append(command, operation...)
}

func (w *workload) stepTuple(c *client) {
	w.mutex.Lock()
	if count := len(w.Tuples); count == 0 || len(w.Tuples[count-1].Operations) >= maxTupleOperationCount || w.Tuples[count-1].unknownCount >= maxUnknownCount {
		w.Tuples = append(w.Tuples, createTuple(w.Prefix))
	}
	current := w.Tuples[len(w.Tuples)-1]
	w.mutex.Unlock()
	command := current.buildRandomCommand(w.createToken())
	sent := w.sendPipeline(c, command[1], command)[0]
	if sent.Reply.isRefused() || sent.Reply.isUnknown() && slices.Contains(command, "GET") {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current.Operations = append(current.Operations, sent)
	if sent.Reply.isUnknown() {
		current.unknownCount++
	}
}

// stepTuplePipeline pipelines commands on a tuple that no other client uses.
func (w *workload) stepTuplePipeline(c *client) {
	current, commands := createTuple("mixed:"+w.Prefix), make([][]string, 16)
	for index := range commands {
		commands[index] = current.buildRandomCommand("")
		if commands[index][0] == "TXN" {
			commands[index][1] = current.Keys[0] + w.createToken()
		}
	}
	w.checkTuplePipeline(w.sendPipeline(c, current.Keys[0], commands...))
}

// stepExpiringIncrements pipelines increments of a key that expires meanwhile. Each adds its own bit, so the value shows which followed the expiry.
func (w *workload) stepExpiringIncrements(c *client) {
	current := createTuple("mixed:" + w.Prefix)
	key := current.Keys[rand.N(tupleKeyCount)]
	commands := [][]string{{"TXN", "", "SET", key, "1", "PEXPIRE", key, strconv.Itoa(1 + rand.N(15))}}
	for index := range 2 + rand.N(4) {
		command := []string{"TXN", "", "INCRBY", key, strconv.Itoa(2 << index)}
		for range rand.N(3) {
			command = addOperation(command, []string{"IFGE", "INCRBY"}[rand.N(2)], current.Keys[rand.N(tupleKeyCount)], "0")
		}
		commands = append(commands, command)
	}
	commands = append(commands, current.buildRead())
	for _, command := range commands {
		command[1] = current.Keys[0] + w.createToken()
	}
	w.checkTuplePipeline(w.sendPipeline(c, current.Keys[0], commands...))
}

// checkTuplePipeline compares the replies with a sequential execution, up to the first unknown one.
func (r *record) checkTuplePipeline(operations []operation) {
	state := tupleModel.Init()
	for index, current := range operations {
		if current.Reply.isUnknown() {
			return
		}
		if current.Reply.isRefused() {
			continue
		}
		isLegal, next := tupleModel.Step(state, current, nil)
		if !isLegal {
			r.addViolation("transaction-order", "reply %d at %s is not that of request order: %v, after %v", index, formatTime(current.End), current, operations[:index])
			return
		}
		state = next
	}
}

// applyTupleCommand returns the next state and the expected reply, in which each element of an array ends with a comma.
func applyTupleCommand(before tupleState, current operation) (after tupleState, expected string) {
	words, isTransaction := current.Command, current.Command[0] == "TXN"
	if isTransaction {
		words = words[2:]
	}
	after, expected = before, "OK"
	var readValues strings.Builder
	for len(words) > 0 {
		name, index, wordCount := words[0], words[1][len(words[1])-1]-'0', 3
		argument := words[min(2, len(words)-1)]
		amount, _ := strconv.Atoi(argument)
		oldValue, deadline, isGuardTrue := before.values[index], current.Start+time.Duration(amount)*time.Millisecond-*clockError, true
		oldNumber, _ := strconv.Atoi(oldValue)
		switch name {
		case "GET":
			readValues.WriteString(oldValue + ",")
			expected, wordCount = readValues.String(), 2
		case "IFEXISTS", "IFABSENT":
			isGuardTrue, wordCount = (oldValue != "") == (name == "IFEXISTS"), 2
		case "IFEQ", "IFNE":
			isGuardTrue = (oldValue == argument) == (name == "IFEQ")
		case "IFGE":
			isGuardTrue = oldNumber >= amount
		case "IFLE":
			isGuardTrue = oldNumber <= amount
		case "SET":
			after.values[index], after.deadlines[index] = argument, 0
		case "PSETEX":
			after.values[index], after.deadlines[index], wordCount = words[3], deadline, 4
		case "DEL":
			after.values[index], after.deadlines[index], wordCount = "", 0, 2
		case "GETDEL":
			after.values[index], after.deadlines[index], wordCount, expected = "", 0, 2, oldValue
		case "GETEX":
			milliseconds, _ := strconv.Atoi(words[3])
			expected, wordCount = oldValue, 4
			if oldValue != "" {
				after.deadlines[index] = deadline + time.Duration(milliseconds)*time.Millisecond
			}
		case "PERSIST":
			after.deadlines[index], wordCount, expected = 0, 2, "0"
			if before.deadlines[index] != 0 {
				expected = "1"
			}
		case "RENAME", "COPY":
			target := argument[len(argument)-1] - '0'
			if oldValue == "" {
				return before, map[string]string{"RENAME": "ERR", "COPY": "0"}[name]
			}
			after.values[target], after.deadlines[target] = oldValue, before.deadlines[index]
			if name == "COPY" {
				return after, "1"
			}
			after.values[index], after.deadlines[index] = "", 0
		case "INCRBY":
			number, _ := strconv.Atoi(after.values[index])
			after.values[index] = strconv.Itoa(number + amount)
			if !isTransaction {
				expected = after.values[index]
			}
		case "PEXPIRE":
			if amount <= 0 {
				after.values[index], after.deadlines[index] = "", 0
			} else if after.values[index] != "" {
				after.deadlines[index] = deadline
			}
		}
		if !isGuardTrue {
			return before, "GUARDFAILED"
		}
		words = words[wordCount:]
	}
	return after, expected
}

var tupleModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{tupleState{}} },
	Step: func(state, input, _ any) (nextStates []any) {
		current := input.(operation)
		var actual strings.Builder
		actual.WriteString(current.Reply.Text + current.Reply.getErrorCode())
		for _, element := range current.Reply.Elements {
			actual.WriteString(element.Text + ",")
		}
		candidates := []tupleState{state.(tupleState)}
		for index, deadline := range candidates[0].deadlines {
			if deadline == 0 || deadline > current.End {
				continue
			}
			for _, expired := range candidates {
				expired.values[index], expired.deadlines[index] = "", 0
				candidates = append(candidates, expired)
			}
		}
		for _, candidate := range candidates {
			if next, expected := applyTupleCommand(candidate, current); current.Reply.isUnknown() || actual.String() == expected {
				nextStates = append(nextStates, next)
			}
		}
		return nextStates
	},
}).ToModel()

// checkTuple searches for a serial order, consistent with real time, of the writes and the reads, and for one that
// also has the cuts.
func (r *record) checkTuple(current *tuple) {
	buildRead := func(start, end time.Duration, contents map[string]string) operation {
		read := operation{Command: current.buildRead(), Start: start, End: end}
		for _, key := range current.Keys {
			read.Reply.Elements = append(read.Reply.Elements, reply{Text: contents[key]})
		}
		return read
	}
	withReads := append(slices.Clone(current.Operations), buildRead(infiniteTime-2, infiniteTime-1, r.Final))
	withCuts := slices.Clone(current.Operations)
	for _, point := range r.listDistinctPoints(current.Keys[:]...) {
		withCuts = append(withCuts, buildRead(point.Start, point.End, point.Contents))
	}
	for checker, operations := range map[string][]operation{"serializability": withReads, "cut-serializability": withCuts} {
		var history []porcupine.Operation
		for _, sent := range operations {
			if sent.Reply.isUnknown() {
				sent.End = infiniteTime
			}
			history = append(history, porcupine.Operation{Input: sent, Call: int64(sent.Start), Return: int64(sent.End)})
		}
		if result := porcupine.CheckOperationsTimeout(tupleModel, history, time.Minute); result != porcupine.Ok {
			r.addViolation(checker, "the search for an order of the keys %v, first used at %s, ended as %s", current.Keys, formatTime(operations[0].Start), result)
		}
	}
}
