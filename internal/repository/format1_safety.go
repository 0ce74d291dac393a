package repository

import (
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// IsFormat1SafetySnapshot reports whether manifest is a safety snapshot of release 0.1, which did not mark
// them: its shards are fenced. It returns false if the first shard is damaged or cannot be decrypted.
func (s Selector) IsFormat1SafetySnapshot(ctx context.Context, manifest Manifest) (bool, error) {
	if !manifest.isFormat1() || manifest.IsSalvageCopy() {
		return false, nil
	}
	var data []byte
	var header record.Header
	shard, err := s.repository.ReadShard(ctx, manifest, 1)
	isFound := false
	if err == nil {
		data, isFound, err = NewPieceReader(s.repository).LookUpRecord(ctx, shard.Pieces, record.AppendKey(nil, 0, record.KindHeader, nil))
	}
	if isFound {
		header, err = record.DecodeHeader(data)
	}
	if IsDamage(err) || errors.Is(err, ErrWrongKey) {
		return false, nil
	}
	return header.IsFenced, err
}
