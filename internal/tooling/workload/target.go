package workload

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// NewTarget returns a Stillpoint cluster as a Target. adminClient may be nil if no snapshot is
// taken, and source if none is checked.
func NewTarget(client *clusterclient.Client, adminClient *admin.Client, source *repository.Repository) Target {
	target := Target{Send: client.Send, ReadServerCPU: client.ReadServerCPU}
	target.TakeSnapshot = func(ctx context.Context) (Snapshot, error) {
		var response catalog.Outcome
		_, err := snapshot.Create(ctx, adminClient, snapshot.CreateOptions{OnProgress: func(outcome catalog.Outcome) { response = outcome }})
		result := Snapshot{ID: response.ID, IsComplete: response.State == catalog.StateComplete, MaxHoldMillis: response.MaxHoldMillis, UploadedBytes: response.UploadedBytes}
		for _, attempt := range response.Attempts {
			result.Attempts = append(result.Attempts, Attempt{attempt.Coordinator, attempt.Reason, attempt.StartTime, attempt.BarrierTime, attempt.CutTime, attempt.CompletionTime})
		}
		return result, err
	}
	if source != nil {
		cached := source.WithCache(checkCacheBytes)
		target.OpenSnapshot = func(ctx context.Context, id string) (ScanFunc, error) { return OpenSnapshot(ctx, cached, id) }
		target.OpenSharedSnapshot = newSharedOpener(cached, 0)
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
	return newScanFunc(opened, 0), nil
}

// newSharedOpener returns a Target.OpenSharedSnapshot. Its scans omit the keys that have expired at clockMillis.
func newSharedOpener(source *repository.Repository, clockMillis int64) func(context.Context, string, contents.QueryFunc) (ScanFunc, contents.QueryFunc, error) {
	source = source.WithReaderCaches(checkCacheBytes)
	return func(ctx context.Context, id string, delegate contents.QueryFunc) (ScanFunc, contents.QueryFunc, error) {
		opened, err := contents.Open(ctx, source, id)
		if err != nil {
			return nil, nil, err
		}
		opened.DelegateQueries(delegate)
		return newScanFunc(opened, clockMillis), opened.AnswerQuery, nil
	}
}

// newScanFunc omits the keys that have expired at clockMillis.
func newScanFunc(opened *contents.Snapshot, clockMillis int64) ScanFunc {
	return func(ctx context.Context, start, end base.Slot, visit func(key, value []byte)) error {
		return opened.ScanRecords(ctx, start, end, func(recordKey, encoded []byte) error {
			_, kind, key, err := record.ParseKey(recordKey)
			if err != nil || kind != record.KindValue {
				return err
			}
			value, err := record.DecodeValue(encoded)
			if err == nil && !value.IsExpired(clockMillis) {
				visit(key, value.Data)
			}
			return err
		})
	}
}
