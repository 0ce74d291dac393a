package membership

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The survivor has the same log as if its followers had committed the debit.
func TestLimitRecoveryAppliesAndNamesADebitThatALaterLeaderDeclined(t *testing.T) {
	t.Parallel()
	const id = "{a}debit"
	debit := []any{"TXN", id, "IFGE", "{a}balance", 100, "INCRBY", "{a}balance", -100}
	c := clustertest.Start(t, devcluster.Options{ShardCount: 1}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	client := c.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "{a}balance", 100, 0).Err() })
	leader := c.FindLeader(id)
	followers := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *devcluster.Node) bool { return node == leader })
	direct := redis.NewClient(&redis.Options{Addr: leader.ClientAddress, MaxRetries: -1, ReadTimeout: clustertest.Timeout})
	defer direct.Close()
	c.Must(direct.Get(t.Context(), "{a}balance").Err())
	c.SetFaultPlan(leader, fault.Plan{Links: []fault.Link{{Peer: followers[0].ID(), DropPercent: 100}, {Peer: followers[1].ID(), DropPercent: 100}}})
	if err := direct.Do(t.Context(), debit...).Err(); err == nil || !strings.HasPrefix(err.Error(), "UNKNOWN") {
		t.Skipf("the debit got %v, so the leader had noticed the loss of its followers and did not log it", err)
	}
	leader.Kill()
	client = c.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "{a}balance", 0, 0).Err() })
	testkit.WaitUntil(t, "GUARDFAILED", func() bool {
		err := client.Do(t.Context(), debit...).Err()
		return err != nil && strings.HasPrefix(err.Error(), "GUARDFAILED")
	})
	killNodes(c, followers[0].ID(), followers[1].ID())

	c.Must(recoverFromReturnedNode(t, c, leader))
	if ids := mustReadLastReport(t, c).UncertainIDs; !slices.ContainsFunc(ids, func(listed recovery.TransactionID) bool { return string(listed) == id }) {
		t.Fatalf("uncertain ids = %q, expected %s", ids, id)
	}
	var status any
	client = c.NewClient()
	clustertest.WaitUntil(t, func() (err error) {
		status, err = client.Do(t.Context(), "TXNSTATUS", id).Result()
		return err
	})
	var violation error
	if status == "COMMITTED" {
		violation = errors.New("the declined debit is COMMITTED")
	}
	testkit.ExpectFailure(t, violation, "the declined debit is COMMITTED")
}

func TestRecoveredShardsServeWithRoundTripsOf80Milliseconds(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	keys := []string{findHashTag(c, 1), findHashTag(c, 3)}
	setAtomically(t, c, "1", keys...)
	killNodes(c, 3)
	c.SetFaultPlan(c.FindNode(2), fault.Plan{Links: []fault.Link{{Delay: 40 * time.Millisecond}}}) // It applies in both directions.
	c.Must(<-startRecovery(t, c))
	c.Must(checkAtomicity(t, c, keys...))
}
