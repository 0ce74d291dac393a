// Package transactions tests TXN, MULTI and expiry on real processes with a stock client.
package transactions

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type testCluster struct {
	*clustertest.Cluster
	t      *testing.T
	client *redis.ClusterClient
}

func startCluster(t *testing.T, options devcluster.Options) testCluster {
	t.Parallel()
	return startAnotherCluster(t, options)
}

func startAnotherCluster(t *testing.T, options devcluster.Options) testCluster {
	cluster := clustertest.Start(t, options, "faults")
	// The first election of a shard can go to another node than the preferred one, which takes over soon after.
	clustertest.WaitUntil(t, func() error {
		before := cluster.MustListShards()
		time.Sleep(time.Second)
		if after := cluster.MustListShards(); !reflect.DeepEqual(before, after) {
			return fmt.Errorf("shards changed from %v to %v", before, after)
		}
		return nil
	})
	return testCluster{cluster, t, cluster.NewClient()}
}

func splitCommand(command string) (arguments []any) {
	for _, word := range strings.Fields(command) {
		arguments = append(arguments, word)
	}
	return arguments
}

func formatReply(value any, err error) string {
	switch {
	case errors.Is(err, redis.Nil):
		return "nil"
	case err != nil:
		return err.Error()
	default:
		return fmt.Sprint(value)
	}
}

// send returns the reply to command. It resends until the reply is final, so command must be
// idempotent. It may be called from any goroutine.
func (c testCluster) send(command string) (reply string) {
	ctx := clustertest.NewContext(c.t)
	err := devcluster.WaitUntil(ctx, func() error {
		value, err := c.client.Do(ctx, splitCommand(command)...).Result()
		reply = formatReply(value, err)
		if err == nil || reply == "nil" || strings.HasPrefix(reply, "ERR ") || strings.HasPrefix(reply, "GUARDFAILED ") || strings.HasPrefix(reply, "IDCONFLICT ") {
			return nil
		}
		c.client.ReloadState(ctx)
		return err
	})
	if err != nil {
		return err.Error()
	}
	return reply
}

func (c testCluster) expect(command, expected string) {
	c.t.Helper()
	if actual := c.send(command); actual != expected {
		c.t.Fatalf("%s = %q, expected %q", command, actual, expected)
	}
}

func (c testCluster) waitForReply(command, expected string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		if actual := c.send(command); actual != expected {
			return fmt.Errorf("%s = %q, expected %q", command, actual, expected)
		}
		return nil
	})
}

// connect returns a client of one node that never resends.
func (c testCluster) connect(node *devcluster.Node) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: clustertest.Timeout})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// findKey returns a key with prefix whose shard is not led by excluded.
func (c testCluster) findKey(prefix string, excluded *devcluster.Node) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(prefix, number); c.FindLeader(key) != excluded {
			return key
		}
	}
}

// findKeyWithoutReplica returns a key whose shard has no replica on excluded.
func (c testCluster) findKeyWithoutReplica(excluded *devcluster.Node) string {
	shards := c.MustListShards()
	for number := 0; ; number++ {
		key := fmt.Sprint("key", number)
		if shard := shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1]; !slices.Contains(shard.Replicas, excluded.ID()) {
			return key
		}
	}
}

// dumpSnapshot takes a snapshot and returns its id and contents.
func (c testCluster) dumpSnapshot() (id string, values map[string]string) {
	c.t.Helper()
	id = c.MustCreateSnapshot().ID
	return id, c.readSnapshot(id)
}

func (c testCluster) readSnapshot(id string) map[string]string {
	c.t.Helper()
	values := map[string]string{}
	for line := range bytes.Lines(c.MustRun("snapshot", "dump", id, "--repository", c.Repository)) {
		var entry struct{ Key, Value string }
		c.Must(json.Unmarshal(line, &entry))
		values[entry.Key] = entry.Value
	}
	return values
}

func (c testCluster) waitForTrigger(node *devcluster.Node, point string) {
	c.t.Helper()
	client, err := c.NewAdminClient(node)
	c.Must(err)
	clustertest.WaitUntil(c.t, func() error {
		report, err := admin.GetFaults.Call(c.t.Context(), client, struct{}{})
		if err == nil && report.TriggerCounts[point] == 0 {
			err = fmt.Errorf("point %s has not triggered", point)
		}
		return err
	})
}
