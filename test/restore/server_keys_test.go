package restore_test

import (
	"path/filepath"
	"testing"
)

func TestRefusalNamesThePublicKeysOfTheServers(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	node, keys := cluster.Nodes()[0], t.TempDir()
	cluster.MustRun("key", "generate", "signing", "--dir", keys)
	node.Command = append(node.Command, "--signing-key-file", filepath.Join(keys, "signing.key"), "--public-key", filepath.Join(keys, "signing.pub"))
	cluster.Must(node.Restart())
	cluster.expectRefusal("their own --public-key setting", snapshotID, "--replace", "--allow-unsigned")
}
