package topology

import (
	"github.com/lirawell/stillpoint/internal/base"
)

// LeaderReport states that Node led Group in Term. Reports only direct requests: a wrong one
// costs a redirect, never a wrong answer.
type LeaderReport struct {
	Group base.GroupID
	Term  uint64
	Node  base.NodeID
}

// leaderEntry is the report with the highest term for one group. The zero value means no report.
type leaderEntry struct {
	term uint64
	node base.NodeID
	// stamp is the leaderStamp at which this process learned the entry.
	stamp uint32
}

// leaderChunk holds the entries of adjacent shards. A merge copies only the chunks that it changes.
type leaderChunk struct {
	// stamp is the highest stamp of the entries.
	stamp   uint32
	entries [leaderChunkLength]leaderEntry
}

const leaderChunkLength = 128

// leaderTable is indexed by shard id divided by leaderChunkLength. A nil chunk has no reports.
type leaderTable [base.SlotCount/leaderChunkLength + 1]*leaderChunk

func (t *leaderTable) getEntry(shard base.ShardID) leaderEntry {
	if chunk := t[shard/leaderChunkLength]; chunk != nil {
		return chunk.entries[shard%leaderChunkLength]
	}
	return leaderEntry{}
}

// setEntry copies the shard's chunk, unless an earlier call with the same stamp has done so.
func (t *leaderTable) setEntry(shard base.ShardID, entry leaderEntry) {
	chunk := &t[shard/leaderChunkLength]
	if *chunk == nil {
		*chunk = new(leaderChunk)
	} else if (*chunk).stamp != entry.stamp {
		*chunk = new(**chunk)
	}
	(*chunk).stamp, (*chunk).entries[shard%leaderChunkLength] = entry.stamp, entry
}

// GetLeader returns the last known leader of shard. That node may be down or, briefly, removed.
func (t *Topology) GetLeader(shard base.ShardID) base.NodeID {
	if node := t.leaders.getEntry(shard).node; node != 0 {
		return node
	}
	return t.shards[shard].InitialLeader
}

// GetCoordinator returns the last known leader of the system group and the term of its report.
func (t *Topology) GetCoordinator() (node base.NodeID, term uint64) {
	return t.GetLeader(SystemShard), t.leaders.getEntry(SystemShard).term
}

// GetLeaderTerm returns the term of the last known report about shard, or 0.
func (t *Topology) GetLeaderTerm(shard base.ShardID) uint64 { return t.leaders.getEntry(shard).term }

// GetLeaderStamp returns a process-local counter that increases whenever a leader is learned.
func (t *Topology) GetLeaderStamp() uint32 { return t.leaderStamp }

// MergeLeaders returns t with the reports that have a higher term than its own, or t itself if
// there is none. Reports for another generation are ignored.
func (t *Topology) MergeLeaders(reports []LeaderReport) *Topology {
	merged := t
	for _, report := range reports {
		if !t.HasGroup(report.Group) || report.Node == 0 || report.Term <= merged.leaders.getEntry(report.Group.Shard()).term {
			continue
		}
		if merged == t {
			merged = new(*t)
			merged.leaderStamp++
		}
		merged.leaders.setEntry(report.Group.Shard(), leaderEntry{term: report.Term, node: report.Node, stamp: merged.leaderStamp})
	}
	return merged
}

// EncodeLeaders encodes the reports that were learned after GetLeaderStamp returned sinceStamp.
func (t *Topology) EncodeLeaders(sinceStamp uint32) []byte {
	var buffer []byte
	for chunkIndex, chunk := range t.leaders {
		if chunk == nil || chunk.stamp <= sinceStamp {
			continue
		}
		for index, entry := range chunk.entries {
			if entry.stamp > sinceStamp {
				group := t.GetGroupID(base.ShardID(chunkIndex*leaderChunkLength + index))
				buffer = base.AppendUvarints(buffer, uint64(group), entry.term, uint64(entry.node))
			}
		}
	}
	return buffer
}

// DecodeLeaders decodes the result of EncodeLeaders.
func DecodeLeaders(data []byte) ([]LeaderReport, error) {
	var reports []LeaderReport
	decoder := base.NewDecoder(data)
	for decoder.Len() > 0 {
		reports = append(reports, LeaderReport{
			Group: base.GroupID(decoder.ReadUvarint()),
			Term:  decoder.ReadUvarint(),
			Node:  base.NodeID(decoder.ReadUvarint()),
		})
	}
	return reports, decoder.Err()
}
