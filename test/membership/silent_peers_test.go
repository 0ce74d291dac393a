package membership

import (
	"testing"
	"time"
)

// The majority of the shard has moved to two nodes that the copies list. They return while the accepted nodes are down.
func TestPeersThatMissedAnAcceptanceDoNotServe(t *testing.T) {
	t.Parallel()
	r, accepted, later := startWithOneShard(t)
	r.KillNodes()
	restoreVolumes, startTime := r.saveVolumes(accepted...), time.Now()
	r.Must(r.StartNodes())
	r.MustBecomeHealthy()
	r.waitForStartRecords(startTime)
	for index, receiver := range later {
		r.MustRunAdmin("shard", "move", "1", "--from", formatID(accepted[index].ID()), "--to", formatID(receiver.ID()))
	}
	r.writeKeys("given-up")
	for _, node := range later {
		node.Pause()
	}
	for _, node := range accepted {
		node.Kill()
	}
	restoreVolumes()
	startNodes(r.Cluster, accepted...)
	for _, node := range accepted {
		waitForLog(t, node, "the disk was rolled back")
	}
	time.Sleep(2 * time.Second) // Each node gets the answers of the others.
	r.startUntilServing(func() { r.acceptDisks(accepted...) }, accepted...)
	r.waitForOldValue(accepted[0])
	for _, node := range accepted {
		node.Kill()
	}
	for _, node := range later {
		node.ExpectExit()
		node.Resume()
	}
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, node := range later {
			if runOnNode(t, node, "GET", "key:0") == nil || runOnNode(t, node, "SET", "key:0", "lost") == nil {
				t.Fatalf("node %d serves the given-up data", node.ID())
			}
		}
	}
}
