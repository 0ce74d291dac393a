package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const testPassword = "s3cret-password"

type echoRequest struct {
	Text  string `json:"text"`
	Count int    `json:"count"`
	Flag  bool   `json:"flag"`
}

var (
	getEcho     = Route[echoRequest, echoRequest]{Method: http.MethodGet, Path: "/v1/echo", Role: auth.RoleAny}
	postOnce    = Route[echoRequest, string]{Method: http.MethodPost, Path: "/v1/once", Role: auth.RoleAdmin, RunsOnCoordinator: true}
	postRepeats = Route[echoRequest, string]{
		Method: http.MethodPost, Path: "/v1/repeats", Role: auth.RoleSnapshot, RunsOnCoordinator: true, IsIdempotent: true,
	}
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

type testNode struct {
	*Server
	address string
}

type testCluster struct {
	nodes       []testNode
	coordinator atomic.Uint32
	// started receives a value when node 1 starts a request with the text "hang".
	started chan struct{}
}

// startCluster starts three nodes, of which node 1 is the coordinator.
func startCluster(t *testing.T, security auth.Security) *testCluster {
	cluster := &testCluster{started: make(chan struct{}, 1)}
	cluster.coordinator.Store(1)
	peerListeners := []net.Listener{listenOnLoopback(t), listenOnLoopback(t), listenOnLoopback(t)}
	for index, peerListener := range peerListeners {
		id := base.NodeID(index + 1)
		peers := transport.New(peerListener, transport.Options{Resolve: func(node base.NodeID) string { return peerListeners[node-1].Addr().String() }})
		peers.SetIdentity("cluster", id)
		server := NewServer(Options{
			Security: security, Transport: peers, AllowedHosts: []string{"db1.test"},
			GetCoordinator: func() base.NodeID { return base.NodeID(cluster.coordinator.Load()) },
			CheckReady:     func() error { return errors.New("no topology") },
		})
		getEcho.Handle(server, func(_ context.Context, request echoRequest) (echoRequest, error) { return request, nil })
		handler := func(ctx context.Context, request echoRequest) (string, error) {
			if request.Text == "conflict" {
				return "", fmt.Errorf("wrapped: %w", Errorf(ErrConflict, "already running"))
			}
			if request.Text == "hang" && id == 1 {
				cluster.started <- struct{}{}
				<-ctx.Done()
			}
			return fmt.Sprintf("%s on node %d", GetUserName(ctx), id), nil
		}
		postOnce.Handle(server, handler)
		postRepeats.Handle(server, handler)
		listener := listenOnLoopback(t)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = errors.Join(server.Close(), peers.Close()) })
		cluster.nodes = append(cluster.nodes, testNode{server, listener.Addr().String()})
	}
	return cluster
}

func newTestClient(t *testing.T, options ClientOptions, addresses ...string) *Client {
	options.Addresses = addresses
	client, err := NewClient(options)
	requireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func (n testNode) serveTestRequest(method, target, body string, header map[string]string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	for name, value := range header {
		request.Header.Set(name, value)
	}
	recorder := httptest.NewRecorder()
	n.http.Handler.ServeHTTP(recorder, request)
	return recorder
}

func TestClientSkipsFrozenAndDeadAddresses(t *testing.T) {
	cluster := startCluster(t, auth.Security{})
	frozen := listenOnLoopback(t) // accepts connections in the kernel and never answers
	_ = cluster.nodes[2].Close()
	client := newTestClient(t, ClientOptions{}, frozen.Addr().String(), cluster.nodes[2].address, cluster.nodes[1].address)
	expected := echoRequest{Text: `12 &"ü`, Count: -3, Flag: true}
	if response, err := getEcho.Call(t.Context(), client, expected); response != expected {
		t.Fatalf("response = %+v, %v; expected %+v", response, err, expected)
	}
	if response, err := postOnce.Call(t.Context(), client, echoRequest{}); response != "anonymous on node 1" {
		t.Fatalf("forwarded response = %q, %v", response, err)
	}
	if _, err := postOnce.Call(t.Context(), client, echoRequest{Text: "conflict"}); !errors.Is(err, ErrConflict) || err.Error() != "wrapped: already running" {
		t.Fatalf("forwarded error = %v, expected ErrConflict with the handler's text", err)
	}
}

func TestOnlyIdempotentRequestsAreResent(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"coordinator replaced": func(cluster *testCluster) { cluster.coordinator.Store(3) },
		"contacted node stops": func(cluster *testCluster) { _ = cluster.nodes[1].Close(); cluster.coordinator.Store(3) },
	} {
		for _, route := range []Route[echoRequest, string]{postOnce, postRepeats} {
			cluster := startCluster(t, auth.Security{})
			client := newTestClient(t, ClientOptions{}, cluster.nodes[1].address)
			_, err := getEcho.Call(t.Context(), client, echoRequest{})
			requireNoError(t, err)
			if name == "contacted node stops" {
				client = newTestClient(t, ClientOptions{}, cluster.nodes[1].address, cluster.nodes[2].address)
			}
			go func() { <-cluster.started; interrupt(cluster) }()
			response, err := route.Call(t.Context(), client, echoRequest{Text: "hang"})
			if route.IsIdempotent && response != "anonymous on node 3" || !route.IsIdempotent && !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("%s: %s = %q, %v", name, route.Path, response, err)
			}
		}
	}
}

