package promises

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// grantedRoles is the table of docs/security.md. The empty user has not authenticated.
var grantedRoles = map[string][]string{
	"":         {"none"},
	"read":     {"none", "any", "read"},
	"write":    {"none", "any", "read", "write"},
	"snapshot": {"none", "any", "snapshot"},
	"admin":    {"none", "any", "read", "write", "snapshot", "admin"},
}

// commandsByRole is the table of docs/commands.md.
var commandsByRole = map[string]string{
	"any":  "PING;ECHO a;TIME;INFO;SELECT 0;READONLY;CLIENT ID;COMMAND COUNT;CLUSTER SLOTS;CLUSTER NODES",
	"read": "GET k;MGET k;EXISTS k;STRLEN k;GETRANGE k 0 1;TYPE k;TTL k;PTTL k;SCAN 0;DBSIZE;WATCH k",
	"write": "SET k 1;SETNX k 1;SETEX k 9 1;PSETEX k 9000 1;GETSET k 1;MSET k 1;MSETNX k 1;APPEND k 1;INCR k;DECR k;INCRBY k 1;DECRBY k 1;" +
		"DEL k;UNLINK k;GETDEL k;DELIFEQ k 1;DELEX k;EXPIRE k 9;PEXPIRE k 9;EXPIREAT k 9;PEXPIREAT k 9;PERSIST k;TXN id IFABSENT k",
}

var documentedRoute = regexp.MustCompile("(?m)^\\| `(GET|POST) (/[^`]*)` \\| (\\w+) \\|")

func (r *record) checkAccess(user, requiredRole, request string, isRefused bool) {
	if slices.Contains(grantedRoles[user], requiredRole) == isRefused {
		r.addViolation("access", "%s needs the role %s; refused for the user %q: %t", request, requiredRole, user, isRefused)
	}
}

func isAccessError(result reply) bool {
	return result.getErrorCode() == "NOAUTH" || result.getErrorCode() == "NOPERM"
}

func TestTLSAndRolesAreEnforced(t *testing.T) {
	t.Parallel()
	c, r := startLocalCluster(t, clusterOptions{nodeCount: 3, isSecure: true}), newRecord("")
	for _, user := range slices.Sorted(maps.Keys(grantedRoles)) {
		checkCommandRoles(c, r, user)
		checkRouteRoles(c, r, user)
	}
	checkUntrustedConnections(c)
	checkUserChanges(c)
	c.checkConfidentiality(r)
	c.reportViolations(r)
}

func checkCommandRoles(c *cluster, r *record, user string) {
	sender := c.createClient(time.Minute)
	sender.credentials = c.getCredentials(user)
	defer sender.closeConnections()
	for _, address := range c.clientAddresses {
		for role, commands := range commandsByRole {
			for command := range strings.SplitSeq(commands, ";") {
				r.checkAccess(user, role, command, isAccessError(sender.sendTo(address, "", strings.Fields(command))[0]))
			}
		}
		replies := sender.sendTo(address, "", []string{"MULTI"}, []string{"SET", "k", "1"}, []string{"EXEC"})
		r.checkAccess(user, "write", "SET in MULTI", slices.ContainsFunc(replies, isAccessError))
	}
}

// checkRouteRoles sends malformed bodies, so that a permitted POST changes nothing.
func checkRouteRoles(c *cluster, r *record, user string) {
	page, err := os.ReadFile("../../docs/admin-api.md")
	requireNoError(c.t, err)
	routes := documentedRoute.FindAllStringSubmatch(string(page), -1)
	if len(routes) < 30 {
		c.t.Fatalf("docs/admin-api.md has %d routes, expected at least 30", len(routes))
	}
	expansions := strings.NewReplacer("{$}", "", "{name}", "missing", "pprof/profile", "pprof/profile?seconds=1")
	for index, route := range routes {
		method, path, role := route[1], expansions.Replace(route[2]), route[3]
		code, _, err := sendHTTP(c.getCredentials(user), method, c.adminAddresses[index%len(c.adminAddresses)]+path, "{")
		requireNoError(c.t, err)
		r.checkAccess(user, role, method+" "+path, code == http.StatusUnauthorized || code == http.StatusForbidden)
	}
	if user != "" {
		r.checkAccess(user, "snapshot", "snapshot create", c.runAdminAs(user, "snapshot", "create").exitCode != 0)
	}
}

