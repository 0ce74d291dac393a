package feed

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// testCluster writes cuts and timelines as a coordinator does.
type testCluster struct {
	*contentstest.Builder
	repository testRepository
	series     string
	chain      witness.Chain
}

func (r testRepository) startCluster(id string) *testCluster {
	c := &testCluster{r.startRecordedSeries(id, 0), r, id, witness.Chain{{ID: id, Cause: witness.CauseInit, ClusterID: id, Repository: r.location}}}
	_, err := r.getRegisters(id, 0).ClaimIncarnation(r.t.Context(), witness.Incarnation{Claim: witness.Claim{Number: 1}, HolderID: "stopped"})
	r.must(err)
	c.publishChain()
	return c
}

func (c *testCluster) publishChain() {
	_, err := c.repository.getRegisters(c.chain.GetHead().ClusterID, 0).PublishChain(c.repository.t.Context(), c.chain)
	c.repository.must(err)
}

func (c *testCluster) publishValue(value string) repository.Manifest {
	return c.repository.publishValue(c.Builder, value)
}

// appendTakeOver is the take-over of cut, which is in source, up to the switch.
func (c *testCluster) appendTakeOver(source testRepository, cut repository.Manifest) {
	time.Sleep(time.Second)
	ctx := source.t.Context()
	start, err := source.source.FindRegister(ctx, cut.GetSeries())
	source.must(err)
	found, err := new(witness.Client).FindSource(ctx, start)
	source.must(err)
	entry := witness.Timeline{BranchCut: cut.ID, Generation: max(c.Generation, cut.Generation) + 1, TimeMillis: time.Now().UnixMilli()}
	c.chain, err = found.AppendTakeOver(ctx, c.chain, entry)
	source.must(err)
	c.publishChain()
}

func (c *testCluster) takeOver(source testRepository, cut repository.Manifest) *testCluster {
	c.appendTakeOver(source, cut)
	c.repository.restoreCut(c.Builder, cut)
	return c
}

// acceptDisks starts the timeline id, in which the cluster continues its series.
func (c *testCluster) acceptDisks(id string) *testCluster {
	time.Sleep(time.Second)
	r, entry := c.repository, c.chain.GetHead()
	head, err := r.getRegisters(entry.ClusterID, 0).FindHead(r.t.Context())
	r.must(err)
	c.Timeline = id
	c.chain, err = head.AppendTimeline(r.t.Context(), witness.Timeline{ID: id, Cause: witness.CauseAcceptance, ClusterID: entry.ClusterID, Repository: r.location, TimeMillis: time.Now().UnixMilli()})
	r.must(err)
	c.publishChain()
	return c
}

// startSeries returns the cluster after a change to the series id in target. The last cut that it knows of is last.
func (c testCluster) startSeries(target testRepository, id string, scope int64, last repository.Manifest) *testCluster {
	time.Sleep(time.Second)
	target.must(target.source.WriteSeriesStart(target.t.Context(), repository.SeriesStart{Series: id, Time: time.Now(), Scope: &scope, Timeline: c.Timeline,
		Generation: c.Generation, Predecessors: []repository.Predecessor{c.repository.describeLastCut(last)}}))
	next := &testCluster{target.startSeries(id), target, id, c.chain}
	next.Generation, next.Timeline = c.Generation, c.Timeline
	if head := c.chain.GetHead(); target.location != head.Repository {
		next.chain = c.chain.WithEntry(witness.Timeline{ID: head.ID, Cause: witness.CauseMove, ClusterID: head.ClusterID, Repository: target.location})
		c.chain = next.chain
		c.publishChain()
		next.publishChain()
	}
	return next
}

// expectEveryResumption checks the feed from each of cuts, the first of which has no value in expected, and to each later one.
func (r testRepository) expectEveryResumption(options Options, expected string, cuts ...repository.Manifest) {
	r.t.Helper()
	var values []string
	for _, value := range strings.ReplaceAll(expected, "!", "") {
		length := strings.IndexRune(expected, value) + 1
		values, expected = append(values, expected[:length]), expected[length:]
	}
	for start := range cuts {
		options.From, options.To, options.Follows = cuts[start], nil, false
		r.expectValues(options, strings.Join(values[start:], ""), nil)
		if options.Follows = start == 0; options.Follows {
			r.expectValues(options, strings.Join(values, ""), context.DeadlineExceeded)
		}
		for end := range cuts {
			if options.To, options.Follows = &cuts[end], false; end < start {
				r.expectRefusal(options, "", "was cut after")
			} else {
				r.expectValues(options, strings.Join(values[start:end], ""), nil)
			}
		}
	}
}

