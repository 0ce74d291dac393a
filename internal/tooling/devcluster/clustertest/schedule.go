package clustertest

import (
	"path"
	"sync"
	"testing"
	"time"
)

// minScheduleLeadTime is the least time from the start of a test's first cluster to its first scheduled snapshot.
const minScheduleLeadTime = time.Minute

// testsWithClusters has the names of the running tests that have started a cluster.
var testsWithClusters sync.Map

// avoidScheduledSnapshot sleeps until the full hour if that is near. A new cluster takes a snapshot then, which changes
// the snapshot list and "latest". It returns at once if t or a parent of t has a cluster, whose timers would run on.
func avoidScheduledSnapshot(t testing.TB) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, hasCluster := testsWithClusters.Load(name); hasCluster {
			return
		}
	}
	testsWithClusters.Store(t.Name(), true)
	t.Cleanup(func() { testsWithClusters.Delete(t.Name()) })
	if leadTime := time.Until(time.Now().Truncate(time.Hour).Add(time.Hour)); leadTime < minScheduleLeadTime {
		time.Sleep(leadTime)
	}
}
