package txn

import (
	"maps"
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

// SetRecoveryTermSource tells the Core the topology.Shard.RecoveryTerm of each home. Without it, any home
// may have been re-formed. Call it before the first input.
func (c *Core) SetRecoveryTermSource(getRecoveryTerm func(home base.GroupID) uint64) {
	c.coordinatorRole.network.getRecoveryTerm, c.participantRole.network.getRecoveryTerm = getRecoveryTerm, getRecoveryTerm
}

func (n *network) mayBeReformedSince(home base.GroupID, term uint64) bool {
	return n.getRecoveryTerm == nil || n.getRecoveryTerm(home) > term
}

// precedesReforming reports whether the home of job was re-formed after the attempt began. A gap in the
// terms alone does not show that, because a restart can cause one too.
func (c *coordinator) precedesReforming(job *Transaction) bool {
	return job.term-job.key.Term >= kv.ReformedTermGap && c.mayBeReformedSince(job.group, job.key.Term)
}

func (p *participant) findReleasedGrant(replica *kv.Replica, key kv.AttemptKey) (result kv.Result, found bool, err error) {
	group := replica.GetGroup()
	if _, isServing := p.GetServingTerm(group); !isServing {
		return result, false, errUnavailable
	}
	cacheKey := [2]base.GroupID{group, findGroup(group, key.Slot, p.GetShardCount())}
	if p.evidence.grants[cacheKey] == nil {
		err = p.cacheReleasedGrants(replica, cacheKey[1])
	}
	sequence, found := p.evidence.grants[cacheKey][key.GetAttempt(group)]
	return kv.Result{Status: kv.StatusCommitted, Number: sequence}, found, err
}

// cacheReleasedGrants scans the evidence of replica once for askingHome and for every other re-formed home.
func (p *participant) cacheReleasedGrants(replica *kv.Replica, askingHome base.GroupID) error {
	group, shardCount := replica.GetGroup(), p.GetShardCount()
	grants := map[[2]base.GroupID]map[record.Attempt]uint64{}
	for index := range shardCount {
		if home := base.NewGroupID(group.Generation(), base.ShardID(index+1)); home == askingHome || p.mayBeReformedSince(home, 0) {
			grants[[2]base.GroupID{group, home}] = map[record.Attempt]uint64{}
		}
	}
	startSlot, _ := base.GetSlotRange(group.Shard(), shardCount)
	err := replica.ViewRecords(func(reader storage.Reader) error {
		return record.VisitEvidence(reader, startSlot, func(evidence *record.Evidence) error {
			ofHome := grants[[2]base.GroupID{group, findGroup(group, base.ComputeSlot(evidence.ID), shardCount)}]
			if ofHome != nil && !evidence.IsPending && evidence.Participants == nil {
				ofHome[evidence.Attempt] = evidence.Sequence
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	if p.evidence.grants == nil {
		p.evidence = evidenceCache{grants: map[[2]base.GroupID]map[record.Attempt]uint64{}, expiryTime: p.GetElapsed() + evidenceCacheTimeout}
	}
	maps.Copy(p.evidence.grants, grants)
	return nil
}

func (p *participant) tick() (isActive bool) {
	if p.now >= p.evidence.expiryTime {
		p.evidence = evidenceCache{}
	}
	return false
}
