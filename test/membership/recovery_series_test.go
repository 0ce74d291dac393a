package membership

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryKeepsTheSnapshotsAndHoldsThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	createSnapshot := func(value string) string {
		setPayment(t, c, value)
		return c.MustCreateSnapshot().ID
	}
	deletedID, releasedID := createSnapshot("deleted"), createSnapshot("released")
	c.MustRunAdmin("snapshot", "hold", releasedID, "--reason", "audit")
	killNodes(c, 3)
	heldID, missedID := createSnapshot("held"), createSnapshot("missed")
	c.MustRunAdmin("snapshot", "hold", heldID, "--reason", "audit")
	c.MustRunAdmin("snapshot", "hold", releasedID, "--reason", "audit", "--release")
	c.MustRunAdmin("snapshot", "delete", deletedID)
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))

	newID := createSnapshot("new")
	if series, _, _ := strings.Cut(heldID, "-"); !strings.HasPrefix(newID, series+"-") {
		t.Fatalf("the new snapshot is %s, expected one of series %s", newID, series)
	}
	_, err := c.RunAdmin(t.Context(), "snapshot", "delete", heldID)
	requireFailure(t, err, 1, "hold")
	c.MustRunAdmin("snapshot", "delete", releasedID)
	c.MustRunAdmin("snapshot", "delete", missedID)
	c.MustRunAdmin("snapshot", "prune")
	c.MustVerifySnapshot(heldID)
	c.MustVerifySnapshot(newID)
	c.MustRun("snapshot", "log", "--repository", c.Repository)
}

// The survivor cannot tell the missed rotation from one that anybody with access to the repository has written.
func TestRecoveryTakesNoUnknownRecipientFromAnUnsignedRepository(t *testing.T) {
	t.Parallel()
	c, ownKeys, otherKeys := clustertest.Start(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	setRecipient := func(directory string) {
		c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(directory, "encryption.pub"))
	}
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	for _, directory := range []string{ownKeys, otherKeys} {
		c.MustRun("key", "generate", "encryption", "--dir", directory)
	}
	setRecipient(ownKeys)
	killNodes(c, 3)
	setRecipient(otherKeys)
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))
	if report := mustReadLastReport(t, c); len(report.UnsignedRecipients) != 1 {
		t.Fatalf("unsigned recipients = %q, expected one", report.UnsignedRecipients)
	}
	_, err := c.RunAdmin(t.Context(), "snapshot", "create", "--max-attempts", "1")
	requireFailure(t, err, 1, "recover")

	setRecipient(ownKeys)
	setPayment(t, c, "secret")
	var id string
	clustertest.WaitUntil(t, func() error {
		snapshot, err := c.CreateSnapshot(t.Context())
		id = snapshot.ID
		return err
	})
	c.MustVerifySnapshot(id, "--identity-file", filepath.Join(ownKeys, "encryption.key"))
}

func TestRecoveryFindsTheBackupOfALaterSeries(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 15}, "faults")
	// A statement by another writer ends the first series, and the restore makes its cuts unusable.
	first := c.MustCreateSnapshot().ID
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunOnRepository(t.Context(), "repository", "hold", first, "--force")
		return err
	})
	c.MustCreateSnapshot()
	c.MustRunAdmin("restore", first, "--replace")
	load, lostIDs := startTransfers(t, c), c.MustListShards()[0].Replicas
	c.MustCreateSnapshot()
	killNodes(c, lostIDs...)
	report := mustRecover(t, c)
	if report.Shards[0].ID != 0 || report.Shards[1].ID != 1 || report.Shards[1].Source == "" {
		t.Fatalf("plan = %+v, expected the system group, and shard 1 from the repository", report.RecoveryPlan)
	}
	load.checkReport(t, c, report)
}
