package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// discardingRecords leaves out the cost of the engine.
type discardingRecords struct{ testkit.MapStore }

func (discardingRecords) Set(_, _ []byte) {}

func BenchmarkEncodeAndApplySet(b *testing.B) {
	machine, writer := newReplicaPair(b).leader, discardingRecords{}
	operations := []Operation{newSet(strings.Repeat("k", 24), strings.Repeat("v", 200), 0, 0)}
	var data []byte
	b.ReportAllocs()
	for b.Loop() {
		data = AppendOperationsCommand(data[:0], 0, operations, nil)
		if _, err := machine.Apply(writer, multiraft.Command{Data: data, NeedsReply: true}); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPrepareAndResolve(b *testing.B) {
	for _, pendingCount := range []int{0, 100, 10000} {
		b.Run(fmt.Sprint(pendingCount, " pending"), func(b *testing.B) {
			machine, writer := newReplicaPair(b).leader, discardingRecords{}
			index := uint64(0)
			apply := func(data []byte) {
				index++
				if _, err := machine.Apply(writer, multiraft.Command{Data: data, Index: index}); err != nil {
					b.Fatal(err)
				}
				machine.Publish()
			}
			for number := range pendingCount {
				apply(encodeTestAction(number+1, ActionPrepare, "INCRBY a 1"))
			}
			action := newTestAction(pendingCount, ActionPrepare, "IFGE a -5 INCRBY a -1")
			var command []byte
			b.ReportAllocs()
			for b.Loop() {
				action.Key.Sequence++
				command = command[:0]
				for _, action.Kind = range []ActionKind{ActionPrepare, ActionCommit, ActionRelease} {
					command = AppendAction(command, action)
				}
				apply(command)
			}
		})
	}
}
