package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// injectedReplies replace the reply to the first request with each prefix, which is not forwarded. An
// empty one closes the connection. ADDRESS stands for that of the proxy.
var injectedReplies = map[string]string{
	"set {a}state pending": "TRYAGAIN Not applied",
	"txn pay":              "ERR max number of clients reached",
	"multi":                "",
	"set {b}state pending": "TRYAGAIN Not applied",
	"set {a}fenced":        "LOADING Not applied",
	"set {a}revoked":       "NOAUTH Authentication required.",
	"set starting":         "LOADING This node is starting",
	"get {a}state":         "TRYAGAIN Not applied",
	"get refused":          "TRYAGAIN Not applied",
	"get moved":            "MOVED 0 ADDRESS",
	"append lost-moved":    "MOVED 0 ADDRESS",
	"exists moved":         "MOVED 0 ADDRESS",
}

// lostReplyPrefix starts the requests that are forwarded, and whose first reply is replaced by the end of the connection.
const lostReplyPrefix = "append lost"

// refusingProxy appears to clients as the only node of its cluster.
type refusingProxy struct {
	cluster      *clustertest.Cluster
	address      string
	usedPrefixes sync.Map
}

func startRefusingProxy(t *testing.T) *refusingProxy {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster.Must(cluster.NewClient().Set(t.Context(), "payer", 1, 0).Err())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	cluster.Must(err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy, nodeAddress := &refusingProxy{cluster: cluster, address: listener.Addr().String()}, cluster.ListClientAddresses()[0]
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.forwardRequests(client, nodeAddress)
		}
	}()
	return proxy
}

func (p *refusingProxy) findInjectedReply(request string) (reply string, isFound bool) {
	if request == "watch redirected" {
		return "MOVED 0 " + p.address, true
	}
	for prefix, reply := range injectedReplies {
		if strings.HasPrefix(request, prefix) {
			_, isUsed := p.usedPrefixes.LoadOrStore(prefix, true)
			return strings.ReplaceAll(reply, "ADDRESS", p.address), !isUsed
		}
	}
	return "", false
}

func (p *refusingProxy) forwardRequests(client net.Conn, nodeAddress string) {
	defer func() { _ = client.Close() }()
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	defer func() { _ = node.Close() }()
	_, nodePort, _ := net.SplitHostPort(nodeAddress)
	_, proxyPort, _ := net.SplitHostPort(p.address)
	var encoded bytes.Buffer
	requests, replies := resp.NewCommandReader(), resp.NewReplyReader(io.TeeReader(node, &encoded))
	for err == nil {
		var arguments [][]byte
		if arguments, _ = requests.Next(); arguments == nil {
			err = requests.Fill(client)
			continue
		}
		request := string(bytes.ToLower(bytes.Join(arguments, []byte(" "))))
		if request == "set unanswered 1" {
			_, _ = io.Copy(io.Discard, client) // As from a frozen node, no reply follows.
			return
		}
		if reply, isInjected := p.findInjectedReply(request); isInjected && reply == "" {
			return
		} else if isInjected {
			_, err = client.Write(resp.AppendError(nil, reply))
			continue
		}
		encoded.Reset()
		_, _ = node.Write(resp.AppendCommand(nil, arguments...)) // The read fails too.
		if _, err = replies.ReadReply(); err == nil {
			if strings.HasPrefix(request, lostReplyPrefix) {
				if _, isUsed := p.usedPrefixes.LoadOrStore(request, true); !isUsed {
					return
				}
			}
			_, err = client.Write(bytes.ReplaceAll(encoded.Bytes(), []byte(":"+nodePort+"\r"), []byte(":"+proxyPort+"\r")))
		}
	}
}

// expectValues checks that the client met the failures of prefixes, and left the expected values.
func (p *refusingProxy) expectValues(t *testing.T, expected map[string]string, prefixes ...string) {
	for _, prefix := range prefixes {
		if _, isUsed := p.usedPrefixes.Load(prefix); !isUsed {
			t.Errorf("the client sent no request %q", prefix)
		}
	}
	for key, value := range expected {
		values, err := p.cluster.NewClient().MGet(t.Context(), key).Result()
		if actual := fmt.Sprint(values...); err != nil || actual != value {
			t.Errorf("%s = %s, %v, expected %s", key, actual, err, value)
		}
	}
}

