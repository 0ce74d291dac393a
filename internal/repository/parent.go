package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// StagedIndex is the Raft index of the state with which a restored shard starts.
	StagedIndex = 1
	// ParentShard is the ID with which VisitNeededChains passes the chains of a cut's ancestors. Damage in one of them
	// affects every shard that inherits its base, because a transaction of any shard can decide the parent's contents.
	ParentShard base.ShardID = 0
	// maxAncestorCount bounds the size of a manifest, and the chains that a reader has open for one shard.
	maxAncestorCount = 16
)

// InheritsBase reports whether the whole chain s has no base, and continues the resolved contents of Manifest.Parent.
func (s Shard) InheritsBase() bool { return s.AfterIndex == StagedIndex }

// ListAncestors returns the parent of m, the parent of that, and so on.
func (m Manifest) ListAncestors() (ancestors []Manifest) {
	for parent := m.Parent; parent != nil; parent = parent.Parent {
		ancestors = append(ancestors, *parent)
	}
	return ancestors
}

// CanBeParent reports whether the format lets a later cut of the same series name m as its Parent.
func (m Manifest) CanBeParent() bool {
	return !m.isFormat1() && len(m.ListAncestors()) < maxAncestorCount
}

func (m Manifest) checkParent() error {
	parent := m.Parent
	switch {
	case parent == nil:
		return nil
	case !parent.CanBeParent():
		return fmt.Errorf("parent %.100q has no table, or more than %d ancestors", parent.ID, maxAncestorCount-1)
	case getClusterID(parent.ID) != getClusterID(m.ID) || compareIDs(parent.ID, m.ID) >= 0 || parent.Generation >= m.Generation:
		return fmt.Errorf("parent %.100q is not a cut of an earlier generation of the same cluster", parent.ID)
	case !m.HasSameLayout(*parent):
		return fmt.Errorf("parent %.100q has another shard count or other recipients", parent.ID)
	}
	return parent.checkFields()
}

// HasSameLayout reports whether m and other have the same shard count and recipients, so that one can build on the other.
func (m Manifest) HasSameLayout(other Manifest) bool {
	return m.ShardCount == other.ShardCount && ComputeKeyID(m.Recipients) == ComputeKeyID(other.Recipients)
}

// isFirstChild reports whether m has a parent, and starts a generation after previous, which may be nil.
func (m Manifest) isFirstChild(previous *Manifest) bool {
	return m.Parent != nil && (previous == nil || previous.Generation != m.Generation)
}

// checkInheritance returns an error unless the cuts that name a parent are the first ones of their generation, and all
// name the same.
func (c Cut) checkInheritance(previous *Manifest) error {
	switch {
	case c.Manifest.Parent == nil:
	case c.Manifest.isFirstChild(previous):
		if slices.ContainsFunc(c.Shards, func(shard Shard) bool { return shard.AfterIndex > StagedIndex }) {
			return errors.New("it is the first cut of its generation, but a chain starts after the restored state")
		}
	case previous.Parent == nil || previous.Parent.ID != c.Manifest.Parent.ID:
		return fmt.Errorf("its parent %s is not that of the previous cut", c.Manifest.Parent.ID)
	}
	return c.Manifest.checkParent()
}

// addChildCut extends s.ChildCuts to manifest, which has a parent. s.Manifest is still the previous cut.
func (s *Statement) addChildCut(manifest Manifest) {
	number := getAttemptNumber(manifest.ID)
	s.ChildCuts = slices.Clone(s.ChildCuts)
	if manifest.isFirstChild(s.Manifest) {
		s.ChildCuts = append(s.ChildCuts, NumberRange{First: number})
		s.Events = append(s.Events, Event{Kind: eventParent, Generation: manifest.Generation})
	}
	s.ChildCuts[len(s.ChildCuts)-1].Last = number
}

// VisitNeededChains is VisitShards followed by VisitAncestorChains, so it passes every piece that manifest needs.
func (r *Repository) VisitNeededChains(ctx context.Context, manifest Manifest, visit func(Shard) error) error {
	if err := r.VisitShards(ctx, manifest, visit); err != nil {
		return err
	}
	return r.VisitAncestorChains(ctx, manifest, visit)
}

// VisitAncestorChains calls visit for each chain of each ancestor of manifest, with the ID ParentShard.
func (r *Repository) VisitAncestorChains(ctx context.Context, manifest Manifest, visit func(Shard) error) error {
	if manifest.Parent == nil {
		return nil
	}
	return r.VisitNeededChains(ctx, *manifest.Parent, func(shard Shard) error {
		shard.ID = ParentShard
		return visit(shard)
	})
}

// ReadShardWithAncestors is ReadShard, and prepends the pieces from which the shard inherits its base. They are for
// checks only, and form no chain.
func (r *Repository) ReadShardWithAncestors(ctx context.Context, manifest Manifest, id base.ShardID) (Shard, error) {
	shard, err := r.ReadShard(ctx, manifest, id)
	if err != nil || !shard.InheritsBase() {
		return shard, err
	}
	inherited, err := r.ReadShardWithAncestors(ctx, *manifest.Parent, id)
	shard.Pieces = append(inherited.Pieces, shard.Pieces...)
	return shard, err
}

// listNeededTables returns the tables of m and of its ancestors.
func (m Manifest) listNeededTables() []TableReference {
	if m.Parent == nil {
		return m.Tables
	}
	return slices.Concat(m.Parent.listNeededTables(), m.Tables)
}
