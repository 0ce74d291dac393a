package frontend

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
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
	runSimulated(t, Limits{MaxConnectionCount: 1}, func(t *testing.T, f *fixture) {
		first := f.connect()
		first.send("PING").expect("+PONG")
		f.connect().expect("-ERR max number of clients reached")
		_ = first.socket.Close()
		synctest.Wait()
		f.connect().send("PING").expect("+PONG")
	})
}

// valkey-go can panic at a reply that precedes its first request.
func TestRefusalOfAConnectionFollowsItsFirstRequest(t *testing.T) {
	runSimulated(t, Limits{MaxConnectionCount: 1}, func(t *testing.T, f *fixture) {
		f.connect().send("PING").expect("+PONG")
		refused := f.connect()
		_ = refused.socket.SetReadDeadline(time.Now().Add(lingerTimeout / 2))
		if byteCount, _ := refused.socket.Read(make([]byte, 1)); byteCount > 0 {
			t.Fatal("the server has replied before the first request")
		}
		_ = refused.socket.SetReadDeadline(time.Now().Add(time.Millisecond))
		refused.send("PING").expect("-ERR max number of clients reached")
	})
}

func TestPipelineDepthLimit(t *testing.T) {
	runSimulated(t, Limits{MaxPipelineDepth: 10}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send(slices.Repeat([]string{"SET a 1"}, 100)...)
		f.expectHeld(10)
		f.store.release()
		client.expect(slices.Repeat([]string{"+OK"}, 100)...)
	})
}

func TestIdleConnectionIsClosed(t *testing.T) {
	newSingleNodeFixture(t, Limits{IdleTimeout: time.Millisecond}).connect().expectClosed()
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
	clientConfig.ServerName = "localhost"
	for range 2 * runtime.GOMAXPROCS(0) { // Clients that stop in the middle of a record delay no other handshake.
		f.connect().sendBytes([]byte{22, 3, 1})
	}
	client := newTestClient(t, tls.Client(f.connect().socket, clientConfig))
	client.send("GET a", "PING", "CLUSTER SLOTS", "HELLO 3", "AUTH wrong", "HELLO 3 AUTH reader wrong", "GET a", "AUTH "+strings.Repeat("x", 20_000)).
		expect("-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-NOAUTH", "-ERR request too large: the limit is 16 KiB")
	client.send("AUTH default-password", "SET b "+strings.Repeat("x", 20_000), "SET a 1", "GET a").expect("+OK", "+OK", "+OK", `"1"`)
	client.send("HELLO 3 AUTH reader reader-password", "GET a", "SET a 2", "TXN 1 SET a 2", "MULTI", "DEL a", "EXEC", "GET a").
		expect(`%["server"`, `"1"`, "-NOPERM", "-NOPERM", "+OK", "-NOPERM", "-EXECABORT", `"1"`)
	client.send("TXN 1 GET a SET a 2", "CLIENT LIST", "CLIENT KILL ID 1", "SLOWLOG GET", "GET a").expect("-ERR", "-NOPERM", "-NOPERM", "-NOPERM", `"1"`)
	client.send("AUTH backup backup-password", "PING", "GET a", "SCAN 0", "DBSIZE", "WATCH a").expect("+OK", "+PONG", "-NOPERM", "-NOPERM", "-NOPERM", "-NOPERM")

	client.send("AUTH default-password", "MULTI", "SET a 2").expect("+OK", "+OK", "+QUEUED")
	must(auth.WriteAccounts(options.UsersFile, slices.DeleteFunc(accounts, func(account auth.Account) bool { return account.Name == "default" })))
	must(security.Users.Reload())
	client.send("EXEC", "GET a").expect("-EXECABORT", "-NOAUTH")
}

func TestConcurrentHandshakesUseAQuarterOfTheProcessors(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	maxCount := int32(max(runtime.GOMAXPROCS(0)/4, 1))
	var activeCount, totalCount atomic.Int32
	f.server.tlsConfig = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		totalCount.Add(1)
		defer activeCount.Add(-1)
		if count := activeCount.Add(1); count > maxCount {
			t.Errorf("%d handshakes are computing, expected at most %d", count, maxCount)
		}
		time.Sleep(time.Millisecond)
		return nil, errors.New("no certificate")
	}}
	var clients sync.WaitGroup
	for range 20 * maxCount {
		client := tls.Client(f.connect().socket, &tls.Config{ServerName: "localhost"})
		clients.Go(func() { _ = client.Handshake() })
	}
	clients.Wait()
	if totalCount.Load() != 20*maxCount {
		t.Errorf("%d handshakes started, expected %d", totalCount.Load(), 20*maxCount)
	}
}
