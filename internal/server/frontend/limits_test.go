package frontend

import (
	"bytes"
	"crypto/tls"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestSizeLimitsAreNamedAndKeepTheConnection(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	client := f.connect()
	key, value := strings.Repeat("k", kv.MaxKeyBytes), strings.Repeat("v", kv.MaxValueBytes)
	steps := strings.Repeat(" DEL a", kv.MaxStepCount)
	client.send("SET "+key+" "+value, "TXN 1"+steps).expect("+OK", "+OK")
	for command, expected := range map[string]string{
		"GET k" + key:                            "-ERR key of 16385 bytes exceeds the key limit of 16 KiB",
		"TXN 1 DEL k" + key:                      "-ERR key of 16385 bytes",
		"SET a v" + value:                        "-ERR value of 4194305 bytes exceeds the value limit of 4 MiB",
		"MSET a v" + value:                       "-ERR value of 4194305 bytes",
		"TXN 1 SET a v" + value:                  "-ERR value of 4194305 bytes",
		"TXN 1 DEL a" + steps:                    "-ERR TXN exceeds the limit of 1000 operations",
		"MSET" + strings.Repeat(" a "+value, 10): "-ERR request too large: the limit is 16 MiB",
	} {
		client.send(command, "GET a").expect(expected, `""`)
	}
	set := "SET a " + value
	client.send("MULTI", set, set, set, set, "EXEC", "GET a").expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-ERR the commands of a MULTI exceed", "-EXECABORT", `""`)
}

func TestProtocolErrorAnswersEarlierRequestsAndCloses(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	client := f.connect().sendBytes([]byte("SET a 1\r\n*1\r\n$x\r\nSET a 2\r\n"))
	client.expect("+OK", "-ERR Protocol error")
	client.expectClosed()
	client = f.connect().sendBytes([]byte("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET a 3\r\n"))
	client.expect("-ERR Protocol error")
	client.expectClosed()
	f.connect().send("GET a").expect(`"1"`)
}

func TestConnectionLimit(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{MaxConnectionCount: 1})
	first := f.connect()
	first.send("PING").expect("+PONG")
	f.connect().send("PING").expect("-ERR max number of clients reached")
	_ = first.socket.Close()
	f.waitUntil("the connection is removed", func() bool { return f.server.CountConnections() == 0 })
	f.connect().send("PING").expect("+PONG")
}

func TestPipelineDepthLimit(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{MaxPipelineDepth: 10})
	f.store.hold()
	client := f.connect().send(slices.Repeat([]string{"SET a 1"}, 100)...)
	f.expectHeld(10)
	f.store.release()
	client.expect(slices.Repeat([]string{"+OK"}, 100)...)
}

func TestIdleConnectionIsClosed(t *testing.T) {
	newSingleNodeFixture(t, Limits{IdleTimeout: time.Millisecond}).connect().expectClosed()
}

func TestClientThatReadsNoRepliesIsBoundedAndClosed(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{WriteTimeout: 200 * time.Millisecond})
	f.store.update(func() { f.store.values["large"] = make([]byte, kv.MaxValueBytes) })
	f.connect().send(slices.Repeat([]string{"GET large"}, 1000)...)
	var readCount int
	f.waitUntil("the connection is closed", func() bool {
		f.store.update(func() { readCount = f.store.readCount })
		return readCount > 0 && f.server.CountConnections() == 0
	})
	if maxCount := 2 * maxQueuedBytes / kv.MaxValueBytes; readCount > maxCount {
		t.Fatalf("the server read %d values, expected at most %d", readCount, maxCount)
	}
}

