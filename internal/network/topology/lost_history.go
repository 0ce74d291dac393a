package topology

import (
	"encoding/json"

	"github.com/lirawell/stillpoint/internal/base"
)

// LostHistoriesKey names the document of Topology.Documents that has the LostHistory of shards that await
// their redo.
const LostHistoriesKey = "shared/lost-histories"

// LostHistory is what the cluster knew about the log of a group when it was re-formed.
type LostHistory struct {
	// RecoveryTerm is that of the re-formed Shard.
	RecoveryTerm uint64
	// LeaderTerm is the highest term in which the group had a leader.
	LeaderTerm uint64
	// CommitIndex is an index up to which the survivor's entries are committed.
	CommitIndex uint64
}

// LostHistories is the content of that document, as JSON.
type LostHistories map[base.GroupID]LostHistory

// GetLostHistories returns a new map.
func (t *Topology) GetLostHistories() LostHistories {
	histories := LostHistories{}
	_ = json.Unmarshal(t.Documents[LostHistoriesKey], &histories) // The document is normally absent.
	return histories
}
