//go:build external

package clients

import (
	"os/exec"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func runBehindRefusingProxy(t *testing.T, program string, arguments ...string) *refusingProxy {
	proxy := startRefusingProxy(t)
	if output, err := exec.CommandContext(clustertest.NewContext(t), program, append(arguments, proxy.address)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", program, err, output)
	}
	return proxy
}

func TestRedisPyResendsOnlyTransfers(t *testing.T) {
	runBehindRefusingProxy(t, findPython(), "-B", "python/resends.py").
		expectValues(t, map[string]string{"{a}state": "paid", "lost": "x", "watched": "acknowledged", "moved": "1", "payee": "1"},
			"set {a}state pending", "multi", "get moved", "exists moved", "txn pay")
}

// redis-py reconnects like this after LOADING. The MULTI must fail in the client, whatever the server remembers.
const redisPyReconnectProgram = `
import sys, redis
sys.path.insert(0, "python")
from example import connect
with connect(sys.argv[1:]).pipeline(transaction=True) as pipeline:
    pipeline.watch("{guard}watched")
    pipeline._execution_strategy._transaction_connection.disconnect()
    try:
        pipeline.multi()
        pipeline.set("{guard}written", 1).execute()
    except redis.WatchError:
        sys.exit(0)
sys.exit("the MULTI was sent without its WATCH")
`

func TestRedisPySendsNoMultiAfterASilentReconnection(t *testing.T) {
	runBehindRefusingProxy(t, findPython(), "-B", "-c", redisPyReconnectProgram).expectValues(t, map[string]string{"{guard}written": "<nil>"})
}

func TestIORedisResendsOnlyTransfers(t *testing.T) {
	runBehindRefusingProxy(t, "node", "node/resends.js").
		expectValues(t, map[string]string{"{a}state": "paid", "{b}state": "paid", "lost": "x", "lost-pipelined": "x", "watched": "acknowledged", "guarded": "<nil>", "payee": "1"},
			"set {a}state pending", "set {b}state pending", "multi", "txn pay")
}

const glideWritesProgram = `
import { connect } from "./node/glide.js";
import { transfer } from "./node/retry.js";
const client = await connect(process.argv.slice(1));
await Promise.allSettled([client.send("SET", "{a}state", "pending"), client.send("SET", "{a}state", "paid")]);
await transfer(client, "pay", "payer", "payee", 1);
client.close();
`

func TestGlideResendsOnlyTransfers(t *testing.T) {
	runBehindRefusingProxy(t, "node", "--input-type=module", "--eval", glideWritesProgram).
		expectValues(t, map[string]string{"{a}state": "paid", "payee": "1"}, "set {a}state pending", "txn pay")
}
