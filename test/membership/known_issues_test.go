package membership

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var repositoryOutage = fault.Point{Name: "repository.access", Action: fault.ActionFail}

func TestKnownIssueVolumeRollbackThatNoWitnessSaw(t *testing.T) {
	t.Parallel()
	for name, isImmediate := range map[string]bool{"crash before the first record": true, "outage of the repository": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithOldKeys(t, "faults")
			if isImmediate {
				r.rollBackRunningVolume(0, r.rolledBack)
			} else {
				r.rollBackRunningVolume(4*time.Second, r.rolledBack, r.holder)
			}
			r.startOutdatedMajority()
			var violation error
			client := r.NewClient()
			clustertest.WaitUntil(t, func() error {
				if isImmediate && countLogLines(r.rolledBack, "the repository shows that the disk was rolled back") > 0 {
					t.Skip("the writes took so long that a record preceded the crash")
				}
				value, err := client.Get(t.Context(), "key:0").Result()
				if value == "old" {
					violation = errors.New("key:0 has the value from before an acknowledged write")
				}
				return err
			})
			testkit.ExpectFailure(t, violation, "the value from before an acknowledged write")
		})
	}
}

func TestKnownIssueMajorityWaitsAfterCrashesAtDifferentTimes(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.lagging.Kill()
	time.Sleep(3 * time.Second)
	r.writeKeys("new")
	r.KillNodes()
	r.startOutdatedMajority()
	waitForLog(t, r.rolledBack, "no node that saw this one stop has answered")
	time.Sleep(3 * time.Second)
	// A client of all nodes may try only the stopped one.
	client := r.NewClient(func(options *redis.ClusterOptions) { options.Addrs = []string{r.rolledBack.ClientAddress} })
	testkit.ExpectFailure(t, client.Get(t.Context(), "key:0").Err(), "^(LOADING|CLUSTERDOWN|TRYAGAIN)")
}

// The clone's disks and flags equal those of its original after a reboot.
func TestKnownIssueCloneOfAStoppedClusterTakesItsPlace(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	series, store := getSeries(r.MustCreateSnapshot()), openWitnessStore(getStatus(t, r.Cluster))
	r.saveVolumes(r.Nodes()...)()
	r.Must(r.StartNodes())
	hasTakenSeries := getSeries(r.MustCreateSnapshot()) == series
	r.KillNodes()
	r.acceptDisks(r.holder)
	r.Must(errors.Join(r.holder.Start(), r.holder.WaitUntilListening(clustertest.NewContext(t))))
	mustRecover(t, r.Cluster)
	chain, err := store.ReadChain(t.Context())
	r.Must(err)
	var violation error
	if hasTakenSeries && chain.GetHead().ID != series {
		violation = fmt.Errorf("the clone has continued series %s, and has fenced its original", series)
	}
	testkit.ExpectFailure(t, violation, "the clone has continued series")
}
