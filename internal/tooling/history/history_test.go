package history

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func newLog(operations ...Operation) *Log {
	log := new(Log)
	for _, operation := range operations {
		_, stored := log.Append()
		*stored = operation
	}
	return log
}

func newWrite(key uint32, sendTime, endTime time.Duration) Operation {
	return Operation{Key: key, SendTime: sendTime, EndTime: endTime, IsWrite: true, Outcome: OutcomeSucceeded}
}

func withOutcome(operation Operation, outcome Outcome, isAmbiguous bool) Operation {
	operation.Outcome, operation.IsAmbiguous = outcome, isAmbiguous
	return operation
}

func requireCheckResult(t *testing.T, checkResult CheckResult, expectedText string) {
	t.Helper()
	if text := strings.Join(checkResult.Examples, "\n"); (expectedText == "") != (checkResult.ViolationCount == 0) || !strings.Contains(text, expectedText) {
		t.Fatalf("violations = %q, expected %q", text, expectedText)
	}
}

func TestCheckSnapshot(t *testing.T) {
	// The snapshot is requested at 100 and COMPLETE at 200.
	for name, test := range map[string]struct {
		writes   []Operation
		present  []Sequence
		expected string
	}{
		"prefix of a chain":               {[]Operation{newWrite(0, 110, 120), newWrite(1, 130, 140)}, []Sequence{0}, ""},
		"gap in a chain":                  {[]Operation{newWrite(0, 110, 120), newWrite(1, 130, 140)}, []Sequence{1}, "P2, P6"},
		"concurrent writes":               {[]Operation{newWrite(0, 110, 135), newWrite(1, 130, 140)}, []Sequence{1}, ""},
		"write lost before the request":   {[]Operation{newWrite(0, 10, 20)}, nil, "P2: "},
		"stale value":                     {[]Operation{newWrite(0, 10, 20), newWrite(0, 30, 40)}, []Sequence{0}, "P2: "},
		"concurrent overwrite":            {[]Operation{newWrite(0, 10, 35), newWrite(0, 30, 40)}, []Sequence{0}, ""},
		"write sent after COMPLETE":       {[]Operation{newWrite(0, 210, 220)}, []Sequence{0}, "P6: "},
		"ambiguous write applied late":    {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeSucceeded, true), newWrite(0, 30, 40)}, []Sequence{0}, ""},
		"ambiguous write acknowledged":    {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeSucceeded, true)}, nil, "P2: "},
		"unknown write absent":            {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeFailed, true)}, nil, ""},
		"unknown write present":           {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeFailed, true)}, []Sequence{0}, ""},
		"refused write present":           {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeFailed, false)}, []Sequence{0}, "not applied"},
		"rejected transfer present":       {[]Operation{withOutcome(newWrite(0, 10, 20), OutcomeRejected, true)}, []Sequence{0}, "not applied"},
		"value of a write that never was": {nil, []Sequence{7}, "not a recorded write"},
		"duplicate key":                   {[]Operation{newWrite(0, 10, 20)}, []Sequence{0, 0}, "twice"},
	} {
		t.Run(name, func(t *testing.T) {
			_, checkResult := CheckSnapshot(newLog(test.writes...), Snapshot{RequestTime: 100, ResponseTime: 200, Writes: test.present})
			requireCheckResult(t, checkResult, test.expected)
		})
	}
}

