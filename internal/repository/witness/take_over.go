package witness

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// ErrSourceRunning means that a coordinator of the timeline that a take-over would supersede claims incarnations.
var ErrSourceRunning = errors.New("its coordinator still renews its incarnation")

// Source is the timeline that a take-over supersedes.
type Source struct {
	Head
	// legacyScopes is set if the source is the first timeline of its cluster, whose nodes may run release 0.3.1 and read no
	// register. Nothing then tells its scope from those of its copies, so it has all that such a release has recorded.
	legacyScopes []Scope
}

// FindSource returns the head of the register that start selects. It fails unless it can read that of each repository on the way.
func (c *Client) FindSource(ctx context.Context, start Timeline) (source Source, err error) {
	store := c.GetReaderStore(start.Repository, start.ClusterID).WithTimeline(start)
	chain, err := store.ReadChain(ctx)
	if err != nil {
		return source, fmt.Errorf("read the timelines in the repository %s: %w", start.Repository, err)
	}
	if len(chain) > 0 {
		store = store.WithTimeline(chain.GetHead()) // The nodes read that repository, of which this one may be a copy.
	}
	if source.Head, err = store.FindHead(ctx); err != nil {
		return source, err
	}
	if len(source.Chain) < len(chain) && !source.Chain.Supersedes(chain) {
		source.Head = Head{chain, store} // The register that chain leads to is outdated.
	}
	head := source.Chain.GetHead()
	if head.ID != head.ClusterID || head.Register != "" && head.Register != GetLegacyRegister(head.Scope) || slices.ContainsFunc(source.Chain, func(entry Timeline) bool { return entry.ID == head.ID && entry.Cause == CauseTakeOver }) {
		return source, nil
	}
	var location string
	if source.legacyScopes, location, err = source.Store.listLegacyScopes(ctx); err == nil && len(chain) == 0 && !driver.IsSameLocation(location, start.Repository) {
		err = fmt.Errorf("it last used the repository %.200q", location)
	}
	return source, err
}

// listLegacyScopes reads the register in which release 0.3 records each scope and repository of a cluster after its first.
func (s Store) listLegacyScopes(ctx context.Context) (scopes []Scope, lastLocation string, err error) {
	successors, err := s.readLegacySuccessors(ctx)
	scopes, newest := []Scope{{}}, legacySuccessor{Repository: s.location}
	for _, stored := range successors {
		scopes = append(scopes, stored.Scope.Scope)
		if stored.TopologyVersion > newest.TopologyVersion {
			newest = stored
		}
	}
	return scopes, newest.Repository, err
}

// ObserveIncarnations returns the last claim of the source once that has stopped, and otherwise ErrSourceRunning.
func (s Source) ObserveIncarnations(ctx context.Context) (Claim, error) {
	last, err := s.Store.ReadIncarnation(ctx)
	if err != nil {
		return Claim{}, err
	}
	if last.Number == 0 && s.legacyScopes != nil {
		return Claim{}, errors.New("it has claimed no incarnation, as before release 0.3, so nothing shows that it has stopped")
	}
	numbers := []int64{s.Chain.GetHead().Scope}
	for _, scope := range s.legacyScopes {
		numbers = append(numbers, scope.GetNumber())
	}
	observations, ctx := errgroup.WithContext(ctx)
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		observations.Go(func() error {
			isQuiet, err := s.Store.WithScopeNumber(number).ObserveIncarnation(ctx)
			if err == nil && !isQuiet {
				return ErrSourceRunning
			}
			return err
		})
	}
	return last.Claim, observations.Wait()
}

// AppendTakeOver supersedes the source with the head of own, and returns the chain of both. entry has the other fields of the new head.
// It returns ErrHeadChanged if another timeline has become the head since FindSource.
func (s Source) AppendTakeOver(ctx context.Context, own Chain, entry Timeline) (Chain, error) {
	for _, scope := range s.legacyScopes {
		if err := s.Store.WriteAbandonment(ctx, path.Join(scope.ID, "fence")); err != nil {
			return nil, err
		}
	}
	head := own.GetHead()
	entry.ID, entry.Cause, entry.ClusterID, entry.Repository, entry.Register, entry.Scope = head.ID, CauseTakeOver, head.ClusterID, head.Repository, head.Register, head.Scope
	// The cluster's earlier timelines stay in its chain, so that a register which ends with one of them is only outdated.
	return Head{slices.Concat(own, s.Chain), s.Store}.AppendTimeline(ctx, entry)
}
