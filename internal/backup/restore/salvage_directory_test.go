package restore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// salvageStub is the environment of a salvage copy that finds no replica.
type salvageStub struct {
	Term
	Peers
	Snapshots
	Repositories
	current *topology.Topology
}

func (s salvageStub) GetTerm() uint64                 { return 1 }
func (s salvageStub) GetTopology() *topology.Topology { return s.current }

func (salvageStub) Get(string) (system.Document, bool, error) { return system.Document{}, false, nil }

func (salvageStub) ShardQuery(context.Context, base.NodeID, ShardQueryRequest) (ShardQueryResponse, error) {
	return ShardQueryResponse{}, nil
}

func (salvageStub) Locate(context.Context, base.NodeID, base.Generation) ([]ReplicaState, error) {
	return nil, nil
}

func (salvageStub) GetSettings(context.Context) (catalog.Settings, error) {
	return catalog.Settings{}, nil
}

func (salvageStub) CheckProtection(context.Context, bool) error { return nil }

func (salvageStub) VerifySalvage(context.Context, string, string, time.Duration) error { return nil }

func (salvageStub) PublishSalvage(context.Context, string, repository.Manifest, [][]byte, []base.ShardID) error {
	return nil
}

// A publication in the directory of an earlier copy would succeed, and keep the earlier contents.
func TestRepeatedSalvagePhaseUsesAnotherDirectory(t *testing.T) {
	editor := topology.New("test", 1, t.TempDir())
	editor.AddNode(topology.Endpoint{})
	stub := salvageStub{current: editor.Topology}
	environment := Environment{Scheduler: runtimeScheduler{startTime: time.Now()}, Peers: stub, Snapshots: stub, Repositories: stub}
	coordinator, isUsed := NewCore(environment).GetCoordinator(stub), map[string]bool{}
	for range 2 {
		salvage, err := coordinator.salvageUntilStable(t.Context(), Operation{ID: 1}, storedPlacement{})
		if err != nil || isUsed[salvage.Repository] {
			t.Fatalf("salvage = %+v, %v; expected a new directory", salvage, err)
		}
		isUsed[salvage.Repository] = true
	}
}

// failingReadStub fails each read of a salvage copy with err.
type failingReadStub struct {
	salvageStub
	err error
}

func (s failingReadStub) VerifySalvage(context.Context, string, string, time.Duration) error {
	return s.err
}

func TestCopyOfAKeptGenerationIsWrittenAgainOnlyAfterAVerdict(t *testing.T) {
	for readErr, expectedCopyCount := range map[error]int{context.DeadlineExceeded: 1, base.ErrCorrupt: 3, repository.ErrEmpty: 3} {
		editor := topology.New("test", 1, t.TempDir())
		editor.AddNode(topology.Endpoint{})
		editor.Generation = 2
		stub := failingReadStub{salvageStub{current: editor.Topology}, readErr}
		environment := Environment{Scheduler: runtimeScheduler{startTime: time.Now()}, Peers: stub, Snapshots: stub, Repositories: stub}
		coordinator, isUsed := NewCore(environment).GetCoordinator(stub), map[string]bool{}
		for copyNumber := range 3 {
			salvage, err := coordinator.salvageShards(t.Context(), Operation{ID: 1}, storedPlacement{ReplacedGeneration: 1}, copyNumber, new([]ReplicaState))
			if !errors.Is(err, readErr) {
				t.Fatalf("error = %v, expected %v", err, readErr)
			}
			isUsed[salvage.Repository] = true
		}
		if len(isUsed) != expectedCopyCount {
			t.Errorf("%v: copy count = %d, expected %d", readErr, len(isUsed), expectedCopyCount)
		}
	}
}
