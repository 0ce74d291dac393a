package storage

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

const testDirectory = "/engine"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpenEngine(t testing.TB, directory string, options Options) *Engine {
	t.Helper()
	engine, err := Open(directory, options)
	requireNoError(t, err)
	t.Cleanup(func() { _ = engine.Close() })
	return engine
}

func mustOpenGroup(t testing.TB, engine *Engine, id base.GroupID) *Group {
	t.Helper()
	group, err := engine.OpenGroup(id)
	requireNoError(t, err)
	return group
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "key:%08d", number) }

// writeRange commits value for the keys numbered from first to end-1, at the next index.
func writeRange(group *Group, first, end int, value []byte) error {
	batch := group.NewBatch()
	for number := first; number < end; number++ {
		batch.Set(formatKey(number), value)
	}
	return batch.Commit(Applied{Index: group.GetApplied().Index + 1, Term: 1})
}
