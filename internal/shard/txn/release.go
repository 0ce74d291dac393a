package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// releaser tells participants which votes are no longer needed. A release raises the shard's watermark
// for this node, so it waits while an older attempt still needs a vote of that shard. A lost release
// is repaired when the participant asks about the vote.
type releaser struct {
	votes []releasedVote
	// oldestMissing has, during a tick, the lowest sequence that lacks the vote of each shard.
	oldestMissing map[base.GroupID]uint64
}

type releasedVote struct {
	group base.GroupID
	key   kv.AttemptKey
}

func (r *releaser) addVote(group base.GroupID, key kv.AttemptKey) {
	r.votes = append(r.votes, releasedVote{group, key})
}

func (r *releaser) noteMissingVotes(job *Transaction) {
	if r.oldestMissing == nil {
		r.oldestMissing = map[base.GroupID]uint64{}
	}
	for index := 0; index < len(job.parts) && !job.isWithdrawn; index++ {
		if missing := &job.parts[index]; missing.state < partWaiting {
			if oldest, found := r.oldestMissing[missing.group]; !found || job.key.Sequence < oldest {
				r.oldestMissing[missing.group] = job.key.Sequence
			}
		}
	}
}

func (r *releaser) sendReleases(n *network) {
	r.votes = slices.DeleteFunc(r.votes, func(vote releasedVote) bool {
		if oldest, found := r.oldestMissing[vote.group]; found && oldest < vote.key.Sequence && vote.key.Coordinator == n.node {
			return false
		}
		if leader := n.findLeader(vote.group); leader != 0 {
			n.sendDeferred(leader, &message{kind: messageRelease, group: vote.group, key: vote.key})
		}
		return true
	})
	clear(r.oldestMissing)
}
