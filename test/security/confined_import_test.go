package security_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestImportWritesExactlyTheRecordsBeforeADeniedKey(t *testing.T) {
	t.Parallel()
	const recordCount, deniedIndex = 200, 100
	cluster := securedCluster{clustertest.Start(t, devcluster.Options{IsSecured: true, NodeCount: 1, ShardCount: 4}), t}
	cluster.MustRun("user", "add", "loyalty", "--roles", "write", "--key-prefix", "loyalty:", "--users-file", cluster.getSecretPath("users"), "--new-password-file", cluster.getSecretPath("password"))
	cluster.waitForHTTPStatus("GET /metrics", "loyalty", http.StatusOK)
	keys, rows := make([]string, recordCount), make([]string, recordCount)
	for index := range keys {
		keys[index] = fmt.Sprint("loyalty:", index)
		rows[index] = keys[index] + ",1\n"
	}
	rows[deniedIndex] = "other,1\n"
	path := filepath.Join(t.TempDir(), "points.csv")
	cluster.Must(os.WriteFile(path, []byte("key,value\n"+strings.Join(rows, "")+"loyalty:0,2\n"), 0o600))

	_, err := cluster.Run(t.Context(), "import", path, "--admin", cluster.Nodes()[0].AdminAddress,
		"--tls-ca", cluster.getSecretPath("ca.crt"), "--user", "loyalty", "--password-file", cluster.getSecretPath("password"))
	expectFailure(t, err, fmt.Sprintf("line %d: NOPERM", deniedIndex+2))
	expectFailure(t, err, fmt.Sprintf("stopped after %d records", deniedIndex))
	client := cluster.NewClient()
	for index, key := range keys {
		value, err := client.Get(t.Context(), key).Result()
		if isExpected := index < deniedIndex; isExpected && value != "1" || !isExpected && !errors.Is(err, redis.Nil) {
			t.Errorf("%s = %q with error %v, expected 1 before index %d, and no value from there", key, value, err, deniedIndex)
		}
	}
}
