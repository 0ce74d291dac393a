//go:build external

package manual

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func (i incident) findShard(key string) devcluster.Shard {
	shards := i.MustListShards()
	return shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1]
}

// waitForSectionOutput repeats a section until its output has fragment, in which "^" is the start.
func (i incident) waitForSectionOutput(heading, fragment string) (output string) {
	i.t.Helper()
	clustertest.WaitUntil(i.t, func() error {
		output = i.runSection(heading)
		if !strings.Contains("^"+output, fragment) {
			return fmt.Errorf("the output lacks %q:\n%s", fragment, output)
		}
		return nil
	})
	return output
}

func TestBadDeployment(t *testing.T) {
	t.Parallel()
	for remedy, expected := range map[string][]string{"Revert": {"899", "101"}, "Repair": {"889", "111"}, "Restore": {"899", "101"}} {
		t.Run(remedy, func(t *testing.T) {
			i := startIncident(t, 3)
			since := i.waitForRecoveryPoint("0")
			i.sendTransfer("pay:8811", 100)
			goodTime := "good_time=" + i.waitForRecoveryPoint("100")
			i.sendTransfer("pay:8812", 500)
			i.waitForRecoveryPoint("600")
			i.sendTransfer("pay:8813", 10)

			i.runSection("Stop the writes")
			expectFragments(t, i.runSection("Find the last good time", "account=acct:2", "since="+since, goodTime), `"value":"100"`, `"value":"600"`, " 1000\n")
			expectFragments(t, i.runSection("Read the past", goodTime, fmt.Sprint("port=", clustertest.ReservePorts(t, 1))), "900\n100\n")
			i.runSection(remedy, goodTime, "bad_time="+i.waitForRecoveryPoint("610"))
			i.sendTransfer("pay:8811", 100)
			i.sendTransfer("pay:8814", 1)
			i.expectBalances(expected...)
			if remedy == "Restore" {
				discarded, _ := os.ReadFile(filepath.Join(i.Directory, "discarded.jsonl"))
				expectFragments(t, string(discarded), `"value":"610"`, `"id":"pay:8812"`, `"id":"pay:8813"`)
				i.runSection("Undo the restore")
				i.runSection("Replay the discarded payments")
				i.expectBalances("390", "610")
			}
		})
	}
}

// The node runs on a small tmpfs in a mount namespace of its own.
func TestFullDisk(t *testing.T) {
	i := startIncident(t, 4)
	node := i.FindLeader("acct:1")
	i.Must(errors.Join(node.Terminate(), os.Rename(node.DataDirectory, node.DataDirectory+".initial")))
	const script = `mkdir "$0" && mount -t tmpfs -o size=256m tmpfs "$0" && cp -a "$0.initial/." "$0" && exec "$@"`
	node.Command = slices.Concat([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, node.DataDirectory}, node.Command)
	i.Must(errors.Join(node.Start(), node.WaitUntilListening(clustertest.NewContext(t))))
	i.MustBecomeHealthy()
	fillerPath, nodeID := fmt.Sprintf("/proc/%d/root%s/filler", node.ProcessID(), node.DataDirectory), fmt.Sprint("node_id=", node.ID())
	if err := os.WriteFile(fillerPath, make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error of filling the disk = %v, expected ENOSPC", err)
	}

	i.waitForSectionOutput("Find the full node", node.ClientAddress)
	i.runSection("Move its shards away", nodeID)
	i.sendTransfer("pay:1", 1)
	i.Must(os.Remove(fillerPath))
	i.runSection("Return it to service", nodeID)
	i.expectBalances("999", "1")
}

func TestHotShard(t *testing.T) {
	i := startIncident(t, 4)
	var writer sync.WaitGroup
	ctx, stopWriter := context.WithCancel(t.Context())
	defer writer.Wait()
	defer stopWriter()
	writer.Go(func() {
		for ctx.Err() == nil {
			i.client.Incr(ctx, "merchant")
		}
	})
	expectFragments(t, i.waitForSectionOutput("Find the load", "merchant"), "user=operator")
	shard := i.findShard("merchant")
	i.waitForSectionOutput("Find the load", fmt.Sprintf(`^{"id":%d,`, shard.ID))
	idle := i.Nodes()[slices.IndexFunc(i.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(shard.Replicas, node.ID()) })]
	i.runSection("Move a shard", fmt.Sprint("shard_id=", shard.ID), fmt.Sprint("leader_id=", shard.Leader), fmt.Sprint("idle_node_id=", idle.ID()))
	if moved := i.findShard("merchant"); !slices.Contains(moved.Replicas, idle.ID()) || slices.Contains(moved.Replicas, shard.Leader) {
		t.Errorf("shard = %+v, expected node %d in place of node %d", moved, idle.ID(), shard.Leader)
	}
}

func TestLostMajority(t *testing.T) {
	i := startIncident(t, 5)
	i.sendTransfer("pay:1", 100)
	i.waitForRecoveryPoint("100")
	for _, id := range i.findShard("acct:1").Replicas[:2] {
		i.Must(i.FindNode(id).Wipe())
	}
	expectFragments(t, i.runSection("Recover the shards"), " 1000\n")
	i.sendTransfer("pay:2", 1)
	i.expectBalances("899", "101")
}

func TestLostSite(t *testing.T) {
	i := startIncident(t, 3)
	i.MustRunAdmin("snapshot", "schedule", "--interval", "6h")
	i.MustRunAdmin("snapshot", "retention", "--keep-daily", "3571")
	heldID := i.MustCreateSnapshot().ID
	i.MustRunAdmin("snapshot", "hold", heldID, "--reason", "litigation")
	i.sendTransfer("pay:1", 100)
	i.waitForRecoveryPoint("100")
	i.KillNodes()
	for _, node := range i.Nodes() {
		i.Must(node.Wipe())
	}
	i.Must(i.StartNodes())

	expectFragments(t, i.runSection("Lost site"), " 6h", " 3571")
	i.sendTransfer("pay:1", 100)
	i.expectBalances("900", "100")
	expectFragments(t, i.runSection("Lost site"), "was already initialized")
	_, err := i.Run(t.Context(), "repository", "delete", heldID, "--force", "--repository", i.Repository, "--signing-key-file", filepath.Join(i.Directory, "keys", "signing.key"))
	expectFragments(t, fmt.Sprint(err), "litigation")
}
