package membership

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const unconfirmedHandOverMessage = "keeps its data until each of its shards has a leader"

// waitForSavedRemovals returns once the topology on the disk of node lists removalCount removed nodes.
func waitForSavedRemovals(t *testing.T, node *devcluster.Node, removalCount int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		payload, err := datadir.ReadChecksummedFile(vfs.Default, filepath.Join(node.DataDirectory, "current", "topology"))
		if err != nil {
			return err
		}
		saved, err := system.DecodeTopology(payload)
		if err == nil && len(saved.RemovedNodes) < removalCount {
			return errors.New("the saved topology lacks a removal")
		}
		return err
	})
}

// All nodes of the only shard are removed. Only a node without a replica has a volume snapshot from after that.
func TestRemovedNodesKeepTheLastReplicasOnTheirVolumeSnapshots(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 7, ShardCount: 1}), t: t}
	nodes := map[base.NodeID]*devcluster.Node{}
	for _, node := range r.Nodes() {
		nodes[node.ID()] = node
	}
	value := rand.Text()
	hasValue := func(node *devcluster.Node) bool { return hasFileWithText(t, node.DataDirectory, value) }
	r.writeKeys(value)
	sources := r.MustListShards()[0].Replicas
	r.KillNodes()
	restoreVolume := map[base.NodeID]func(){}
	for id, node := range nodes {
		restoreVolume[id] = r.saveVolumes(node)
	}
	startTime := time.Now()
	r.Must(r.StartNodes())
	r.MustBecomeHealthy()
	r.waitForStartRecords(startTime) // The earlier disks then wait, and form no cluster of their own.
	for _, id := range sources {
		nodes[id].ExpectExit()
		r.MustRunAdmin("node", "remove", formatID(id))
		waitForExit(t, nodes[id])
	}
	earlierNodes := slices.Concat(sources, r.MustListShards()[0].Replicas)
	for id, node := range nodes {
		if !slices.Contains(earlierNodes, id) {
			waitForSavedRemovals(t, node, len(sources))
			setSeeds(r.Nodes(), node) // Otherwise it depends on the placement whether a removed node calls it.
		}
	}
	r.KillNodes()
	for _, id := range earlierNodes {
		restoreVolume[id]()
	}
	if !slices.ContainsFunc(r.Nodes(), hasValue) {
		t.Fatal("no volume snapshot has the value")
	}

	startNodes(r.Cluster, r.Nodes()...)
	for _, id := range sources {
		waitForLog(t, nodes[id], unconfirmedHandOverMessage)
		r.Must(nodes[id].Terminate())
	}
	var dumps []byte
	for _, id := range sources {
		if countLogSegments(t, nodes[id]) == 0 {
			t.Fatalf("removed node %d has erased its log", id)
		}
		dumps = append(dumps, r.MustRun("node", "dump", "--data-dir", nodes[id].DataDirectory)...)
	}
	for index := range rollbackKeyCount {
		if expected := fmt.Appendf(nil, `{"key":"key:%d","value":%q`, index, value); !bytes.Contains(dumps, expected) {
			t.Fatalf("dumps = %s, expected %s", dumps, expected)
		}
	}
}

// The node that stays up has the removal in its topology, but no group has a majority.
func TestRemovedNodeErasesItsDataOnceAnOutageEnds(t *testing.T) {
	t.Parallel()
	for name, isRevoked := range map[string]bool{"in the same process": false, "at a later start with a revoked certificate": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 4, IsSecured: isRevoked})
			stopped, removed := c.Nodes()[1:3], c.Nodes()[3]
			if isRevoked {
				files, err := auth.IssueCertificate(filepath.Join(c.Directory, "secrets"), []string{"revoked"}, time.Hour)
				setFlag(removed, "--tls-cert", files.CertificateFile)
				setFlag(removed, "--tls-key", files.KeyFile)
				removed.Kill()
				waitForStatus(t, c, func(status health.Status) bool { return findNode(status, removed.ID()).State == health.StateDown })
				c.Must(errors.Join(err, removed.Start()))
				waitUntilChecked(t, c)
			}
			removed.Kill()
			c.MustRunAdmin("node", "remove", formatID(removed.ID()))
			waitForSavedRemovals(t, c.Nodes()[0], 1)
			for _, node := range stopped {
				node.Kill()
			}
			setSeeds(c.Nodes(), c.Nodes()[0])
			c.Must(removed.Start())
			waitForLog(t, removed, unconfirmedHandOverMessage)
			removed.ExpectExit()
			if isRevoked {
				removed.Kill()
			}
			if countLogSegments(t, removed) == 0 {
				t.Fatal("the removed node has erased its log during the outage")
			}

			startNodes(c, stopped...)
			if isRevoked {
				c.Must(removed.Start())
				removed.ExpectExit()
			}
			waitForExit(t, removed)
			if count := countLogSegments(t, removed); count > 0 {
				t.Errorf("log segment count = %d, expected 0", count)
			}
		})
	}
}

func TestRemovedNodeErasesItsDataAlthoughItIsTerminated(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4})
	removed := c.Nodes()[3]
	removed.ExpectExit()
	terminated := make(chan struct{})
	go func() {
		for removed.IsRunning() && !strings.Contains(removed.ReadLogTail(20), "handing leadership over") {
			time.Sleep(time.Millisecond)
		}
		_ = removed.Terminate() // A late signal can end a process that has already removed its handler.
		close(terminated)
	}()
	c.MustRunAdmin("node", "remove", formatID(removed.ID()))
	<-terminated
	if count := countLogSegments(t, removed); count > 0 {
		t.Errorf("log segment count = %d, expected 0", count)
	}
}
