package txn

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// passesPerRetention bounds the space that old ids take to 1/16 more than the retention needs.
	passesPerRetention = 16
	minPassInterval    = time.Second
	// maxFirstPassDelay lets a node that restarts often reclaim too.
	maxFirstPassDelay = 10 * time.Minute
	// maxClockInterval bounds what a restart or a change of leader adds to the retention.
	maxClockInterval = 10 * time.Minute
	// reclaimBatchCount is the number of ids in one command.
	reclaimBatchCount = 128
)

type expiredRecord struct {
	id       []byte
	recorded record.Transaction
}

func (s *Service) getPassInterval() time.Duration {
	return max(s.config.Retention/passesPerRetention, minPassInterval)
}

// runRetentionClocks is separate from runReclaimer, so that a long scan does not slow the clocks.
func (s *Service) runRetentionClocks(ctx context.Context) {
	interval := min(s.getPassInterval(), maxClockInterval)
	for syncutil.Sleep(ctx, interval) == nil {
		s.visitShards(ctx, "advance the retention clock", func(group base.GroupID) error {
			return s.config.Store.AdvanceRetentionClock(group, interval)
		})
	}
}

// visitShards calls visit for each served shard. The next pass repeats a call that fails.
func (s *Service) visitShards(ctx context.Context, operation string, visit func(base.GroupID) error) {
	for _, machine := range s.config.Store.ListServingMachines(func(*kv.Machine) bool { return true }) {
		if ctx.Err() != nil {
			return
		}
		if err := visit(machine.GetGroup()); err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("failed to "+operation, "group", machine.GetGroup(), "error", err)
		}
	}
}

// runReclaimer deletes the transaction records that are older than the retention period.
func (s *Service) runReclaimer(ctx context.Context) {
	interval := s.getPassInterval()
	for delay := rand.N(min(interval, maxFirstPassDelay)); syncutil.Sleep(ctx, delay) == nil; delay = interval {
		s.visitShards(ctx, "reclaim transaction ids", func(group base.GroupID) error { return s.reclaimShard(ctx, group) })
	}
}

func (s *Service) reclaimShard(ctx context.Context, group base.GroupID) error {
	selection := kv.RecordRange{Kind: record.KindTransaction}
	selection.StartSlot, selection.EndSlot = base.GetSlotRange(group.Shard(), s.config.GetTopology().GetShardCount())
	for isDone := false; !isDone; isDone = selection.ResumeKey == nil {
		var budget kv.ScanBudget
		var expired []expiredRecord
		term, err := s.config.Store.View(group, func(reader storage.Reader) error {
			header, err := kv.ReadHeader(reader, selection.StartSlot)
			if err != nil {
				return err
			}
			selection.ResumeKey, err = kv.ScanRecords(reader, selection, func(id, data []byte) (bool, error) {
				if !budget.Admit(len(id) + len(data)) {
					return false, nil
				}
				recorded, err := record.DecodeTransaction(data)
				if recorded.Failure = nil; header.Retention.GetAgeMillis(&recorded, group.Generation()) > s.config.Retention.Milliseconds() {
					expired = append(expired, expiredRecord{bytes.Clone(id), recorded})
				}
				return true, err
			})
			return err
		})
		if err == nil {
			err = budget.Pace(ctx, len(expired))
		}
		for batch := range slices.Chunk(expired, reclaimBatchCount) {
			if err == nil {
				err = s.reclaimRecords(group, term, batch)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reclaimRecords first resolves each record once more, because a record must outlive its intents:
// one of its shards may have been unavailable for the whole retention period.
func (s *Service) reclaimRecords(group base.GroupID, term uint64, batch []expiredRecord) error {
	resolutions := make(chan *expiredRecord, len(batch))
	for index := range batch {
		candidate := &batch[index]
		if len(candidate.recorded.Participants) == 0 {
			resolutions <- candidate
			continue
		}
		resolution := newResolution(group, candidate.id, candidate.recorded)
		resolution.Done = func(_ kv.Reply, err error) {
			if err != nil {
				candidate = nil
			}
			resolutions <- candidate
		}
		s.begin(resolution)
	}
	var ids []kv.RecordedID
	for range batch {
		if resolved := <-resolutions; resolved != nil {
			ids = append(ids, kv.RecordedID{ID: resolved.id, Attempt: resolved.recorded.Attempt})
		}
	}
	_, err := s.config.Store.Execute(group, kv.EncodeForgetCommand(record.Attempt{Generation: group.Generation(), Term: term}, ids))
	if err == nil {
		reclaimedCounter.Add(float64(len(ids)))
	}
	return err
}