func checkUntrustedConnections(c *cluster) {
	t, faultedNode := c.t, c.servers[0]
	plain, err := net.Dial("tcp", faultedNode.clientAddress)
	requireNoError(t, err)
	defer plain.Close()
	requireNoError(t, (&connection{Conn: plain}).writeCommands(time.Minute, []string{"AUTH", "admin", c.secrets.passwords["admin"]}))
	if answer, _ := io.ReadAll(plain); strings.Contains(string(answer), "+OK") {
		t.Errorf("the client port answered %q without TLS", answer)
	}
	if code, _, _ := sendHTTP(nil, http.MethodGet, c.adminAddresses[0]+"/healthz", ""); code == http.StatusOK {
		t.Error("the admin port answered without TLS")
	}

	wrongPassword := &credentials{c.secrets.tlsConfig, "admin", c.secrets.passwords["read"]}
	if code, _, err := sendHTTP(wrongPassword, http.MethodGet, c.adminAddresses[0]+"/v1/status", ""); code != http.StatusUnauthorized {
		t.Errorf("status with another user's password = %d, %v, expected 401", code, err)
	}
	if _, err := (&client{credentials: wrongPassword, timeout: time.Minute}).openConnection(faultedNode.clientAddress); !strings.Contains(fmt.Sprint(err), "WRONGPASS") {
		t.Errorf("AUTH with another user's password: %v, expected WRONGPASS", err)
	}

	// In TLS 1.3, the server's check result on the client's certificate arrives with the first read.
	foreign := createSecrets(t, []string{faultedNode.host})
	for directory, isTrusted := range map[*secrets]bool{nil: false, foreign: false, c.secrets: true} {
		config := c.secrets.tlsConfig.Clone()
		if directory != nil {
			certificate, err := tls.LoadX509KeyPair(directory.getPath("certs/"+faultedNode.host+".crt"), directory.getPath("certs/"+faultedNode.host+".key"))
			requireNoError(t, err)
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		}
		peer, err := tls.Dial("tcp", faultedNode.peerAddress, config)
		requireNoError(t, err)
		_ = peer.CloseWrite() // It fails if the server has already refused.
		_, err = io.ReadAll(peer)
		peer.Close()
		if isRefused := strings.Contains(fmt.Sprint(err), "remote error: tls:"); isRefused == isTrusted {
			t.Errorf("read from the peer port: %v; the certificate is trusted: %t", err, isTrusted)
		}
	}
}

// checkUserChanges changes the users file under an open connection.
func checkUserChanges(c *cluster) {
	sender := c.createClient(time.Minute)
	defer sender.closeConnections()
	if result := sender.sendUntilFinal("SET", "k", "1"); result.Text != "OK" {
		c.t.Fatalf("SET got %+v", result)
	}
	address := sender.getAddress("k")
	for _, step := range []struct {
		change       []string
		expectedCode string
	}{
		{c.secrets.buildUserCommand("write", "read"), "NOPERM"},
		{[]string{"user", "remove", "write", "--users-file", c.secrets.getPath("users")}, "NOAUTH"},
	} {
		expectExitCode(c.t, 0, "user "+step.change[1], runCommand(step.change...))
		c.waitUntil("SET gets "+step.expectedCode, func() error {
			if result := sender.sendTo(address, "k", []string{"SET", "k", "2"})[0]; result.getErrorCode() != step.expectedCode {
				return fmt.Errorf("it got %+v", result)
			}
			return nil
		})
	}
}
