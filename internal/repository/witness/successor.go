package witness

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	successorsName = "successors"
	// maxSuccessorCount bounds the register, which keeps the successors that were written last.
	maxSuccessorCount = 64
)

// Successor names a store in which a cluster has continued after a change of its scope or its repository. An earlier disk
// of the cluster finds the later nodes and their fence through it.
type Successor struct {
	Repository string `json:"repository"`
	Scope      Scope  `json:"scope"`
	// TopologyVersion is one that the cluster had in that store.
	TopologyVersion uint64 `json:"topology_version"`
}

// NewSuccessor describes the store that current selects.
func NewSuccessor(current *topology.Topology) Successor {
	return Successor{current.RepositoryURL, GetScope(current), current.Version}
}

// HasSameFence reports whether s and other select the same fence.
func (s Successor) HasSameFence(other Successor) bool {
	return s.Repository == other.Repository && s.Scope.ID == other.Scope.ID
}

// WithSuccessor returns the store of the same cluster that successor names. It has no topology.
func (s Store) WithSuccessor(successor Successor) Store {
	s.location, s.scope, s.topology = successor.Repository, successor.Scope, nil
	return s
}

// WriteSuccessor adds successor to the register in the repository of s. It replaces one with the same fence and a lower version.
func (s Store) WriteSuccessor(ctx context.Context, successor Successor) error {
	return s.runSession(ctx, func(s session) error {
		return updateRegister(s, successorsName, func(last entry[[]Successor]) error {
			successors, isChanged := mergeSuccessor(last.contents, successor)
			if !isChanged {
				return nil
			}
			return last.appendNext(s, successors[max(0, len(successors)-maxSuccessorCount):])
		})
	})
}

func mergeSuccessor(successors []Successor, added Successor) (merged []Successor, isChanged bool) {
	if index := slices.IndexFunc(successors, added.HasSameFence); index >= 0 && successors[index].TopologyVersion >= added.TopologyVersion {
		return successors, false
	}
	return append(slices.DeleteFunc(successors, added.HasSameFence), added), true
}

// ListSuccessors returns the stores in which the cluster may have continued after the topology of s, across all repositories
// that they name. With an error it returns those that it has found, and names the first repository that it cannot read.
func (s Store) ListSuccessors(ctx context.Context) (successors []Successor, firstErr error) {
	locations := []string{s.location}
	for index := 0; index < len(locations); index++ {
		var stored []Successor
		err := s.WithLocation(locations[index]).runSession(ctx, func(s session) error {
			last, err := readLastEntry[[]Successor](s, successorsName)
			stored = last.contents
			return cmp.Or(err, last.damage)
		})
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("read the repository %s: %w", locations[index], err)
		}
		for _, successor := range stored {
			if successor.TopologyVersion <= s.topology.Version || !successor.Scope.continuesScope(s.scope) {
				continue
			}
			successors, _ = mergeSuccessor(successors, successor)
			if !slices.Contains(locations, successor.Repository) {
				locations = append(locations, successor.Repository)
			}
		}
	}
	return successors, firstErr
}
