package kv

import (
	"bytes"
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// maxDueKeyCount bounds a record.DueKeys. A shard with more has none in that cut, so readers scan it.
const maxDueKeyCount = 4096

var errTooManyDueKeys = errors.New("the due keys exceed their limit, or the expiry index is incomplete")

// DueKeyListing finds the record.DueKeys of the served shards at one cut.
type DueKeyListing struct {
	// lists is complete when done is closed.
	lists map[base.GroupID]*dueKeyList
	done  chan struct{}
}

type dueKeyList struct {
	record.DueKeys
	shard *shard
	err   error
}

// StartDueKeyListing must be called while the apply gate is closed. It does not block, and its work ends by itself.
func (s *Service) StartDueKeyListing() *DueKeyListing {
	listing := &DueKeyListing{lists: map[base.GroupID]*dueKeyList{}, done: make(chan struct{})}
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
		for _, list := range listing.lists {
			list.err = s.fillDueKeyList(list)
		}
	})
	return listing
}

func (s *Service) fillDueKeyList(list *dueKeyList) error {
	group, nowMillis := list.shard.group, list.shard.estimateTimeMillis()
	recordKeys, nextMillis, err := list.shard.stored.ListDueKeys(nowMillis, maxDueKeyCount)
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
	changes, err := pin.OpenChanges(group, list.AppliedIndex)
	if err != nil {
		return err
	}
	return changes(s.lifetime, func(changed base.Record) error {
		if record.Kind(changed.Key[record.PrefixLength-1]) == record.KindValue {
			list.Keys = append(list.Keys, bytes.Clone(changed.Key[record.PrefixLength:]))
		}
		if len(list.Keys) > maxDueKeyCount {
			return errTooManyDueKeys
		}
		return nil
	})
}

// WaitForRecord returns the encoded record.DueKeys of group at appliedIndex, if they are known.
func (l *DueKeyListing) WaitForRecord(ctx context.Context, group base.GroupID, appliedIndex uint64) (encoded base.Record, isKnown bool) {
	select {
	case <-ctx.Done():
		return base.Record{}, false
	case <-l.done:
	}
	list := l.lists[group]
	if list == nil || list.err != nil || list.AppliedIndex != appliedIndex {
		return base.Record{}, false
	}
	return base.Record{Key: record.AppendDueKeysKey(nil, list.shard.records.startSlot), Value: record.AppendDueKeys(nil, list.DueKeys)}, true
}
