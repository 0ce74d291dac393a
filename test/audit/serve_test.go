package audit

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// expectServedKeys starts `snapshot serve latest` with arguments, and reads expected through a cluster client.
func (a auditor) expectServedKeys(expected map[string]string, tlsConfig *tls.Config, arguments ...string) {
	t := a.t
	arguments = append([]string{"snapshot", "serve", "latest", "--repository", a.repository, "--client-address", "127.0.0.1:0", "--json"}, arguments...)
	process := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	process.Env, process.Stderr = append(os.Environ(), a.environment...), os.Stderr
	output, err := process.StdoutPipe()
	mustSucceed(t, err)
	mustSucceed(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The context has killed it.
	var served map[string]string
	mustSucceed(t, json.NewDecoder(output).Decode(&served))
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{served["client_address"]}, TLSConfig: tlsConfig})
	defer func() { _ = client.Close() }()
	for key, expectedValue := range expected {
		if value, err := client.Get(t.Context(), key).Result(); value != expectedValue || err != nil {
			t.Fatalf("GET %s = %q with error %v, expected %q", key, value, err, expectedValue)
		}
	}
}

func TestSnapshotIsServedWithAndWithoutTLSWhileTheEnvironmentNamesACA(t *testing.T) {
	t.Parallel()
	cluster, directory, expected := clustertest.Start(t, devcluster.Options{NodeCount: 1}), t.TempDir(), generateAccounts("acct:", 10)
	writeKeys(t, cluster, expected)
	cluster.MustCreateSnapshot()
	cluster.MustRun("certs", "--dir", directory, "localhost")
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	mustSucceed(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	audit := auditor{t: t, repository: cluster.Repository, environment: []string{"STILLPOINT_TLS_CA=" + filepath.Join(directory, "ca.crt")}}
	audit.expectServedKeys(expected, nil)
	audit.expectServedKeys(expected, &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13},
		"--tls-cert", filepath.Join(directory, "localhost.crt"), "--tls-key", filepath.Join(directory, "localhost.key"))
}
