package standby

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// leaseTimeout exceeds the duration of a lease.
const leaseTimeout = 11 * time.Second

func TestPrimaryServesWithEitherStandbyOrRepository(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 3, 1)
	load := startLoad(t, primary)
	mount := primary.unmountRepository()
	load.waitForTransfer(primary, time.Now().Add(leaseTimeout))

	secondary.KillNodes()
	time.Sleep(leaseTimeout)
	primary.Must(primary.checkClusterDown(site.RoleFenced))
	primary.waitForRole(site.RoleFenced)

	mount()
	load.waitForTransfer(primary, time.Now())
}

func TestRestartedPrimaryWaitsForStandbyOrDetach(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	restartAlone := func() {
		secondary.KillNodes()
		primary.KillNodes()
		primary.Must(primary.StartNodes())
		primary.waitForRole(site.RoleFenced)
		primary.waitForClusterDown(site.RoleFenced)
		time.Sleep(3 * time.Second)
		primary.Must(primary.checkClusterDown(site.RoleFenced))
	}
	restartAlone()
	secondary.Must(secondary.StartNodes())
	primary.writeKey("with-standby")

	restartAlone()
	primary.MustRunAdmin("standby", "detach")
	primary.writeKey("detached")

	// Only the repository tells the standby of the detach.
	primary.setFaultPointsOnAllNodes(linkFailure)
	secondary.Must(secondary.StartNodes())
	secondary.expectRefusal("the registration has ended", "standby", "promote", "--source-stopped")
	secondary.expectRefusal("the registration has ended", "standby", "promote")
	secondary.waitForClusterDown(site.RoleFenced)

	primary.setFaultPointsOnAllNodes()
	secondary.startFollowing(primary, "--replace")
	secondary.runPromotion("switchover")
	if !secondary.hasKey("detached") {
		t.Fatal("the standby lacks a key that was written between two registrations")
	}
}

func TestPrimaryWithoutStandbyServesThroughRollingRestart(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 3, 1)
	secondary.KillNodes()
	// The last restart leaves only processes that have never reached the standby.
	for _, nodes := range [][]*devcluster.Node{primary.Nodes()[:2], primary.Nodes()[2:]} {
		for _, node := range nodes {
			node.Kill()
		}
		primary.Must(primary.StartNodes())
		primary.MustBecomeHealthy()
		for _, node := range primary.Nodes() {
			client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
			clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), "CLUSTER", "SLOTS").Err() })
			primary.Must(client.Close())
		}
	}
	primary.writeKey("restarted")
}

func TestPrimaryThatHasLostItsRegistrationNeedsLeaseFromRepository(t *testing.T) {
	t.Parallel()
	primary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	clusterID := primary.readCut(primary.MustCreateSnapshot().ID).manifest.GetClusterID()
	// This is the repository of a primary whose system group was re-formed from a node that had missed `standby start`.
	store := new(witness.Client).GetReaderStore(primary.Repository, clusterID)
	_, err := store.RecordRegistration(t.Context(), 1, witness.OutcomeUndecided)
	primary.Must(err)
	primary.Must(primary.Nodes()[0].Restart())
	primary.MustBecomeHealthy()
	primary.waitForStandbyStatus("registration 1", func(status standby.Status) bool { return status.Registration == 1 })
	mount := primary.unmountRepository()
	primary.waitForClusterDown(site.RoleFenced)
	mount()
	primary.MustRunAdmin("standby", "detach")
	primary.writeKey("detached")
}
