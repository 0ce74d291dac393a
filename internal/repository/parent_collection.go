package repository

import (
	"context"
	"slices"
)

// The cuts that need an object through a parent are not adjacent to those that list it. So a collection counts only a cut's own
// objects, and treats an ancestor as a cut at its own position in the sequence: it is retained while a descendant is, and
// discarded again with each descendant (models/backup/parent.pml).

// addAncestors returns cuts, followed by their distinct ancestors.
func addAncestors(cuts []discardedCut) []discardedCut {
	isAdded := map[string]bool{}
	cuts = slices.Clip(cuts)
	for index := 0; index < len(cuts); index++ {
		if child := cuts[index].manifest; child != nil && child.Parent != nil && !isAdded[child.Parent.ID] {
			isAdded[child.Parent.ID] = true
			cuts = append(cuts, discardedCut{id: child.Parent.ID, manifest: child.Parent, isUnverified: cuts[index].isUnverified})
		}
	}
	return cuts
}

// retainParents adds the parents of the retained cuts to c.Parents. If damage hides one, every earlier object stays.
func (c *collectionPass) retainParents(ctx context.Context) error {
	retained := c.listRetainedCuts()
	for _, children := range c.Head.ChildCuts {
		parent, err := findParent(ctx, c.selectRetainedCuts(retained, children))
		switch {
		case IsDamage(err):
			c.repository.reportDamage(err)
			c.alwaysKept.lastNumber = max(c.alwaysKept.lastNumber, children.First)
		case err != nil:
			return err
		case parent != nil:
			c.Parents = append(slices.Clip(c.Parents), *parent)
		}
	}
	return nil
}

// selectRetainedCuts returns those of retained that are in numbers, and a recovery point if a run extends beyond both of its ends.
func (c *collectionPass) selectRetainedCuts(retained []retainedCut, numbers NumberRange) []retainedCut {
	selected := slices.DeleteFunc(slices.Clone(retained), func(cut retainedCut) bool {
		return getAttemptNumber(cut.id) < numbers.First || getAttemptNumber(cut.id) > numbers.Last
	})
	isInsideRun := slices.ContainsFunc(c.Head.Runs, func(run Run) bool {
		return getAttemptNumber(run.First.ID) < numbers.First && numbers.Last < getAttemptNumber(run.Last.ID)
	})
	if !isInsideRun {
		return selected
	}
	return append(selected, retainedCut{load: func(ctx context.Context) (Manifest, error) {
		point, err := c.repository.withoutSignatureChecks().readPoint(ctx, c.Head, func(end RunEnd) bool { return getAttemptNumber(end.ID) <= numbers.Last })
		if err != nil {
			return Manifest{}, err
		}
		return *point, nil
	}})
}

// findParent returns the parent that children share, or nil if there is no child.
func findParent(ctx context.Context, children []retainedCut) (_ *Manifest, err error) {
	for _, child := range children {
		var manifest Manifest
		if manifest, err = child.load(ctx); !IsDamage(err) {
			return manifest.Parent, err
		}
	}
	return nil, err
}
