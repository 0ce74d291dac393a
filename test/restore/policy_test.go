package restore_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// removeSignatureOfHead does what anyone with write access to the repository can do.
func (c testCluster) removeSignatureOfHead() {
	paths, err := filepath.Glob(filepath.Join(c.Repository, "sequence", "*", "*", "[0-9][0-9][0-9]"))
	c.Must(err)
	path := slices.Min(paths)
	contents, err := os.ReadFile(path)
	c.Must(err)
	lines := strings.Split(string(contents), "\n")
	unsigned := fmt.Appendf(nil, "%s\n%s\n\n", lines[0], lines[1])
	c.Must(os.Remove(path))
	c.Must(os.WriteFile(path, fmt.Appendf(unsigned, "%x\n", sha256.Sum256(unsigned)), 0o600))
}

func TestNewClusterAdoptsOnlyAPolicyThatTheGivenKeyHasSigned(t *testing.T) {
	t.Parallel()
	for isSigned, expectedCount := range map[bool]int{true: 77, false: catalog.NewDefaultSettings().Retention.KeepLast} {
		t.Run(fmt.Sprint("signed=", isSigned), func(t *testing.T) {
			t.Parallel()
			successor, keys := startCluster(t, 1, 2), t.TempDir()
			successor.MustRun("key", "generate", "signing", "--dir", keys)
			source := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string {
				return []string{"--signing-key-file", filepath.Join(keys, "signing.key")}
			}}, "faults"), t}
			source.MustRunAdmin("snapshot", "retention", "--keep-last", "77")
			snapshotID := source.MustCreateSnapshot().ID
			source.Nodes()[0].Kill()
			if !isSigned {
				source.removeSignatureOfHead()
			}
			operation := successor.mustRestore(snapshotID, "--repository", source.Repository, "--public-key", filepath.Join(keys, "signing.pub"))
			settings := clustertest.DecodeJSON[catalog.Settings](t, successor.MustRunAdmin("snapshot", "settings", "--json"))
			if settings.Retention.KeepLast != expectedCount || (len(operation.Warnings) == 0) != isSigned {
				t.Errorf("retention = %+v with warnings %q, expected keep_last %d, and a warning only for an unsigned policy", settings.Retention, operation.Warnings, expectedCount)
			}
		})
	}
}
