package witness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// limitedDriver lists nothing and deletes nothing.
type limitedDriver struct {
	driver.Driver
	isWriteOnce bool
}

func (limitedDriver) List(context.Context, string, func(string, int64) error) error { return nil }

func (limitedDriver) FindFirst(context.Context, string, func(string) bool) (string, error) {
	return "", nil
}

func (limitedDriver) Delete(context.Context, string) (bool, error) {
	return false, driver.ErrAccessDenied
}

func (d limitedDriver) Replace(ctx context.Context, name string, data []byte) error {
	if d.isWriteOnce {
		return driver.ErrAccessDenied
	}
	return d.Driver.Replace(ctx, name, data)
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTopology returns a marked cluster whose three voters have the tokens "1" to "3".
func newTopology(t *testing.T, version base.ClusterVersion) *topology.Topology {
	editor := topology.New("c1", 3, t.TempDir())
	editor.ClusterVersion = version
	for range 3 {
		editor.UpdateNode(editor.AddNode(topology.Endpoint{}), func(node *topology.Node) { node.Token = fmt.Sprint(node.ID) })
	}
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2, 3}))
	mustSucceed(t, openStore(editor.Topology).MarkCluster(t.Context()))
	return editor.Topology
}

// openStore returns the store of a new process.
func openStore(current *topology.Topology) Store { return new(Client).GetStore(current) }

func expectRecord(t *testing.T, store Store, start Claim, sequence uint64) {
	t.Helper()
	if record, err := store.ReadRecord(t.Context(), "1"); err != nil || record.Start != start || record.Sequence != sequence {
		t.Fatalf("record = %+v with error %v, expected start %v and sequence %d", record, err, start, sequence)
	}
}

func TestRegistersNeedNoListingOrDeletion(t *testing.T) {
	for isWriteOnce, expectedObjectCount := range map[bool]int{false: 5, true: 20} {
		current, ctx := newTopology(t, 4), t.Context()
		openLimitedStore := func() Store {
			client := Client{OpenDriver: func(ctx context.Context, location string, _ *memory.Account) (driver.Driver, error) {
				opened, err := driver.Open(ctx, location)
				return limitedDriver{opened, isWriteOnce}, err
			}}
			return client.GetStore(current)
		}
		writer, reader := openLimitedStore(), openLimitedStore()
		for number := uint64(10); number <= 50; number += 10 {
			start := Claim{number, "token"}
			mustSucceed(t, writer.ClaimStart(ctx, "1", Record{Start: start}))
			for sequence := number; sequence < number+3; sequence++ {
				mustSucceed(t, writer.WriteRecord(ctx, "1", Record{Start: start, Sequence: sequence}))
				expectRecord(t, reader, start, sequence)
				expectRecord(t, openLimitedStore(), start, sequence)
			}
		}
		if paths, _ := filepath.Glob(current.RepositoryURL + "/witness/c1/registers/nodes/1/*"); len(paths) != expectedObjectCount {
			t.Errorf("is_write_once %t: the record has %d objects, expected %d", isWriteOnce, len(paths), expectedObjectCount)
		}
		for _, version := range []uint64{3, 7, 5} {
			mustSucceed(t, writer.WriteValue(ctx, "fence", Value{Version: fmt.Sprint(version)}))
			mustSucceed(t, writer.WriteNotice(ctx, Notice{ClusterID: "c1", TopologyVersion: version}))
		}
		value, valueErr := reader.ReadValue(ctx, "fence")
		notice, err := reader.ReadNotice(ctx, "c1")
		if err := errors.Join(valueErr, err); err != nil || value.Version != "7" || notice.TopologyVersion != 7 {
			t.Errorf("value = %+v and notice = %+v with error %v, expected version 7", value, notice, err)
		}
	}
}

