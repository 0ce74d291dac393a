//go:build external

package manual

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// incident is a cluster that is secured as in the deployment guide, and has two accounts.
type incident struct {
	*clustertest.Cluster
	t      *testing.T
	client *redis.ClusterClient
}

func startIncident(t *testing.T, nodeCount int) incident {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, IsSecured: true})
	cluster.Must(os.Symlink("secrets", filepath.Join(cluster.Directory, "keys")))
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	i := incident{cluster, t, cluster.NewClient()}
	i.sendCommand("TXN", "open", "SET", "acct:1", 1000, "SET", "acct:2", 0)
	return i
}

// runSection runs the commands under one heading of the runbook, with the deployment guide's environment.
func (i incident) runSection(heading string, variables ...string) string {
	i.t.Helper()
	_, port, _ := net.SplitHostPort(i.Nodes()[0].ClientAddress)
	return runScript(i.t, i.Directory, readCommands(i.t, "runbook.md", heading), append(variables,
		"STILLPOINT_ADMIN="+strings.Join(i.ListAdminAddresses(), ","), "STILLPOINT_REPOSITORY="+i.Repository,
		"STILLPOINT_TLS_CA=keys/ca.crt", "STILLPOINT_USER=operator", "STILLPOINT_PASSWORD_FILE=keys/password",
		"STILLPOINT_PUBLIC_KEY=keys/signing.pub", "STILLPOINT_IDENTITY_FILE=keys/encryption.key",
		"REDISCLI_AUTH="+i.Credentials.Password, "client=valkey-cli -c -e --tls --cacert keys/ca.crt --user operator -p "+port)...)
}

// sendCommand resends an idempotent command until it succeeds.
func (i incident) sendCommand(arguments ...any) {
	i.t.Helper()
	clustertest.WaitUntil(i.t, func() error { return i.client.Do(i.t.Context(), arguments...).Err() })
}

func (i incident) sendTransfer(id string, amount int) {
	i.t.Helper()
	i.sendCommand("TXN", id, "INCRBY", "acct:1", -amount, "INCRBY", "acct:2", amount)
}

// waitForRecoveryPoint returns a time at which the newest recovery point has the given balance of acct:2.
func (i incident) waitForRecoveryPoint(balance string) string {
	i.t.Helper()
	clustertest.WaitUntil(i.t, func() error {
		value, err := i.RunOnRepository(i.t.Context(), "snapshot", "get", "@now", "acct:2")
		if err == nil && string(value) != balance {
			return fmt.Errorf("the newest recovery point has the balance %s, expected %s", value, balance)
		}
		return err
	})
	return time.Now().UTC().Format(time.RFC3339Nano)
}

func (i incident) expectBalances(expected ...string) {
	i.t.Helper()
	for index, balance := range expected {
		var reply *redis.StringCmd
		clustertest.WaitUntil(i.t, func() error {
			reply = i.client.Get(i.t.Context(), fmt.Sprint("acct:", index+1))
			return reply.Err()
		})
		if reply.Val() != balance {
			i.t.Errorf("%v, expected %s", reply, balance)
		}
	}
}

func expectFragments(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			t.Errorf("the output lacks %q:\n%s", fragment, text)
		}
	}
}
