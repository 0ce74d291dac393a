package kv

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The entries that `shard recover` has lost may have refused the waiters. The write would then be
// one part of an aborted attempt, and the SET one whose client has had TRYAGAIN.
func TestReformedShardRefusesItsInheritedWaiters(t *testing.T) {
	for termIncrease, expected := range map[uint64]string{0: "6 2", 1: "1 1", 1 << 20: "1 1"} {
		p := newReplicaPair(t)
		p.act("prepared", 1, ActionPrepare, "SET a 1 SET b 1")
		p.act("waiting", 2, ActionWrite, "INCRBY a 5")
		p.expect("waiting", newSet("b", "2", 0, 0))
		p.term += termIncrease
		p.commit(1)
		p.expectRead(expected, "a b")
		p.expectNothingPending()
	}
}

// One replica has restarted while it had an intent of version 1, and the other has not.
func TestRestartWithALegacyIntentDoesNotChangeTheOutputOfAnEntry(t *testing.T) {
	p, value := newReplicaPair(t), strings.Repeat("x", MaxValueBytes)
	p.records.Set(appendNumberedKey(nil, 0, record.KindIntent, 0), record.AppendIntent(nil, &record.Intent{ID: []byte("t")}))
	applyEntry := func(machine *Machine, records testkit.MapStore, index uint64, operations ...Operation) {
		for _, operation := range operations {
			data := AppendOperationsCommand(nil, p.timeMillis, []Operation{operation}, nil)
			if _, err := machine.Apply(records, multiraft.Command{Data: data, Index: index, Term: 1}); err != nil {
				t.Fatal(err)
			}
		}
	}
	running := p.openMachine(p.records)
	applyEntry(running, p.records, 1, newGet("a"))
	restartedRecords := maps.Clone(p.records)
	operations := []Operation{newSet("a", value, 0, 0), newSet("b", value, FlagIfAbsent, 0), newIncrement("c", 1)}
	applyEntry(running, p.records, 2, operations...)
	applyEntry(p.openMachine(restartedRecords), restartedRecords, 2, operations...)
	if !maps.EqualFunc(p.records, restartedRecords, bytes.Equal) {
		t.Error("the records of the restarted replica differ from those of the other")
	}
}
