package txn

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/fault"
	"github.com/lirawell/stillpoint/internal/kv"
	"github.com/lirawell/stillpoint/internal/record"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/syncutil"
)

const (
	// passesPerRetention bounds the space that old ids take to 1/16 more than the retention needs.
	passesPerRetention = 16
	minPassInterval    = time.Second
	// maxFirstPassDelay lets a node that restarts often reclaim too.
	maxFirstPassDelay = 10 * time.Minute
	// reclaimBatchCount is the number of ids in one command.
	reclaimBatchCount = 128
)

type expiredRecord struct {
	id       []byte
	recorded record.Transaction
}

// runReclaimer deletes the transaction records that are older than the retention period.
func (s *Service) runReclaimer(ctx context.Context) {
	interval := max(s.config.Retention/passesPerRetention, minPassInterval)
	for delay := rand.N(min(interval, maxFirstPassDelay)); syncutil.Sleep(ctx, delay) == nil; delay = interval {
		for _, machine := range s.config.Store.ListServingMachines(func(*kv.Machine) bool { return true }) {
			if err := s.reclaimShard(ctx, machine.GetGroup()); err != nil && ctx.Err() == nil {
				s.config.Logger.Debug("reclaiming of transaction ids interrupted", "group", machine.GetGroup(), "error", err)
			}
		}
	}
}

func (s *Service) getTimeBounds() (earliestMillis, latestMillis int64) {
	return s.clock.getBounds(fault.Now().UnixMilli(), time.Since(s.startTime))
}

func (s *Service) reclaimShard(ctx context.Context, group base.GroupID) error {
	selection := kv.RecordRange{Kind: record.KindTransaction}
	selection.StartSlot, selection.EndSlot = base.GetSlotRange(group.Shard(), s.config.GetTopology().GetShardCount())
	for isDone := false; !isDone; isDone = selection.ResumeKey == nil {
		var budget kv.ScanBudget
		var expired []expiredRecord
		nowMillis, _ := s.getTimeBounds()
		horizonMillis := nowMillis - s.config.Retention.Milliseconds()
		term, err := s.config.Store.View(group, func(reader storage.Reader) (err error) {
			selection.ResumeKey, err = kv.ScanRecords(reader, selection, func(id, data []byte) (bool, error) {
				if !budget.Admit(len(id) + len(data)) {
					return false, nil
				}
				recorded, err := record.DecodeTransaction(data)
				if recorded.Failure = nil; recorded.DecidedAtMillis < horizonMillis {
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
