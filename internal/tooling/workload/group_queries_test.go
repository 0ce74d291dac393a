package workload

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestInstancesResolveTransactionsWithoutReadingOtherShares(t *testing.T) {
	const instanceCount = 5
	source, err := repository.Open(t.Context(), t.TempDir(), repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	builder := contentstest.NewBuilder(t, source, "c", 64)
	values, _ := builder.AddStagedTransactions()
	id, expected, actual := builder.Publish(), map[string]string{}, map[string]string{}
	for key, value := range values {
		expected[key] = string(value.Data)
	}
	address := fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(t, instanceCount))
	ctx, cancel := context.WithCancelCause(clustertest.NewContext(t))
	defer cancel(nil)
	var mutex sync.Mutex
	var sentQueryCount atomic.Uint64
	scanShare := func(index int) (err error) {
		first, end := getSlotShare(index, instanceCount)
		r := &runner{ctx: ctx, target: NewTarget(nil, nil, source)}
		openShared := r.target.OpenSharedSnapshot
		r.target.OpenSharedSnapshot = func(ctx context.Context, id string, delegate contents.QueryFunc) (ScanFunc, contents.QueryFunc, error) {
			scan, answer, err := openShared(ctx, id, delegate)
			return scan, func(ctx context.Context, query contents.Query) ([]contents.StoredRecord, error) {
				if int(query.Slot) < first || int(query.Slot) >= end {
					t.Errorf("instance %d read slot %d, expected %d to %d", index, query.Slot, first, end-1)
				}
				return answer(ctx, query)
			}, err
		}
		r.group, err = joinGroup(ctx, cancel, Instance{Index: index, HubAddress: address}, instanceCount)
		if err != nil {
			return err
		}
		cuts := newCutReader(r.group, r.target)
		if err := r.group.synchronize(); err != nil {
			return err
		}
		opened, err := cuts.openCut(id)
		if err != nil {
			return err
		}
		err = opened.scan(ctx, base.Slot(first), base.Slot(end), func(key, value []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			actual[string(key)] = string(value)
		})
		sentQueryCount.Add(r.group.queries.lastNumber)
		return err
	}
	var instances sync.WaitGroup
	for index := range instanceCount {
		instances.Go(func() {
			if err := scanShare(index); err != nil {
				t.Errorf("instance %d: %v", index, err)
				cancel(err)
			}
		})
	}
	instances.Wait()
	if !maps.Equal(actual, expected) || sentQueryCount.Load() == 0 {
		t.Errorf("contents = %v after %d queries between instances, expected %v and some queries", actual, sentQueryCount.Load(), expected)
	}
}
