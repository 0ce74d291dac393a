package audit

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// listNewPacks returns the sorted paths of the packs that snapshot id needs and that were uploaded after previousID.
// A merge between the two can have uploaded them under its own id.
func listNewPacks(t *testing.T, location, previousID, id string) []string {
	t.Helper()
	store, err := repository.Open(t.Context(), location, repository.Options{})
	mustSucceed(t, err)
	defer func() { mustSucceed(t, store.Close()) }()
	manifest, err := store.ReadManifest(t.Context(), id)
	mustSucceed(t, err)
	isNew := make(map[string]bool)
	mustSucceed(t, store.VisitNeededChains(t.Context(), manifest, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			if piece.Pack.SnapshotID > previousID {
				isNew[piece.Pack.GetPath()] = true
			}
		}
		return nil
	}))
	return slices.Sorted(maps.Keys(isNew))
}

func TestPublicKeyDetectsTampering(t *testing.T) {
	t.Parallel()
	keys, otherKeys := generateKeys(t), generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{ServerArguments: passToAllServers("--signing-key-file", keys("signing.key"))})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0") // A point would take over the packs of the last snapshot.
	var ids []string
	for round := range 4 {
		if round == 2 {
			// The successor must continue the series.
			coordinator := cluster.FindCoordinator()
			coordinator.Kill()
			cluster.FindCoordinator()
			cluster.Must(coordinator.Start())
			cluster.MustBecomeHealthy()
		}
		writeKeys(t, cluster, generateAccounts(fmt.Sprintf("round%d:", round), 400>>round))
		ids = append(ids, cluster.MustCreateSnapshot().ID)
	}
	cluster.MustRunAdmin("snapshot", "delete", ids[1])
	cluster.Kill()
	original := auditor{t: t, repository: cluster.Repository}
	verifyArguments := []string{"verify", ids[3], "--public-key", keys("signing.pub"), "--json"}
	result := clustertest.DecodeJSON[struct {
		Series struct {
			ManifestCount int `json:"manifest_count"`
			DeletedCount  int `json:"deleted_count"`
		}
	}](t, original.mustRun(verifyArguments...))
	if result.Series.ManifestCount != 3 || result.Series.DeletedCount != 1 {
		t.Fatalf("series = %+v, expected 3 manifests and 1 deletion", result.Series)
	}
	original.expectFailure("signature check failed", "verify", ids[3], "--public-key", otherKeys("signing.pub"))

	files := readFiles(t, original.repository)
	packs := listNewPacks(t, original.repository, ids[2], ids[3])
	if len(packs) < 2 {
		t.Fatalf("packs of the last snapshot = %v, expected at least 2", packs)
	}
	manifestPath, tablePath := "snapshots/"+ids[3]+".manifest", "data/"+ids[3]+"/shards"
	flipped := bytes.Clone(files[packs[0]])
	flipped[len(flipped)/2] ^= 1
	// The forger changes a field and repairs the checksum, but cannot sign.
	forged := bytes.Replace(files[manifestPath][:len(files[manifestPath])-65], []byte(`"generation":1`), []byte(`"generation":2`), 1)
	forged = fmt.Appendf(forged, "%x\n", sha256.Sum256(forged))

	// Tables hold random names, so either one can be the shorter.
	olderTable, olderTableText := files["data/"+ids[2]+"/shards"], "checksum mismatch"
	if len(olderTable) < len(files[tablePath]) {
		olderTableText = "is truncated"
	}
	for name, test := range map[string]struct {
		// replacements maps a path to its new contents, or to nil for a removal.
		replacements map[string][]byte
		expectedText string
		needsKey     bool
	}{
		"altered piece":           {map[string][]byte{packs[0]: flipped}, "checksum mismatch", false},
		"swapped packs":           {map[string][]byte{packs[0]: files[packs[1]], packs[1]: files[packs[0]]}, "corrupt data", false},
		"extended pack":           {map[string][]byte{packs[0]: append(bytes.Clone(files[packs[0]]), 0)}, "expected size", false},
		"removed pack":            {map[string][]byte{packs[0]: nil}, packs[0], false},
		"older shard table":       {map[string][]byte{tablePath: olderTable}, olderTableText, false},
		"older manifest":          {map[string][]byte{manifestPath: files["snapshots/"+ids[2]+".manifest"]}, "is a copy of", false},
		"forged manifest":         {map[string][]byte{manifestPath: forged}, "forged", true},
		"removed snapshot":        {map[string][]byte{"snapshots/" + ids[2] + ".manifest": nil}, ids[2] + ", the predecessor", true},
		"removed deletion record": {map[string][]byte{"deletions/" + ids[1] + ".deleted": nil}, ids[1] + ", the predecessor", true},
	} {
		t.Run(name, func(t *testing.T) {
			audit := original.copyRepository(t)
			for path, data := range test.replacements {
				if mustSucceed(t, os.Remove(filepath.Join(audit.repository, path))); data != nil {
					mustSucceed(t, os.WriteFile(filepath.Join(audit.repository, path), data, 0o600))
				}
			}
			audit.expectFailure(test.expectedText, verifyArguments...)
			if _, err := audit.run("verify", ids[3]); (err == nil) != test.needsKey {
				t.Errorf("error without the public key = %v, expected success: %t", err, test.needsKey)
			}
		})
	}
}

