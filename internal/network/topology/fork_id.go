package topology

import "encoding/json"

// ForkHistoryKey names the document in which release 0.2.1 has listed the cluster's starts as a possible copy.
// Later releases never change it.
const ForkHistoryKey = "shared/fork-history"

// GetForkID returns the id of the last start in the document ForkHistoryKey, or 0. A copy that was made under
// release 0.2.1 has the cluster id, the node ids and the tokens of its original, but another fork id.
func (t *Topology) GetForkID() uint64 {
	var history []struct {
		ID uint64 `json:"id"`
	}
	if json.Unmarshal(t.Documents[ForkHistoryKey], &history) != nil || len(history) == 0 {
		return 0
	}
	return history[len(history)-1].ID
}
