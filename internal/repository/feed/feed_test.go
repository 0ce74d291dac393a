package feed

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const clusterID = "testcluster1"

type testRepository struct {
	t        *testing.T
	location string
	source   *repository.Repository
}

// runWithRepository runs test with a simulated clock.
func runWithRepository(t *testing.T, test func(testRepository)) {
	synctest.Test(t, func(t *testing.T) {
		r := testRepository{t: t, location: t.TempDir()}
		var err error
		r.source, err = repository.Open(t.Context(), r.location, repository.Options{})
		r.must(err)
		test(r)
	})
}

func (r testRepository) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r testRepository) startSeries(series string) *contentstest.Builder {
	time.Sleep(time.Second)
	builder := contentstest.NewBuilder(r.t, r.source, series, 2)
	builder.Kind = repository.KindPoint
	builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventPolicy}}})
	return builder
}

func (r testRepository) publishValue(builder *contentstest.Builder, value string) repository.Manifest {
	time.Sleep(time.Second)
	builder.Set("key", value, 0)
	manifest, err := r.source.ReadManifest(r.t.Context(), builder.Publish())
	r.must(err)
	return manifest
}

// startCoordinator claims incarnations in the encoded witness.Scope until stop is called.
func (r testRepository) startCoordinator(scope string) (stop func()) {
	store := new(witness.Client).GetStore(&topology.Topology{ClusterID: clusterID, RepositoryURL: r.location, Documents: map[string][]byte{witness.ScopeKey: []byte(scope)}})
	ctx, cancel := context.WithCancel(r.t.Context())
	go func() {
		for claim := (witness.Incarnation{HolderID: "holder"}); ctx.Err() == nil; _ = syncutil.Sleep(ctx, witness.ClaimInterval) {
			claim.Number++
			if _, err := store.ClaimIncarnation(ctx, claim); err != nil && ctx.Err() == nil {
				r.t.Error(err)
			}
		}
	}()
	return cancel
}

func (r testRepository) expectValues(options Options, expectedValues string, expectedErr error) {
	r.t.Helper()
	options.Source, options.FromSource, options.Location, options.Warn = r.source, r.source, r.location, func(string) {}
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	var output, values strings.Builder
	err := Run(ctx, options, &output)
	for _, match := range regexp.MustCompile(`"value":"(\w)"}\n{"type":"cut"`).FindAllStringSubmatch(output.String(), -1) {
		values.WriteString(match[1])
	}
	if values.String() != expectedValues || !errors.Is(err, expectedErr) {
		r.t.Errorf("values of the cuts = %q with error %v, expected %q with error %v", &values, err, expectedValues, expectedErr)
	}
}

func TestFeedEntersANewSeriesOnlyOnceItsClusterHasStopped(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		original, forkID := r.startSeries(clusterID), repository.NewForkID(clusterID, 1)
		stop := r.startCoordinator("")
		from := r.publishValue(original, "a")
		r.publishValue(original, "b")
		r.startCoordinator(`{"copy_time":"` + time.Now().Format(time.RFC3339) + `"}`)
		fork := r.startSeries(forkID)
		to := r.publishValue(fork, "x")
		r.publishValue(fork, "y")
		r.expectValues(Options{From: from, Follows: true}, "b", context.DeadlineExceeded)
		r.expectValues(Options{From: from, To: &to}, "bx", nil)
		stop()
		r.expectValues(Options{From: from}, "bxy", nil)
		r.expectValues(Options{From: from, Follows: true}, "bxy", context.DeadlineExceeded)

		r.publishValue(original, "c")
		r.publishValue(fork, "z")
		r.expectValues(Options{From: from}, "bc", repository.ErrAmbiguous)
		r.expectValues(Options{From: from, Series: clusterID}, "bc", nil)
		r.expectValues(Options{From: from, Series: forkID}, "bxyz", nil)
	})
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