func TestFeedFollowsSuccessiveTakeOversAndNoDrill(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		first, second, third := r.startCluster(clusterID), r.startCluster(standbyID), r.startCluster(otherClusterID)
		a := first.publishValue("a")
		r.publishValue(r.restoreCut(second.Builder, a), "x")
		b := first.publishValue("b")
		second.publishValue("y")
		second.takeOver(r, a).CutTime = a.CutTime.Add(-time.Hour)
		c := second.publishValue("c")
		d := third.takeOver(r, b).publishValue("d")
		for _, series := range []string{"", clusterID, standbyID, otherClusterID} {
			r.expectEveryResumption(Options{Series: series}, "b!c!d", a, b, c, d)
		}
	})
}

// The drill of TestFeedOmitsADrillOfTheCutThatAStandbyRestoresAgain has the same records as this first restore, except for the take-over.
func TestFeedTakesNoEarlierRestoreForADrill(t *testing.T) {
	for _, takesOver := range []bool{true, false} {
		runWithRepository(t, func(r testRepository) {
			former, successor := r.startCluster(clusterID), r.startCluster(standbyID)
			restored := former.publishValue("a")
			if takesOver {
				successor.appendTakeOver(r, restored)
			}
			r.restoreCut(successor.Builder, restored)
			from := former.publishValue("y")
			successor.publishValue("b")
			r.publishValue(r.restoreCut(successor.Builder, restored), "c")
			r.expectValues(Options{From: restored, Series: standbyID}, "y!b!c", nil)
			if takesOver {
				r.expectValues(Options{From: from}, "!b!c", nil)
				r.expectValues(Options{From: from, Series: standbyID}, "!b!c", nil)
			} else {
				r.expectRefusal(Options{From: from, Series: standbyID}, "", "--source-generation")
				r.expectValues(Options{From: from, Series: standbyID, Generations: []base.Generation{2}}, "!b!c", nil)
			}
		})
	}
}

func TestFeedFollowsAReturnToTheFormerCluster(t *testing.T) {
	for _, keepsSeries := range []bool{true, false} {
		runWithRepository(t, func(r testRepository) {
			former := r.startCluster(clusterID)
			a, b := former.publishValue("a"), former.publishValue("b")
			c := r.startCluster(standbyID).takeOver(r, a).publishValue("c")
			if former.acceptDisks("returned"); !keepsSeries {
				former = former.startSeries(r, secondID, 1, b)
			}
			r.expectValues(Options{From: a}, "b!c", nil)
			d, e := former.publishValue("d"), former.publishValue("e")
			f := r.startCluster(otherClusterID).takeOver(r, c).publishValue("f")
			g := former.acceptDisks("again").publishValue("g")
			for _, series := range []string{"", clusterID, standbyID} {
				r.expectEveryResumption(Options{Series: series}, "b!c!de!f!g", a, b, c, d, e, f, g)
			}
		})
	}
}

func TestFeedStopsIfTheFirstCutsAfterAReturnHaveExpired(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former := r.startCluster(clusterID)
		a := former.publishValue("a")
		former.publishValue("b")
		from := r.startCluster(standbyID).takeOver(r, a).publishValue("c")
		last := former.publishValue("x") // A cut of the superseded timeline must not be listed after its successor.
		former.acceptDisks("returned").publishValue("d")
		e := former.publishValue("e")
		former.PublishChange(repository.Change{Time: time.Now(), OldestNumber: last.SequenceNumber})
		r.expectValues(Options{From: from}, "!de", nil)
		former.PublishChange(repository.Change{Time: time.Now(), OldestNumber: e.SequenceNumber})
		r.expectValues(Options{From: from}, "", repository.ErrPositionExpired)
	})
}

