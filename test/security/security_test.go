// Package security_test checks a cluster of real processes that has TLS, users and encryption on.
package security_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type securedCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startSecuredCluster(t *testing.T) securedCluster {
	t.Parallel()
	return securedCluster{clustertest.Start(t, devcluster.Options{IsSecured: true}), t}
}

func (c securedCluster) getSecretPath(name string) string {
	return filepath.Join(c.Directory, "secrets", name)
}

// addUsers adds one user for each role, named after it, and waits until the first node has them.
func (c securedCluster) addUsers(roles ...string) {
	for _, role := range roles {
		c.MustRun("user", "add", role, "--roles", role, "--users-file", c.getSecretPath("users"), "--new-password-file", c.getSecretPath("password"))
	}
	c.waitForHTTPStatus("GET /metrics", roles[len(roles)-1], http.StatusOK)
}

// sendRequest returns the status from the first node. The body of a POST is malformed, so an
// authorized one changes nothing.
func (c securedCluster) sendRequest(pattern, user string) int {
	method, path, _ := strings.Cut(pattern, " ")
	path = strings.NewReplacer("{$}", "", "{name}", "missing", "/profile", "/profile?seconds=1").Replace(path)
	request, err := http.NewRequestWithContext(c.t.Context(), method, "https://"+c.Nodes()[0].AdminAddress+path, strings.NewReader("{"))
	c.Must(err)
	if user != "" {
		request.SetBasicAuth(user, c.Credentials.Password)
	}
	response, err := (&http.Transport{TLSClientConfig: c.Credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	c.Must(err)
	defer response.Body.Close()
	return response.StatusCode
}

func (c securedCluster) waitForHTTPStatus(pattern, user string, expected int) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		if status := c.sendRequest(pattern, user); status != expected {
			return fmt.Errorf("%s as %q has status %d, expected %d", pattern, user, status, expected)
		}
		return nil
	})
}

func expectFailure(t *testing.T, err error, expectedFragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedFragment) {
		t.Fatalf("error = %v, expected one with %q", err, expectedFragment)
	}
}

