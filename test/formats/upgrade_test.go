package formats

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

const (
	crashArchiveName = "crashed-cluster.tar.gz"
	// A cluster stores its addresses and the path of its repository, and an upgrade changes neither.
	crashDirectory = "/tmp/stillpoint-fixture-cluster"
	crashBasePort  = 6580
	expiringKey    = "session"
)

var crashLedger = workload.Ledger{Ledger: history.Ledger{AccountCount: 40, OpeningBalance: 400}, Name: "upgrade", Seed: 1, MerchantFraction: 0.2}

// outcome is the reply that the client of a transfer got.
type outcome string

const (
	outcomeCommitted outcome = "OK"
	outcomeRejected  outcome = "GUARDFAILED"
	outcomeUnknown   outcome = ""
)

type crashExpectation struct {
	Outcomes  []outcome                 `json:"outcomes"`
	Snapshots []devcluster.Verification `json:"snapshots"`
}

func TestClusterKilledUnderLoadUpgrades(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, directory string, _ expectation) {
		clustertest.BuildBinary(t)
		lockCrashDirectory(t)
		extractArchive(t, filepath.Join(directory, crashArchiveName), crashDirectory)
		removeCopyEvidence(t)
		checkUpgrade(t)
	})
}

// removeCopyEvidence makes the extracted directories count as the originals, as they do in an upgrade. From release 0.2.1 on,
// which records its last run, copied directories start a new backup series, and a clone first observes its original.
func removeCopyEvidence(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(crashDirectory, "*", "current", "last-run"))
	for _, path := range paths {
		mustSucceed(t, os.Remove(filepath.Join(filepath.Dir(path), "origin")))
		run, err := json.Marshal(rollback.LastRun{InstanceID: rollback.ReadInstanceID(filepath.Dir(path))})
		mustSucceed(t, errors.Join(err, datadir.WriteChecksummedFile(vfs.Default, path, run)))
	}
}

