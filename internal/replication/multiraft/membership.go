package multiraft

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// membership is the replica set of a group at one log index. It is immutable, and is stored with
// the applied state.
type membership struct {
	confState raftpb.ConfState
	// targetVersion is the version of the last target that caused a change.
	targetVersion uint64
	// highestID is the highest replica id that was ever a member. Only higher ones are added, so a
	// removed replica, which has lost its votes and entries, never returns.
	highestID base.ReplicaID

	// voters is the sorted union of incoming and outgoing. outgoing is empty unless isJoint.
	voters, incoming, outgoing, learners []base.ReplicaID
	encoded                              []byte
}

func newMembership(voters []base.ReplicaID) membership {
	var confState raftpb.ConfState
	for _, id := range voters {
		confState.Voters = append(confState.Voters, uint64(id))
	}
	return buildMembership(confState, 0, 0)
}

func buildMembership(confState raftpb.ConfState, targetVersion uint64, highestID base.ReplicaID) membership {
	m := membership{confState: confState, targetVersion: targetVersion, highestID: highestID}
	convert := func(raftIDs []uint64) (ids []base.ReplicaID) {
		for _, id := range raftIDs {
			ids = append(ids, base.ReplicaID(id))
			m.highestID = max(m.highestID, base.ReplicaID(id))
		}
		slices.Sort(ids)
		return ids
	}
	m.incoming, m.outgoing, m.learners = convert(confState.Voters), convert(confState.VotersOutgoing), convert(confState.Learners)
	m.voters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.incoming, m.outgoing))))
	m.encoded = binary.AppendUvarint(binary.AppendUvarint(nil, targetVersion), uint64(m.highestID))
	for _, ids := range [][]base.ReplicaID{m.incoming, m.outgoing, m.learners} {
		m.encoded = appendReplicaIDs(m.encoded, ids)
	}
	return m
}

func decodeMembership(data []byte) (membership, error) {
	decoder := base.NewDecoder(data)
	targetVersion, highestID := decoder.ReadUvarint(), base.ReplicaID(decoder.ReadUvarint())
	var confState raftpb.ConfState
	for _, raftIDs := range []*[]uint64{&confState.Voters, &confState.VotersOutgoing, &confState.Learners} {
		for _, id := range readReplicaIDs(&decoder) {
			*raftIDs = append(*raftIDs, uint64(id))
		}
	}
	confState.AutoLeave = len(confState.VotersOutgoing) > 0
	return buildMembership(confState, targetVersion, highestID), decoder.Err()
}

func appendReplicaIDs(buffer []byte, ids []base.ReplicaID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = binary.AppendUvarint(buffer, uint64(id))
	}
	return buffer
}

func readReplicaIDs(decoder *base.Decoder) (ids []base.ReplicaID) {
	for range decoder.ReadCount() {
		ids = append(ids, base.ReplicaID(decoder.ReadUvarint()))
	}
	return ids
}

func (m *membership) isJoint() bool { return len(m.outgoing) > 0 }

// findReplica returns the voter or learner on node, or 0.
func (m *membership) findReplica(node base.NodeID) base.ReplicaID {
	for _, ids := range [2][]base.ReplicaID{m.voters, m.learners} {
		for _, id := range ids {
			if id.Node() == node {
				return id
			}
		}
	}
	return 0
}

// hasQuorum reports whether the voters that satisfy isCounted form a quorum.
func (m *membership) hasQuorum(isCounted func(base.ReplicaID) bool) bool {
	return hasMajority(m.incoming, isCounted) && (!m.isJoint() || hasMajority(m.outgoing, isCounted))
}

func hasMajority(voters []base.ReplicaID, isCounted func(base.ReplicaID) bool) bool {
	count := 0
	for _, id := range voters {
		if isCounted(id) {
			count++
		}
	}
	return count > len(voters)/2
}

// A change's context is the version of its target. That of a forced change continues with the only voter.
func decodeMembershipChange(entry *raftpb.Entry) (change raftpb.ConfChangeV2) {
	if err := change.Unmarshal(entry.Data); err != nil {
		panic(fmt.Sprintf("malformed membership change at index %d: %v", entry.Index, err))
	}
	return change
}

// applyMembershipChange makes a committed change take effect in Raft.
func (r *replica) applyMembershipChange(change raftpb.ConfChangeV2) {
	targetVersion, _ := binary.Uvarint(change.Context)
	confState, formerVoters := r.node.ApplyConfChange(change), r.membership.voters
	r.membership = buildMembership(*confState, max(targetVersion, r.membership.targetVersion), r.membership.highestID)
	r.leadership.isQuiescent, r.leadership.isSettled, r.leadership.settleIndex = false, false, 0
	if r.isLeader() {
		r.lag.recordRemovedVoters(formerVoters)
	}
	r.handleMembershipChange()
}

func (r *replica) handleMembershipChange() {
	r.core.arePeersStale = true
	r.updateClock()
	if r.isLeader() {
		r.lag.currentVoters = slices.DeleteFunc(r.lag.currentVoters, func(id base.ReplicaID) bool { return !slices.Contains(r.membership.voters, id) })
		r.lag.checkVoters()
	}
	r.publishStatus()
	r.core.scheduleWait(0)
}
