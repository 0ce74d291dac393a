package membership

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The source of a move returns to a damaged volume snapshot from before the move. No other node can tell whether the
// stopped receiver still has the shard.
func TestQuarantinedStateStaysWhileAShardHasNoLeader(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 1, ShardCount: 1}), t: t}
	value := rand.Text()
	r.writeKeys(value)
	shard := r.MustListShards()[0]
	index := slices.IndexFunc(r.Nodes(), func(node *devcluster.Node) bool { return node.ID() == shard.Replicas[0] })
	source, receiver := r.Nodes()[index], r.Nodes()[(index+1)%len(r.Nodes())]
	restoreVolume := r.saveVolumes(source)
	r.Must(source.Start())
	r.MustBecomeHealthy()
	r.MustRunAdmin("shard", "move", formatID(shard.ID), "--from", formatID(source.ID()), "--to", formatID(receiver.ID()))
	r.MustBecomeHealthy()
	receiver.Kill()
	source.Kill()
	restoreVolume()
	r.Must(errors.Join(os.WriteFile(filepath.Join(source.DataDirectory, "current", "topology"), []byte("damaged"), 0o600), source.Start()))

	clustertest.WaitUntil(t, func() error {
		if countLogLines(source, "keeping quarantined state while")+countLogLines(source, "erasing quarantined state") == 0 {
			return errors.New("the node has not judged its quarantined state")
		}
		return nil
	})
	if countLogLines(source, "erasing quarantined state") > 0 || !hasFileWithText(t, filepath.Join(source.DataDirectory, "quarantine"), value) {
		t.Fatal("the quarantined state was erased while its shard had no leader")
	}
	r.Must(receiver.Start())
	waitUntilQuarantineIsErased(t, source)
	r.expectKeys(value)
}
