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
	for _, pendingCount := range []int{0, 100, 1000} {
		b.Run(fmt.Sprint(pendingCount, " pending"), func(b *testing.B) {
			machine, writer := newReplicaPair(b).leader, discardingRecords{}
			apply := func(data []byte) {
				if _, err := machine.Apply(writer, multiraft.Command{Data: data}); err != nil {
					b.Fatal(err)
				}
			}
			for number := range pendingCount {
				apply(encodeTestPrepare(number+1, PrepareNoWait, 0, "INCRBY a 1"))
			}
			prepare, resolve := encodeTestPrepare(0, PrepareNoWait, 0, "IFGE a -5 INCRBY a -1"), EncodeResolveCommand(getTestAttempt(0), 0)
			b.ReportAllocs()
			for b.Loop() {
				apply(prepare)
				apply(resolve)
			}
		})
	}
}
