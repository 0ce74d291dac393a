package rollback

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// quarantineMethod returns the highest log sequence of Node that the quarantined state with Token
// had seen. It lets a server answer for the witness that it was before its quarantine.
var quarantineMethod = transport.Method[quarantineRequest, uint64]{Name: "rollback.check_quarantine"}

type quarantineRequest struct {
	Token string
	Node  base.NodeID
	// ForkID is the caller's result of Cluster.GetForkID.
	ForkID uint64 `json:",omitzero"`
}

var errNotQuarantined = errors.New("the server has no quarantined state of that node")

// SaveEvidence records in a newly quarantined state what its log had seen. A state whose log was
// unreadable has no such record, so its node counts as a silent witness.
func SaveEvidence(state datadir.QuarantinedState, log Log) error {
	payload, err := json.Marshal(log.ListSeenSequences())
	if err != nil {
		return err
	}
	return state.SaveSeenSequences(payload)
}

func (c *Checker) handleQuarantineCheck(_ context.Context, _ base.NodeID, request quarantineRequest) (uint64, error) {
	states, err := c.Directory.ListQuarantine()
	if err != nil {
		return 0, err
	}
	for _, state := range states {
		if state.Identity.Token != request.Token {
			continue
		}
		if forkID, isKnown := c.Cluster.ReadForkID(state); isKnown && forkID > request.ForkID {
			continue // The state may have seen the sequences of a copy of the caller.
		}
		payload, err := state.ReadSeenSequences()
		if err != nil {
			return 0, err
		}
		var sequences map[base.NodeID]uint64
		err = json.Unmarshal(payload, &sequences)
		return sequences[request.Node], err
	}
	return 0, errNotQuarantined
}