// The returning cluster can have acknowledged commits after its last cut, long before the position.
func TestFeedStopsIfAReturningClusterHasRetiredUnlistedIDs(t *testing.T) {
	for bucketDelay, expectedErr := range map[time.Duration]error{-time.Minute: nil, time.Minute: contents.ErrIDsExpired} {
		runWithRepository(t, func(r testRepository) {
			former := r.startCluster(clusterID)
			last := former.publishValue("a")
			time.Sleep(time.Hour)
			from := r.startCluster(standbyID).takeOver(r, last).publishValue("b")
			buckets := record.Buckets{OpenBucket: record.Bucket(last.CutTime.Add(bucketDelay).Unix()), OpenedMillis: 1}
			former.acceptDisks("returned").SetRecord(record.AppendKey(nil, 0, record.KindHeader, nil), record.AppendHeader(nil, record.Header{HasIDs: true, Buckets: buckets}))
			former.publishValue("c")
			if _, _, err := r.runFeed(Options{From: from, Changes: contents.ChangeOptions{RequiresAllIDs: true}}); !errors.Is(err, expectedErr) {
				t.Errorf("error with an oldest bucket %v after the last cut = %v, expected %v", bucketDelay, err, expectedErr)
			}
			r.expectValues(Options{From: from}, "!c", nil)
		})
	}
}

func TestFeedFollowsAReturnToAClusterWithoutRecoveryPoints(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former := r.startCluster(standbyID)
		setRecoveryInterval(former.Builder, "0s")
		from := r.startCluster(clusterID).takeOver(r, former.publishValue("a")).publishValue("b")
		first := former.acceptDisks("returned").publishValue("c")
		former.publishValue("d")
		r.expireStatements(former.Builder)
		r.expectValues(Options{From: from}, "!cd", nil)
		deleteSnapshot(r, former.Builder, first)
		r.expectValues(Options{From: from}, "", repository.ErrPositionExpired)
	})
}

func TestFeedFollowsAClusterThatMovedInAfterItsTakeOver(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		a, temporary := r.startCluster(clusterID).publishValue("a"), r.openOtherRepository()
		successor := temporary.startCluster(standbyID).takeOver(r, a)
		r.expectRefusal(Options{From: a}, "", temporary.location, "--from-repository")
		x := successor.publishValue("x")
		r.expectRefusal(Options{From: a, Follows: true}, "", temporary.location, "--from-repository")
		temporary.expectEveryResumption(Options{FromSource: r.source, FromLocation: r.location}, "!x", a, x)
		y := successor.startSeries(r, repository.NewForkID(standbyID, 1), 0, x).publishValue("y")
		r.expectRefusal(Options{From: a}, "", temporary.location, "--from-repository")
		r.expectEveryResumption(Options{FromSource: temporary.source, FromLocation: temporary.location}, "!xy", a, x, y)
	})
}

func TestFeedWaitsForTheFirstCutOfATakeOver(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, failed, successor := r.startCluster(clusterID), r.startCluster(standbyID), r.startCluster(otherClusterID)
		from := former.publishValue("a")
		r.restoreCut(failed.Builder, from)
		failed.appendTakeOver(r, from)
		failed.publishValue("x")
		failed.acceptDisks("recovered").publishValue("y")
		if warnings := r.expectValues(Options{From: from}, "", nil); !strings.Contains(warnings, standbyID) {
			t.Errorf("warnings = %q, expected one that names cluster %s", warnings, standbyID)
		}
		time.AfterFunc(30*time.Second, func() {
			successor.takeOver(r, from)
			time.Sleep(10 * time.Second)
			former.publishValue("b") // Its leases have not ended yet.
			time.Sleep(10 * time.Second)
			successor.publishValue("c")
		})
		r.expectValues(Options{From: from, Follows: true}, "b!c", context.DeadlineExceeded)
	})
}

