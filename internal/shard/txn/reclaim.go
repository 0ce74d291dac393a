package txn

import (
	"cmp"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// bucketsPerRetention bounds the space of old ids to a quarter more than the retention needs. Each
	// new id is looked up in one bucket more than that.
	bucketsPerRetention = 4
	// The retention clock advances in 16 steps per retention, within these bounds. A restart or a change
	// of leader adds up to one step to the retention.
	minClockInterval = time.Second
	maxClockInterval = 10 * time.Minute
	// evidenceRetention is the least time for which a shard keeps record.Evidence.
	evidenceRetention = 10 * time.Minute
	// voteCheckTimeout ends a check that an unavailable shard blocks. The next one starts again.
	voteCheckTimeout = 30 * time.Second
	// voteCheckTimePerShard spaces the checks of a large cluster, whose nodes each ask every shard.
	voteCheckTimePerShard = 3 * time.Millisecond
)

// reclaimer runs the retention clocks of the shards that this node leads, and retires their old id
// buckets and evidence.
//
// A record must outlive the votes on its attempt: a participant that has lost an outcome from memory
// may stay unavailable for longer than the retention, and would then find its intent aborted. So a
// retirement waits until every shard has released all votes that it had when the retirement was due.
// That also keeps all evidence while a shard is unavailable, because its recovery needs the oldest.
type reclaimer struct {
	*network
	retention                   time.Duration
	shards                      map[base.GroupID]*reclaimedShard
	nextPassTime, nextCheckTime time.Duration
	check                       *voteCheck
	// reserves belongs to the proposer.
	reserves      diskReserves
	nextLimitTime time.Duration
}

type reclaimedShard struct {
	// clock was first seen at clockTime.
	clock     record.RetentionClock
	clockTime time.Duration
	// evidenceEnd describes the shard at evidenceTime.
	evidenceEnd  kv.Retirement
	evidenceTime time.Duration
}

// voteCheck waits until no shard has a vote from before its start.
type voteCheck struct {
	number      uint64
	generation  base.Generation
	retirements []dueRetirement
	// startIndexes has the first confirmed applied index of each shard, 0 before that, or indexPassed.
	startIndexes         []uint64
	missingCount         int
	sendCount            int
	resendTime, deadline time.Duration
}

const indexPassed = math.MaxUint64

type dueRetirement struct {
	group base.GroupID
	kv.Retirement
}

func (r *reclaimer) getClockInterval() time.Duration {
	return min(max(r.retention/16, minClockInterval), maxClockInterval)
}

func (r *reclaimer) tick() (isActive bool) {
	r.updateEvidenceLimit()
	if r.now >= r.nextPassTime {
		r.nextPassTime = r.now + r.getClockInterval()/8
		r.visitShards()
	}
	if r.check != nil && r.now >= r.check.deadline {
		r.check = nil
	}
	if r.check != nil && r.now >= r.check.resendTime {
		r.requestVoteIndexes()
	}
	return false
}

func (r *reclaimer) visitShards() {
	var due []dueRetirement
	previous := r.shards
	r.shards = make(map[base.GroupID]*reclaimedShard, len(previous))
	for _, replica := range r.ListServingReplicas() {
		group := replica.GetGroup()
		shard := previous[group]
		if shard == nil {
			shard = &reclaimedShard{clockTime: r.now}
			r.markEvidenceEnd(replica, shard)
		}
		r.shards[group] = shard
		state := replica.GetRetentionState()
		state.Excess = cmp.Or(r.findDiskExcess(replica), state.Excess)
		if state.Header.IsFenced {
			continue
		}
		if retirement, isDue := r.findRetirement(replica, shard, &state); isDue && (len(due) == 0 || due[0].group.Generation() == group.Generation()) {
			due = append(due, dueRetirement{group, retirement})
		}
		r.advanceClock(group, shard, &state.Header)
	}
	if len(due) > 0 && r.check == nil && r.now >= r.nextCheckTime {
		shardCount := r.GetShardCount()
		r.nextCheckTime = r.now + time.Duration(shardCount)*voteCheckTimePerShard
		r.check = &voteCheck{
			number: r.allocateSequence(), generation: due[0].group.Generation(), retirements: due,
			startIndexes: make([]uint64, shardCount), missingCount: shardCount, deadline: r.now + voteCheckTimeout,
		}
	}
}

