package audit

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// expectNoPlaintext requires each pack to be an age file, and no file to contain the text "confidential".
func expectNoPlaintext(t *testing.T, repository string) {
	t.Helper()
	for path, data := range readFiles(t, repository) {
		isPack := strings.HasPrefix(path, "data/") && !strings.Contains(path, "/shards")
		if bytes.Contains(data, []byte("confidential")) || isPack && !bytes.HasPrefix(data, []byte("age-encryption.org/v1\n")) {
			t.Errorf("%s has plaintext", path)
		}
	}
}

func TestNodeReportsAndReloadsAnOutdatedIdentityFile(t *testing.T) {
	t.Parallel()
	oldKeys, newKeys := generateKeys(t), generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 1,
		InitArguments: []string{"--recipient", oldKeys("encryption.pub")}, ServerArguments: passToAllServers("--identity-file", oldKeys("encryption.key"))})
	writeKeys(t, cluster, generateAccounts("acct:", 10))
	cluster.MustRunAdmin("snapshot", "settings", "--recipient", newKeys("encryption.pub"))
	id := cluster.MustCreateSnapshot().ID
	checkStatus := func() error {
		_, err := cluster.RunAdmin(t.Context(), "status", "--check")
		return err
	}
	clustertest.WaitUntil(t, func() error {
		if err := checkStatus(); err == nil || !strings.Contains(err.Error(), "[1 2 3] cannot decrypt the newest cut") {
			return fmt.Errorf("expected status --check to name all nodes: %w", err)
		}
		return nil
	})
	if err := os.Rename(newKeys("encryption.key"), oldKeys("encryption.key")); err != nil {
		t.Fatal(err)
	}
	cluster.MustRunAdmin("restore", id, "--replace", "--yes")
	clustertest.WaitUntil(t, checkStatus)
}

func TestEncryptionSurvivesFailoverAndRotation(t *testing.T) {
	t.Parallel()
	oldKeys, newKeys := generateKeys(t), generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{InitArguments: []string{"--recipient", oldKeys("encryption.pub")}})
	audit, ctx := auditor{t: t, repository: cluster.Repository}, clustertest.NewContext(t)
	expected := generateAccounts("confidential:", 500)
	writeKeys(t, cluster, expected)
	cluster.MustCreateSnapshot()

	cluster.FindCoordinator().Kill()
	_, err := cluster.RunAdmin(ctx, "snapshot", "settings", "--recipient", "")
	expectCommandError(t, err, "encrypt")
	change := map[string]string{"confidential:new": "confidential"}
	writeKeys(t, cluster, change)
	maps.Copy(expected, change)
	beforeRotation := cluster.MustCreateSnapshot()
	cluster.MustRunAdmin("snapshot", "settings", "--recipient", newKeys("encryption.pub"))
	afterRotation := cluster.MustCreateSnapshot()
	cluster.Kill()

	expectNoPlaintext(t, audit.repository)
	audit.expectDump(expected, beforeRotation.ID, "--identity-file", oldKeys("encryption.key"))
	audit.expectDump(expected, afterRotation.ID, "--identity-file", newKeys("encryption.key"))
	audit.expectFailure("wrong or missing decryption key", "verify", afterRotation.ID, "--identity-file", oldKeys("encryption.key"))
	audit.expectFailure("pass --identity-file", "get", afterRotation.ID, "confidential:1")
	audit.mustRun("show", afterRotation.ID)
	if diff := audit.mustRun("diff", beforeRotation.ID, afterRotation.ID, "--identity-file", oldKeys("encryption.key"), "--identity-file", newKeys("encryption.key")); len(diff) > 0 {
		t.Errorf("diff across the rotation = %s, expected nothing", diff)
	}

	// A new cluster that was not told to encrypt cannot add plaintext to the repository.
	plaintext := clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: audit.repository})
	writeKeys(t, plaintext, change)
	_, err = plaintext.RunAdmin(ctx, "snapshot", "create")
	expectCommandError(t, err, "repository is encrypted")
	plaintext.Kill()

	// One that restores takes over the recipients of the snapshot.
	target := clustertest.Start(t, devcluster.Options{
		NodeCount: 1, ShardCount: 3, Repository: audit.repository, ServerArguments: passToAllServers("--identity-file", newKeys("encryption.key")),
	})
	_, err = target.RunAdmin(ctx, "restore", beforeRotation.ID, "--repository", audit.repository)
	expectCommandError(t, err, "wrong or missing decryption key")
	target.MustRunAdmin("restore", afterRotation.ID, "--repository", audit.repository)
	audit.expectDump(expected, target.MustCreateSnapshot().ID, "--identity-file", newKeys("encryption.key"))
	target.Kill()
	expectNoPlaintext(t, audit.repository)
	if log, err := os.ReadFile(target.Nodes()[0].LogPath); err != nil || bytes.Contains(log, []byte("AGE-SECRET-KEY")) {
		t.Errorf("the log has a secret key, or is unreadable: %v", err)
	}
}

func TestKeyGenerateKeepsExistingKeys(t *testing.T) {
	t.Parallel()
	keys := generateKeys(t)
	before := readFiles(t, keys(""))
	binary := clustertest.BuildBinary(t)
	_, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, "key", "generate", "encryption", "--dir", keys(""))
	expectCommandError(t, err, "exists")
	if after := readFiles(t, keys("")); len(after) != 4 || !maps.EqualFunc(before, after, bytes.Equal) {
		t.Errorf("the %d key files differ from the 4 that were generated first", len(after))
	}
	if info, err := os.Stat(keys("signing.key")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("signing.key = %v with error %v, expected mode 0600", info, err)
	}
}
