package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const compareTimeout = 10 * time.Second

// CompareWithCluster checks P5: an otherwise idle cluster holds exactly the keys and values that
// scan visits. It passes what it reads from the cluster to visit, one call at a time.
func CompareWithCluster(ctx context.Context, client *clusterclient.Client, scan ScanFunc, visit func(key, value []byte)) (keyCount int64, err error) {
	keyCount, err = compareSlots(ctx, client, scan, 0, base.SlotCount, visit)
	if err != nil {
		return keyCount, err
	}
	return keyCount, compareKeyCount(ctx, client, keyCount)
}

// Comparison is the result of CompareShared.
type Comparison struct {
	SnapshotID string `json:"snapshot_id"`
	KeyCount   int64  `json:"key_count"`
	// Difference is the first difference or failed read. It is empty if the contents are equal.
	Difference string `json:"difference"`
}

// CompareShared is one instance's part of a CompareWithCluster that instanceCount processes divide by slots. It uses the
// id of instance 0, and returns the same result on all. The cluster must lack the keys that have expired, and no key may
// expire during the call.
func CompareShared(ctx context.Context, instance Instance, instanceCount int, client *clusterclient.Client, source *repository.Repository, id string) (Comparison, error) {
	if err := instance.Validate(instanceCount); err != nil {
		return Comparison{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g, err := joinGroup(ctx, cancel, instance, instanceCount)
	if err != nil {
		return Comparison{}, err
	}
	cuts := newCutReader(g, Target{OpenSharedSnapshot: newSharedOpener(source.WithCache(checkCacheBytes), time.Now().UnixMilli())})
	if id, err = broadcast(g, id); err != nil {
		return Comparison{}, err
	}
	var local Comparison
	opened, err := cuts.openCut(id)
	if err == nil {
		first, end := getSlotShare(g.index, g.size)
		local.KeyCount, err = compareSlots(ctx, client, opened.scan, first, end, func(_, _ []byte) {})
	}
	if err != nil {
		local.Difference = err.Error()
	}
	shares, err := gather(g, local)
	if err != nil {
		return Comparison{}, errors.Join(err, context.Cause(ctx))
	}
	merged := Comparison{SnapshotID: id}
	for _, share := range shares {
		merged.KeyCount, merged.Difference = merged.KeyCount+share.KeyCount, cmp.Or(merged.Difference, share.Difference)
	}
	if g.isHub() && merged.Difference == "" {
		if err := compareKeyCount(ctx, client, merged.KeyCount); err != nil {
			merged.Difference = err.Error()
		}
	}
	g.isFinishing.Store(true)
	return broadcast(g, merged)
}

// compareSlots reads each key that scan visits in the slots [first, end) from the cluster.
func compareSlots(ctx context.Context, client *clusterclient.Client, scan ScanFunc, first, end int, visit func(key, value []byte)) (keyCount int64, err error) {
	var mutex sync.Mutex
	var firstDifference error
	outstanding := make(chan struct{}, setupConcurrency)
	var batch clusterclient.Batch
	err = scan(ctx, base.Slot(first), base.Slot(end), func(key, expected []byte) {
		key, expected, keyCount = bytes.Clone(key), bytes.Clone(expected), keyCount+1
		request := &clusterclient.Request{Command: resp.AppendCommand(nil, []byte("GET"), key), Slot: base.ComputeSlot(key), IsRead: true, Cancelled: ctx.Done()}
		request.OnDone = func(_ *clusterclient.Batch, reply resp.Reply, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && (reply.Kind != resp.KindBulkString || !bytes.Equal(reply.Text, expected)) {
				err = fmt.Errorf("the cluster returned %.60s, but the snapshot holds %.60q", reply, expected)
			}
			if err == nil {
				visit(key, reply.Text)
			} else if firstDifference == nil {
				firstDifference = fmt.Errorf("key %q: %w", key, err)
			}
			<-outstanding
		}
		outstanding <- struct{}{}
		request.Deadline = time.Now().Add(compareTimeout)
		client.Send(&batch, request)
		batch.Flush()
	})
	for range cap(outstanding) {
		outstanding <- struct{}{}
	}
	return keyCount, cmp.Or(err, firstDifference)
}

func compareKeyCount(ctx context.Context, client *clusterclient.Client, expected int64) error {
	keyCount, err := client.CountKeys(ctx)
	if err == nil && keyCount != expected {
		err = fmt.Errorf("the cluster holds %d keys, but the snapshot %d", keyCount, expected)
	}
	return err
}
