package standby

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startMixedLoad sends committed and failed transfers, expiring keys, deletions and some large values until stop is called.
func (s *testSite) startMixedLoad() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	client := s.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for syncutil.Sleep(ctx, 10*time.Millisecond) == nil {
				client.Do(ctx, generateCommand()...)
			}
		})
	}
	s.t.Cleanup(writers.Wait)
	return func() { cancel(); writers.Wait() }
}

func generateCommand() []any {
	id, key := fmt.Sprint("id:", rand.Uint64()), fmt.Sprint("key:", rand.IntN(100))
	payer, payee := fmt.Sprint("balance:", rand.IntN(10)), fmt.Sprint("balance:", 10+rand.IntN(100))
	switch draw := rand.IntN(200); {
	case draw == 0:
		return []any{"SET", key, strings.Repeat(id, 15000)}
	case draw < 30:
		return []any{"SET", key, id, "PX", 1 + rand.IntN(3000)}
	case draw < 40:
		return []any{"PERSIST", key}
	case draw < 50:
		return []any{"DEL", key}
	case draw < 70:
		return []any{"TXN", id, "IFGE", payer, 1, "INCRBY", payee, 1}
	default:
		return []any{"TXN", id, "INCRBY", payer, -1, "INCRBY", payee, 1, "SET", "journal:" + id, payee}
	}
}

// cutContents has the encoded value of each key, and the outcome, the digest and the failure of each id.
type cutContents struct {
	manifest    repository.Manifest
	values, ids map[string]string
}

func (s *testSite) readCut(id string, identityFiles ...string) cutContents {
	s.t.Helper()
	ctx := clustertest.NewContext(s.t)
	source, err := repository.Open(ctx, s.Repository, repository.Options{IdentityFiles: identityFiles})
	s.Must(err)
	defer func() { _ = source.Close() }()
	manifest, err := repository.NewSelector(source).ReadPosition(ctx, id)
	s.Must(err)
	snapshot, err := contents.OpenManifest(ctx, source, manifest)
	s.Must(err)
	cut := cutContents{manifest, map[string]string{}, map[string]string{}}
	s.Must(snapshot.ScanRecords(ctx, 0, base.SlotCount, func(recordKey, data []byte) error {
		_, kind, name, err := record.ParseKey(recordKey)
		if !kind.IsTransaction() {
			cut.values[string(name)] = string(data)
			return err
		}
		transaction, err := record.DecodeTransaction(data)
		cut.ids[string(name)] = fmt.Sprint(transaction.Outcome, transaction.Digest, string(transaction.Failure))
		return err
	}))
	return cut
}

// checkIncluded fails unless actual has each entry of expected.
func checkIncluded(description string, actual, expected map[string]string) error {
	for name, value := range expected {
		if actual[name] != value {
			return fmt.Errorf("%s: %s = %.60q, expected %.60q", description, name, actual[name], value)
		}
	}
	return nil
}

// comparison describes how the contents of a standby are compared with those of its primary.
type comparison struct {
	identityFiles []string
	// allowsRetiredIDs is for a retention so short that the standby may still have ids that the primary has dropped.
	allowsRetiredIDs bool
}

func (c comparison) checkEqual(actual, expected cutContents) error {
	err := errors.Join(checkIncluded("standby", actual.values, expected.values), checkIncluded("primary", expected.values, actual.values),
		checkIncluded("standby", actual.ids, expected.ids))
	if c.allowsRetiredIDs {
		return err
	}
	return errors.Join(err, checkIncluded("primary", expected.ids, actual.ids))
}

func (s *testSite) waitForCutAfter(startTime time.Time) {
	s.t.Helper()
	s.waitForStandbyStatus("a cut after "+startTime.String(), func(status standby.Status) bool { return status.AppliedCutTime.After(startTime) })
}

// checkOwnCut fails unless the cut id of s equals the cut of primary that its manifest names.
func (s *testSite) checkOwnCut(primary *testSite, id string, options comparison) (own, source cutContents) {
	s.t.Helper()
	own = s.readCut(id, options.identityFiles...)
	source = primary.readCut(own.manifest.SourceCut.ID, options.identityFiles...)
	if err := options.checkEqual(own, source); err != nil || own.manifest.IsPartial() {
		s.t.Fatalf("cut %s is PARTIAL, or differs from its source %s: %v", id, source.manifest.ID, err)
	}
	return own, source
}

// checkCatchUp waits for a new cut of primary, and compares a snapshot of s with its source.
func (s *testSite) checkCatchUp(primary *testSite, options comparison) (own, source cutContents) {
	s.t.Helper()
	s.waitForCutAfter(time.Now())
	own, source = s.checkOwnCut(primary, s.MustCreateSnapshot().ID, options)
	if len(source.values) == 0 {
		s.t.Fatalf("cut %s is empty", source.manifest.ID)
	}
	return own, source
}

// checkOwnPoints compares every recovery point of s that has a source with it.
func (s *testSite) checkOwnPoints(primary *testSite, options comparison) {
	s.t.Helper()
	ctx, checkedCount := clustertest.NewContext(s.t), 0
	source, err := repository.Open(ctx, s.Repository, repository.Options{})
	s.Must(err)
	defer func() { _ = source.Close() }()
	series, err := repository.NewSelector(source).ResolveCluster(ctx, "")
	s.Must(err)
	s.Must(source.VisitPoints(ctx, series, time.Time{}, time.Now(), func(point repository.Manifest) error {
		if point.SourceCut.ID != "" || checkedCount > 0 {
			s.checkOwnCut(primary, point.ID, options)
			checkedCount++
		}
		return nil
	}))
	if checkedCount < 2 {
		s.t.Fatalf("the standby has %d recovery points, expected at least 2", checkedCount)
	}
}

func (s *testSite) expectCopyCount(expectedCount int) {
	s.t.Helper()
	client, err := s.NewAdminClient()
	s.Must(err)
	operations, err := restore.HistoryRoute.Call(clustertest.NewContext(s.t), client, admin.Empty{})
	s.Must(err)
	copyCount := 0
	for _, operation := range operations {
		if operation.IsStandbyCopy && operation.State == restore.StateComplete {
			copyCount++
		}
	}
	if copyCount != expectedCount {
		s.t.Fatalf("the site has copied %d whole cuts, expected %d", copyCount, expectedCount)
	}
}

func TestComparisonFindsEachDifference(t *testing.T) {
	one, other := map[string]string{"a": "1"}, map[string]string{"a": "2"}
	for _, changed := range []cutContents{{ids: one}, {values: one}, {values: other, ids: one}, {values: one, ids: other}} {
		original := cutContents{values: one, ids: one}
		if (comparison{}).checkEqual(original, changed) == nil || (comparison{}).checkEqual(changed, original) == nil {
			t.Errorf("%+v equals %+v, expected a difference", changed, original)
		}
	}
}
