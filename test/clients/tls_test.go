//go:build external

package clients

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const securedPythonProgram = `
import sys
from redis.cluster import RedisCluster
address, ca_file, user, password = sys.argv[1:]
host, port = address.rsplit(":", 1)
client = RedisCluster(host, int(port), ssl=True, ssl_ca_certs=ca_file, username=user, password=password)
for index in range(20):
    client.execute_command("TXN", f"python:{index}", "INCRBY", "counter", 1)
print(int(client.get("counter")))
`

// The keys and transaction ids cover all nodes, so each client logs in again after a redirect.
func TestClientsLogInOverTLS(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{IsSecured: true}), clustertest.NewContext(t)
	address, caFile := cluster.ListClientAddresses()[0], filepath.Join(cluster.Directory, "secrets", "ca.crt")
	user, password := cluster.Credentials.User, cluster.Credentials.Password
	runCLI := func(password, command string) (string, error) {
		arguments := []string{"-c", "-e", "--tls", "--cacert", caFile, "--no-auth-warning", "--user", user, "--pass", password}
		return runTool(ctx, "valkey-cli", address, "", append(arguments, strings.Fields(command)...)...)
	}
	client := cluster.NewClient()
	for index := range 20 {
		output, err := runCLI(password, fmt.Sprintf("TXN cli:%d INCRBY counter 1", index))
		cluster.Must(compareReply(output, err, "OK\n"))
		cluster.Must(client.Do(ctx, "TXN", fmt.Sprint("go:", index), "INCRBY", "counter", 1).Err())
	}
	if _, err := runCLI("wrong-password", "INCR counter"); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Errorf("error with a wrong password = %v, expected WRONGPASS", err)
	}
	output, err := exec.CommandContext(ctx, findPython(), "-c", securedPythonProgram, address, caFile, user, password).CombinedOutput()
	if err != nil || string(output) != "60\n" {
		t.Fatalf("redis-py = %v with output %s, expected a counter of 60", err, output)
	}
}
