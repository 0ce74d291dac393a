package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestKnownIssueErrorsOnTwoGuardedShardsHideAFalseGuard(t *testing.T) {
	var violation error
	for seed := range uint64(100) {
		c := newTestCluster(t, seed, 4)
		c.expectReply(c.setKeys("{d}set", "a", "closed", "b", "open", "{a}2", "text", "{b}2", "text"), time.Second, "OK", nil)
		var operations []kv.Operation
		for _, key := range []string{"a", "b"} {
			operations = append(operations, kv.Operation{Code: kv.CodeIfEqual, Key: []byte(key), Value: []byte("open")},
				kv.Operation{Code: kv.CodeIncrement, Key: []byte("{" + key + "}2"), Integer: 1})
		}
		reply := new(testReply)
		c.begin(new(testConnection), "{b}id", operations, reply.finish)
		c.expectReply(c.setKeys("{a}swap", "a", "open", "b", "closed"), time.Second, "OK", nil)
		if strings.HasPrefix(reply.text, "ERR") {
			violation = fmt.Errorf("seed %d: reply = %q, expected GUARDFAILED", seed, reply.text)
		}
	}
	testkit.ExpectFailure(t, violation)
}
