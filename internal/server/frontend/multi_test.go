package frontend

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestOversizedValueAbortsItsWholeMulti(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		client, value := f.connect(), strings.Repeat("v", kv.MaxValueBytes)
		client.send("MULTI", "SET {a}debit 1", "SET {a}journal v"+value, "EXEC").expect("+OK", "+QUEUED", "-ERR value of 4194305 bytes exceeds", "-EXECABORT")
		client.send("GET {a}debit").expect(`""`)
		client.send("MULTI", "SET {a}journal "+value, "EXEC").expect("+OK", "+QUEUED", "*[+OK]")
	})
}