func TestFeedListsEachBranchOfOneCluster(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		original := r.startCluster(clusterID)
		a, b := original.publishValue("a"), original.publishValue("b")
		copied := *original
		c := copied.acceptDisks("copy").startSeries(r, secondID, 1, a).publishValue("c")
		d := original.acceptDisks("original").publishValue("d")
		e := original.acceptDisks("recovered").publishValue("e")
		r.expectEveryResumption(Options{}, "b!c!d!e", a, b, c, d, e)
	})
}

func TestFeedEntersAForkOnlyByChoice(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		const forkID = "forkcluster1"
		a := r.startCluster(clusterID).publishValue("a")
		successor := r.startCluster(standbyID)
		drill := r.publishValue(r.restoreCut(successor.Builder, a), "x")
		b := successor.takeOver(r, a).publishValue("b")
		c := r.publishValue(r.restoreCut(r.startCluster(forkID).Builder, b), "c")
		r.expectRefusal(Options{From: a}, "!b", forkID, "--source-cluster")
		r.expectValues(Options{From: a, Series: forkID}, "!b!c", nil)
		r.expectValues(Options{From: a, To: &c}, "!b!c", nil)
		r.expectValues(Options{From: a, To: &drill}, "!x", nil)
	})
}

func TestFeedStopsAtADamagedRegister(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former := r.startCluster(clusterID)
		from := former.publishValue("a")
		former.publishValue("b")
		r.must(os.WriteFile(filepath.Join(r.location, witness.Prefix, clusterID, "registers", "timelines", "000000000001"), []byte("damaged"), 0o600))
		r.expectRefusal(Options{From: from}, "b", "cannot tell whether another timeline", "--source-cluster")
		r.expectValues(Options{From: from, Series: clusterID}, "b", nil)
	})
}

func TestSelectorsFollowATakeOver(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		expectCut := func(selector, sourceCluster string, expected repository.Manifest, expectedErr error) {
			t.Helper()
			if cut, err := repository.NewSelector(r.source).Resolve(r.t.Context(), selector, sourceCluster); cut.ID != expected.ID || !errors.Is(err, expectedErr) {
				t.Errorf("%s of cluster %q = %q with error %v, expected %q with error %v", selector, sourceCluster, cut.ID, err, expected.ID, expectedErr)
			}
		}
		formatTime := func(cut repository.Manifest) string { return "@" + cut.CutTime.Format(time.RFC3339Nano) }
		none := repository.Manifest{}
		former, successor := r.startCluster(clusterID), r.startCluster(standbyID)
		former.Kind, successor.Kind = repository.KindManual, repository.KindManual
		a, b := former.publishValue("a"), former.publishValue("b")
		successor.takeOver(r, a)
		expectCut("@now", "", none, repository.ErrTimeInGap)
		c := successor.publishValue("c")
		expectCut("@now", "", c, nil)
		expectCut(repository.Latest, "", c, nil)
		expectCut(formatTime(b), "", b, nil)
		expectCut("@now", clusterID, b, nil)
		d := former.acceptDisks("returned").publishValue("d")
		expectCut("@now", "", d, nil)
		expectCut(formatTime(c), "", c, nil)

		drill := r.startCluster(otherClusterID)
		r.publishValue(r.restoreCut(drill.Builder, d), "x")
		expectCut("@now", "", none, repository.ErrAmbiguous)
		drill.appendTakeOver(r, d)
		drill.publishValue("y")
		expectCut("@now", "", none, repository.ErrAmbiguous)
	})
}

func TestSelectorNamesTheRepositoryOfATakeOver(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		last, other := r.startCluster(clusterID).publishValue("a"), r.openOtherRepository()
		r.startCluster(standbyID).appendTakeOver(r, last)
		if cut, err := repository.NewSelector(r.source).Resolve(r.t.Context(), "@now", ""); cut.ID != last.ID || err != nil {
			t.Errorf("@now = %q with error %v, expected the restored cut %s", cut.ID, err, last.ID)
		}
		other.startCluster(otherClusterID).takeOver(r, last)
		if _, err := repository.NewSelector(r.source).Resolve(r.t.Context(), "@now", ""); !errors.Is(err, repository.ErrTimeInGap) || !strings.Contains(err.Error(), other.location) {
			t.Errorf("error of @now = %v, expected one that names the repository %s", err, other.location)
		}
	})
}