func TestClientNamesTheCauseWhenThereIsNoCoordinator(t *testing.T) {
	cluster := startCluster(t, auth.Security{})
	cluster.coordinator.Store(0)
	client := newTestClient(t, ClientOptions{RetryTimeout: 300 * time.Millisecond}, cluster.nodes[0].address)
	if _, err := postOnce.Call(t.Context(), client, echoRequest{}); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "stillpoint init") || !strings.HasSuffix(err.Error(), "; no topology") {
		t.Fatalf("error = %v, expected ErrUnavailable that mentions init and the readiness", err)
	}
}

func TestRequestsAreValidated(t *testing.T) {
	node := startCluster(t, auth.Security{}).nodes[0]
	sameOrigin := map[string]string{"Origin": "http://127.0.0.1", "Sec-Fetch-Site": "same-origin"}
	for _, test := range []struct {
		method, target, body string
		header               map[string]string
		expectedStatus       int
	}{
		{"POST", "http://127.0.0.1/v1/once", ``, nil, 200},
		{"POST", "http://localhost:7002/v1/once", `{"text":"a"}`, nil, 200},
		{"POST", "http://127.0.0.1/v1/once", `{}`, sameOrigin, 200},
		{"GET", "http://DB1.test:7002/metrics", ``, nil, 200},
		{"GET", "http://[::1]:7002/healthz", ``, nil, 200},
		{"GET", "http://127.0.0.1/readyz", ``, nil, 503},
		{"POST", "http://127.0.0.1/v1/once", `{"txet":"a"}`, nil, 400},
		{"POST", "http://127.0.0.1/v1/once", `{"text":`, nil, 400},
		{"POST", "http://127.0.0.1/v1/once", `{}{}`, nil, 400},
		{"POST", "http://127.0.0.1/v1/once", strings.Repeat(" ", maxRequestBytes+1), nil, 413},
		{"GET", "http://127.0.0.1/v1/echo?count=many", ``, nil, 400},
		{"GET", "http://127.0.0.1/v1/echo?cuont=1", ``, nil, 400},
		{"GET", "http://127.0.0.1/v1/once", ``, nil, 405},
		// A page on another site, in a current browser and in one without Sec-Fetch-Site.
		{"POST", "http://127.0.0.1/v1/once", `{}`, map[string]string{"Sec-Fetch-Site": "cross-site"}, 403},
		{"POST", "http://127.0.0.1/v1/once", `{}`, map[string]string{"Origin": "http://127.0.0.1:8080"}, 403},
		{"POST", "http://127.0.0.1/v1/once", `{}`, map[string]string{"Origin": "null"}, 403},
		{"GET", "http://127.0.0.1/debug/pprof/heap", ``, map[string]string{"Sec-Fetch-Site": "same-site"}, 403},
		// A page whose DNS name now resolves to loopback.
		{"POST", "http://page.test/v1/once", `{}`, map[string]string{"Origin": "http://page.test", "Sec-Fetch-Site": "same-origin"}, 403},
		{"GET", "http://page.test/v1/echo", ``, nil, 403},
	} {
		if response := node.serveTestRequest(test.method, test.target, test.body, test.header); response.Code != test.expectedStatus {
			t.Errorf("%s %s with %v: status = %d (%.100s), expected %d", test.method, test.target, test.header, response.Code, response.Body, test.expectedStatus)
		}
	}
}

