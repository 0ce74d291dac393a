package kv

import (
	"bytes"
	"fmt"
	"math"
	"testing"
)

// runInBothVersions passes check the expected result of each command version.
func runInBothVersions(t *testing.T, version2Result, version3Result string, check func(p *replicaPair, expected string)) {
	for version, expected := range map[byte]string{commandVersion: version2Result, commandVersion3: version3Result, commandVersion4: version3Result} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			p := newReplicaPair(t)
			p.commandVersion = version
			check(p, expected)
		})
	}
}

// startWatch returns the function that runs an EXEC, whose reply is "nil" if the watch is intact.
func (p *replicaPair) startWatch(key string) (runExec func() Result) {
	keys := bytes.Fields([]byte(key))
	watches := []Watch{{sequence: p.apply(encodeWatchCommand(p.timeMillis, p.term, keys, watchOrigin{})).Number, keys: keys}}
	return func() Result {
		return p.apply(AppendOperationsCommand(nil, p.timeMillis, []Operation{newGet(key)}, watches))
	}
}

func TestWatchNoticesTheExpiryOfAKeyThatHadAnIntent(t *testing.T) {
	runInBothVersions(t, "nil", "watch failed", func(p *replicaPair, expected string) {
		p.expect("OK", newSet("lease", "owner", FlagExpireAfter, 10))
		p.act("prepared", 1, ActionPrepare, "IFEQ lease owner")
		p.timeMillis += 20
		runExec := p.startWatch("lease")
		p.expectRead("owner", "lease")
		p.commit(1)
		p.expectResult(expected, runExec())
	})
}

func TestWatchOfAMissingKeyFailsOnlyIfATransactionHasSetIt(t *testing.T) {
	for operations, version3Result := range map[string]string{"SET a 1 DEL a": "watch failed", "INCRBY a 1 PEXPIRE a 0": "watch failed", "DEL a": "nil", "PEXPIRE a 5": "nil"} {
		runInBothVersions(t, "nil", version3Result, func(p *replicaPair, expected string) {
			p.act("prepared", 1, ActionPrepare, operations)
			runExec := p.startWatch("a")
			p.commit(1)
			p.expectResult(expected, runExec())
		})
	}
}

func TestIncrementCannotOvertakeNearAnOverflow(t *testing.T) {
	runInBothVersions(t, string(replyOverflow.Bytes), "expiring", func(p *replicaPair, expected string) {
		p.expect(fmt.Sprint(math.MaxInt64), newIncrement("a", math.MaxInt64))
		action := newTestAction(1, ActionPrepare, "")
		action.Operations = AppendFlaggedOperation(nil, &Operation{Code: CodeIncrement, Key: []byte("a"), Integer: 5, MayOvertake: true}, 0)
		p.expectResult(expected, p.applyAction(action))
	})
}

func TestTransactionSetsAnAbsoluteExpiry(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, fmt.Sprintf("SET a 1 PEXPIREAT a %d SET b 1 PEXPIREAT b %d", p.timeMillis+500, p.timeMillis))
	p.timeMillis += 100
	p.commit(1)
	p.expect("400 nil", newOperation(CodeTTLMillis, "a"), newGet("b"))
}
