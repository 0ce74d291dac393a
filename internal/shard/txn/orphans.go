package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// orphanSearchInterval is also the least age of an intent or a waiter that is asked about. A false
	// suspicion costs one message, because the coordinator of a running attempt ignores it.
	orphanSearchInterval = 300 * time.Millisecond
	// settledSearchCount is the number of searches for which any other vote waits for its release.
	settledSearchCount = 10
	// waiterSearchCount is the least number of searches after which no client waits for a waiter. Twice
	// that time is below the one for which `shard recover` waits for an absent node.
	waiterSearchCount = 5
	// maxInquiryCount bounds the unanswered inquiries of one shard in one search.
	maxInquiryCount = 1024
)

// orphanSearch asks the homes about the old votes and waiters of the shards that this node leads, in
// case their coordinator is gone or its message was lost.
type orphanSearch struct {
	*network
	shards               map[base.GroupID]*searchedShard
	nextSearchTime       time.Duration
	hasLeadershipChanged bool
	hasPending           bool
	// backlogged lists the shards with a backlog.
	backlogged []base.GroupID
}

type searchedShard struct {
	term uint64
	// index is the applied index at the last search, and settledIndex at the last one for all votes.
	index, settledIndex uint64
	// A waiter up to overdueIndex has waited for waiterSearchCount searches.
	overdueIndex, nextOverdueIndex uint64
	searchCount                    int
	// backlog has what the last search left out. One of its intents replaces each of inquired that is decided.
	inquired, backlog []kv.Pending
}

func (o *orphanSearch) tick() (isActive bool) {
	isDue := o.now >= o.nextSearchTime
	if !isDue && !o.hasLeadershipChanged {
		o.backlogged = slices.DeleteFunc(o.backlogged, o.continueSearch)
		return true
	}
	if isDue {
		o.nextSearchTime, o.hasPending = o.now+orphanSearchInterval, false
	}
	previous := o.shards
	o.shards, o.hasLeadershipChanged = make(map[base.GroupID]*searchedShard, len(previous)), false
	for _, replica := range o.ListServingReplicas() {
		term, _ := o.GetServingTerm(replica.GetGroup())
		shard := previous[replica.GetGroup()]
		isNewTerm := shard == nil || shard.term != term
		if isNewTerm {
			shard = &searchedShard{term: term}
		}
		o.shards[replica.GetGroup()] = shard
		if isDue || isNewTerm {
			o.searchShard(replica, shard)
		}
	}
	return o.hasPending || !isDue
}

func (o *orphanSearch) searchShard(replica *kv.Replica, shard *searchedShard) {
	group, selection := replica.GetGroup(), kv.PendingSelection{MaxIndex: shard.index, Term: shard.term}
	shard.index = replica.GetAppliedIndex()
	if shard.searchCount%settledSearchCount == 0 {
		selection.MaxSettledIndex, shard.settledIndex = shard.settledIndex, shard.index
	}
	if shard.searchCount%waiterSearchCount == 0 {
		shard.overdueIndex, shard.nextOverdueIndex = shard.nextOverdueIndex, shard.index
	}
	list, totalCount := replica.ListPending(selection)
	o.hasPending = o.hasPending || totalCount > 0
	// Successive searches take different runs, so that the votes of an unavailable home starve no others.
	start := shard.searchCount * maxInquiryCount
	shard.searchCount++
	shard.inquired, shard.backlog = nil, nil
	if len(list) > maxInquiryCount {
		list = slices.Concat(list[start%len(list):], list[:start%len(list)])
		shard.inquired, shard.backlog = list[:maxInquiryCount], list[maxInquiryCount:]
		if !slices.Contains(o.backlogged, group) {
			o.backlogged = append(o.backlogged, group)
		}
	}
	for index := range min(len(list), maxInquiryCount) {
		pending := &list[index]
		if pending.Key == (kv.AttemptKey{}) || pending.IsWaiting && pending.Sequence>>record.SequenceShift <= shard.overdueIndex {
			// Its client waits on a former leader, or has had its reply. A direct write must not stay queued
			// until `shard recover` has re-formed its home without the staged record.
			o.Propose(group, kv.EncodeCancelCommand(pending.Sequence), true, ignoreResult)
		} else if !pending.IsSettled || replica.LoadID(pending) {
			// Leaderships often change together, so the first search of a term trusts no known leader.
			o.sendInquiry(group, pending, inquiry{}, pending.IsSettled || shard.searchCount%2 == 1)
		}
	}
}

func (o *orphanSearch) continueSearch(group base.GroupID) (isFinished bool) {
	shard := o.shards[group]
	replica, _ := o.getServingReplica(group)
	if shard == nil || replica == nil {
		return true
	}
	shard.inquired = slices.DeleteFunc(shard.inquired, func(pending kv.Pending) bool { return !replica.IsUndecided(pending) })
	for ; len(shard.backlog) > 0 && len(shard.inquired) < maxInquiryCount; shard.backlog = shard.backlog[1:] {
		if next := shard.backlog[0]; replica.IsUndecided(next) {
			o.sendInquiry(group, &next, inquiry{}, shard.searchCount%2 == 1)
			shard.inquired = append(shard.inquired, next)
		}
	}
	return len(shard.backlog) == 0
}

// sendInquiry asks the home about a vote or waiter of group. probeFields identifies a probe, if any.
func (n *network) sendInquiry(group base.GroupID, pending *kv.Pending, probeFields inquiry, isBroadcast bool) {
	probeFields.node, probeFields.vote = n.node, grant{group, pending.Sequence}
	sent := message{kind: messageInquire, group: findGroup(group, pending.Key.Slot, n.GetShardCount()), key: pending.Key, id: pending.ID, inquiry: probeFields}
	if pending.IsOutsideCuts && n.getClusterVersion().Supports(base.FeatureFollowerQueries) {
		sent.flags = flagOutsideCuts
	}
	switch {
	case isBroadcast:
		n.broadcast(&sent)
	case probeFields.probeNumber == 0:
		n.sendToLeaderRateLimited(&sent)
	default:
		n.sendToLeader(&sent)
	}
}
