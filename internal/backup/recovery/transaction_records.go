package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// visitTransactions visits the records of kind in records, a state of shard. The arguments of visit are
// valid during the call only.
func visitTransactions(records record.Scanner, shard base.ShardID, shardCount int, kind record.Kind, visit func(id []byte, transaction record.Transaction)) (err error) {
	for slot, end := base.GetSlotRange(shard, shardCount); slot < end && err == nil; slot++ {
		idOffset := record.PrefixLength
		if kind == record.KindBucketedTransaction {
			idOffset = len(record.Bucket(1).AppendKey(nil, slot, nil))
		}
		scanErr := records.Scan(record.AppendKey(nil, slot, kind, nil), record.AppendKey(nil, slot, kind+1, nil), func(key, data []byte) bool {
			var transaction record.Transaction
			if transaction, err = record.DecodeTransaction(data); err == nil {
				visit(key[idOffset:], transaction)
			}
			return err == nil
		})
		err = cmp.Or(scanErr, err)
	}
	return err
}

// hasLossFrom reports whether a shard of plan may lack the writes from startTime on.
func hasLossFrom(plan reform.RecoveryPlan, startTime time.Time) bool {
	return slices.ContainsFunc(plan.Shards, func(shard reform.ShardRecovery) bool {
		return shard.ID != topology.SystemShard && !shard.IsComplete && !shard.CompleteTime.After(startTime)
	})
}

// hasLegacyCommit reports whether release 0.1, which kept no evidence, has committed an id of records, a state of group.
func hasLegacyCommit(records record.Scanner, group base.GroupID, shardCount int) (isFound bool, err error) {
	err = visitTransactions(records, group.Shard(), shardCount, record.KindTransaction, func(_ []byte, transaction record.Transaction) {
		isFound = isFound || transaction.IsLegacy && transaction.Outcome == record.OutcomeCommitted && transaction.Attempt.Generation == group.Generation()
	})
	return isFound, err
}

// listInheritedAttempts returns the attempts from before plan that are staged in records, a state of group.
func listInheritedAttempts(records record.Scanner, group base.GroupID, shardCount int, plan reform.RecoveryPlan) (staged []Suspect, err error) {
	home := group.Shard()
	for _, kind := range [...]record.Kind{record.KindTransaction, record.KindBucketedTransaction} {
		err = cmp.Or(err, visitTransactions(records, home, shardCount, kind, func(id []byte, transaction record.Transaction) {
			isReformedSince := func(shard reform.ShardRecovery) bool {
				return shard.ID == home && shard.Term > transaction.Attempt.Term
			}
			if transaction.Outcome == record.OutcomeStaged && !transaction.IsAbandoned(group.Generation()) && slices.ContainsFunc(plan.Shards, isReformedSince) {
				staged = append(staged, Suspect{ID: bytes.Clone(id), Attempt: transaction.Attempt, MissingShard: home})
			}
		}))
	}
	return staged, err
}

// decideInheritedAttempts returns once request.Shards, which this node leads, have decided every attempt
// that was staged in the states from which they were re-formed. A cut would omit the ids of those.
func (s *suspectSearch) decideInheritedAttempts(ctx context.Context, request searchRequest) (err error) {
	var staged []Suspect
	for _, home := range request.Shards {
		if err := s.readShard(base.NewGroupID(request.Generation, home), func(records record.Scanner) error {
			found, err := listInheritedAttempts(records, base.NewGroupID(request.Generation, home), s.getShardCount(), request.Plan)
			staged = append(staged, found...)
			return err
		}); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(decisionTimeout); len(staged) > 0 && err == nil; {
		ids := make(map[base.ShardID][][]byte)
		for _, attempt := range staged {
			ids[attempt.MissingShard] = append(ids[attempt.MissingShard], attempt.ID)
		}
		for _, home := range request.Shards {
			s.decideAttempts(base.NewGroupID(request.Generation, home), ids[home])
		}
		if syncutil.Sleep(ctx, pollInterval) != nil || time.Now().After(deadline) {
			return fmt.Errorf("%d transactions of re-formed shards are still undecided", len(staged))
		}
		staged, _, err = s.dropCleared(ctx, lookupRequest{request.Plan, request.Generation, staged}, request.Readers,
			func(_ Suspect, outcome record.Outcome) bool { return outcome != record.OutcomeStaged })
	}
	return err
}
