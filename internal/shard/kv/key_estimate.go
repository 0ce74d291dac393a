package kv

import (
	"context"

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
func (s *Service) EstimateKeys(ctx context.Context, generation base.Generation, sampleBytes int64) (KeyEstimate, error) {
	var sample keySample
	var sampledBytes, totalBytes int64
	for _, local := range s.listShards() {
		if local.group.Generation() != generation || !s.isServing(local.group) {
			continue
		}
		shardBytes := s.config.Engine.EstimateGroupBytes(local.group)
		totalBytes += shardBytes
		if sampledBytes < sampleBytes {
			sampledBytes += shardBytes
			if err := s.sampleKeys(ctx, local, &sample); err != nil {
				return KeyEstimate{}, err
			}
		}
	}
	scale := float64(max(totalBytes, 1)) / float64(max(sampledBytes, 1))
	return KeyEstimate{int64(scale * sample.keyCount), int64(scale * sample.expiringKeyCount), int64(sample.totalTTLMillis / max(sample.expiringKeyCount, 1))}, nil
}

func (s *Service) sampleKeys(ctx context.Context, local *shard, sample *keySample) error {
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
		if err != nil || selection.ResumeKey == nil {
			return err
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
