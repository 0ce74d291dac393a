package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/repository"
)

// checkBufferCount is the number of concurrent reads of one piece.
const checkBufferCount = 8

// isDamaged reports whether the scrub has found damage in any shard of manifest.
func (b *backupSeries) isDamaged(ctx context.Context, manifest repository.Manifest) bool {
	_, err := b.source.ReadManifest(ctx, manifest.ID)
	return errors.Is(err, repository.ErrFailed) || repository.CheckPointIntact(manifest, b.head.DamagedPoints) != nil
}

// newIntactCutFinder returns a reform.Backup.FindIntact, which works after b is closed.
func (b *backupSeries) newIntactCutFinder(ctx context.Context, location string, newest repository.Manifest) func(base.ShardID) (reform.Backup, error) {
	return func(shard base.ShardID) (reform.Backup, error) {
		source, err := repository.Open(ctx, location, b.keys)
		if err != nil {
			return reform.Backup{}, err
		}
		defer func() { _ = source.Close() }()
		return intactCutSearch{source, b.id, newest, shard}.findBackup(ctx)
	}
}

// intactCutSearch finds the newest cut of a series in which one shard can be read.
type intactCutSearch struct {
	source *repository.Repository
	series string
	newest repository.Manifest
	shard  base.ShardID
}

// findBackup returns the zero Backup if no cut of the generation has the shard intact.
func (s intactCutSearch) findBackup(ctx context.Context) (reform.Backup, error) {
	for manifest := &s.newest; manifest != nil; {
		shard, damage := s.source.ReadShardWithAncestors(ctx, *manifest, s.shard)
		var damagedPiece repository.Piece
		for index := len(shard.Pieces) - 1; index >= 0 && damage == nil; index-- {
			damagedPiece = shard.Pieces[index]
			damage = cmp.Or(repository.NewPackChecker(s.source).CheckPackSize(ctx, damagedPiece.Pack), repository.NewPackChecker(s.source).WithCheckBuffers(checkBufferCount).CheckPiece(ctx, damagedPiece, nil))
		}
		if !repository.IsDamage(damage) {
			return describeCut(*manifest, []repository.Shard{shard}), damage
		}
		var err error
		manifest, err = s.findCutBefore(ctx, manifest.CutTime, func(earlier repository.Manifest) bool {
			shard, err := s.source.ReadShardWithAncestors(ctx, earlier, s.shard)
			return slices.Contains(shard.Pieces, damagedPiece) || fmt.Sprint(err) == damage.Error()
		})
		if err != nil {
			return reform.Backup{}, err
		}
	}
	return reform.Backup{}, nil
}

// findCutBefore returns the newest cut before the consecutive ones up to endTime for which hasDamage is true, or nil.
func (s intactCutSearch) findCutBefore(ctx context.Context, endTime time.Time, hasDamage func(repository.Manifest) bool) (*repository.Manifest, error) {
	for startTime := time.Unix(0, 0); ; {
		previous, err := s.resolveTime(ctx, endTime.Add(-1))
		if previous == nil || !hasDamage(*previous) {
			return previous, err
		}
		// After an error, the search only takes a shorter step.
		middleTime := startTime.Add(endTime.Sub(startTime) / 2)
		if middle, _ := s.resolveTime(ctx, middleTime); middle != nil && middle.CutTime.Before(previous.CutTime) && hasDamage(*middle) {
			endTime = middle.CutTime
		} else {
			startTime, endTime = middleTime, previous.CutTime
		}
	}
}

// resolveTime returns nil if the generation has no cut up to limit.
func (s intactCutSearch) resolveTime(ctx context.Context, limit time.Time) (*repository.Manifest, error) {
	manifest, err := repository.NewSelector(s.source).ResolveInSeries(ctx, "@"+limit.UTC().Format(time.RFC3339Nano), s.series)
	switch {
	case errors.Is(err, repository.ErrNoCandidate):
		return nil, nil
	case err != nil || manifest.Generation != s.newest.Generation:
		return nil, err
	}
	return &manifest, nil
}
