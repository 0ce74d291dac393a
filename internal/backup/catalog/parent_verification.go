package catalog

import (
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A restore from checkpoints reads only the last increments of its source. So no cut names that source as its parent
// until all of it has been read. A safety snapshot may, because the data that it copies is kept until it has been read too.

// unverifiedParentReason is the result of GetPointFailure while attempts wait for RecordParentVerification.
const unverifiedParentReason = "the restored cut is being read in full before later cuts build on it"

// HasUnverifiedParent reports whether the chains inherit from a cut that has not been read in full.
func (h *Header) HasUnverifiedParent() bool { return h.Parent != nil && !h.IsParentVerified }

// GetUnverifiedParent returns the parent to read next and the generation that inherits from it, or nil.
func (h *Header) GetUnverifiedParent() (*repository.Manifest, base.Generation) {
	switch {
	case h.HasUnverifiedParent():
		return h.Parent, h.Generation
	case h.Staged.Parent != nil && !h.Staged.IsParentVerified:
		return h.Staged.Parent, h.Staged.Generation
	default:
		return nil, 0
	}
}

// RecordParentVerification lets the cuts of generation build on their parent if isIntact. Otherwise its shards upload bases.
func (m *Manager) RecordParentVerification(now Clock, generation base.Generation, isIntact bool) []Action {
	c := &m.catalog
	m.now = now
	isStaged, isCurrent := generation == c.Staged.Generation && c.Staged.Parent != nil, generation == c.Generation && c.Parent != nil
	switch {
	case isStaged && isIntact:
		c.Staged.IsParentVerified = true
	case isStaged:
		m.chains.addUnusedParent(c.Staged.Parent)
		c.Staged.Parent = nil
	case isCurrent && isIntact:
		c.IsParentVerified = true
	case isCurrent:
		m.attempts.resetChains("the restored cut is damaged", func(index int) bool { return c.Chains[index].InheritsBase })
	}
	m.markChanged()
	return m.advance()
}

// isWaitingForParent reports whether no attempt may start before RecordParentVerification.
func (r *attemptRunner) isWaitingForParent() bool {
	return r.catalog.HasUnverifiedParent() && !slices.ContainsFunc(r.catalog.Requests, r.canServeRequest)
}

// canServeRequest reports whether an attempt that starts now may answer request.
func (r *attemptRunner) canServeRequest(request Request) bool {
	return request.State == StateRunning && (!r.catalog.HasUnverifiedParent() || strings.HasPrefix(request.ID, SafetyRequestPrefix))
}