func TestOneTokenIsAcceptedForEachNumber(t *testing.T) {
	current := newTopology(t, 4)
	for number := uint64(1); number <= 5; number++ {
		var claims sync.WaitGroup
		var startCount, incarnationCount atomic.Int32
		for index := range 6 {
			claims.Go(func() {
				store, claim := openStore(current), Claim{number, fmt.Sprint(number, index)}
				if err := store.ClaimStart(t.Context(), "1", Record{Start: claim}); !errors.Is(err, ErrSuperseded) {
					startCount.Add(1)
					if err := errors.Join(err, store.ClaimStart(t.Context(), "1", Record{Start: claim})); err != nil {
						t.Error(err)
					}
				}
				if newest, _ := store.ClaimIncarnation(t.Context(), Incarnation{Claim: claim, HolderID: claim.Token}); newest.Claim == claim {
					incarnationCount.Add(1)
				}
			})
		}
		claims.Wait()
		if startCount.Load() != 1 || incarnationCount.Load() != 1 {
			t.Fatalf("number %d: %d starts and %d incarnations were accepted, expected 1 of each", number, startCount.Load(), incarnationCount.Load())
		}
	}
}

func TestRecordOfAnAdmittedProcessReplacesOnlyALosingClaim(t *testing.T) {
	store := openStore(newTopology(t, 4))
	mustSucceed(t, store.ClaimStart(t.Context(), "1", Record{Start: Claim{2, "loser"}}))
	mustSucceed(t, store.WriteRecord(t.Context(), "1", Record{Start: Claim{2, "winner"}, Sequence: 9}))
	if err := store.WriteRecord(t.Context(), "1", Record{Start: Claim{1, "earlier"}}); !errors.Is(err, ErrSuperseded) {
		t.Fatalf("error = %v, expected ErrSuperseded", err)
	}
	expectRecord(t, store, Claim{2, "winner"}, 9)
}

func TestUnmountedOrDamagedRecordIsNotAbsent(t *testing.T) {
	current := newTopology(t, 4)
	store, record := openStore(current), Record{Start: Claim{1, "token"}, Sequence: 5}
	mustSucceed(t, store.WriteRecord(t.Context(), "1", record))
	mustSucceed(t, os.WriteFile(current.RepositoryURL+"/witness/c1/registers/nodes/1/000000000001", []byte("{}"), 0o600))
	if _, err := store.ReadRecord(t.Context(), "1"); !errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
	mustSucceed(t, store.WriteRecord(t.Context(), "1", record))
	expectRecord(t, store, record.Start, 5)

	mustSucceed(t, os.RemoveAll(current.RepositoryURL+"/witness"))
	_, readErr := store.ReadRecord(t.Context(), "1")
	if err := store.WriteRecord(t.Context(), "1", record); !errors.Is(readErr, ErrNotMounted) || !errors.Is(err, ErrNotMounted) {
		t.Fatalf("read error = %v and write error = %v, expected ErrNotMounted", readErr, err)
	}
}

func TestRecordSurvivesUpgradeAndRollback(t *testing.T) {
	current := newTopology(t, 3)
	directory := current.RepositoryURL + "/witness/c1/nodes/1/"
	mustSucceed(t, openStore(current).WriteRecord(t.Context(), "1", Record{Start: Claim{5, "token"}, Sequence: 7}))
	mustSucceed(t, openStore(current).WriteRecord(t.Context(), "1", Record{Start: Claim{5, "token"}, Sequence: 8}))
	if paths, _ := filepath.Glob(directory + "*"); len(paths) != 1 || filepath.Base(paths[0]) != fmt.Sprintf("%020d-%020d-false", 5, 8) {
		t.Fatalf("objects for release 0.2.1 = %q, expected that of start 5 and sequence 8", paths)
	}
	mustSucceed(t, os.WriteFile(fmt.Sprintf("%s%020d-%020d-false", directory, 90, 12), nil, 0o600))
	expectRecord(t, openStore(current), Claim{Number: 90}, 12)
	if err := openStore(current).ClaimStart(t.Context(), "1", Record{Start: Claim{6, "token"}}); !errors.Is(err, ErrSuperseded) {
		t.Fatalf("error = %v, expected ErrSuperseded", err)
	}
}

