package commands

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// serveSnapshot returns the client address of a process that serves the snapshot id.
func serveSnapshot(t *testing.T, cluster *clustertest.Cluster, id string) string {
	process := exec.Command(clustertest.BuildBinary(t), "snapshot", "serve", id, "--repository", cluster.Repository, "--client-address", "127.0.0.1:0", "--json") //nolint:noctx // The cleanup ends it.
	process.Stderr = os.Stderr
	output, err := process.StdoutPipe()
	cluster.Must(err)
	cluster.Must(process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		if err := process.Wait(); err != nil {
			t.Errorf("snapshot serve: %v", err)
		}
	})
	var served map[string]string
	cluster.Must(json.NewDecoder(output).Decode(&served))
	return served["client_address"]
}

func TestServedSnapshotAnswersAsTheClusterDid(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	var keys []string
	for index := range 1500 {
		keys = append(keys, fmt.Sprint("key:", index), fmt.Sprint("{a}", index))
	}
	setKeys(t, cluster, keys)
	live := dialNode(t, cluster.Nodes()[0])
	largeValue := strings.Repeat("v", 1<<20)
	for command, expected := range map[string]string{
		"TXN paid INCRBY payer -5 INCRBY payee 5 PEXPIRE payee 3600000": "+OK", "TXN refused IFEXISTS missing DEL payer": "-GUARDFAILED",
		"TXN large SET {b}1 " + largeValue + " SET {b}2 " + largeValue: "+OK",
	} {
		clustertest.WaitUntil(t, func() error { return live.checkReply(command, expected) })
	}
	reads := strings.Split("GET payer,GET missing,MGET {a}1 {a}x {a}2,EXISTS {a}1 {a}x,STRLEN {b}1,GETRANGE payer 1 -1,TYPE payer,TTL payer,TTL missing,"+
		"TXN id GET payer GET missing GET payee,TXNSTATUS paid,TXNSTATUS refused,TXNSTATUS unsent,DBSIZE,WATCH payer,MULTI,GET payer,EXEC,PREFIXSCAN {b} REV", ",")
	for _, prefix := range []string{"{a}", "{a}12", "{a}x"} {
		for _, bounds := range []string{"", " AFTER {a}120", " BEFORE {a}125", " AFTER {a}120 BEFORE {a}122", " AFTER {a}122 BEFORE {a}120", " AFTER z", " BEFORE ~"} {
			for _, options := range []string{"", " REV", " COUNT 3", " REV COUNT 3"} {
				reads = append(reads, "PREFIXSCAN "+prefix+bounds+options)
			}
		}
	}
	expected, id := live.runPipeline(reads...), cluster.MustCreateSnapshot().ID
	clustertest.WaitUntil(t, func() error { return live.checkReply("TXN unsent DEL payer SET missing 1", "+OK") })

	address := serveSnapshot(t, cluster, id)
	served := dialNode(t, &devcluster.Node{ClientAddress: address})
	for _, write := range []string{"SET payer 1", "GETEX payer", "TXN id DEL payer"} {
		served.expectReply(write, "-READONLY")
	}
	ttl := served.runPipeline("PTTL payee")[0].String()
	for index, reply := range served.runPipeline(reads...) {
		if reply.String() != expected[index].String() {
			t.Errorf("reply to %s = %.200s, expected %.200s", reads[index], reply, expected[index])
		}
	}
	served.expectReply("PTTL payee", ttl)
	served.expectReply("TTL payee", ":3")
	served.expectReply("MGET payer payee", `*["-5" "5"]`)
	served.expectReply("WATCH payer payee", "+OK")
	if reply, expected := served.runPipeline("MULTI", "GET payer", "GET payee", "MGET payee payer", "EXEC")[4].String(), `*["-5" "5" *["5" "-5"]]`; reply != expected {
		t.Errorf("reply to a MULTI with keys of several slots = %s, expected %s", reply, expected)
	}

	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}})
	defer client.Close()
	for pattern, expectedCount := range map[string]int{"*": len(keys) + 4, "key:*": 1500, "{a}*": 1500, "*149?": 20} {
		var listed []string
		iterator := client.Scan(t.Context(), 0, pattern, 0).Iterator()
		for iterator.Next(t.Context()) {
			listed = append(listed, iterator.Val())
		}
		cluster.Must(iterator.Err())
		if slices.Sort(listed); len(listed) != expectedCount || len(slices.Compact(listed)) != expectedCount {
			t.Errorf("SCAN MATCH %s returns %d keys, expected %d distinct ones", pattern, len(listed), expectedCount)
		}
	}
}
