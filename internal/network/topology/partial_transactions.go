package topology

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// These documents of Topology.Documents need base.FeatureTransactionChecksum.
const (
	// UncheckedShardsKey exists between a redo and the next checksum round. It has the result of EncodeShards for the
	// shards that refuse clients meanwhile.
	UncheckedShardsKey = "shared/unchecked-shards"
	// NonzeroChecksumKey exists while the total of the last checksum round is not zero. It has the result of
	// EncodeNonzeroChecksum. If it is lost, the next round or cut finds the total again.
	NonzeroChecksumKey = "shared/nonzero-checksum"
	// ChecksumStartKey has the Unix time in milliseconds of the upgrade before which the checksum counts no transaction.
	ChecksumStartKey = "shared/checksum-start"
)

// AwaitsChecksum reports whether the current generation has UncheckedShardsKey.
func (t *Topology) AwaitsChecksum() bool {
	_, isFound := t.findShardBits(UncheckedShardsKey, t.Generation)
	return isFound
}

// IsUnchecked reports whether ListUncheckedShards has group. t may be nil.
func (t *Topology) IsUnchecked(group base.GroupID) bool {
	return t.hasShardInDocument(UncheckedShardsKey, group)
}

// ListUncheckedShards returns the shards of UncheckedShardsKey.
func (t *Topology) ListUncheckedShards() []base.ShardID {
	return t.listShardsInDocument(UncheckedShardsKey)
}

// IsRefusing reports whether ListRefusingShards has group. t may be nil.
func (t *Topology) IsRefusing(group base.GroupID) bool {
	return t.hasShardInDocument(NonzeroChecksumKey, group)
}

// ListRefusingShards returns the shards of NonzeroChecksumKey.
func (t *Topology) ListRefusingShards() []base.ShardID {
	return t.listShardsInDocument(NonzeroChecksumKey)
}

// EncodeNonzeroChecksum returns the document for total, and for the shards that refuse clients because of it.
func (t *Topology) EncodeNonzeroChecksum(total uint64, refusingShards []base.ShardID) []byte {
	return PendingRedo{Generation: t.Generation, Epoch: total, Shards: refusingShards}.Encode()
}

// GetRecordedTotal returns the total of NonzeroChecksumKey, which the last report explains, or 0 and false.
func (t *Topology) GetRecordedTotal() (total uint64, isRecorded bool) {
	if _, isRecorded = t.findShardBits(NonzeroChecksumKey, t.Generation); isRecorded {
		total = binary.LittleEndian.Uint64(t.Documents[NonzeroChecksumKey][8:])
	}
	return total, isRecorded
}

// HasPartialTransactions reports whether the current generation has a nonzero checksum, or the mark.
func (t *Topology) HasPartialTransactions() bool {
	_, isRecorded := t.GetRecordedTotal()
	return isRecorded || t.MayHavePartialTransactions()
}

// CountsTransactionsFrom reports whether the checksum counts every transaction from startTime on.
func (t *Topology) CountsTransactionsFrom(startTime time.Time) bool {
	upgradeMillis, err := strconv.ParseInt(string(t.Documents[ChecksumStartKey]), 10, 64)
	isUpgraded := err == nil
	return t.ClusterVersion.Supports(base.FeatureTransactionChecksum) && (!isUpgraded || startTime.UnixMilli() > upgradeMillis)
}

// PartialTransactionsKey names the mark: a document of Topology.Documents that stands for partial transactions which the
// checksum may not count. With base.FeatureTransactionChecksum, the coordinator replaces it by a nonzero total.
const PartialTransactionsKey = "shared/partial-transactions"

// EncodePartialTransactions returns that document for the data of generation.
func EncodePartialTransactions(generation base.Generation) []byte {
	return strconv.AppendUint(nil, uint64(generation), 10)
}

// MayHavePartialTransactions reports whether that document exists for the current generation.
func (t *Topology) MayHavePartialTransactions() bool {
	return bytes.Equal(t.Documents[PartialTransactionsKey], EncodePartialTransactions(t.Generation))
}

// UnmarkedCutsKey names the document of Topology.Documents that holds UnmarkedCuts.
const UnmarkedCutsKey = "shared/unmarked-cuts"

// UnmarkedCuts describes the cuts that may have partial transactions, but are of cluster version 2 and so have no mark.
type UnmarkedCuts struct {
	StartTime      time.Time       `json:"start_time"`
	EndTime        time.Time       `json:"end_time"`
	LastGeneration base.Generation `json:"last_generation"`
}

// IsUnmarkedCut reports whether UnmarkedCuts covers the cut with id.
func (t *Topology) IsUnmarkedCut(id string, generation base.Generation, cutTime time.Time) bool {
	var cuts UnmarkedCuts
	_ = json.Unmarshal(t.Documents[UnmarkedCutsKey], &cuts) // It fails only for an absent document.
	return strings.HasPrefix(id, t.ClusterID) && generation <= cuts.LastGeneration && cutTime.After(cuts.StartTime) && cutTime.Before(cuts.EndTime)
}