func TestLargeValuesAfterSmallOnesStayWithinTheMemoryLimit(t *testing.T) {
	for name, prefix := range map[string][]string{"plain reads": nil, "reads through the log": {"SET large " + strings.Repeat("v", kv.MaxValueBytes)}} {
		t.Run(name, func(t *testing.T) {
			const largeCount = 300
			f := newSingleNodeFixture(t, Limits{})
			client := f.connect()
			// Small replies open the window of values in flight.
			client.send(slices.Repeat([]string{"GETSET small 1", "GET other"}, 1000)...).expect(make([]string, 2000)...)
			f.store.update(func() { f.store.values["large"], f.store.readCount = make([]byte, kv.MaxValueBytes), 0 })
			f.store.hold()
			client.send(append(prefix, slices.Repeat([]string{"GET large"}, largeCount)...)...)
			var valueCount int
			countValues := func() bool {
				f.store.update(func() { valueCount = f.store.readCount + len(f.store.held) - len(prefix) })
				return valueCount > 0
			}
			f.waitUntil("a value is in flight", countValues)
			time.Sleep(200 * time.Millisecond)
			if countValues(); int64(valueCount)*kv.MaxValueBytes > f.server.Limits.MemoryBytes {
				t.Fatalf("%d values of %d bytes are in flight, expected at most %d bytes", valueCount, kv.MaxValueBytes, f.server.Limits.MemoryBytes)
			}
			f.store.release()
			for range len(prefix) + largeCount {
				if _, err := client.replies.ReadReply(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestMemoryLimitClosesLargestConnections(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	small := f.connect()
	small.send("PING").expect("+PONG")
	const largeCount = 12
	partialRequest := resp.AppendCommand(nil, bytes.Repeat([]byte("x"), 15<<20))[:14<<20]
	var senders sync.WaitGroup
	for range largeCount {
		socket := f.connect().socket
		senders.Go(func() { _, _ = socket.Write(partialRequest) }) // The server may close the connection first.
	}
	senders.Wait()
	f.waitUntil("memory is below the limit", func() bool {
		return f.server.CountConnections() < largeCount && f.server.memoryBytes.Load() <= f.server.Limits.MemoryBytes
	})
	small.send("SET a 1").expect("+OK")
}

func TestManyLargeRequestsTakeTurnsWithoutEviction(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	request := resp.AppendCommand(nil, []byte("SET"), []byte("a"), make([]byte, kv.MaxValueBytes))
	clients := make([]*testClient, 48) // Together they exceed the limit.
	var senders sync.WaitGroup
	defer senders.Wait()
	for index := range clients {
		clients[index] = f.connect()
		senders.Go(func() { _, _ = clients[index].socket.Write(request) })
	}
	for _, client := range clients {
		client.expect("+OK")
	}
}

func TestIdleBuffersAreReleasedUnderMemoryPressure(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	f.server.memoryBytes.Add(minMemoryBytes / 2)
	defer f.server.memoryBytes.Add(-minMemoryBytes / 2)
	f.connect().send("SET a " + strings.Repeat("x", 100_000)).expect("+OK")
	f.waitUntil("the buffer is released", func() bool { return f.server.memoryBytes.Load() < minMemoryBytes/2+10_000 })
}

func TestRolesAreEnforcedOverTLS(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	options, err := auth.IssueCertificate(t.TempDir(), []string{"localhost"}, time.Hour)
	must(err)
	var accounts []auth.Account
	for name, role := range map[string]auth.Role{"default": auth.RoleWrite, "reader": auth.RoleRead, "backup": auth.RoleSnapshot} {
		account, err := auth.NewAccount(name, name+"-password", role)
		must(err)
		accounts = append(accounts, account)
	}
	options.UsersFile = filepath.Join(t.TempDir(), "users")
	must(auth.WriteAccounts(options.UsersFile, accounts))
	security, err := auth.Open(t.Context(), options)
	must(err)
	f := newFixture(t, newFakeCluster(1, 4), Limits{}, security)
	f.connect().send("PING").expectClosed()

	clientConfig, err := auth.NewClientConfig(options.CAFile)
	must(err)
	socket, err := tls.Dial("tcp", f.address, clientConfig)
	must(err)
	client := newTestClient(t, socket)
	client.send("GET a", "PING", "CLUSTER SLOTS", "HELLO 3", "AUTH wrong", "HELLO 3 AUTH reader wrong", "GET a", "AUTH "+strings.Repeat("x", 20_000)).
		expect("-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-NOAUTH", "-ERR request too large: the limit is 16 KiB")
	client.send("AUTH default-password", "SET b "+strings.Repeat("x", 20_000), "SET a 1", "GET a").expect("+OK", "+OK", "+OK", `"1"`)
	client.send("HELLO 3 AUTH reader reader-password", "GET a", "SET a 2", "TXN 1 SET a 2", "MULTI", "DEL a", "EXEC", "GET a").
		expect(`%["server"`, `"1"`, "-NOPERM", "-NOPERM", "+OK", "-NOPERM", "-EXECABORT", `"1"`)
	client.send("AUTH backup backup-password", "PING", "GET a", "SCAN 0", "DBSIZE", "WATCH a").expect("+OK", "+PONG", "-NOPERM", "-NOPERM", "-NOPERM", "-NOPERM")

	client.send("AUTH default-password", "MULTI", "SET a 2").expect("+OK", "+OK", "+QUEUED")
	must(auth.WriteAccounts(options.UsersFile, slices.DeleteFunc(accounts, func(account auth.Account) bool { return account.Name == "default" })))
	must(security.Users.Reload())
	client.send("EXEC", "GET a").expect("-EXECABORT", "-NOAUTH")
}
