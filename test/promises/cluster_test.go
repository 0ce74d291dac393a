package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// settleTimeout only ends a run that hangs. It is not a bound that the product promises.
const settleTimeout = 3 * time.Minute

// cluster is the system under test. servers is empty if it runs on other machines.
type cluster struct {
	t               *testing.T
	clientAddresses []string
	adminAddresses  []string
	repository      string
	servers         []*server
	statistics      *statistics
	// secrets is nil without TLS, users, signing and encryption.
	secrets *secrets
	// s3 is nil if the servers use repository directly.
	s3         *s3Server
	mountMutex sync.Mutex
	// wrongClockPeriod is when the fault wrong-clock was last in force.
	wrongClockPeriod atomic.Pointer[[2]time.Duration]
	// isRestoreCanceled is set when "restore cancel" succeeds.
	isRestoreCanceled bool
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func runCommand(arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(context.Background(), settleTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, *binaryPath, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	var exitError *exec.ExitError
	if err := command.Run(); err != nil && !errors.As(err, &exitError) {
		return commandResult{stderr: err.Error(), exitCode: -1}
	}
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

func decodeOutput[Document any](result commandResult) (document Document, err error) {
	if err = json.Unmarshal([]byte(result.stdout), &document); err != nil || result.exitCode != 0 {
		return document, errors.Join(fmt.Errorf("exit status %d: %s", result.exitCode, result.stderr), err)
	}
	return document, nil
}

func (c *cluster) runAdmin(arguments ...string) commandResult {
	return c.runAdminAs("admin", arguments...)
}

func (c *cluster) runAdminAs(user string, arguments ...string) commandResult {
	return runCommand(slices.Concat(arguments, []string{"--json", "--admin", strings.Join(c.adminAddresses, ",")}, c.secrets.listConnectionFlags(user))...)
}

func (c *cluster) runOffline(arguments ...string) commandResult {
	return runCommand(slices.Concat(arguments, []string{"--repository", c.repository}, c.secrets.listReaderFlags())...)
}

type nodeStatus struct {
	ID            int    `json:"id"`
	ClientAddress string `json:"client_address"`
	State         string `json:"state"`
	ReplicaCount  int    `json:"replica_count"`
}

type shard struct {
	ID       int
	Replicas []int
}

type clusterStatus struct {
	Coordinator          int          `json:"coordinator"`
	SystemVoters         []int        `json:"system_voters"`
	UnavailableCount     int          `json:"unavailable_shard_count"`
	UnderReplicatedCount int          `json:"under_replicated_shard_count"`
	MovingCount          int          `json:"moving_shard_count"`
	Nodes                []nodeStatus `json:"nodes"`
}

func (c *cluster) getStatus() (clusterStatus, error) {
	return decodeOutput[clusterStatus](c.runAdmin("status"))
}

// getNodeID returns the id of the running node at address, or 0.
func (s clusterStatus) getNodeID(address string) int {
	for _, node := range s.Nodes {
		if node.ClientAddress == address && node.State == "UP" {
			return node.ID
		}
	}
	return 0
}

func (c *cluster) waitUntil(description string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(settleTimeout); ; time.Sleep(200 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		for _, s := range c.servers {
			select {
			case <-s.exited:
				if !s.isStopped {
					c.t.Fatalf("server %s exited by itself before %s: %v", s.volume, formatTime(getTime()), s.process.ProcessState)
				}
			default:
			}
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout at %s while waiting until %s: %v", formatTime(getTime()), description, err)
		}
	}
}

// sendHTTP returns the status code and the body of the response. target has no scheme.
func sendHTTP(identity *credentials, method, target, body string) (int, string, error) {
	transport, scheme := &http.Transport{DisableKeepAlives: true}, "http://"
	if identity != nil {
		transport.TLSClientConfig, scheme = identity.tlsConfig, "https://"
	}
	request, err := http.NewRequest(method, scheme+target, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	if identity != nil && identity.user != "" {
		request.SetBasicAuth(identity.user, identity.password)
	}
	response, err := (&http.Client{Transport: transport, Timeout: 30 * time.Second}).Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	return response.StatusCode, string(contents), err
}

// probeNodes requests path from the admin port of every node.
func (c *cluster) probeNodes(path string) error {
	for _, address := range c.adminAddresses {
		if code, body, err := sendHTTP(c.getCredentials(""), http.MethodGet, address+path, ""); code != http.StatusOK {
			return errors.Join(fmt.Errorf("%s%s: status %d: %s", address, path, code, body), err)
		}
	}
	return nil
}

// waitUntilHealthy waits until every node is ready and every group has all of its replicas.
func (c *cluster) waitUntilHealthy() (status clusterStatus) {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func() (err error) {
		if err = c.probeNodes("/readyz"); err != nil {
			return err
		}
		if status, err = c.getStatus(); err != nil {
			return err
		}
		if status.UnavailableCount+status.UnderReplicatedCount > 0 ||
			slices.ContainsFunc(c.clientAddresses, func(address string) bool { return status.getNodeID(address) == 0 }) ||
			slices.ContainsFunc(status.Nodes, func(node nodeStatus) bool {
				return node.State != "UP" && (node.ReplicaCount > 0 || slices.Contains(status.SystemVoters, node.ID))
			}) {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
	return status
}

// dumpSnapshot returns the keys of snapshot id that start with prefix.
func (c *cluster) dumpSnapshot(id, prefix string) (map[string]string, error) {
	return decodeDump(c.runOffline("snapshot", "dump", id, "--prefix", prefix))
}

func (c *cluster) readKeys(keys []string) map[string]string {
	reader := c.createClient(10 * time.Second)
	defer reader.closeConnections()
	values, err := reader.readKeys(keys)
	requireNoError(c.t, err)
	return values
}

func decodeDump(result commandResult) (map[string]string, error) {
	if result.exitCode != 0 {
		return nil, fmt.Errorf("dump: exit status %d: %s", result.exitCode, result.stderr)
	}
	contents := map[string]string{}
	for line := range strings.Lines(result.stdout) {
		var entry struct{ Key, Value string }
		if err := json.Unmarshal([]byte(line), &entry); err != nil {
			return nil, err
		}
		if _, exists := contents[entry.Key]; exists {
			return nil, fmt.Errorf("dump has key %s twice: %s", entry.Key, result.stderr)
		}
		contents[entry.Key] = entry.Value
	}
	return contents, nil
}
