package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// `shard recover` can re-form a home from a state in which finalized attempts are still staged. Their
// participants have released those votes, so the absence of a vote is no refusal. They look the
// attempt up in their evidence instead.

// evidenceCacheTimeout is how long the result of one scan of a shard's evidence is used.
const evidenceCacheTimeout = 5 * time.Second

// evidenceCache has the sequences of released grants, by participant and home.
type evidenceCache struct {
	grants     map[[2]base.GroupID]map[record.Attempt]uint64
	expiryTime time.Duration
}

func (p *participant) findReleasedGrant(replica *kv.Replica, key kv.AttemptKey) (result kv.Result, found bool, err error) {
	group, shardCount := replica.GetGroup(), p.GetShardCount()
	if _, isServing := p.GetServingTerm(group); !isServing {
		return result, false, errUnavailable
	}
	home := findGroup(group, key.Slot, shardCount)
	grants := p.evidence.grants[[2]base.GroupID{group, home}]
	if grants == nil {
		grants = map[record.Attempt]uint64{}
		startSlot, _ := base.GetSlotRange(group.Shard(), shardCount)
		err = replica.ViewRecords(func(reader storage.Reader) error {
			return record.VisitEvidence(reader, startSlot, func(evidence *record.Evidence) error {
				if !evidence.IsPending && evidence.Participants == nil && findGroup(group, base.ComputeSlot(evidence.ID), shardCount) == home {
					grants[evidence.Attempt] = evidence.Sequence
				}
				return nil
			})
		})
		if err != nil {
			return result, false, err
		}
		if p.evidence.grants == nil {
			p.evidence = evidenceCache{grants: map[[2]base.GroupID]map[record.Attempt]uint64{}, expiryTime: p.GetElapsed() + evidenceCacheTimeout}
		}
		p.evidence.grants[[2]base.GroupID{group, home}] = grants
	}
	sequence, found := grants[key.GetAttempt(group)]
	return kv.Result{Status: kv.StatusCommitted, Number: sequence}, found, nil
}

func (p *participant) tick() (isActive bool) {
	if p.now >= p.evidence.expiryTime {
		p.evidence = evidenceCache{}
	}
	return false
}
