package membership

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The cut has the effect of the EXEC, and lacks its digest.
func TestShardThatIsRecoveredFromACutDoesNotRepeatAWatchedExec(t *testing.T) {
	t.Parallel()
	const key = "balance"
	c := clustertest.Start(t, devcluster.Options{ShardCount: 1})
	c.MustCreateSnapshot()
	killNodes(c, 3)
	setPayment(t, c, "paid")
	increment := func(pipeline redis.Pipeliner) error { return pipeline.Incr(t.Context(), key).Err() }
	runWatchedExec := func() error {
		return c.NewClient().Watch(t.Context(), func(transaction *redis.Tx) error {
			_, err := transaction.TxPipelined(t.Context(), increment)
			return err
		}, key)
	}
	clustertest.WaitUntil(t, runWatchedExec)
	c.MustCreateSnapshot()
	expected, err := c.NewClient().Get(t.Context(), key).Int()
	c.Must(err)
	killNodes(c, 1, 2)
	survivor := c.FindNode(3)
	c.Must(survivor.Start())
	clustertest.WaitUntil(t, func() error {
		acceptDiskIfWaiting(t, c, survivor)
		_, err := c.Run(t.Context(), "shard", "recover", "--yes", "--stopped-nodes", "1,2", "--admin", survivor.AdminAddress)
		return err
	})
	client := redis.NewClient(&redis.Options{Addr: survivor.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	clustertest.WaitUntil(t, func() error {
		_, err := client.TxPipelined(t.Context(), increment)
		if err != nil && !redis.HasErrorPrefix(err, "UNKNOWN") {
			return fmt.Errorf("error of the resend = %w, expected UNKNOWN", err)
		}
		return nil
	})
	if balance, err := client.Get(t.Context(), key).Int(); err != nil || balance != expected {
		t.Errorf("balance after the resend = %d, %v; expected %d", balance, err, expected)
	}
	clustertest.WaitUntil(t, runWatchedExec)
}
