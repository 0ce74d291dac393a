package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A vote is in the log of a follower before its leader applies it. So the followers can show that a shard has not
// voted while its leader is frozen, and a read need not wait for an election. They report no vote that exists,
// because a follower can apply an entry before its leader shows it. models/transactions/straggler.pml checks this.

// answerQueryAsFollower answers a query if neither the applied state nor the log of the local replica can have the vote.
func (p *participant) answerQueryAsFollower(from base.NodeID, reply *message) {
	replica := p.GetReplica(reply.group)
	if replica == nil {
		return
	}
	tail, isValid := p.ReadLogTail(reply.group, replica.GetAppliedIndex())
	// A state transfer replaces the replica.
	if isValid && !replica.MayHaveVoted(reply.key, tail.Commands) && p.GetReplica(reply.group) == replica {
		reply.flags, reply.result = flagUnchanged|flagFollowers, kv.Result{Number: uint64(tail.QuorumSize), Payload: tail.Membership}
		p.send(from, reply)
	}
}

// followerAnswers has the followers that have reported no vote. It may be cleared at any time.
type followerAnswers map[followerQuery][]base.NodeID

// followerQuery names the answers that add up: those to one probe, from one membership of one shard.
type followerQuery struct {
	inquiry    inquiry
	key        kv.AttemptKey
	group      base.GroupID
	membership string
}

// addAnswer records the result of answerQueryAsFollower.
func (a followerAnswers) addAnswer(from base.NodeID, received *message) (hasQuorum bool) {
	query := followerQuery{received.inquiry, received.key, received.group, string(received.result.Payload)}
	if !slices.Contains(a[query], from) {
		a[query] = append(a[query], from)
	}
	return uint64(len(a[query])) >= received.result.Number
}