// A model store applies each write at a random instant between its send and its reply. The keys
// are cut at one instant, or the odd keys two write latencies later than the even ones.
func TestCheckSnapshotAcceptsOneInstantAndRejectsTwo(t *testing.T) {
	const keyCount, writeCount, maxLatency, cutTime = 200, 2000, 10, 1000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, applyTimes := new(Log), make([]time.Duration, writeCount)
		for sendTime := range time.Duration(writeCount) {
			sequence, write := log.Append()
			applyTimes[sequence] = sendTime + time.Duration(random.IntN(maxLatency/2))
			*write = newWrite(random.Uint32N(keyCount), sendTime, applyTimes[sequence]+time.Duration(random.IntN(maxLatency/2)))
		}
		checkCut := func(skew time.Duration) CheckResult {
			latest := make(map[uint32]Sequence)
			for sequence, write := range log.All() {
				previous, isSet := latest[write.Key]
				if applyTimes[sequence] <= cutTime+skew*time.Duration(write.Key%2) && (!isSet || applyTimes[previous] <= applyTimes[sequence]) {
					latest[write.Key] = sequence
				}
			}
			snapshot := Snapshot{RequestTime: 500, ResponseTime: 1500}
			for _, sequence := range latest {
				snapshot.Writes = append(snapshot.Writes, sequence)
			}
			_, checkResult := CheckSnapshot(log, snapshot)
			return checkResult
		}
		if checkResult := checkCut(0); checkResult.ViolationCount > 0 {
			t.Fatalf("seed %d: a true instant has violations: %v", seed, checkResult.Examples)
		}
		if checkCut(4*maxLatency).ViolationCount == 0 {
			t.Fatalf("seed %d: a skewed cut has no violation", seed)
		}
	}
}

func TestLedgerCheck(t *testing.T) {
	ledger := Ledger{AccountCount: 2, OpeningBalance: 10}
	journal := []Transfer{{From: 0, To: 1, Amount: 3}}
	for name, test := range map[string]struct {
		balances map[uint32]int64
		journal  []Transfer
		expected string
	}{
		"whole transfer":        {map[uint32]int64{0: 7, 1: 13}, journal, ""},
		"debit without credit":  {map[uint32]int64{0: 7, 1: 10}, journal, "total is 17"},
		"applied twice":         {map[uint32]int64{0: 4, 1: 16}, journal, "account 0 holds 4"},
		"missing journal entry": {map[uint32]int64{0: 7, 1: 13}, nil, "account 0 holds 7"},
		"missing account":       {map[uint32]int64{0: 20}, nil, "account 1 is missing"},
		"overdraft":             {map[uint32]int64{0: -1, 1: 21}, []Transfer{{From: 0, To: 1, Amount: 11}}, "overdrawn"},
	} {
		t.Run(name, func(t *testing.T) {
			_, checkResult := ledger.Check(test.balances, test.journal)
			requireCheckResult(t, checkResult, test.expected)
		})
	}
}

func TestCheckLinearizability(t *testing.T) {
	write := func(value string, sendTime time.Duration, isAmbiguous bool) RegisterOperation {
		return RegisterOperation{SendTime: sendTime, EndTime: sendTime + 1, Written: value, IsAmbiguous: isAmbiguous}
	}
	read := func(value string, sendTime time.Duration) RegisterOperation {
		return RegisterOperation{SendTime: sendTime, EndTime: sendTime + 1, Observed: value, HasObserved: true}
	}
	swap := func(expected, value string, sendTime time.Duration) RegisterOperation {
		operation := read(expected, sendTime)
		operation.Expected, operation.Written = expected, value
		return operation
	}
	for name, test := range map[string]struct {
		operations []RegisterOperation
		expected   string
	}{
		"fresh read":                    {[]RegisterOperation{write("a", 0, false), read("a", 10)}, ""},
		"stale read":                    {[]RegisterOperation{write("a", 0, false), write("b", 10, false), read("a", 20)}, "Illegal"},
		"lost write":                    {[]RegisterOperation{write("a", 0, false), read("", 10)}, "Illegal"},
		"unknown write applied late":    {[]RegisterOperation{write("a", 0, true), write("b", 10, false), read("a", 20)}, ""},
		"unknown write never applied":   {[]RegisterOperation{write("a", 0, true), read("", 20)}, ""},
		"unknown write applied twice":   {[]RegisterOperation{write("a", 0, true), read("a", 10), write("b", 20, false), read("a", 30)}, "Illegal"},
		"read before the unknown write": {[]RegisterOperation{read("a", 0), write("a", 10, true)}, "Illegal"},
		"two swaps of one value":        {[]RegisterOperation{write("a", 0, false), swap("a", "b", 10), swap("a", "c", 10)}, "Illegal"},
	} {
		t.Run(name, func(t *testing.T) {
			_, checkResult := CheckLinearizability(test.operations, time.Minute)
			requireCheckResult(t, checkResult, test.expected)
		})
	}
}
