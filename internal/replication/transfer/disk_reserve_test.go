package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

var testGroup = base.NewGroupID(1, 1)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startServices returns those of nodes 1 and 2. The disk of node 2 has a reserve of 1,000,000 bytes, of which freeBytes are free.
func startServices(t *testing.T, freeBytes uint64) (services []*Service) {
	var addresses [3]string
	for _, node := range []base.NodeID{1, 2} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		addresses[node] = listener.Addr().String()
		peers := transport.New(listener, transport.Options{Resolve: func(peer base.NodeID) string { return addresses[peer] }})
		peers.SetIdentity("test", node)
		fileSystem := vfs.NewMem()
		if node == 2 {
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 10_000_000, AvailBytes: freeBytes})
		}
		engine, err := storage.Open("/engine", storage.Options{FileSystem: fileSystem})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, errors.Join(peers.Close(), engine.Close())) })
		group, err := engine.OpenGroup(testGroup)
		requireNoError(t, err)
		services = append(services, NewService(Config{
			Engine: engine, Transport: peers, FindGroup: func(base.GroupID) *storage.Group { return group },
			GetInitialApplied: func(base.GroupID) storage.Applied { return storage.Applied{} },
			GetTerm:           func(base.GroupID) uint64 { return 1 }, LeadsAnyShard: func() bool { return false },
		}, func(_ base.NodeID, serve func(context.Context) error) { _ = serve(t.Context()) }))
	}
	return services
}

// changeKeys deletes the first deletedCount keys that index 1 added, and adds addedCount values of 100,000 bytes.
func changeKeys(t *testing.T, service *Service, index, deletedCount, addedCount byte) {
	batch, value := service.FindGroup(testGroup).NewBatch(), make([]byte, 100_000)
	for number := range deletedCount {
		batch.Delete([]byte{1, number})
	}
	for number := range addedCount {
		_, _ = rand.Read(value)
		batch.Set([]byte{index, number}, value)
	}
	requireNoError(t, batch.Commit(storage.Applied{Index: uint64(index), Term: 1}))
}

func TestNearlyFullDiskInstallsOnlyWhatFreesSpaceOrAQuorumNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		deletedCount, addedCount byte
		request                  Request
		isExpected               bool
	}{
		"deletions":            {5, 1, Request{LocalIndex: 1}, true},
		"additions":            {1, 2, Request{LocalIndex: 1}, false},
		"additions for quorum": {1, 2, Request{LocalIndex: 1, IsNeededForQuorum: true}, true},
		"too large for quorum": {9, 7, Request{LocalIndex: 1, IsNeededForQuorum: true}, false},
		"smaller state":        {9, 0, Request{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			services := startServices(t, 600_000)
			changeKeys(t, services[0], 1, 0, 10)
			changeKeys(t, services[0], 2, test.deletedCount, test.addedCount)
			changeKeys(t, services[1], 1, 0, 10)
			requireNoError(t, services[1].Engine.Flush())
			testkit.WaitUntil(t, "the flushed size is known", func() bool { return services[1].Engine.EstimateGroupBytes(testGroup) > 0 })
			request, isInstalled := test.request, false
			request.Group, request.From, request.CanUse = testGroup, 1, func(storage.Applied) bool { return true }
			err := services[1].Receive(t.Context(), request, func(state StagedState) error {
				isInstalled = true
				return state.Loader.Install()
			})
			if isInstalled != test.isExpected || (err == nil) != isInstalled || !services[1].LacksSpace() {
				t.Errorf("installed = %t with error %v, expected %t and a reported lack of space", isInstalled, err, test.isExpected)
			}
		})
	}
}

