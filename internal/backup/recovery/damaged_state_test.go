package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestKeysThatACommandOnlyNamesAreUncertainAfterADivergence(t *testing.T) {
	key := []byte("balance")
	command := kv.AppendOperationsCommand(nil, 0, []kv.Operation{{Code: kv.CodeAppend, Key: key, Value: []byte("1")}}, nil)
	for _, isUncertain := range [...]bool{false, true} {
		state := damagedState{isUncertain: isUncertain, uncertainKeys: map[string]bool{}}
		state.finishCommand(command)
		if actual := state.uncertainKeys[string(record.AppendValueKey(nil, key))]; actual != isUncertain {
			t.Errorf("the key is uncertain: %t, expected %t", actual, isUncertain)
		}
	}
}

func TestOnlyAnAppliedUnconditionalWriteIsCertainAfterADivergence(t *testing.T) {
	key := []byte("balance")
	recordKey := string(record.AppendValueKey(nil, key))
	for _, test := range []struct {
		operation            kv.Operation
		isWritten, isCertain bool
	}{
		{kv.Operation{Code: kv.CodeSet, Key: key}, true, true},
		{kv.Operation{Code: kv.CodeDelete, Keys: [][]byte{key}}, true, true},
		{kv.Operation{Code: kv.CodeSet, Key: key}, false, false},
		{kv.Operation{Code: kv.CodeSetIfAbsent, Key: key}, true, false},
		{kv.Operation{Code: kv.CodeAppend, Key: key}, true, false},
	} {
		state := damagedState{isUncertain: true, writtenKeys: map[string]bool{}, uncertainKeys: map[string]bool{recordKey: true}}
		if test.isWritten {
			state.recordWrite(recordKey)
		}
		state.finishCommand(kv.AppendOperationsCommand(nil, 0, []kv.Operation{test.operation}, nil))
		if state.uncertainKeys[recordKey] == test.isCertain {
			t.Errorf("the key is uncertain: %t after %+v", state.uncertainKeys[recordKey], test)
		}
	}
}
