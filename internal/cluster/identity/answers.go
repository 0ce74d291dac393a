package identity

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// A witness answers from its own disk, even while it is starting too, so a start needs no leader.
var (
	checkMethod = transport.Method[checkRequest, checkResponse]{Name: "rollback.check"}
	// claimMethod returns the result of acceptPeerClaim.
	claimMethod = transport.Method[witness.Claim, witness.Claim]{Name: "identity.claim_start"}
	// permissionMethod returns the callee's result of mayWriteRecords.
	permissionMethod = transport.Method[struct{}, bool]{Name: "identity.may_write_records", IsProbe: true}
	// quarantineMethod returns the highest log sequence of Node that the quarantined state with Token
	// had seen. It lets a server answer for the witness that it was before its quarantine.
	quarantineMethod = transport.Method[quarantineRequest, uint64]{Name: "rollback.check_quarantine"}

	errLogNotOpen     = errors.New("the node has not opened its log yet")
	errNotQuarantined = errors.New("the server has no quarantined state of that node")
)

type checkRequest struct {
	KnownVersion uint64
	// SeenSequence is the callee's highest log sequence that the caller has seen.
	SeenSequence  uint64
	LastCommitted []rollback.EntryID
}

type checkResponse struct {
	Delta []byte
	// IsOpen is set once the callee has replayed its log. The fields below are zero until then.
	IsOpen bool
	// SeenSequence and RecordedSequence are the caller's highest log sequence in the callee's Raft
	// log, and in its replica of the system group.
	SeenSequence, RecordedSequence uint64
	// IsRolledBack is set if the callee's disk lacks the request's SeenSequence.
	IsRolledBack       bool
	FirstTermAfterLoss uint64
	NearestCommitted   []rollback.EntryID
	// IsBehind stands for answerBehind, and IsReadingRecord for answerUnchecked.
	IsBehind        bool `json:"IsRestored,omitempty"`
	IsReadingRecord bool `json:",omitempty"`
	// Start is the caller's last claim that the callee has accepted. It needs base.FeatureStartClaims.
	Start witness.Claim `json:",omitzero"`
	// IsDeclaredCopy is set if the callee has started as a fork or was accepted while behind, and has not heard from
	// the caller since. It needs that feature or a fork.
	IsDeclaredCopy bool `json:",omitzero"`

	// isQuarantined is set by the caller for a result of quarantineMethod.
	isQuarantined bool
}

func (r checkResponse) getAnswer() answer {
	switch {
	case r.isQuarantined:
		return answerQuarantined
	case !r.IsOpen:
		return answerNone
	case r.IsBehind:
		return answerBehind
	case r.IsRolledBack:
		return answerRolledBack
	case r.IsReadingRecord:
		return answerUnchecked
	}
	return answerIntact
}

type quarantineRequest struct {
	Token string
	Node  base.NodeID
	// ClusterID is empty in a cluster that may have nodes of release 0.2.1, and so is no fork.
	ClusterID string `json:",omitempty"`
	// ForkID is sent by release 0.2.1, and ignored.
	ForkID uint64 `json:",omitzero"`
}

func (c *checker) handleCheck(_ context.Context, from base.NodeID, request checkRequest) (response checkResponse, err error) {
	current := c.GetTopology()
	if current == nil {
		return response, nil
	}
	ownAnswer := answer(c.ownAnswer.Load())
	response.Delta, response.IsOpen = current.EncodeDelta(request.KnownVersion), ownAnswer != answerNone
	if !response.IsOpen {
		return response, nil
	}
	history := c.Host.GetHistory()
	response.IsRolledBack, response.FirstTermAfterLoss = history.Check(request.SeenSequence) != nil, history.FindFirstTermAfterLoss(request.SeenSequence)
	response.SeenSequence, response.NearestCommitted = c.Host.GetSeenSequence(from), c.Host.FindNearestCommitted(request.LastCommitted)
	response.IsBehind, response.IsReadingRecord = ownAnswer == answerBehind, ownAnswer == answerUnchecked
	if current.ClusterVersion.Supports(base.FeatureStartClaims) {
		response.Start = c.claims.getClaims().Peers[from]
	}
	if copied := c.copiedSequences.Load(); copied != nil {
		response.IsDeclaredCopy = (*copied)[from] == response.SeenSequence
	} else if seen := c.claims.getClaims().SeenWhenCopied[from]; seen != 0 {
		response.IsDeclaredCopy = seen == response.SeenSequence
	}
	if current.GetShard(topology.SystemShard).FindReplica(c.GetID()) != 0 {
		// The record only adds to what the log has, so a damaged replica does not silence the witness.
		response.RecordedSequence, _ = health.ReadRecordedSequence(c.Node, from)
	}
	return response, nil
}

func (c *checker) handleClaim(_ context.Context, from base.NodeID, claim witness.Claim) (witness.Claim, error) {
	switch {
	case from == 0:
		return witness.Claim{}, system.ErrCallerNotMember
	case answer(c.ownAnswer.Load()) == answerNone:
		return witness.Claim{}, errLogNotOpen
	}
	return c.claims.acceptPeerClaim(from, claim)
}

func (c *checker) handlePermissionRequest(context.Context, struct{}) (bool, error) {
	return answer(c.ownAnswer.Load()) != answerNone && c.recorder.mayWriteRecords(), nil
}

// SaveSeenSequences records in a newly quarantined state what its log had seen. A state whose log was
// unreadable has no such record, so its node counts as a silent witness.
func SaveSeenSequences(state datadir.QuarantinedState, sequences map[base.NodeID]uint64) error {
	payload, _ := json.Marshal(sequences) // It holds only numbers.
	return state.SaveSeenSequences(payload)
}

func answerForQuarantine(states []datadir.QuarantinedState, request quarantineRequest) (uint64, error) {
	for _, state := range states {
		isSameCluster := request.ClusterID == state.Identity.GetClusterID() || request.ClusterID == state.Identity.ForkClusterID
		if state.Identity.Token != request.Token || !isSameCluster {
			continue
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
