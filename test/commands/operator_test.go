package commands

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreRunsDuringAWritePauseAndKeepsIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	waitForReply := func(command, prefix string) {
		t.Helper()
		clustertest.WaitUntil(t, func() error { return dialNode(t, cluster.FindLeader("balance")).checkReply(command, prefix) })
	}
	const firstPayment, secondPayment = "TXN {balance}1 INCRBY balance 1 INCRBY other -1", "TXN {balance}2 INCRBY balance 10 INCRBY other -10"
	waitForReply(firstPayment, "+OK")
	snapshot := cluster.MustCreateSnapshot()
	waitForReply(secondPayment, "+OK")
	cluster.MustRunAdmin("pause-writes", "--reason", "restore")
	cluster.MustRunAdmin("restore", snapshot.ID, "--repository", cluster.Repository, "--replace")
	waitForReply(secondPayment, "-TRYAGAIN Not applied: an operator has paused writes")
	waitForReply("TXN {balance} GET balance GET other", `*["1" "-1"]`)
	cluster.MustRunAdmin("resume-writes")
	waitForReply(firstPayment, "+OK")
	waitForReply(secondPayment, "+OK")
	waitForReply("TXN {balance} GET balance GET other", `*["11" "-11"]`)
}

func TestOperatorFindsAndDisconnectsTheClientOfASlowCommand(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string { return []string{"--slowlog-threshold", "1us"} }})
	billing, operator := dialNode(t, cluster.Nodes()[0]), dialNode(t, cluster.Nodes()[0])
	billing.expectReply("CLIENT SETNAME billing", "+OK")
	clustertest.WaitUntil(t, func() error { return billing.checkReply("TXN pay:1 SET card secret", "+OK") })
	for command, expected := range map[string]string{
		"SLOWLOG GET -1":           fmt.Sprintf(`*["TXN" "pay:1" "... (3 more arguments)"] "%s" "billing"`, billing.socket.LocalAddr()),
		"CLIENT LIST NAME billing": fmt.Sprintf("addr=%s laddr=%s name=billing", billing.socket.LocalAddr(), billing.socket.RemoteAddr()),
	} {
		if reply := operator.runPipeline(command)[0].String(); !strings.Contains(reply, expected) || strings.Contains(reply, "secret") {
			t.Errorf("%s = %s, expected %s and no value", command, reply, expected)
		}
	}
	operator.expectReply("CLIENT KILL NAME billing", ":1")
	if _, err := billing.replies.ReadReply(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read error of the killed client = %v, expected a closed connection", err)
	}
	operator.expectReply("CLIENT LIST NAME billing", `""`)
}

// A client may already have scanned the nodes that take over the shards of the wiped one. One of those
// shards has moved away before the wipe.
func TestScanOfAWipedNodeReturnsTheKeysThatItLed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 12})
	writeKeys(t, cluster, scanKeyCount)
	keysBefore, keysAfter := map[*devcluster.Node]map[string]int{}, map[string]int{}
	for _, node := range cluster.Nodes() {
		keysBefore[node] = map[string]int{}
		scanNode(t, node, "COUNT 70", keysBefore[node])
	}
	wiped := moveLedShard(t, cluster, cluster.Nodes()[0])
	cluster.Must(errors.Join(wiped.Wipe(), wiped.Start()))
	cluster.Must(wiped.WaitUntilListening(t.Context()))
	scanNode(t, wiped, "COUNT 70", keysAfter)
	for key := range keysBefore[wiped] {
		if keysAfter[key] == 0 {
			t.Fatalf("the scan after the wipe returned %d keys without %s", len(keysAfter), key)
		}
	}
}

func TestScanOfTheReplacementOfARemovedNodeReturnsAllKeys(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 12})
	writeKeys(t, cluster, scanKeyCount)
	replaced, keys := cluster.Nodes()[3], map[string]int{}
	formerID := replaced.ID()
	cluster.Must(replaced.Wipe())
	cluster.MustRunAdmin("node", "remove", fmt.Sprint(formerID))
	cluster.Must(replaced.Start())
	cluster.Must(replaced.WaitUntilListening(t.Context()))
	cluster.MustBecomeHealthy()
	if scanNode(t, replaced, "COUNT 70", keys); len(keys) != scanKeyCount {
		t.Errorf("the scan of the replacement returned %d keys, expected %d", len(keys), scanKeyCount)
	}
}

func TestRestoreIntoAnotherShardCountKeepsTheIDsOfAllBuckets(t *testing.T) {
	t.Parallel()
	const retention = 8 * time.Second
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 5, ServerArguments: func(int) []string { return []string{"--transaction-retention", retention.String()} }})
	target := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 3})
	sendPayment := func(client *connection, number int) {
		clustertest.WaitUntil(t, func() error {
			return client.checkReply(fmt.Sprintf("TXN pay:%d INCRBY a 1 INCRBY b -1", number), "+OK")
		})
	}
	var sendTimes []time.Time
	client := dialNode(t, source.Nodes()[0])
	clustertest.WaitUntil(t, func() error {
		for range 10 {
			sendTimes = append(sendTimes, time.Now())
			sendPayment(client, len(sendTimes)-1)
		}
		if source.MustReadMetric(source.Nodes()[0], "stillpoint_transaction_id_buckets_retired_total") == 0 {
			return errors.New("no bucket has been retired")
		}
		return nil
	})
	snapshot := source.MustCreateSnapshot()
	oldestTime := time.Now().Add(-retention)
	target.MustRunAdmin("restore", snapshot.ID, "--repository", source.Repository)
	client = dialNode(t, target.Nodes()[0])
	for number, sendTime := range sendTimes {
		if sendTime.After(oldestTime) {
			sendPayment(client, number)
		}
	}
	clustertest.WaitUntil(t, func() error {
		return client.checkReply("TXN id GET a GET b", fmt.Sprintf(`*["%d" "-%[1]d"]`, len(sendTimes)))
	})
}