// lockCrashDirectory gives the test an empty crashDirectory and its ports, which other test processes use too.
func lockCrashDirectory(t *testing.T) {
	lock, err := os.OpenFile(crashDirectory+".lock", os.O_CREATE|os.O_RDONLY, 0o644)
	mustSucceed(t, err)
	mustSucceed(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	mustSucceed(t, os.RemoveAll(crashDirectory))
	t.Cleanup(func() { mustSucceed(t, errors.Join(os.RemoveAll(crashDirectory), lock.Close())) })
}

func startCrashCluster(t *testing.T, binary string) *clustertest.Cluster {
	return clustertest.Start(t, devcluster.Options{
		Binary: binary, Directory: crashDirectory, BasePort: crashBasePort, ShardCount: 9,
		ServerArguments: func(int) []string {
			return []string{"--signing-key-file", filepath.Join(crashDirectory, "signing.key")}
		},
	})
}

// checkUpgrade starts the current code on the cluster in crashDirectory.
func checkUpgrade(t *testing.T) {
	encoded, err := os.ReadFile(filepath.Join(crashDirectory, expectationName))
	mustSucceed(t, err)
	expected, cluster := clustertest.DecodeJSON[crashExpectation](t, encoded), startCrashCluster(t, clustertest.BuildBinary(t))
	outcomes, publicKey := expected.Outcomes, filepath.Join(crashDirectory, "signing.pub")

	// The first snapshot may still hold the intents of the earlier release.
	first := cluster.MustCreateSnapshot().ID
	expectOutcomes(t, "the first snapshot", auditSnapshot(t, cluster, first), outcomes)
	// No client resends yet, so only recovery can release the keys for a plain write.
	client := cluster.NewClient()
	for account := range uint32(crashLedger.AccountCount) {
		clustertest.WaitUntil(t, func() error { return client.IncrBy(t.Context(), crashLedger.GetAccountKey(account), 0).Err() })
	}
	resendTransfers(t, cluster, outcomes)
	cluster.KillNodes()
	mustSucceed(t, cluster.StartNodes())
	cluster.MustBecomeHealthy()
	resendTransfers(t, cluster, outcomes)
	second := cluster.MustCreateSnapshot().ID
	expectOutcomes(t, "the second snapshot", auditSnapshot(t, cluster, second), outcomes)
	if timeToLive := cluster.NewClient().TTL(t.Context(), expiringKey); timeToLive.Val() <= 0 {
		t.Errorf("%v, expected a positive time", timeToLive)
	}

	for _, snapshot := range expected.Snapshots {
		if actual := cluster.MustVerifySnapshot(snapshot.ID, "--public-key", publicKey); actual != snapshot {
			t.Errorf("verification = %+v, expected %+v", actual, snapshot)
		}
	}
	// The signed series continues across the upgrade.
	manifestPath := filepath.Join(cluster.Repository, "snapshots", expected.Snapshots[len(expected.Snapshots)-1].ID+".manifest")
	mustSucceed(t, os.Rename(manifestPath, manifestPath+".hidden"))
	if _, err := cluster.RunOnRepository(t.Context(), "snapshot", "verify", second, "--public-key", publicKey); err == nil || !strings.Contains(err.Error(), "is missing") {
		t.Errorf("without the last snapshot of the earlier release, verify returned %v, expected it to be reported", err)
	}
	mustSucceed(t, os.Rename(manifestPath+".hidden", manifestPath))
	// The later snapshots of the earlier release refer to the packs of its first.
	cluster.MustRunAdmin("snapshot", "delete", expected.Snapshots[0].ID)
	cluster.MustVerifySnapshot(second, "--public-key", publicKey)
	source := expected.Snapshots[len(expected.Snapshots)-1].ID
	cluster.MustRunAdmin("restore", source, "--replace")
	clear(outcomes)
	for index := range auditSnapshot(t, cluster, source) {
		outcomes[index] = outcomeCommitted
	}
	resendTransfers(t, cluster, outcomes)
	expectOutcomes(t, "the restored cluster", auditSnapshot(t, cluster, cluster.MustCreateSnapshot().ID), outcomes)
}

func sendCommand(ctx context.Context, client *redis.ClusterClient, command []string) *redis.Cmd {
	arguments := make([]any, len(command))
	for index, argument := range command {
		arguments[index] = argument
	}
	return client.Do(ctx, arguments...)
}

func sendTransfer(ctx context.Context, client *redis.ClusterClient, index int) *redis.Cmd {
	return sendCommand(ctx, client, crashLedger.GetTransferCommand(history.Sequence(index)))
}

func classifyReply(err error) outcome {
	switch {
	case err == nil:
		return outcomeCommitted
	case redis.HasErrorPrefix(err, string(outcomeRejected)):
		return outcomeRejected
	}
	return outcomeUnknown
}

// resendTransfers requires each transfer to repeat its known outcome, and fills in the unknown ones.
func resendTransfers(t *testing.T, cluster *clustertest.Cluster, outcomes []outcome) {
	t.Helper()
	client := cluster.NewClient()
	resends, ctx := errgroup.WithContext(clustertest.NewContext(t))
	resends.SetLimit(32)
	for index, expected := range outcomes {
		resends.Go(func() error {
			err := devcluster.WaitUntil(ctx, func() error {
				reply := sendTransfer(ctx, client, index)
				outcomes[index] = classifyReply(reply.Err())
				if outcomes[index] == outcomeUnknown {
					return errors.New(reply.String())
				}
				return nil
			})
			if err == nil && expected != outcomeUnknown && outcomes[index] != expected {
				return fmt.Errorf("the resend of transfer %d got %s, expected %s", index, outcomes[index], expected)
			}
			return err
		})
	}
	mustSucceed(t, resends.Wait())
}

// auditSnapshot checks each balance against the journal, and returns the indexes of the transfers in it.
func auditSnapshot(t *testing.T, cluster *clustertest.Cluster, id string) (isPresent map[int]bool) {
	t.Helper()
	var observation workload.Observation
	for line := range bytes.Lines(cluster.MustRun("snapshot", "dump", id, "--repository", cluster.Repository)) {
		if row := clustertest.DecodeJSON[struct{ Key, Value string }](t, line); row.Key != expiringKey {
			crashLedger.Observe(&observation, row.Key, row.Value)
		}
	}
	isPresent = map[int]bool{}
	for _, sequence := range observation.Writes {
		isPresent[int(sequence)] = true
	}
	_, checkResult := crashLedger.Audit(observation, func(history.Sequence) bool { return true })
	checkResult.Merge(observation.CheckResult)
	if checkResult.ViolationCount > 0 {
		t.Fatalf("snapshot %s has %d violations: %q", id, checkResult.ViolationCount, checkResult.Examples)
	}
	return isPresent
}

func expectOutcomes(t *testing.T, description string, isPresent map[int]bool, outcomes []outcome) {
	t.Helper()
	for index, reply := range outcomes {
		if reply != outcomeUnknown && isPresent[index] != (reply == outcomeCommitted) {
			t.Fatalf("transfer %d got %s, but its presence in %s is %t", index, reply, description, isPresent[index])
		}
	}
}
