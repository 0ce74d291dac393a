package witness

import (
	"encoding/json"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Cause says why an entry was added to a Chain.
type Cause string

// These causes start a timeline.
const (
	CauseInit       Cause = "init"
	CauseAcceptance Cause = "acceptance"
	CauseRecovery   Cause = "recovery"
	CauseTakeOver   Cause = "take_over"
)

// These causes keep the id of the previous entry.
const (
	// CauseMove is a change of the repository or of the scope.
	CauseMove Cause = "move"
	// CauseClone starts the register of a cluster whose original still uses the previous one.
	CauseClone Cause = "clone"
)

// Timeline is one entry of a Chain. A timeline is one unbroken log of a system group.
type Timeline struct {
	ID string `json:"timeline"`
	// Parent is the timeline from which the data stems. The one that this entry supersedes is that of the previous entry.
	Parent string `json:"parent,omitempty"`
	// BranchCut is the id of the cut of Parent that was restored. It is empty if the timeline continues from disks.
	BranchCut string `json:"branch_cut,omitempty"`
	// Generation is the first one of the cluster ClusterID that has the data of BranchCut. Its earlier cuts are not part of the history.
	Generation base.Generation `json:"generation,omitempty"`
	Cause      Cause           `json:"cause"`
	// TimeMillis is the wall time of a branch, and 0 in other entries.
	TimeMillis int64 `json:"time_millis,omitempty"`
	// ClusterID, Repository and Register select the register that has the later entries. Register is empty, except after
	// CauseClone, and as GetLegacyRegister says.
	ClusterID  string `json:"cluster_id"`
	Repository string `json:"repository"`
	Register   string `json:"register,omitempty"`
	// Scope is the Scope.GetNumber of the incarnation that the timeline's coordinator claims.
	Scope int64 `json:"scope,omitempty"`
	// LegacyFence is set by a branch before base.FeatureTimelines. It names the fence that absent nodes of release 0.3.1 read.
	LegacyFence string `json:"legacy_fence,omitempty"`
}

// Chain is the value of the register of timelines, oldest entry first. Only the timeline of its last entry, the head, may serve.
type Chain []Timeline

// GetHead returns the last entry, or the zero value.
func (c Chain) GetHead() (head Timeline) {
	if len(c) > 0 {
		head = c[len(c)-1]
	}
	return head
}

// HasTimeline reports whether an entry has id.
func (c Chain) HasTimeline(id string) bool {
	return slices.ContainsFunc(c, func(entry Timeline) bool { return entry.ID == id })
}

// Supersedes reports whether the register c forbids the head of stored to serve. A register whose head is an earlier
// timeline of stored is only outdated.
func (c Chain) Supersedes(stored Chain) bool {
	return len(c) > 0 && !stored.HasTimeline(c.GetHead().ID)
}

// WithEntry returns c followed by entry. It does not modify c.
func (c Chain) WithEntry(entry Timeline) Chain { return append(slices.Clip(c), entry) }

// Encode returns the document topology.TimelineChainKey.
func (c Chain) Encode() []byte {
	document, _ := json.Marshal(c) // It holds only strings and numbers.
	return document
}

// GetChain returns the chain of current, which is never empty. Its head has the timeline, the repository and the scope of
// current, even if the coordinator has not stored that entry yet.
func GetChain(current *topology.Topology) (chain Chain) {
	_ = json.Unmarshal(current.Documents[topology.TimelineChainKey], &chain) // It fails only for an absent document.
	head := chain.GetHead()
	entry := Timeline{
		ID: current.GetTimeline(), Cause: CauseMove,
		ClusterID: current.ClusterID, Repository: current.RepositoryURL, Register: head.Register, Scope: GetScope(current).GetNumber(),
	}
	switch {
	case len(chain) == 0:
		entry.Cause, entry.Register = CauseInit, GetLegacyRegister(entry.Scope)
	case head.Repository == entry.Repository && head.Scope == entry.Scope:
		return chain
	}
	return chain.WithEntry(entry)
}
