package workload

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const compareTimeout = 10 * time.Second

// NewTarget returns a Stillpoint cluster as a Target. adminClient may be nil if no snapshot is
// taken, and source if none is checked.
func NewTarget(client *clusterclient.Client, adminClient *admin.Client, source *repository.Repository) Target {
	target := Target{Send: client.Send, ReadServerCPU: client.ReadServerCPU}
	target.TakeSnapshot = func(ctx context.Context) (Snapshot, error) {
		response, err := snapshot.Create(ctx, adminClient, snapshot.CreateOptions{})
		result := Snapshot{ID: response.ID, IsComplete: response.State == catalog.StateComplete, MaxHoldMillis: response.MaxHoldMillis, UploadedBytes: response.UploadedBytes}
		for _, attempt := range response.Attempts {
			result.Attempts = append(result.Attempts, Attempt{attempt.Coordinator, attempt.Reason, attempt.StartTime, attempt.BarrierTime, attempt.CutTime, attempt.CompletionTime})
		}
		return result, err
	}
	if source != nil {
		cached := source.WithCache(checkCacheBytes)
		target.OpenSnapshot = func(ctx context.Context, id string) (ScanFunc, error) { return OpenSnapshot(ctx, cached, id) }
		target.OpenSharedSnapshot = func(ctx context.Context, id string, delegate contents.QueryFunc) (ScanFunc, contents.QueryFunc, error) {
			opened, err := contents.Open(ctx, cached, id)
			if err != nil {
				return nil, nil, err
			}
			opened.DelegateQueries(delegate)
			return newScanFunc(opened), opened.AnswerQuery, nil
		}
		target.ListRecoveryPoints = func(ctx context.Context, from, to time.Time) ([]RecoveryPoint, error) {
			return readRecoveryPoints(ctx, adminClient, source, from, to)
		}
		target.ReadCoveredTime = func(ctx context.Context) (time.Time, error) {
			status, err := snapshot.StatusRoute.Call(ctx, adminClient, admin.Empty{})
			if status.RecoveryInterval == 0 {
				return time.Time{}, err
			}
			return status.CoveredTime, err
		}
	}
	return target
}

func readRecoveryPoints(ctx context.Context, client *admin.Client, source *repository.Repository, from, to time.Time) (points []RecoveryPoint, err error) {
	status, err := snapshot.StatusRoute.Call(ctx, client, admin.Empty{})
	if err != nil || status.LatestPointTime.IsZero() {
		return nil, err
	}
	err = source.VisitPoints(ctx, status.Series, from, to, func(manifest repository.Manifest) error {
		points = append(points, RecoveryPoint{manifest.ID, manifest.CutTime})
		return nil
	})
	return points, err
}

// checkCacheBytes bounds the packs that stay in memory between the checks of consecutive snapshots.
const checkCacheBytes = 1 << 30

// OpenSnapshot returns a reader of the keys and values in a snapshot.
func OpenSnapshot(ctx context.Context, source *repository.Repository, id string) (ScanFunc, error) {
	opened, err := contents.Open(ctx, source, id)
	if err != nil {
		return nil, err
	}
	return newScanFunc(opened), nil
}

func newScanFunc(opened *contents.Snapshot) ScanFunc {
	return func(ctx context.Context, start, end base.Slot, visit func(key, value []byte)) error {
		return opened.ScanRecords(ctx, start, end, func(recordKey, encoded []byte) error {
			_, kind, key, err := record.ParseKey(recordKey)
			if err != nil || kind != record.KindValue {
				return err
			}
			value, err := record.DecodeValue(encoded)
			if err == nil {
				visit(key, value.Data)
			}
			return err
		})
	}
}

// CompareWithCluster checks P5: an otherwise idle cluster holds exactly the keys and values that
// scan visits. It passes what it reads from the cluster to visit, one call at a time.
func CompareWithCluster(ctx context.Context, client *clusterclient.Client, scan ScanFunc, visit func(key, value []byte)) (keyCount int64, err error) {
	var mutex sync.Mutex
	var firstDifference error
	outstanding := make(chan struct{}, setupConcurrency)
	var batch clusterclient.Batch
	err = scan(ctx, 0, base.SlotCount, func(key, expected []byte) {
		key, expected, keyCount = bytes.Clone(key), bytes.Clone(expected), keyCount+1
		request := &clusterclient.Request{Command: resp.AppendCommand(nil, []byte("GET"), key), Slot: base.ComputeSlot(key), IsRead: true}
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
	if err != nil {
		return keyCount, err
	}
	if firstDifference != nil {
		return keyCount, firstDifference
	}
	clusterKeyCount, err := client.CountKeys(ctx)
	if err == nil && clusterKeyCount != keyCount {
		err = fmt.Errorf("the cluster holds %d keys, but the snapshot %d", clusterKeyCount, keyCount)
	}
	return keyCount, err
}
