package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// Without a source cluster, a selector refers to the history that a take-over has passed from one cluster to another.

// getRegisters returns the registers of the cluster of series.
func (r *Repository) getRegisters(series string) witness.Store {
	client := &witness.Client{OpenDriver: func(context.Context, string, *memory.Account) (driver.Driver, error) { return r.driver, nil }}
	return client.GetReaderStore(cmp.Or(r.location, series), GetClusterID(series)).WithTimeout(registerTimeout)
}

// FindRegister returns an entry whose ClusterID, Repository, Register and Scope are those of the writer of series.
func (r *Repository) FindRegister(ctx context.Context, series string) (witness.Timeline, error) {
	start, err := r.withoutSignatureChecks().readSeriesStart(ctx, series)
	if start.Register == "" && start.Timeline == "" && start.Scope != nil {
		start.Register = witness.GetLegacyRegister(*start.Scope) // Only release 0.3 leaves a scope without a branch or a register.
	}
	return witness.Timeline{ClusterID: GetClusterID(series), Repository: r.location, Register: start.Register, Scope: *cmp.Or(start.Scope, new(int64))}, ignoreError(err, ErrNotFound)
}

// readChain returns the timelines that this repository records for the writer of cut, or nil if they are lastingly unreadable.
func (r *Repository) readChain(ctx context.Context, cut Manifest) (witness.Chain, error) {
	start, err := r.FindRegister(ctx, cut.GetSeries())
	if err != nil {
		return nil, ignoreUnusable(err)
	}
	chain, err := r.getRegisters(cut.GetSeries()).ReadLocalChain(ctx, start)
	return chain, ignoreAbsentRegister(err)
}

// findLastOfHistory returns the only candidate of the cluster that has taken over from the clusters of all other candidates, or nil.
// A register is not signed, so it can only confirm the order of the cut times.
func (s cutSearch) findLastOfHistory(ctx context.Context) (*Manifest, error) {
	seriesIDs, err := s.repository.listClusters(ctx, s.series, "")
	var candidates []Manifest
	for _, series := range seriesIDs {
		candidate, err := s.findNewest(ctx, series)
		if err != nil {
			return nil, ignoreUnusable(err)
		}
		if candidate != nil {
			candidates = append(candidates, *candidate)
		}
	}
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	last := slices.MaxFunc(candidates, func(a, b Manifest) int { return a.CutTime.Compare(b.CutTime) })
	lastRegister, err := s.repository.FindRegister(ctx, last.GetSeries())
	if err != nil {
		return nil, ignoreUnusable(err)
	}
	for _, other := range candidates {
		if other.ID == last.ID {
			continue
		}
		chain, err := s.repository.readChain(ctx, other)
		branches := chain.ListBranches(other.GetTimeline())
		branch, isLater := branches.FindTimeline(last.GetTimeline())
		hasChangedCluster := slices.ContainsFunc(branches[:slices.Index(branches, branch)+1], func(entry witness.Timeline) bool { return entry.ClusterID != other.GetClusterID() })
		if err != nil || !isLater || !hasChangedCluster || last.Generation < branch.Generation || lastRegister.Register != branch.Register {
			return nil, err
		}
	}
	return &last, nil
}

// checkNotTakenOver returns ErrTimeInGap if selector is a time at which another cluster had the history of selected.
func (s Selector) checkNotTakenOver(ctx context.Context, selector string, selected Manifest) error {
	text, isTime := strings.CutPrefix(selector, "@")
	limit, _ := ParseTime(text) // ResolveInSeries has checked it.
	// A take-over first observes that its source has stopped.
	if !isTime || limit.Sub(selected.CutTime) < witness.ObservationDuration {
		return nil
	}
	chain, err := s.repository.readChain(ctx, selected)
	if err != nil {
		return fmt.Errorf("resolve %s: %w", selector, err)
	}
	for _, branch := range chain.ListBranches(selected.GetTimeline()) {
		branchTime := time.UnixMilli(branch.TimeMillis).UTC()
		if branch.ClusterID == selected.GetClusterID() || branchTime.After(limit) {
			continue
		}
		// That cluster has no later cut in the repository that it shares with the source, so selected is its data.
		if branch.BranchCut == selected.ID && slices.Equal(chain.ListRepositories(branch), []string{chain.FindLastEntry(selected.GetTimeline()).Repository}) {
			continue
		}
		return fmt.Errorf("resolve %s: %w: the last cut before it is %s, but cluster %s has continued the history since %s, in the repository %.200q; give that repository, an id, or --source-cluster %s",
			selector, ErrTimeInGap, selected.ID, branch.ClusterID, branchTime.Format(time.RFC3339), chain.FindLastEntry(branch.ID).Repository, selected.GetClusterID())
	}
	return nil
}
