package promises

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// findShardMajority returns two servers that share a shard and are not both voters of the system group.
func (c *cluster) findShardMajority(status clusterStatus) []*server {
	for _, candidate := range requireOutput[[]shard](c.t, c.runAdmin("shard", "list")) {
		pair := candidate.Replicas[:2]
		if !slices.Contains(status.SystemVoters, pair[0]) || !slices.Contains(status.SystemVoters, pair[1]) {
			return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return !slices.Contains(pair, status.getNodeID(s.clientAddress)) })
		}
	}
	c.t.Fatalf("all shards are on voters of the system group: %+v", status)
	return nil
}

func TestRestoreOverALostMajorityKeepsASalvageCopy(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t, clusterOptions{nodeCount: 7})
	lostServers := c.findShardMajority(c.waitUntilHealthy())
	w := &workload{record: newRecord("salvage:"), cluster: c}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w.startClients(ctx, 16, 4*time.Millisecond, w.stepList)
	time.Sleep(time.Second)
	id := requireOutput[attempt](t, c.runAdmin("snapshot", "create")).ID
	time.Sleep(time.Second)
	killServers(lostServers)
	time.Sleep(time.Second)
	cancel()
	w.clients.Wait()

	// Whatever is readable now is in a shard with a majority.
	reader, keys, readable := c.createClient(time.Minute), slices.Collect(maps.Keys(w.Lists)), map[string]string{}
	defer reader.closeConnections()
	for _, key := range keys {
		for range 3 {
			if result := reader.send(key, []string{"GET", key})[0]; result.Error == "" {
				readable[key] = result.Text
			}
		}
	}
	if len(readable) == 0 || len(readable) == len(keys) {
		t.Fatalf("%d of %d keys are readable, expected only some", len(readable), len(keys))
	}
	requireOutput[document](t, c.runAdmin("restore", id, "--replace"))
	paths, _ := filepath.Glob(filepath.Join(c.repository, "salvage", "*"))
	if len(paths) != 1 {
		t.Fatalf("salvage copies = %v, expected one", paths)
	}
	salvaged, err := decodeDump((&cluster{repository: paths[0]}).runOffline("snapshot", "dump", "latest", "--allow-partial", "--prefix", w.Prefix))
	requireNoError(t, err)
	restored, err := c.dumpSnapshot(id, w.Prefix)
	requireNoError(t, err)
	w.Final = salvaged
	for key, operations := range w.Lists {
		if _, hasMajority := readable[key]; hasMajority {
			w.checkList(key, operations)
		} else if !strings.HasPrefix(salvaged[key], restored[key]) {
			t.Errorf("the salvage copy has %s = %q, expected at least the snapshot's %q", key, salvaged[key], restored[key])
		}
	}

	// The returning servers are a majority of an old shard, and must never serve it.
	for _, s := range lostServers {
		s.startProcess()
	}
	for range 40 {
		for _, key := range keys {
			for _, s := range lostServers {
				if result := reader.sendTo(s.clientAddress, key, []string{"GET", key})[0]; result.Error == "" {
					w.checkContents("a returning server", []string{key}, map[string]string{key: result.Text}, restored)
				}
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	actual, err := reader.readKeys(keys)
	requireNoError(t, err)
	w.checkContents("the restored cluster", keys, actual, restored)
	c.reportViolations(w.record)
}