func TestSigningKeyRotation(t *testing.T) {
	t.Parallel()
	oldKeys, newKeys := generateKeys(t), generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{ServerArguments: passToAllServers("--signing-key-file", oldKeys("signing.key"))})
	restartWithKey := func(node *devcluster.Node, path string) {
		node.Command[slices.Index(node.Command, "--signing-key-file")+1] = path
		cluster.Must(node.Restart())
		cluster.MustBecomeHealthy()
	}
	writeKeys(t, cluster, generateAccounts("acct:", 100))
	first := cluster.MustCreateSnapshot()
	cluster.MustRunAdmin("snapshot", "settings", "--allowed-signer", oldKeys("signing.pub")+","+newKeys("signing.pub"))
	for _, node := range cluster.Nodes() {
		restartWithKey(node, newKeys("signing.key"))
		cluster.MustCreateSnapshot()
	}
	cluster.MustRunAdmin("snapshot", "settings", "--allowed-signer", newKeys("signing.pub"))
	cluster.MustRunAdmin("snapshot", "delete", first.ID)
	last := cluster.MustCreateSnapshot()

	audit := auditor{t: t, repository: cluster.Repository}
	audit.mustRun("verify", last.ID, "--public-key", oldKeys("signing.pub"), "--public-key", newKeys("signing.pub"))
	audit.expectDump(generateAccounts("acct:", 100), last.ID, "--public-key", newKeys("signing.pub"))
	audit.expectFailure("signature check failed", "dump", last.ID, "--public-key", oldKeys("signing.pub"))
	for _, node := range cluster.Nodes() {
		restartWithKey(node, oldKeys("signing.key"))
	}
	_, err := cluster.RunAdmin(clustertest.NewContext(t), "snapshot", "create")
	expectCommandError(t, err, "signing")
}

func TestCoordinatorWithoutSigningKeyPublishesNothing(t *testing.T) {
	t.Parallel()
	keys := generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: passToAllServers("--signing-key-file", keys("signing.key"))})
	signed := cluster.MustCreateSnapshot()
	node := cluster.Nodes()[0]
	node.Command = node.Command[:slices.Index(node.Command, "--signing-key-file")]
	cluster.Must(node.Restart())
	cluster.MustBecomeHealthy()
	_, err := cluster.RunAdmin(clustertest.NewContext(t), "snapshot", "create")
	expectCommandError(t, err, "signing")
	if ids := (auditor{t: t, repository: cluster.Repository}).listIDs(); !slices.Equal(ids, []string{signed.ID}) {
		t.Errorf("listed ids = %v, expected only %s", ids, signed.ID)
	}
}
