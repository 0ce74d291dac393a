package restore

import (
	"cmp"
	"encoding/binary"
	"reflect"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// planChecksum returns Plan.TransactionChecksum. isMarked is Plan.MayHavePartialTransactions.
func planChecksum(manifest repository.Manifest, isMarked bool, version base.ClusterVersion) *record.Checksum {
	switch {
	case !version.Supports(base.FeatureTransactionChecksum):
		return nil
	case isMarked:
		return new(cmp.Or(manifest.GetRestoredChecksum(), record.UnknownTotal))
	default:
		return new(manifest.GetRestoredChecksum())
	}
}

// stagesSameRecords reports whether the shards that were staged for p serve for other. Those from before
// `upgrade finalize` have no shares, and would make the total wrong beside shards that do.
func (p Plan) stagesSameRecords(other Plan) bool {
	return p.SnapshotID == other.SnapshotID && p.ManifestHash == other.ManifestHash && reflect.DeepEqual(p.TransactionChecksum, other.TransactionChecksum)
}

// ComputeShare returns the record.Header.TransactionSum with which shard is staged.
func (r StageRequest) ComputeShare(shard base.ShardID) record.Checksum {
	if r.TransactionChecksum == nil {
		return 0
	}
	seed := binary.LittleEndian.Uint64(r.ManifestHash[:]) + uint64(r.Generation)
	return record.ComputeShare(*r.TransactionChecksum, seed, shard, r.ShardCount)
}
