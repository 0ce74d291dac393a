package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository"
)

// selectSuccessor returns the step to the series that is known to continue the current timeline, or else to the next timeline.
// Without one, it fails if the repository has later cuts that can be those of the feed's cluster.
func (c *cutFinder) selectSuccessor(ctx context.Context) (*transition, error) {
	children := c.listSeries(func(s *series) bool { return s.hasCuts() && c.isChild(s) })
	own := slices.DeleteFunc(slices.Clone(children), func(s *series) bool { return !c.hasSameWriter(s) })
	if len(own) > 0 {
		return c.selectOnly(own)
	}
	later, err := c.listLaterSeries(ctx)
	if err != nil {
		return nil, err
	}
	branch, branchErr := c.findBranch(ctx)
	if branch != nil || branchErr != nil {
		// The register names the successor, so no fork or clone can have replaced the cluster.
		hasOtherRegister := func(s *series) bool {
			return s.getClusterID() != c.current.getClusterID() || s.Register != c.current.Register
		}
		children, later = slices.DeleteFunc(children, hasOtherRegister), slices.DeleteFunc(later, hasOtherRegister)
	}
	if err := c.checkOwnSeries(later); err != nil {
		return nil, err
	}
	if hasMoved, err := c.checkLocations(ctx); hasMoved || err != nil {
		return nil, err
	}
	var replacements []*series
	for _, child := range children {
		if hasReplaced, err := c.writers.hasReplaced(ctx, child, child.findPredecessor(c.current.Series)); err != nil {
			return nil, err
		} else if hasReplaced {
			replacements = append(replacements, child)
		}
	}
	if len(replacements) > 0 {
		return c.selectOnly(replacements)
	}
	if err := cmp.Or(c.checkOtherWriters(ctx, later), branchErr); err != nil {
		return nil, err
	}
	return branch, nil
}

func (c *cutFinder) isChild(s *series) bool {
	parent := c.graph.findParent(s, c.current.Series)
	return parent != nil && parent.Series == c.current.Series
}

// hasSameWriter reports whether the cluster that wrote the current series has itself started child.
func (c *cutFinder) hasSameWriter(child *series) bool {
	return repository.IsSameScope(child.Scope, child.findPredecessor(c.current.Series).Scope)
}

func (c *cutFinder) selectOnly(successors []*series) (*transition, error) {
	if len(successors) > 1 {
		return nil, fmt.Errorf("%w: series %s each follow series %s; choose one with --source-cluster", repository.ErrAmbiguous, joinIDs(successors), c.current.Series)
	}
	return &transition{next: successors[0], origin: *successors[0].findPredecessor(c.current.Series)}, nil
}

// listLaterSeries returns the series that may have the cluster's data of a time after the position: its own, those of
// its copies, and those of the clusters that have restored its data.
func (c *cutFinder) listLaterSeries(ctx context.Context) (later []*series, err error) {
	isAncestor, scope := c.graph.listAncestors(c.current), c.graph.findScope(c.current)
	for _, s := range c.listSeries(func(*series) bool { return true }) {
		isLater := s.getLastTime().After(c.position.CutTime)
		switch hasSameScope := repository.IsSameScope(s.Scope, scope); {
		case s.getClusterID() != c.current.getClusterID():
			if isLater {
				isLater, err = c.hasRestoredOwnData(ctx, s)
			}
		case isAncestor[s.Series]:
			isLater = isLater && s.Head.Manifest != nil && !repository.IsSameScope(c.graph.findScope(s), scope)
		case c.isChild(s):
			// The record proves the order, whatever the clocks say, unless the current series has continued since.
			isLater = s.hasCuts() && (isLater || s.findPredecessor(c.current.Series).HeadNumber >= c.current.Head.Number)
		default:
			isLater = isLater && (s.hasCuts() || hasSameScope)
		}
		if err != nil {
			return nil, err
		}
		if isLater {
			later = append(later, s)
		}
	}
	return later, nil
}

// hasRestoredOwnData reports whether the cluster of s can have replaced the feed's cluster: it has restored one of its cuts,
// or has repeated its recovery from another cluster. It updates restoreTimes.
func (c *cutFinder) hasRestoredOwnData(ctx context.Context, s *series) (bool, error) {
	restores, err := c.graph.listClusterRestores(ctx, s.getClusterID())
	if err != nil {
		return false, err
	}
	for _, restore := range slices.Backward(restores) {
		if !getRestoredCut(restore).IsOfCluster(c.current.Series) {
			sources, err := c.graph.listSources(ctx, c.current.getClusterID())
			if err != nil {
				return false, err
			}
			if own, isSource := sources[getRestoredClusterID(restore)]; !isSource || !restore.Time.After(own.Time) {
				continue
			}
		}
		c.restoreTimes[s.Series] = restore.Time
		return true, nil
	}
	return false, nil
}

// isDeclined reports whether the user has chosen the current series over s, after whose start and last restore it has continued.
func (c *cutFinder) isDeclined(s *series) bool {
	return c.Series == c.current.Series && s.Time.Before(c.position.CutTime) && c.restoreTimes[s.Series].Before(c.position.CutTime)
}

