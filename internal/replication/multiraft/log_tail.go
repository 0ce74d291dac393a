package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// LogTail is the end of one voter's log. Every committed entry is in the applied state or the tail of at least
// one of any QuorumSize voters that report the same Membership. So is every entry within the mark of a cut whose
// instant has passed. A late leader can still commit those, so a majority is not enough among more than 4 voters.
type LogTail struct {
	// Commands must not be modified. They may never be committed.
	Commands   [][]byte
	Membership []byte
	QuorumSize int
}

// ReadLogTail returns the log of group after appliedIndex. isValid is false if those entries are not all
// durable and in memory, if the membership is changing, or if the replica is no current voter.
func (c *Core) ReadLogTail(group base.GroupID, appliedIndex uint64) (tail LogTail, isValid bool) {
	r := c.replicas[group]
	if r == nil || !r.isCurrentVoter() || r.membership.isJoint() {
		return tail, false
	}
	evictedIndex := r.log.getLastEvictedIndex()
	if r.lastIndex != r.log.getLastIndex() || appliedIndex < evictedIndex || appliedIndex > r.lastIndex {
		return tail, false
	}
	var unapplied ApplyTask
	for _, entry := range r.log.unapplied[appliedIndex-evictedIndex:] {
		if entry.Type != raftpb.EntryNormal {
			return tail, false
		}
		unapplied.addEntry(&entry, nil)
	}
	voterCount := len(r.membership.voters)
	return LogTail{Commands: slices.Collect(unapplied.yieldCommands), Membership: r.membership.encoded, QuorumSize: max(voterCount/2+1, voterCount-1)}, true
}

func (r *replica) isCurrentVoter() bool {
	hasIntactState := r.install == nil && !r.isDamaged && !r.lacksRequiredEntry()
	return hasIntactState && !r.lag.isCatchingUp && slices.Contains(r.membership.voters, r.id)
}

// ReadLogTail is that of the Core.
func (h *Host) ReadLogTail(group base.GroupID, appliedIndex uint64) (tail LogTail, isValid bool) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.ReadLogTail(group, appliedIndex)
}
