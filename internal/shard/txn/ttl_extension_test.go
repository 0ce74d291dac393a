package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// laggingNode is a node whose shard's time may lag by 100 ms times its id.
type laggingNode struct{ *testNode }

func (n laggingNode) GetMaxTimeLagMillis(base.GroupID) int64 { return 100 * int64(n.id) }

func TestEachShardAddsItsMaxTimeLagToTTLs(t *testing.T) {
	for _, keys := range [][]string{{"{d}"}, {"{d}", "a", "b"}} {
		c := newTestCluster(t, 0, 4)
		for _, n := range c.nodes {
			n.core = NewCore(n.id, laggingNode{n}, testRetention)
			n.machine.HandleEvents = n.core.HandleEvents
		}
		const ttlMillis = 60000
		expiresAtMillis, expected := c.nodes[0].GetWallTime().UnixMilli()+ttlMillis, map[string]int64{}
		var operations []kv.Operation
		for _, key := range keys {
			relative, absolute := []byte(key+"relative"), []byte(key+"absolute")
			operations = append(operations,
				kv.Operation{Code: kv.CodeSet, Key: relative}, kv.Operation{Code: kv.CodeExpire, Key: relative, Integer: ttlMillis},
				kv.Operation{Code: kv.CodeSet, Key: absolute}, kv.Operation{Code: kv.CodeExpire, Flags: kv.FlagExpireAt, Key: absolute, Integer: expiresAtMillis})
			expected[string(relative)], expected[string(absolute)] = expiresAtMillis+100*int64(c.findNode(relative).id), expiresAtMillis
		}
		reply := new(testReply)
		c.begin(new(testConnection), "{d}id", operations, reply.finish)
		c.expectReply(reply, resendTimeout, "OK", nil)
		for key, expectedMillis := range expected {
			recordKey := record.AppendValueKey(nil, []byte(key))
			data, _, err := c.findNode([]byte(key)).records.Get(recordKey)
			c.mustSucceed(err)
			if actual := record.GetExpiry(recordKey, data); actual != expectedMillis {
				t.Errorf("%s expires at %d, expected %d", key, actual, expectedMillis)
			}
		}
	}
}
