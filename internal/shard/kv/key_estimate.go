package kv

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// KeyEstimate describes the keys of the shards that one node leads.
type KeyEstimate struct{ KeyCount, ExpiringKeyCount, MeanTTLMillis int64 }

// keySample adds up the keys of some shards.
type keySample struct{ keyCount, expiringKeyCount, totalTTLMillis float64 }

// EstimateKeys reads whole shards of generation, at the pace of background work, until they have sampleBytes, and
// scales their counts to the size of all that this node leads. Unlike CountKeys, it asks no other node.
// After each chunk it calls reportPartial with the counts so far, scaled from their slots to all slots that it leads.
func (s *Service) EstimateKeys(ctx context.Context, generation base.Generation, sampleBytes int64, reportPartial func(KeyEstimate)) (KeyEstimate, error) {
	shards := slices.DeleteFunc(s.listShards(), func(local *shard) bool { return local.group.Generation() != generation || !s.isServing(local.group) })
	var sample keySample
	var sampledBytes, totalBytes, sampledSlotCount, totalSlotCount int64
	for _, local := range shards {
		totalSlotCount += int64(local.endSlot - local.startSlot)
	}
	for _, local := range shards {
		shardBytes := s.config.Engine.EstimateGroupBytes(local.group)
		totalBytes += shardBytes
		if sampledBytes >= sampleBytes {
			continue
		}
		err := s.sampleKeys(ctx, local, &sample, func(endSlot base.Slot) {
			reportPartial(sample.scaleCounts(totalSlotCount, sampledSlotCount+int64(endSlot-local.startSlot)))
		})
		if err != nil {
			return KeyEstimate{}, err
		}
		sampledBytes, sampledSlotCount = sampledBytes+shardBytes, sampledSlotCount+int64(local.endSlot-local.startSlot)
	}
	return sample.scaleCounts(totalBytes, sampledBytes), nil
}

func (s *keySample) scaleCounts(totalSize, sampledSize int64) KeyEstimate {
	scale := float64(max(totalSize, 1)) / float64(max(sampledSize, 1))
	return KeyEstimate{int64(scale * s.keyCount), int64(scale * s.expiringKeyCount), int64(s.totalTTLMillis / max(s.expiringKeyCount, 1))}
}

// sampleKeys adds the keys of local to sample. After each chunk it calls handleChunk with the end of the slots that it has reached.
func (s *Service) sampleKeys(ctx context.Context, local *shard, sample *keySample, handleChunk func(endSlot base.Slot)) error {
	selection := local.selectValues(nil)
	selection.TombstoneLimit = maxTombstoneCount
	for {
		chunkBytes, nowMillis := 0, s.EstimateTimeMillis(local.group)
		err := local.view(func(reader storage.Reader) (err error) {
			selection.ResumeKey, err = ScanRecords(reader, selection, func(key, data []byte) (bool, error) {
				if chunkBytes >= countChunkBytes {
					return false, nil
				}
				chunkBytes += recordOverheadBytes + len(key) + len(data)
				value, err := record.DecodeValue(data)
				sample.addValue(value, nowMillis)
				return err == nil, err
			})
			return err
		})
		if err != nil {
			return err
		}
		if selection.ResumeKey == nil {
			handleChunk(local.endSlot)
			return nil
		}
		if slot, _, _, err := record.ParseKey(selection.ResumeKey); err == nil {
			handleChunk(min(slot+1, local.endSlot))
		}
		if err := s.config.Pacer.WaitForBytes(ctx, pace.PriorityBulk, viewOverheadBytes+chunkBytes); err != nil {
			return err
		}
	}
}

func (s *keySample) addValue(value record.Value, nowMillis int64) {
	if value.IsExpired(nowMillis) {
		return
	}
	s.keyCount++
	if value.ExpiresAtMillis != 0 {
		s.expiringKeyCount++
		s.totalTTLMillis += float64(value.ExpiresAtMillis - nowMillis)
	}
}