func TestRolesAreEnforcedAndAudited(t *testing.T) {
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireNoError(t, err)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(logFile, nil)))

	options, err := auth.IssueCertificate(directory, []string{"localhost"}, time.Hour)
	requireNoError(t, err)
	options.UsersFile = filepath.Join(directory, "users")
	account, err := auth.NewAccount("admin", testPassword, auth.RoleAdmin)
	requireNoError(t, err)
	requireNoError(t, auth.WriteAccounts(options.UsersFile, []auth.Account{
		account,
		{Name: "writer", Roles: auth.RoleWrite, PasswordHash: account.PasswordHash},
		{Name: "backup", Roles: auth.RoleSnapshot, PasswordHash: account.PasswordHash},
	}))
	security, err := auth.Open(t.Context(), options)
	requireNoError(t, err)
	node := startCluster(t, security).nodes[1]
	config, err := auth.NewClientConfig(options.CAFile)
	requireNoError(t, err)

	for _, test := range []struct {
		user, password string
		route          Route[echoRequest, string]
		expected       error
	}{
		{"", "", postRepeats, ErrUnauthenticated},
		{"admin", "wrong", postRepeats, ErrUnauthenticated},
		{testPassword, "admin", postRepeats, ErrUnauthenticated},
		{"writer", testPassword, postRepeats, ErrForbidden},
		{"backup", testPassword, postRepeats, nil},
		{"backup", testPassword, postOnce, ErrForbidden},
		{"admin", testPassword, postOnce, nil},
	} {
		client := newTestClient(t, ClientOptions{TLS: config, User: test.user, Password: test.password}, node.address)
		response, err := test.route.Call(t.Context(), client, echoRequest{Text: "s3://key:" + testPassword + "@bucket"})
		if !errors.Is(err, test.expected) || (err == nil && response != test.user+" on node 1") {
			t.Errorf("%s as %q = %q, %v; expected error %v", test.route.Path, test.user, response, err, test.expected)
		}
	}
	for path, expectedStatuses := range map[string][3]int{
		"/healthz": {200, 200, 200}, "/metrics": {401, 200, 200}, "/debug/pprof/heap": {401, 403, 200},
	} {
		for index, user := range []string{"", "writer", "admin"} {
			request := httptest.NewRequest(http.MethodGet, "https://any.test"+path, nil)
			if user != "" {
				request.SetBasicAuth(user, testPassword)
			}
			recorder := httptest.NewRecorder()
			node.http.Handler.ServeHTTP(recorder, request)
			if recorder.Code != expectedStatuses[index] {
				t.Errorf("%s as %q: status = %d, expected %d", path, user, recorder.Code, expectedStatuses[index])
			}
		}
	}
	plaintextClient := newTestClient(t, ClientOptions{RetryTimeout: time.Millisecond}, node.address)
	if _, err := getEcho.Call(t.Context(), plaintextClient, echoRequest{}); err == nil || !strings.Contains(err.Error(), "--tls-ca") {
		t.Errorf("call without TLS = %v, expected an error that mentions --tls-ca", err)
	}

	log, err := os.ReadFile(logFile.Name())
	requireNoError(t, errors.Join(err, logFile.Close()))
	for _, expected := range []string{`user=admin route="POST /v1/once"`, "event=succeeded", `event=refused user=backup route="POST /v1/once"`} {
		if !strings.Contains(string(log), expected) {
			t.Errorf("the log lacks %q:\n%s", expected, log)
		}
	}
	if strings.Contains(string(log), testPassword) {
		t.Errorf("the log contains the password:\n%s", log)
	}
}

func TestClientWaitsForAServerThatIsSilentAtFirstContact(t *testing.T) {
	t.Parallel()
	server, listener := startCluster(t, auth.Security{}).nodes[0], listenOnLoopback(t)
	// Until then, the kernel accepts connections and nothing answers them.
	timer := time.AfterFunc(wrongAddressTimeout+2*probeTimeout, func() { _ = server.Serve(listener) })
	defer timer.Stop()
	_, err := getEcho.Call(t.Context(), newTestClient(t, ClientOptions{RetryTimeout: time.Minute}, listener.Addr().String()), echoRequest{})
	requireNoError(t, err)
}
