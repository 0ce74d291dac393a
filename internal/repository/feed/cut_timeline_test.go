package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const branchID = "branch"

// acceptDisksBeforeFinalize is acceptDisks for the timeline branchID, in a cluster that can still return to release 0.3.1.
func (c *testCluster) acceptDisksBeforeFinalize() *testCluster {
	time.Sleep(time.Second)
	c.Timeline = branchID
	c.chain = c.chain.WithEntry(witness.Timeline{ID: branchID, Cause: witness.CauseAcceptance, ClusterID: clusterID, Repository: c.repository.location,
		TimeMillis: time.Now().UnixMilli(), LegacyFence: "fence"})
	c.publishChain()
	return c
}

// withTimeline sets the timeline that later records name. It is empty while the cluster runs release 0.3.1.
func (c *testCluster) withTimeline(id string) *testCluster {
	c.Timeline = id
	return c
}

// expectEveryCut expects, from each of cuts, the values of all later ones, with or without restore lines.
func (r testRepository) expectEveryCut(expected string, cuts ...repository.Manifest) {
	r.t.Helper()
	for index, from := range cuts {
		values, _, err := r.runFeed(Options{From: from})
		if values = string(slices.DeleteFunc([]byte(values), func(value byte) bool { return value == '!' })); values != expected[index:] || err != nil {
			r.t.Errorf("values after %s = %q with error %v, expected %q", from.ID, values, err, expected[index:])
		}
	}
}

func TestFeedListsCutsOfTheEarlierReleaseAtTheStartOfABranch(t *testing.T) {
	for _, startTimeline := range []string{branchID, ""} {
		runWithRepository(t, func(r testRepository) {
			cluster := r.startCluster(clusterID)
			a, b := cluster.publishValue("a"), cluster.publishValue("b")
			cluster = cluster.acceptDisksBeforeFinalize().withTimeline(startTimeline).startSeries(r, secondID, 1, a).withTimeline("")
			c, d := cluster.publishValue("c"), cluster.publishValue("d")
			r.expectEveryResumption(Options{}, "b!cd", a, b, c, d)
			e := cluster.withTimeline(branchID).publishValue("e")
			r.expectEveryResumption(Options{}, "b!cde", a, b, c, d, e)
		})
	}
}

func TestFeedListsCutsOfTheEarlierReleaseAtTheEndOfASeries(t *testing.T) {
	for _, keepsSeries := range []bool{true, false} {
		runWithRepository(t, func(r testRepository) {
			cluster := r.startCluster(clusterID)
			a := cluster.publishValue("a")
			if cluster.acceptDisksBeforeFinalize(); !keepsSeries {
				cluster = cluster.startSeries(r, secondID, 1, a)
			}
			b := cluster.publishValue("b")
			c := cluster.withTimeline("").publishValue("c")
			r.expectEveryResumption(Options{}, "!bc", a, b, c)
			cluster = cluster.startSeries(r, thirdID, 0, c)
			d := cluster.publishValue("d")
			e := cluster.withTimeline(branchID).publishValue("e")
			r.expectEveryResumption(Options{}, "!bcde", a, b, c, d, e)
		})
	}
}

// The superseded coordinator can publish until its leases end. Its cut names no timeline either.
func TestFeedListsALateCutBeforeABranchOfAnUnfinalizedCluster(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		cluster := r.startCluster(clusterID)
		a := cluster.publishValue("a")
		b := cluster.acceptDisksBeforeFinalize().withTimeline("").publishValue("b")
		time.Sleep(time.Second)
		left := []repository.Predecessor{r.describeLastCut(a)}
		left[0].Incarnation = 1
		r.must(r.source.WriteSeriesStart(r.t.Context(), repository.SeriesStart{Series: secondID, Time: time.Now(), Scope: new(int64(1)), Timeline: branchID, Predecessors: left}))
		next := r.startSeries(secondID)
		next.Timeline = branchID
		r.expectEveryCut("bc", a, b, r.publishValue(next, "c"))
	})
}

func TestFeedStopsIfACutOfTheEarlierReleaseIsDatedBeforeItsBranch(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		cluster := r.startCluster(clusterID)
		from := cluster.publishValue("a")
		cluster.acceptDisksBeforeFinalize().publishValue("b")
		cluster.withTimeline("").CutTime = from.CutTime
		cluster.publishValue("c")
		r.expectRefusal(Options{From: from}, "", "has cuts of timeline "+branchID)
	})
}