func TestGoRedisResendsOnlyTransfers(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, ctx := connectGoRedis([]string{proxy.address}), clustertest.NewContext(t)
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	pipeline.Set(ctx, "{a}state", "pending", 0)
	increment := pipeline.Incr(ctx, "{a}count")
	if _, err := pipeline.Exec(ctx); err == nil || increment.Val() != 1 {
		t.Errorf("error of the pipeline = %v, and its increment = %v, expected TRYAGAIN and 1", err, increment)
	}
	if err := client.Watch(ctx, func(*redis.Tx) error { return nil }, "redirected"); err == nil {
		t.Error("Watch returned nil although every WATCH was redirected")
	}
	proxy.cluster.Must(transferWithGoRedis(ctx, client, "pay", "payer", "payee", 1))
	proxy.expectValues(t, map[string]string{"{a}count": "1", "payee": "1"}, "set {a}state pending", "txn pay")
}

func TestGoRedisDoesNotResendAWriteWhoseReplyWasLost(t *testing.T) {
	proxy := startRefusingProxy(t)
	client := connectGoRedis([]string{proxy.address})
	defer func() { _ = client.Close() }()
	if err := client.Append(clustertest.NewContext(t), "lost", "x").Err(); err == nil || isFinal(err) {
		t.Errorf("error of APPEND = %v, expected UNKNOWN", err)
	}
	proxy.expectValues(t, map[string]string{"lost": "x"})
}

func TestGoRedisNodeDoesNotResendWithMaxRetries(t *testing.T) {
	client := connectGoRedis(nil)
	node := client.Options().NewClient(&redis.Options{Addr: "db1:7000", MaxRetries: 3}) // No connection is opened.
	defer func() { _, _ = node.Close(), client.Close() }()
	if retryCount := node.Options().MaxRetries; retryCount != 0 {
		t.Errorf("MaxRetries = %d, expected 0", retryCount)
	}
}

func TestGoRedisDoesNotReportARedirectThatItHasFollowed(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, ctx := connectGoRedis([]string{proxy.address}), clustertest.NewContext(t)
	defer func() { _ = client.Close() }()
	// Both are redirected. The connection of the second attempt ends before its first reply.
	pipeline := client.Pipeline()
	pipeline.Append(ctx, "lost-moved", "x")
	pipeline.Get(ctx, "moved")
	commands, _ := pipeline.Exec(ctx)
	for _, command := range commands {
		if err := command.Err(); err == nil || redis.HasErrorPrefix(err, "") {
			t.Errorf("error of %s = %v, expected that of the connection", command.Name(), err)
		}
	}
	proxy.expectValues(t, map[string]string{"lost-moved": "x"}, "append lost-moved", "get moved")
}

func TestGoRedisRunsAWatchedTransaction(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, ctx := connectGoRedis([]string{proxy.address}), clustertest.NewContext(t)
	defer func() { _ = client.Close() }()
	setWatchedKey := func(key string) error {
		return client.Watch(ctx, func(transaction *redis.Tx) error {
			_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, key, 1, 0).Err() })
			return err
		}, key)
	}
	if setWatchedKey("watched") == nil {
		t.Error("Watch returned nil although its connection ended before MULTI")
	}
	proxy.cluster.Must(setWatchedKey("other"))
	proxy.expectValues(t, map[string]string{"watched": "<nil>", "other": "1"}, "multi")
}

// With default settings, Watch returns nil if its last attempt is redirected.
func TestGoRedisReportsAWatchThatStaysRedirected(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, callCount := connectGoRedis([]string{proxy.address}), 0
	defer func() { _ = client.Close() }()
	err := client.Watch(clustertest.NewContext(t), func(*redis.Tx) error { callCount++; return nil }, "redirected")
	if !errors.Is(err, redis.TxFailedErr) || callCount != 0 {
		t.Errorf("Watch = %v after %d calls of its function, expected TxFailedErr after 0", err, callCount)
	}
}

func TestValkeyGoDoesNotRepeatAReadBehindALaterWrite(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, err := connectValkeyGo([]string{proxy.address})
	proxy.cluster.Must(err)
	defer client.Close()
	results := client.DoMulti(clustertest.NewContext(t), client.B().Get().Key("{a}state").Build(), client.B().Set().Key("{a}state").Value("paid").Build())
	if value, err := results[0].ToString(); err == nil {
		t.Errorf("GET = %q, expected TRYAGAIN", value)
	}
	proxy.expectValues(t, map[string]string{"{a}state": "paid"}, "get {a}state")
}

func TestValkeyGoResendsATransferAtTheClientLimit(t *testing.T) {
	proxy := startRefusingProxy(t)
	client, err := connectValkeyGo([]string{proxy.address})
	proxy.cluster.Must(err)
	defer client.Close()
	proxy.cluster.Must(transferWithValkeyGo(clustertest.NewContext(t), client, "pay", "payer", "payee", 1))
	proxy.expectValues(t, map[string]string{"payee": "1"}, "txn pay")
}