func TestEveryAdminRouteIsDocumentedAndEnforcesItsRole(t *testing.T) {
	cluster := startSecuredCluster(t)
	client, err := cluster.NewAdminClient()
	cluster.Must(err)
	roles, err := admin.ListRoutes.Call(t.Context(), client, admin.Empty{})
	cluster.Must(err)

	page, err := os.ReadFile(filepath.Join(clustertest.FindModuleRoot(t), "docs", "admin-api.md"))
	cluster.Must(err)
	documentedRoles := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `((?:GET|POST) [^`]+)` \\| (any|read|snapshot|admin) \\|").FindAllStringSubmatch(string(page), -1) {
		documentedRoles[row[1]] = row[2]
	}
	for _, pattern := range slices.Concat(slices.Collect(maps.Keys(roles)), slices.Collect(maps.Keys(documentedRoles))) {
		if roles[pattern] != documentedRoles[pattern] {
			t.Errorf("%s has role %q on the server and %q in docs/admin-api.md", pattern, roles[pattern], documentedRoles[pattern])
		}
	}

	cluster.addUsers("read", "write", "snapshot", "admin")
	for pattern, role := range roles {
		if strings.HasPrefix(pattern, "POST") && role == "any" {
			t.Errorf("%s changes the cluster, but admits every user", pattern)
		}
		if status := cluster.sendRequest(pattern, ""); status != http.StatusUnauthorized {
			t.Errorf("%s without credentials has status %d, expected 401", pattern, status)
		}
		for _, user := range []string{"read", "write", "snapshot", "admin"} {
			isAllowed := role == "any" || user == role || user == "admin" || role == "read" && user == "write"
			if status := cluster.sendRequest(pattern, user); status == http.StatusUnauthorized || (status != http.StatusForbidden) != isAllowed {
				t.Errorf("%s needs role %s, and has status %d for a user with role %s", pattern, role, status, user)
			}
		}
	}
	cluster.waitForHTTPStatus("GET /healthz", "", http.StatusOK)
	cluster.waitForHTTPStatus("GET /readyz", "", http.StatusOK)
}

func TestRemovedUserLosesAnOpenConnection(t *testing.T) {
	cluster := startSecuredCluster(t)
	cluster.addUsers("read")
	options := redis.Options{Addr: cluster.Nodes()[0].ClientAddress, MaxRetries: -1}
	plaintextClient := redis.NewClient(&options)
	defer plaintextClient.Close()
	if plaintextClient.DBSize(t.Context()).Err() == nil {
		t.Fatal("the client port answered without TLS")
	}
	options.TLSConfig = cluster.Credentials.TLS
	client := redis.NewClient(&options)
	defer client.Close()
	connection := client.Conn()
	defer connection.Close()
	expectFailure(t, connection.DBSize(t.Context()).Err(), "NOAUTH")
	expectFailure(t, connection.AuthACL(t.Context(), "read", "wrong").Err(), "WRONGPASS")
	cluster.Must(connection.AuthACL(t.Context(), "read", cluster.Credentials.Password).Err())
	cluster.Must(connection.DBSize(t.Context()).Err())
	expectFailure(t, connection.Set(t.Context(), "key", "value", 0).Err(), "NOPERM")

	cluster.MustRun("user", "remove", "read", "--users-file", cluster.getSecretPath("users"))
	cluster.waitForHTTPStatus("GET /metrics", "read", http.StatusUnauthorized)
	expectFailure(t, connection.DBSize(t.Context()).Err(), "NOAUTH")
}

func TestAllPortsServeARenewedCertificateWithoutARestart(t *testing.T) {
	cluster := startSecuredCluster(t)
	cluster.MustRun("certs", "--dir", cluster.getSecretPath(""), "localhost,renewed.test")
	config := cluster.Credentials.TLS.Clone()
	config.ServerName = "renewed.test"
	for _, node := range cluster.Nodes() {
		for _, address := range []string{node.ClientAddress, node.PeerAddress, node.AdminAddress} {
			clustertest.WaitUntil(t, func() error {
				connection, err := tls.Dial("tcp", address, config)
				if err == nil {
					_ = connection.Close()
				}
				return err
			})
		}
	}
	cluster.Must(cluster.Nodes()[0].Restart())
	cluster.MustBecomeHealthy()
	cluster.MustCreateSnapshot()
}

func TestServerWithAnotherCAOrWithoutTLSCannotJoin(t *testing.T) {
	cluster := startSecuredCluster(t)
	otherCertificates := t.TempDir()
	cluster.MustRun("certs", "--dir", otherCertificates, "localhost")
	for expectedFragment, arguments := range map[string][]string{
		"TLS on or off": nil,
		"unknown authority": {
			"--tls-ca", filepath.Join(otherCertificates, "ca.crt"),
			"--tls-cert", filepath.Join(otherCertificates, "localhost.crt"), "--tls-key", filepath.Join(otherCertificates, "localhost.key"),
		},
	} {
		outsider := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1, SkipInit: true, ServerArguments: func(int) []string {
			return append(arguments, "--join", cluster.Nodes()[0].PeerAddress)
		}}).Nodes()[0]
		clustertest.WaitUntil(t, func() error {
			if log := outsider.ReadLogTail(100); !strings.Contains(log, expectedFragment) {
				return fmt.Errorf("the refused server's log lacks %q:\n%s", expectedFragment, log)
			}
			return nil
		})
	}
	if nodes := cluster.MustGetStatus().Nodes; len(nodes) != 3 {
		t.Fatalf("the cluster has %d nodes, expected 3", len(nodes))
	}
}

func TestNonLoopbackListenerIsRefusedBeforeItIsOpened(t *testing.T) {
	t.Parallel()
	for _, exposedFlag := range []string{"--client-address", "--peer-address", "--admin-address"} {
		arguments := []string{"server", "--data-dir", t.TempDir(), "--advertise-host", "127.0.0.1"}
		for _, flag := range []string{"--client-address", "--peer-address", "--admin-address"} {
			host := "127.0.0.1"
			if flag == exposedFlag {
				host = "0.0.0.0"
			}
			arguments = append(arguments, flag, net.JoinHostPort(host, "0"))
		}
		binary := clustertest.BuildBinary(t)
		_, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, arguments...)
		expectFailure(t, err, "or --insecure")
	}
}

func TestSecuredRestoreIsAuditedAndLeaksNothing(t *testing.T) {
	cluster := startSecuredCluster(t)
	const secretValue = "value-that-must-stay-private"
	client := cluster.NewClient()
	cluster.Must(client.Set(t.Context(), "key", secretValue, 0).Err())
	id := cluster.MustCreateSnapshot().ID
	cluster.Must(client.Set(t.Context(), "key", "replaced", 0).Err())

	other := securedCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, IsSecured: true}), t}
	_, err := other.RunAdmin(t.Context(), "restore", id, "--repository", cluster.Repository, "--public-key", cluster.getSecretPath("signing.pub"))
	expectFailure(t, err, "decryption key")
	_, err = cluster.RunAdmin(t.Context(), "restore", id, "--replace", "--repository", cluster.Repository, "--public-key", other.getSecretPath("signing.pub"))
	expectFailure(t, err, "signature")
	cluster.addUsers("snapshot")
	_, err = cluster.Run(t.Context(), "restore", id, "--replace", "--admin", cluster.Nodes()[0].AdminAddress,
		"--tls-ca", cluster.getSecretPath("ca.crt"), "--user", "snapshot", "--password-file", cluster.getSecretPath("password"))
	expectFailure(t, err, `lacks the role "admin"`)

	cluster.MustRunAdmin("restore", id, "--replace", "--repository", cluster.Repository, "--public-key", cluster.getSecretPath("signing.pub"))
	if value, err := client.Get(t.Context(), "key").Result(); value != secretValue {
		t.Fatalf("key = %q, %v; expected %q", value, err, secretValue)
	}
	cluster.MustRunAdmin("snapshot", "delete", id)
	cluster.MustRunAdmin("node", "drain", "3")

	visible := cluster.MustRunAdmin("status", "--json")
	for _, node := range cluster.Nodes() {
		visible = append(visible, node.ReadLogTail(10000)...)
	}
	for _, path := range []string{"/v1/restore/start", "/v1/snapshots/delete", "/v1/nodes/drain"} {
		if expected := `user=operator route="POST ` + path + `"`; !bytes.Contains(visible, []byte(expected)) {
			t.Errorf("no log has the audit record %s", expected)
		}
	}
	cluster.KillNodes()
	cluster.Must(filepath.WalkDir(cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		info, statErr := os.Stat(path)
		if err = errors.Join(err, statErr); err != nil {
			return err
		}
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for its owner only", path, info.Mode())
		}
		if strings.HasPrefix(path, cluster.Repository) && !entry.IsDir() {
			data, err := os.ReadFile(path)
			visible = append(visible, data...)
			return err
		}
		return nil
	}))
	for _, secret := range []string{secretValue, cluster.Credentials.Password, "AGE-SECRET-KEY", "PRIVATE KEY", "$2a$"} {
		if bytes.Contains(visible, []byte(secret)) {
			t.Errorf("%q appears in a log, the status or the repository", secret)
		}
	}
}
