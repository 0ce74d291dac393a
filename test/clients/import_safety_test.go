package clients

import (
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestBatchClientWritesNothingToAnotherCluster(t *testing.T) {
	t.Parallel()
	other := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	client := batchclient.New(redis.ClusterOptions{Addrs: other.ListClientAddresses(), OnConnect: batchclient.NewClusterCheck("target")}, 1, "import")
	defer client.Close()
	request := client.NewTransaction([]byte("key"), "write")
	request.Arguments = append(request.Arguments, "set", "key", "value")
	if err := client.SendRequests(t.Context(), []*batchclient.Request{request}); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("error = %v, expected one that names another cluster", err)
	}
	if err := other.NewClient().Get(t.Context(), "key").Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("error of GET = %v, expected a missing key", err)
	}
}
