package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

var postClusterID = Route[Empty, string]{Method: http.MethodPost, Path: "/v1/cluster", Role: auth.RoleAny}

func startClusterMember(t *testing.T, getClusterID func() string, knownAddresses ...string) (address string) {
	listener := listenOnLoopback(t)
	return serveClusterMember(t, listener, getClusterID, append(knownAddresses, listener.Addr().String()))
}

func serveClusterMember(t *testing.T, listener net.Listener, getClusterID func() string, knownAddresses []string, formerAddresses ...string) (address string) {
	server := NewServer(Options{GetClusterID: getClusterID, ListAdminAddresses: func() NodeAddresses { return NodeAddresses{knownAddresses, formerAddresses} }})
	postClusterID.Handle(server, func(context.Context, Empty) (string, error) { return getClusterID(), nil })
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

func TestClientCallsOnlyTheIntendedCluster(t *testing.T) {
	production, drill := startClusterMember(t, func() string { return "production" }), startClusterMember(t, func() string { return "drill" })
	for _, test := range []struct {
		clusterID string
		addresses []string
		expected  string
	}{
		{"", []string{production, drill}, ""},
		{"drill", []string{production}, ""},
		{"Drill", []string{production, drill}, "drill"},
		{"", []string{drill, drill}, "drill"},
	} {
		response, err := postClusterID.Call(t.Context(), newTestClient(t, ClientOptions{ClusterID: test.clusterID}, test.addresses...), Empty{})
		if response != test.expected || errors.Is(err, ErrWrongCluster) != (test.expected == "") {
			t.Errorf("%+v: response = %q, %v", test, response, err)
		}
	}
}

func TestClientDoesNotFollowAnAddressIntoAnotherCluster(t *testing.T) {
	var clusterID atomic.Pointer[string]
	clusterID.Store(new("drill"))
	client := newTestClient(t, ClientOptions{}, startClusterMember(t, func() string { return *clusterID.Load() }))
	_, err := postClusterID.Call(t.Context(), client, Empty{})
	requireNoError(t, err)
	clusterID.Store(new("production"))
	if response, err := postClusterID.Call(t.Context(), client, Empty{}); !errors.Is(err, ErrWrongCluster) {
		t.Errorf("response = %q, %v; expected ErrWrongCluster", response, err)
	}
}

func TestAddressOutsideTheClusterIsDetected(t *testing.T) {
	production, fresh := startClusterMember(t, func() string { return "production" }), startClusterMember(t, func() string { return "" })
	requireNoError(t, newTestClient(t, ClientOptions{ClusterID: "production"}, production).CheckAddressesHaveJoined(t.Context()))
	if newTestClient(t, ClientOptions{ClusterID: "production"}, production, fresh).CheckAddressesHaveJoined(t.Context()) == nil {
		t.Error("a server without a cluster counts as joined")
	}
}

func listenWithoutAnswering(t *testing.T) (address string) {
	listener := listenOnLoopback(t)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestSilentAddressMustBeKnownToTheClusterThatAnswers(t *testing.T) {
	t.Parallel()
	frozen, empty := listenWithoutAnswering(t), startClusterMember(t, func() string { return "" })
	for name, test := range map[string]struct {
		silent, known, clusterID string
		isRefused                bool
	}{
		"frozen node of another cluster": {silent: frozen, known: empty, isRefused: true},
		"server without a cluster":       {silent: empty, known: frozen, isRefused: true},
		"frozen member":                  {silent: frozen, known: frozen},
		"member with an empty disk":      {silent: empty, known: empty},
		"member under another name":      {silent: strings.Replace(frozen, "127.0.0.1", "localhost", 1), known: frozen},
		"selected cluster":               {silent: frozen, known: empty, clusterID: "drill"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := newTestClient(t, ClientOptions{ClusterID: test.clusterID}, startClusterMember(t, func() string { return "drill" }, test.known), test.silent)
			_, err := ListRoutes.Call(t.Context(), client, Empty{})
			requireNoError(t, err)
			response, err := postClusterID.Call(t.Context(), client, Empty{})
			if errors.Is(err, ErrWrongCluster) != test.isRefused || (response == "") != test.isRefused {
				t.Errorf("response = %q, %v; expected a refusal: %t", response, err, test.isRefused)
			}
		})
	}
}

func TestSilentAddressIsAcceptedIfTheClusterIsReachedThroughTunnels(t *testing.T) {
	t.Parallel()
	tunnel := serveClusterMember(t, listenOnLoopback(t), func() string { return "production" }, []string{"127.0.0.1:1", "127.0.0.1:2"})
	response, err := postClusterID.Call(t.Context(), newTestClient(t, ClientOptions{}, tunnel, listenWithoutAnswering(t)), Empty{})
	if response != "production" || err != nil {
		t.Errorf("response = %q, %v; expected production", response, err)
	}
}

// delayedListener accepts each connection late, like a tunnel over a long link.
type delayedListener struct{ net.Listener }

func (l delayedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	time.Sleep(3 * identificationDelay)
	return connection, err
}

func TestSlowTunnelToAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	advertised := []string{"127.0.0.1:1", "127.0.0.1:2"}
	stale := serveClusterMember(t, listenOnLoopback(t), func() string { return "production" }, advertised)
	intended := serveClusterMember(t, delayedListener{listenOnLoopback(t)}, func() string { return "drill" }, advertised)
	if response, err := postClusterID.Call(t.Context(), newTestClient(t, ClientOptions{}, intended, stale), Empty{}); !errors.Is(err, ErrWrongCluster) {
		t.Errorf("response = %q, %v; expected ErrWrongCluster", response, err)
	}
}

func TestSlowClusterAtTheAddressOfAFormerNodeIsRefused(t *testing.T) {
	t.Parallel()
	intended, listener := serveClusterMember(t, delayedListener{listenOnLoopback(t)}, func() string { return "drill" }, nil), listenOnLoopback(t)
	stale := serveClusterMember(t, listener, func() string { return "production" }, []string{listener.Addr().String()}, intended)
	if response, err := postClusterID.Call(t.Context(), newTestClient(t, ClientOptions{}, intended, stale), Empty{}); !errors.Is(err, ErrWrongCluster) {
		t.Errorf("response = %q, %v; expected ErrWrongCluster", response, err)
	}
}

// An address that has passed from the drill to production looks like the drill's frozen node, which must not block its commands.
func TestKnownIssueCommandUsesTheOnlyClusterThatAnswers(t *testing.T) {
	frozenProduction := listenWithoutAnswering(t)
	client := newTestClient(t, ClientOptions{}, frozenProduction, startClusterMember(t, func() string { return "drill" }, frozenProduction))
	var violation error
	if response, err := postClusterID.Call(t.Context(), client, Empty{}); err == nil {
		violation = fmt.Errorf("the command has run in cluster %s", response)
	}
	testkit.ExpectFailure(t, violation, "^the command has run in cluster drill$")
}