// advanceClock ends the current interval of the retention clock once this process has seen it for its
// whole length, by its monotonic clock. A shard without ids logs nothing.
func (r *reclaimer) advanceClock(group base.GroupID, shard *reclaimedShard, header *record.Header) {
	clock := header.Retention
	if clock != shard.clock {
		shard.clock, shard.clockTime = clock, r.GetElapsed()
	}
	if (r.now-shard.clockTime).Milliseconds() < clock.NextMillis-clock.NowMillis || !header.HasStoredIDs() || (header.IsOpenBucketEmpty && len(header.ClosedBuckets) == 0) {
		return
	}
	advance := kv.Advance{EndMillis: clock.NextMillis, NextIntervalMillis: r.getClockInterval().Milliseconds()}
	if bucketSeconds := max(int64(r.retention/bucketsPerRetention/time.Second), 1); clock.NextMillis-header.OpenedMillis >= bucketSeconds*1000 {
		// Any higher number would do. Following the wall clock gives shards the same few numbers, and a
		// restored shard looks ids up in the buckets of all its sources.
		alignedSeconds := min(r.GetTimeMillis(group)/1000/bucketSeconds*bucketSeconds, math.MaxUint32-1<<28)
		advance.NextBucket = max(header.OpenBucket+1, record.Bucket(alignedSeconds))
	}
	r.Propose(group, advance.Encode(), true, func(kv.Result, error) { r.nextPassTime = 0 })
	shard.clockTime = r.now
}

func (r *reclaimer) markEvidenceEnd(replica *kv.Replica, shard *reclaimedShard) {
	shard.evidenceEnd = kv.Retirement{EvidenceStartSequence: (replica.GetAppliedIndex() + 1) << record.SequenceShift, EvidenceStartMillis: r.GetTimeMillis(replica.GetGroup())}
	shard.evidenceTime = r.now
}

func (r *reclaimer) findRetirement(replica *kv.Replica, shard *reclaimedShard, state *kv.RetentionState) (retirement kv.Retirement, isDue bool) {
	header := &state.Header
	if r.now-shard.evidenceTime >= evidenceRetention {
		hasEvidence := state.LastEvidenceSequence >= max(header.EvidenceStartSequence, 1)
		if hasEvidence && shard.evidenceEnd.EvidenceStartSequence > header.EvidenceStartSequence {
			retirement, isDue = shard.evidenceEnd, true
		} else {
			r.markEvidenceEnd(replica, shard)
		}
	}
	if state.Excess != nil && state.Excess.EvidenceStartSequence > retirement.EvidenceStartSequence {
		retirement, isDue = *state.Excess, true
	}
	retirement.ClosedByMillis = header.Retention.NowMillis - r.retention.Milliseconds()
	return retirement, isDue || (len(header.ClosedBuckets) > 0 && header.ClosedBuckets[0].ClosedMillis <= retirement.ClosedByMillis)
}

func (r *reclaimer) requestVoteIndexes() {
	check := r.check
	check.sendCount++
	check.resendTime = r.now + time.Duration(check.sendCount)*time.Second
	for index, startIndex := range check.startIndexes {
		sent := message{kind: messageVoteIndexRequest, group: base.NewGroupID(check.generation, base.ShardID(index+1)), exchange: exchange{number: check.number, appliedIndex: startIndex}}
		switch {
		case startIndex == indexPassed:
		case check.sendCount > 3:
			r.broadcast(&sent)
		default:
			r.sendToLeader(&sent)
		}
	}
}

func (r *reclaimer) handleRequest(from base.NodeID, received *message) {
	replica, term := r.getServingReplica(received.group)
	if replica == nil {
		return
	}
	reply := message{kind: messageVoteIndex, group: received.group, exchange: exchange{number: received.number, appliedIndex: max(replica.GetAppliedIndex(), 1)}}
	reply.oldestVoteIndex = replica.FindOldestVoteIndex()
	if received.appliedIndex != 0 {
		r.send(from, &reply)
		return
	}
	// The first answer fixes the index, which must be current.
	r.ConfirmLeadership(received.group, term, func(err error) {
		if err == nil {
			r.send(from, &reply)
		}
	})
}

func (r *reclaimer) handleVoteIndex(received *message) {
	check, index := r.check, int(received.group.Shard())-1
	if check == nil || check.number != received.number || index >= len(check.startIndexes) || check.startIndexes[index] == indexPassed {
		return
	}
	if check.startIndexes[index] == 0 {
		check.startIndexes[index] = received.appliedIndex
	}
	if startIndex := check.startIndexes[index]; received.appliedIndex < startIndex || received.oldestVoteIndex <= startIndex {
		return
	}
	check.startIndexes[index] = indexPassed
	check.missingCount--
	if check.missingCount > 0 {
		return
	}
	for _, due := range check.retirements {
		r.Propose(due.group, due.Encode(), true, func(result kv.Result, _ error) { retiredBucketCounter.Add(float64(result.Number)) })
	}
	r.check = nil
}
