package feed

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const clusterID = "testcluster1"

var secondID, thirdID = repository.NewForkID(clusterID, 2), repository.NewForkID(clusterID, 1)

type testRepository struct {
	t        *testing.T
	location string
	source   *repository.Repository
}

// runWithRepository runs test with a simulated clock.
func runWithRepository(t *testing.T, test func(testRepository)) {
	// Two collections empty the pools of zstd encoders, whose channels belong to the previous bubble.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		test(testRepository{t: t}.openOtherRepository())
	})
}

func (r testRepository) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// openOtherRepository returns an empty repository in the same simulated time.
func (r testRepository) openOtherRepository() testRepository {
	other := testRepository{t: r.t, location: r.t.TempDir()}
	var err error
	other.source, err = repository.Open(r.t.Context(), other.location, repository.Options{})
	r.must(err)
	return other
}

// startSeries starts a series without a repository.SeriesStart, as release 0.3.0 does.
func (r testRepository) startSeries(series string) *contentstest.Builder {
	time.Sleep(time.Second)
	builder := contentstest.NewBuilder(r.t, r.source, series, 2)
	builder.Kind = repository.KindPoint
	builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventPolicy}}})
	return builder
}

// startRecordedSeries starts a series in scope after predecessors.
func (r testRepository) startRecordedSeries(series string, scope int64, predecessors ...repository.Predecessor) *contentstest.Builder {
	time.Sleep(time.Second)
	for index := range predecessors {
		if predecessor := &predecessors[index]; *predecessor.Scope != scope && predecessor.Repository == r.location {
			incarnation, err := r.getRegisters(predecessor.Series, *predecessor.Scope).ReadIncarnation(r.t.Context())
			r.must(err)
			predecessor.Incarnation = incarnation.Number
			predecessor.HeadNumber, err = r.source.FindHeadNumber(r.t.Context(), predecessor.Series)
			r.must(err)
		}
	}
	r.must(r.source.WriteSeriesStart(r.t.Context(), repository.SeriesStart{Series: series, Time: time.Now(), Scope: &scope, Predecessors: predecessors}))
	return r.startSeries(series)
}

func (r testRepository) describeSeries(series string, scope int64) repository.Predecessor {
	return repository.Predecessor{Series: series, Repository: r.location, Scope: &scope}
}

// describeLastCut describes the series of cut, in scope 0, as a writer that knows of cut leaves it.
func (r testRepository) describeLastCut(cut repository.Manifest) repository.Predecessor {
	left := r.describeSeries(cut.GetSeries(), 0)
	left.LastCut = cut.ID
	return left
}

func (r testRepository) publishValue(builder *contentstest.Builder, value string) repository.Manifest {
	time.Sleep(time.Second)
	builder.Set("key", value, 0)
	manifest, err := r.source.ReadManifest(r.t.Context(), builder.Publish())
	r.must(err)
	return manifest
}

func (r testRepository) getRegisters(series string, scope int64) witness.Store {
	return new(witness.Client).GetReaderStore(r.location, repository.GetClusterID(series)).WithScopeNumber(scope)
}

// startCoordinator claims incarnations of scope until stop is called.
func (r testRepository) startCoordinator(scope int64) (stop func()) {
	store := r.getRegisters(clusterID, scope)
	ctx, cancel := context.WithCancel(r.t.Context())
	claim, err := store.ReadIncarnation(ctx)
	r.must(err)
	go func() {
		for claim.HolderID = "holder"; ctx.Err() == nil; _ = syncutil.Sleep(ctx, witness.ClaimInterval) {
			claim.Number++
			if _, err := store.ClaimIncarnation(ctx, claim); err != nil && ctx.Err() == nil {
				r.t.Error(err)
			}
		}
	}()
	synctest.Wait()
	return cancel
}

// runFeed returns the value of "key" in each cut, with "!" before that of a restore, and the warnings.
func (r testRepository) runFeed(options Options) (values, warnings string, err error) {
	options.Source, options.Location, options.Warn = r.source, r.location, func(message string) { warnings += message + "\n" }
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	defer cancel()
	var output strings.Builder
	err = Run(ctx, options, &output)
	for _, match := range regexp.MustCompile(`"value":"(\w)"}\n{"type":"cut"|"restore"`).FindAllStringSubmatch(output.String(), -1) {
		values += cmp.Or(match[1], "!")
	}
	return values, warnings, err
}

func (r testRepository) expectValues(options Options, expectedValues string, expectedErr error) (warnings string) {
	r.t.Helper()
	values, warnings, err := r.runFeed(options)
	if values != expectedValues || !errors.Is(err, expectedErr) {
		r.t.Errorf("values of the cuts = %q with error %v, expected %q with error %v", values, err, expectedValues, expectedErr)
	}
	return warnings
}

