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