// checkOwnSeries fails if the writer of the current series may have written one of later, so that its claims prove nothing.
func (c *cutFinder) checkOwnSeries(later []*series) error {
	var unknown []*series
	for _, s := range later {
		parent := c.graph.findParent(s, c.current.Series)
		switch {
		case s.getClusterID() != c.current.getClusterID() || c.isDeclined(s):
		case s.hasUnknownOrigin() || parent != nil && parent.Scope == nil:
			unknown = append(unknown, s)
		case parent == nil || !repository.IsSameScope(s.Scope, c.graph.findScope(c.current)):
		case c.graph.findSeries(parent.Series) == nil:
			return newMissingSeriesError(s, parent)
		default:
			return fmt.Errorf("%w: the cluster has continued series %s, and not %s, in series %s; enter that with --source-cluster %[4]s",
				repository.ErrAmbiguous, parent.Series, c.current.Series, s.Series)
		}
	}
	if len(unknown) > 0 {
		return newUnknownOriginError(c.current, unknown)
	}
	return nil
}

func newUnknownOriginError(current *series, candidates []*series) error {
	return fmt.Errorf("%w: no record says whether the cluster of series %s or a copy of it has written series %s; choose the next one, or %[2]s to stay, with --source-cluster",
		repository.ErrAmbiguous, current.Series, joinIDs(candidates))
}

// checkOtherWriters fails if other clusters have written later, unless the writer of the current series still runs.
func (c *cutFinder) checkOtherWriters(ctx context.Context, later []*series) error {
	scope := c.graph.findScope(c.current)
	if len(later) == 0 {
		if c.Follows && len(c.listBranches()) == 0 && c.writers.isLongStopped(ctx, c.current, scope) {
			c.warnOnce("the cluster of series %s has stopped or cannot write to the repository; if a new cluster replaces it in another repository without --take-over, "+
				"give that as --repository, this one as --from-repository, and its id as --source-cluster", c.current.Series)
		}
		return nil
	}
	if index := slices.IndexFunc(later, func(s *series) bool { return c.isLeft[s.Series] }); index >= 0 {
		return fmt.Errorf("%w: series %s has continued since the feed left it; stay in series %s with --source-cluster, or %s",
			repository.ErrAmbiguous, later[index].Series, c.current.Series, SkipAdvice)
	}
	if undecided := slices.DeleteFunc(slices.Clone(later), c.isDeclined); len(undecided) > 0 {
		if isRunning, err := c.writers.isRunning(ctx, c.current, scope); err != nil {
			return err
		} else if !isRunning {
			return fmt.Errorf("%w: the cluster of series %s has stopped, and a copy of it or a cluster that has restored it has written later, in series %s; "+
				"if that replaces it, choose it with --source-cluster, and otherwise resume once the cluster runs", repository.ErrAmbiguous, c.current.Series, joinIDs(undecided))
		}
	}
	for _, s := range later {
		c.warnOnce("a copy of the cluster writes series %s; the feed stays in series %s", s.Series, c.current.Series)
	}
	return nil
}

// checkLocations is checkLocation for the last series that the writer of the current one has started in the feed's repositories.
func (c *cutFinder) checkLocations(ctx context.Context) (hasMoved bool, err error) {
	last := c.current
	for _, child := range c.listSeries(func(s *series) bool { return c.isChild(s) && c.hasSameWriter(s) }) {
		if last == c.current || child.findPredecessor(last.Series) != nil {
			last = child
		}
	}
	return c.checkLocation(ctx, last)
}

// checkLocation fails if the writer of s has moved to a repository that the feed does not read. A feed without Follows that
// has listed cuts only warns, since reading the former repository to its end is a step of the move.
func (c *cutFinder) checkLocation(ctx context.Context, s *series) (hasMoved bool, err error) {
	notice, err := s.getRegisters(&c.writers.client).ReadNotice(ctx, s.Series)
	if errors.Is(err, context.DeadlineExceeded) { // Other errors pass, because a reader of cuts needs no access to the registers.
		return false, wrapObservationError(ctx, err)
	}
	// The notice of a write pause also names the repository, and only StoredIn tells it from that of a move.
	isPause := notice.StoredIn == notice.Repository || notice.StoredIn == "" && c.Series == s.Series
	if notice.Repository == "" || c.hasStore(notice.Repository) || isPause || notice.TopologyVersion == c.aliasVersion {
		return false, nil
	}
	message := fmt.Sprintf("the cluster now writes to the repository %.200q; give that as --repository, and this one as --from-repository", notice.Repository)
	if notice.StoredIn == "" {
		message += fmt.Sprintf(", or --source-cluster %s if both are the same", s.Series)
	}
	if !c.Follows && c.position.ID != c.From.ID {
		c.warnOnce("%s", message)
		return true, nil
	}
	// The new location can be another name of this one. A claim may have been on its way when the cluster moved.
	for range 2 {
		if isQuiet, err := c.writers.observeScope(ctx, s, c.graph.findScope(s)); err != nil {
			return false, err
		} else if isQuiet {
			return true, errors.New(message)
		}
	}
	c.aliasVersion = notice.TopologyVersion
	return false, nil
}

func joinIDs(list []*series) string {
	var ids []string
	for _, s := range list {
		ids = append(ids, s.Series)
	}
	return strings.Join(ids, ", ")
}