// expectRefusal expects an error that has each of texts.
func (r testRepository) expectRefusal(options Options, expectedValues string, texts ...string) {
	r.t.Helper()
	values, _, err := r.runFeed(options)
	for _, text := range texts {
		if values != expectedValues || err == nil || !strings.Contains(err.Error(), text) {
			r.t.Errorf("values of the cuts = %q with error %v, expected %q and an error with %q", values, err, expectedValues, text)
		}
	}
}

func TestFeedStopsAtAPartialExpiredOrLostCut(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		builder := r.startSeries(clusterID)
		builder.Kind = repository.KindManual
		first := r.publishValue(builder, "a")
		builder.Kind = repository.KindPoint
		r.publishValue(builder, "b")
		third, fourth := r.publishValue(builder, "c"), r.publishValue(builder, "d")
		builder.MayHavePartialTransactions = true
		r.publishValue(builder, "e")
		builder.MayHavePartialTransactions = false
		r.publishValue(builder, "f")
		r.expectValues(Options{From: first, To: &fourth}, "bcd", nil)
		r.expectValues(Options{From: first, Follows: true}, "bcd", repository.ErrPartial)

		builder.PublishChange(repository.Change{Time: time.Now(), OldestNumber: third.SequenceNumber})
		r.expectValues(Options{From: first, Follows: true}, "", repository.ErrPositionExpired)
		r.must(os.Remove(filepath.Join(r.location, "sequence", clusterID, "999999999", "994")))
		r.expectValues(Options{From: third, Follows: true}, "", repository.ErrPositionExpired)
	})
}

func TestFeedListsOnlyCutsFromWhichItCanResume(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		builder := r.startSeries(clusterID)
		builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"0s"}`)}}})
		builder.Kind, builder.HasNoRecoveryPoints = repository.KindManual, true
		first := r.publishValue(builder, "a")
		builder.Kind = repository.KindPoint
		for _, value := range []string{"x", "y"} {
			builder.Set("key", value, 0)
			builder.Publish()
		}
		r.expectValues(Options{From: first}, "", nil)
		builder.PublishChange(repository.Change{Time: time.Now(), OldestNumber: first.SequenceNumber + 2})
		r.expectValues(Options{From: first}, "", nil)
		builder.Kind = repository.KindManual
		r.publishValue(builder, "b")
		r.expectValues(Options{From: first}, "b", nil)
	})
}

func TestFeedStopsAtRemovedCutsOfANewSeries(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		next := r.startRecordedSeries(secondID, 0, r.describeSeries(clusterID, 0))
		r.publishValue(next, "b")
		kept := r.publishValue(next, "c") // Its attempt number follows that of from.
		next.PublishChange(repository.Change{Time: time.Now(), OldestNumber: kept.SequenceNumber})
		r.expectValues(Options{From: from}, "", repository.ErrPositionExpired)
	})
}

func TestFeedEntersASeriesWhoseFirstStatementsHaveExpired(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from, origin := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.describeSeries(clusterID, 0)
		origin.LastCut = from.ID
		next := r.startRecordedSeries(secondID, 0, origin)
		next.Kind, next.HasNoRecoveryPoints = repository.KindManual, true
		next.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{
			{Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"1m"}`)}, {Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"0s"}`)},
		}})
		next.SkipAttempt()
		to := r.publishValue(next, "b")
		next.PublishChange(repository.Change{Time: time.Now(), OldestNumber: to.SequenceNumber})
		r.expectValues(Options{From: from, To: &to}, "b", nil)
	})
}

func TestFeedReportsARollbackThatKeepsItsScope(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		first := r.startRecordedSeries(clusterID, 0)
		from := r.publishValue(first, "a")
		r.publishValue(first, "b")
		r.publishValue(r.startRecordedSeries(secondID, 0, r.describeLastCut(from)), "c")
		r.expectValues(Options{From: from}, "b!c", nil)
	})
}

func TestFeedReportsARollbackThatUndoesAListedCut(t *testing.T) {
	for knownIndex, expected := range []string{"b!cd", "bcd"} {
		runWithRepository(t, func(r testRepository) {
			first, origin := r.startRecordedSeries(clusterID, 0), r.describeSeries(clusterID, 0)
			cuts := []repository.Manifest{r.publishValue(first, "a"), r.publishValue(first, "b")}
			r.startCoordinator(0)()
			origin.LastCut = cuts[knownIndex].ID
			second := r.startRecordedSeries(secondID, 1, origin)
			r.publishValue(second, "c")
			r.publishValue(second, "d")
			r.expectValues(Options{From: cuts[0]}, expected, nil)
			r.expectValues(Options{From: cuts[1]}, expected[1:], nil)
		})
	}
}
