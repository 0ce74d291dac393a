package bench_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

func TestSharedComparisonFindsEveryKindOfDifference(t *testing.T) {
	t.Parallel()
	const instanceCount, keyCount = 3, 30
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client := cluster.NewClient()
	for index := range keyCount {
		cluster.Must(client.Set(ctx, fmt.Sprint("key:", index), "value", 0).Err())
	}
	id := cluster.MustCreateSnapshot().ID
	clients, err := cluster.Connect(ctx, clusterclient.Options{})
	cluster.Must(err)
	defer clients.Close()
	for _, step := range []struct{ command, expectedDifference string }{
		{"GET key:0", ""},
		{"SET added value", "holds 31 keys"},
		{"DEL key:7", `key "key:7"`}, // The key count is right again.
		{"SET key:7 changed", `key "key:7"`},
	} {
		var arguments []any
		for _, field := range strings.Fields(step.command) {
			arguments = append(arguments, field)
		}
		cluster.Must(client.Do(ctx, arguments...).Err())
		hubAddress := fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(t, instanceCount))
		instances, instanceContext := errgroup.WithContext(ctx)
		for index := range instanceCount {
			instances.Go(func() error {
				result, err := workload.CompareShared(instanceContext, workload.Instance{Index: index, HubAddress: hubAddress}, instanceCount, clients.Data, clients.Repository, id)
				if err == nil && (result.KeyCount != keyCount || !strings.Contains(result.Difference, step.expectedDifference) || (result.Difference == "") != (step.expectedDifference == "")) {
					t.Errorf("after %s, instance %d returned %+v, expected %d keys and the difference %q", step.command, index, result, keyCount, step.expectedDifference)
				}
				return err
			})
		}
		cluster.Must(instances.Wait())
	}
}
