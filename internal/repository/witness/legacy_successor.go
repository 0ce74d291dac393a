package witness

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
)

// Release 0.3 starts no timeline. It lists each repository and scope of a cluster after the first in the register "successors".

// GetLegacyRegister returns the Timeline.Register of a cluster that has entered the scope number under release 0.3. It may be
// a clone, and so must not share the register of its original.
func GetLegacyRegister(scopeNumber int64) string {
	if scopeNumber == 0 {
		return ""
	}
	return fmt.Sprint("scope-", scopeNumber)
}

type legacySuccessor struct {
	Repository string `json:"repository"`
	Scope      struct {
		Scope
		// FormerIDs are those of the earlier scopes of the cluster, without the empty ID of its first.
		FormerIDs []string `json:"former_ids"`
	} `json:"scope"`
	TopologyVersion uint64 `json:"topology_version"`
}

func (s Store) readLegacySuccessors(ctx context.Context) (successors []legacySuccessor, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[[]legacySuccessor](s, "successors")
		successors = last.contents
		return cmp.Or(err, last.damage)
	})
	return successors, err
}

// ListLegacySuccessors returns the other stores in which the cluster of s may have continued under release 0.3, across all
// repositories that they name. They have no topology. With an error it returns those that it has found.
func (s Store) ListLegacySuccessors(ctx context.Context) (stores []Store, firstErr error) {
	locations, isListed := []string{s.location}, map[string]bool{path.Join(s.location, s.GetFenceName()): true}
	for index := 0; index < len(locations); index++ {
		successors, err := s.WithLocation(locations[index]).readLegacySuccessors(ctx)
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("read the repository %s: %w", locations[index], err)
		}
		for _, successor := range successors {
			scope, store := successor.Scope, s.WithLocation(successor.Repository)
			store.scope, store.topology, store.chainRegister = scope.Scope, nil, GetLegacyRegister(scope.GetNumber())
			isLater := s.scope.ID == "" || scope.ID == s.scope.ID || slices.Contains(scope.FormerIDs, s.scope.ID)
			if key := path.Join(store.location, store.GetFenceName()); isLater && !isListed[key] {
				isListed[key], stores = true, append(stores, store)
				if !slices.Contains(locations, store.location) {
					locations = append(locations, store.location)
				}
			}
		}
	}
	return stores, firstErr
}
