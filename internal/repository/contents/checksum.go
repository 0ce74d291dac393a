package contents

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// ComputeChecksum returns the total of the transaction checksum, from the stored headers, votes and records.
func (s *Snapshot) ComputeChecksum(ctx context.Context) (record.Checksum, error) {
	states := make([]*record.ShardState, s.Manifest.ShardCount)
	err := runLookups(ctx, len(states), func(ctx context.Context, index int) (err error) {
		states[index], err = s.getState(ctx, base.ShardID(index+1))
		return err
	})
	if err != nil {
		return 0, err
	}
	return record.ComputeChecksum(states, func(queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
		return s.answerChecksumQueries(ctx, queries)
	})
}

// answerChecksumQueries proceeds in the order of slots, so that the caches hold each shard's indexes while they are needed.
func (s *Snapshot) answerChecksumQueries(ctx context.Context, queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
	order := make([]int, len(queries))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(left, right int) int { return cmp.Compare(queries[left].Slot, queries[right].Slot) })
	answers := make([]record.ChecksumAnswer, len(queries))
	return answers, runLookups(ctx, len(order), func(ctx context.Context, position int) (err error) {
		query := &queries[order[position]]
		answers[order[position]], err = query.ReadAnswer(cutReader{ctx, s})
		return s.wrapError(s.findShard(query.Slot), err)
	})
}

// runLookups calls lookUp concurrently for each index below count.
func runLookups(ctx context.Context, count int, lookUp func(ctx context.Context, index int) error) error {
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupParallelism)
	for index := 0; index < count && lookupContext.Err() == nil; index++ {
		lookups.Go(func() error { return lookUp(lookupContext, index) })
	}
	return cmp.Or(lookups.Wait(), ctx.Err())
}

// verifyChecksum returns Verification.HasWholeTransactions, or an error if the manifest has another total than the shards.
func (s *Snapshot) verifyChecksum(ctx context.Context) (hasWholeTransactions bool, err error) {
	total, err := s.ComputeChecksum(ctx)
	if recorded := s.Manifest.TransactionChecksum; err == nil && recorded != nil && *recorded != total {
		err = fmt.Errorf("snapshot %s: the transaction checksum of the stored shards is %s, but the manifest has %s: %w", s.Manifest.ID, total, *recorded, base.ErrCorrupt)
	}
	return total == 0 && !s.Manifest.IsPartial(), err
}
