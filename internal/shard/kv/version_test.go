package kv

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A node quarantines its data after base.ErrCorrupt, and keeps it after any other error.
func TestUnknownVersionIsNotCorruption(t *testing.T) {
	apply := func(records testkit.MapStore, command []byte) error {
		machine, err := OpenMachine(testGroup, 1, records)
		if err == nil {
			_, err = machine.Apply(records, multiraft.Command{Data: command, Index: 2})
		}
		return err
	}
	key := []byte("key")
	get := AppendOperationsCommand(nil, 1, []Operation{{Code: CodeGet, Key: key}}, nil)
	for name, err := range map[string]error{
		"command version": apply(testkit.MapStore{}, []byte{commandVersion4 + 1, byte(commandSet)}),
		"command kind":    apply(testkit.MapStore{}, []byte{commandVersion, 200}),
		"action kind":     apply(testkit.MapStore{}, encodeTestAction(1, 200, "")),
		"TXN operation":   apply(testkit.MapStore{}, AppendAction(nil, &Action{Kind: ActionPrepare, Key: AttemptKey{Coordinator: 1}, Operations: []byte{200, 0, 0, 0, 0}})),
		"header version":  apply(testkit.MapStore{string(record.AppendKey(nil, 0, record.KindHeader, nil)): {200}}, get),
		"value layout":    apply(testkit.MapStore{string(record.AppendValueKey(nil, key)): {200}}, get),
	} {
		if !errors.Is(err, base.ErrUnknownVersion) || errors.Is(err, base.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrUnknownVersion and not ErrCorrupt", name, err)
		}
	}
	if err := apply(testkit.MapStore{}, []byte{commandVersion}); !errors.Is(err, base.ErrCorrupt) {
		t.Errorf("truncated command: error = %v, expected ErrCorrupt", err)
	}
}