func TestObservationEndsOnceItsResultIsKnown(t *testing.T) {
	claimIncarnation := func(t *testing.T, store Store, number uint64) {
		if _, err := store.ClaimIncarnation(t.Context(), Incarnation{Claim: Claim{number, "token"}, HolderID: "holder"}); err != nil {
			t.Error(err)
		}
	}
	for name, test := range map[string]struct {
		stoppedTokens    []string
		isRenewed        bool
		expectedDuration time.Duration
	}{
		"Crashed":         {expectedDuration: ObservationDuration},
		"MinorityStopped": {stoppedTokens: []string{"1"}, expectedDuration: ObservationDuration},
		"MajorityStopped": {stoppedTokens: []string{"1", "3"}},
		"Running":         {isRenewed: true, expectedDuration: ClaimInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, startTime := openStore(newTopology(t, 4)), time.Now()
				claimIncarnation(t, store, 1)
				for _, token := range test.stoppedTokens {
					mustSucceed(t, store.WriteRecord(t.Context(), token, Record{Start: Claim{1, token}, IsStopped: true}))
				}
				if test.isRenewed {
					time.AfterFunc(ClaimInterval-time.Millisecond, func() { claimIncarnation(t, store, 2) })
				}
				isQuiet, err := store.ObserveIncarnation(t.Context())
				if err != nil || isQuiet == test.isRenewed || time.Since(startTime) != test.expectedDuration {
					t.Fatalf("isQuiet = %t after %v with error %v, expected %t after %v", isQuiet, time.Since(startTime), err, !test.isRenewed, test.expectedDuration)
				}
			})
		})
	}
}

// slowDriver answers one read within Timeout, and no listing.
type slowDriver struct{ driver.Driver }

func (d slowDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if err := syncutil.Sleep(ctx, Timeout*9/10); err != nil {
		return 0, err
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func (slowDriver) List(ctx context.Context, _ string, _ func(string, int64) error) error {
	return syncutil.Sleep(ctx, time.Hour)
}

func TestNewFencesAreSeenInOneRoundTrip(t *testing.T) {
	for fenceCount := 1; fenceCount <= 5; fenceCount++ {
		synctest.Test(t, func(t *testing.T) {
			current := newTopology(t, 4)
			for version := range fenceCount {
				mustSucceed(t, openStore(current).WriteValue(t.Context(), "fence", Value{Version: fmt.Sprint(version + 1)}))
			}
			client := Client{OpenDriver: func(ctx context.Context, location string, _ *memory.Account) (driver.Driver, error) {
				opened, err := driver.Open(ctx, location)
				return slowDriver{opened}, err
			}}
			for readCount := 1; 2*readCount <= fenceCount+1; readCount++ {
				value, err := client.GetStore(current).ReadValue(t.Context(), "fence")
				if expected := fmt.Sprint(min(2*readCount, fenceCount)); value.Version != expected {
					t.Errorf("read %d of %d fences has version %q with error %v, expected %s", readCount, fenceCount, value.Version, err, expected)
				}
			}
		})
	}
}

func TestRecordMovesToANewEntryAfterItsLimitOfVersions(t *testing.T) {
	current := newTopology(t, base.MaxClusterVersion)
	store, start := openStore(current), Claim{1, "token"}
	for sequence := range uint64(versionsPerEntry + 2) {
		mustSucceed(t, store.WriteRecord(t.Context(), "1", Record{Start: start, Sequence: sequence}))
	}
	if paths, err := filepath.Glob(current.RepositoryURL + "/witness/*/registers/nodes/1/*"); err != nil || len(paths) != 2 {
		t.Errorf("entries = %q with error %v, expected 2", paths, err)
	}
	expectRecord(t, openStore(current), start, versionsPerEntry+1)
}