func TestStatesForAQuorumTakeMostOfLittleFreeSpace(t *testing.T) {
	services := startServices(t, 240_000)
	for _, service := range services {
		changeKeys(t, service, 1, 0, 1)
		requireNoError(t, service.Engine.Flush())
	}
	testkit.WaitUntil(t, "the flushed size is known", func() bool { return services[1].Engine.EstimateGroupBytes(testGroup) > 0 })
	var errs []error
	services[1].backlog.addState(base.NewGroupID(1, 2), 240_000) // The backlog as a whole does not fit.
	// The reported free space stays the same, so only the earlier states can cause a refusal.
	for index := byte(2); index <= 6; index++ {
		changeKeys(t, services[0], index, 0, 1)
		request := Request{Group: testGroup, From: 1, LocalIndex: uint64(index - 1), IsNeededForQuorum: true, CanUse: func(storage.Applied) bool { return true }}
		errs = append(errs, services[1].Receive(t.Context(), request, func(state StagedState) error { return state.Loader.Install() }))
	}
	if errors.Join(errs[:3]...) != nil || !errors.Is(errs[4], ErrUnusable) {
		t.Errorf("errors = %v, expected none for three states, and ErrUnusable for the fifth", errs)
	}
}

// The state has 1,000,000 bytes, and so have its retained changes. 1,500,000 are free beyond the reserve.
func TestStateIsReceivedWithoutChangesThatDoNotFit(t *testing.T) {
	services := startServices(t, 2_500_000)
	services[0].Engine.SetChangeFloor(testGroup, 0)
	changeKeys(t, services[0], 1, 0, 10)
	requireNoError(t, services[0].Engine.Flush())
	testkit.WaitUntil(t, "the flushed size is known", func() bool { return services[0].Engine.EstimateGroupBytes(testGroup) > 0 })
	request := Request{Group: testGroup, From: 1, CanUse: func(storage.Applied) bool { return true }}
	requireNoError(t, services[1].Receive(t.Context(), request, func(state StagedState) error { return state.Loader.Install() }))
	received := services[1].FindGroup(testGroup)
	if _, err := received.EstimateChangeBytes(0); err == nil || received.GetApplied().Index != 1 {
		t.Errorf("applied = %+v and error = %v, expected index 1 without retained changes", received.GetApplied(), err)
	}
}

func TestThirdTransferOfAChainIsNotPaced(t *testing.T) {
	tracker := chainTracker{chains: map[chainKey]chain{}}
	for _, test := range []struct {
		afterIndex, lastIndex uint64
		isPaced               bool
	}{{0, 10, true}, {10, 20, true}, {20, 30, false}, {30, 40, false}, {90, 100, true}} {
		var stream Stream
		if tracker.adjustPacing(&stream, chainKey{testGroup, 2}, test.afterIndex, test.lastIndex); (stream.isPaced == nil) != test.isPaced {
			t.Errorf("paced = %t, expected %+v", stream.isPaced == nil, test)
		}
	}
}

// The changes take 500,000 of 600,000 free bytes.
func TestBacklogThatBarelyFitsCompletesAQuorum(t *testing.T) {
	services := startServices(t, 600_000)
	for _, service := range services {
		changeKeys(t, service, 1, 0, 1)
		requireNoError(t, service.Engine.Flush())
	}
	testkit.WaitUntil(t, "the flushed size is known", func() bool { return services[1].Engine.EstimateGroupBytes(testGroup) > 0 })
	changeKeys(t, services[0], 2, 0, 5)
	request := Request{Group: testGroup, From: 1, LocalIndex: 1, IsNeededForQuorum: true, CanUse: func(storage.Applied) bool { return true }}
	install := func(state StagedState) error { return state.Loader.Install() }
	otherGroup := base.NewGroupID(1, 2)
	services[1].backlog.addState(otherGroup, 200_000)
	if err := services[1].Receive(t.Context(), request, install); !errors.Is(err, ErrUnusable) {
		t.Fatalf("error = %v beside another state of 200,000 bytes, expected ErrUnusable", err)
	}
	services[1].retryTimes.Delete(testGroup)
	services[1].backlog.addState(otherGroup, 50_000)
	requireNoError(t, services[1].Receive(t.Context(), request, install))
}
