package kv

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A shard that exceeds one of these bounds has no record.DueKeys in that cut, so readers scan it.
const (
	maxDueKeyCount = 4096
	// dueKeyListingTimeout bounds the delay of an export.
	dueKeyListingTimeout = time.Second
)

var errTooManyDueKeys = errors.New("the due keys exceed their limit, or the expiry index is incomplete")

// DueKeyListing finds the record.DueKeys of the served shards at one cut.
type DueKeyListing struct {
	// lists is complete when done is closed.
	lists map[base.GroupID]*dueKeyList
	done  chan struct{}
	// deadline ends the listing and the waits for it.
	deadline time.Time
}

type dueKeyList struct {
	record.DueKeys
	shard *shard
	err   error
}

// StartDueKeyListing must be called while the apply gate is closed. It does not block, and its work ends by itself.
func (s *Service) StartDueKeyListing() *DueKeyListing {
	listing := &DueKeyListing{lists: map[base.GroupID]*dueKeyList{}, done: make(chan struct{}), deadline: time.Now().Add(dueKeyListingTimeout)}
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	for group, local := range s.shards {
		if !local.records.getPublishedHeader().HasExpiries {
			continue
		}
		if _, isServing := s.host.GetServingTerm(group); isServing {
			listing.lists[group] = &dueKeyList{DueKeys: record.DueKeys{AppliedIndex: local.stored.GetApplied().Index}, shard: local}
		}
	}
	s.background.Go(func() {
		defer close(listing.done)
		ctx, cancel := context.WithDeadline(s.lifetime, listing.deadline)
		defer cancel()
		for _, list := range listing.lists {
			list.err = s.fillDueKeyList(ctx, list)
		}
	})
	return listing
}

func (s *Service) fillDueKeyList(ctx context.Context, list *dueKeyList) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	group, nowMillis := list.shard.group, list.shard.estimateTimeMillis()
	// Every later call rereads the listed keys until they are deleted, so a higher limit would slow their deletion.
	recordKeys, nextMillis, err := list.shard.stored.ListDueKeys(nowMillis, reclaimBatchCount)
	if err != nil {
		return err
	}
	if nextMillis <= nowMillis {
		return errTooManyDueKeys
	}
	list.NextExpiryMillis = nextMillis
	for _, recordKey := range recordKeys {
		list.Keys = append(list.Keys, recordKey[record.PrefixLength:])
	}
	// If the gate has opened meanwhile, any key that was written since may have been due.
	pin, err := s.config.Engine.PinChanges([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	changes, err := pin.OpenDataChanges(group, list.AppliedIndex)
	if err != nil {
		return err
	}
	return changes(ctx, func(changed base.Record) error {
		if record.Kind(changed.Key[record.PrefixLength-1]) == record.KindValue {
			list.Keys = append(list.Keys, bytes.Clone(changed.Key[record.PrefixLength:]))
		}
		if len(list.Keys) > maxDueKeyCount {
			return errTooManyDueKeys
		}
		return nil
	})
}

// waitUntilDone reports whether the listing has ended. It waits at most until the deadline.
func (l *DueKeyListing) waitUntilDone(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(l.deadline)):
	case <-l.done:
	}
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// WaitForRecord returns the encoded record.DueKeys of group at appliedIndex, if they are known.
func (l *DueKeyListing) WaitForRecord(ctx context.Context, group base.GroupID, appliedIndex uint64) (encoded base.Record, isKnown bool) {
	if !l.waitUntilDone(ctx) {
		return base.Record{}, false
	}
	list := l.lists[group]
	if list == nil || list.err != nil || list.AppliedIndex != appliedIndex {
		return base.Record{}, false
	}
	return base.Record{Key: record.AppendDueKeysKey(nil, list.shard.records.startSlot), Value: record.AppendDueKeys(nil, list.DueKeys)}, true
}
