package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// inactivity starts when a command may stop a site from serving, and ends when one may let it serve again. end is zero until then.
type inactivity struct{ start, end time.Time }

func (a *auditor) startInactivity() {
	a.update(func() { a.inactivities = append(a.inactivities, inactivity{start: time.Now()}) })
}

func (a *auditor) endInactivity() {
	a.update(func() {
		if last := len(a.inactivities) - 1; last >= 0 && a.inactivities[last].end.IsZero() {
			a.inactivities[last].end = time.Now()
		}
	})
}

// findContentsTime returns the earliest instant that c, which has no source cut, may show. A site that has never served is empty.
func (a *auditor) findContentsTime(c *cut) (earliest time.Time, isEmpty bool) {
	for index, period := range a.inactivities {
		if period.start.Before(c.CutStartTime) && (period.end.IsZero() || c.CutStartTime.Before(period.end)) {
			return period.start, a.isOfSecondSite && index == 0
		}
	}
	return c.CutStartTime, false
}

// readFollowedCuts reads every new cut that a standby may apply. That includes the points during a restore, which no listing has.
func (a *auditor) readFollowedCuts(ctx context.Context) error {
	_, readErr := a.readNewCuts(ctx)
	series, err := a.source.ListClusters(ctx, "")
	for _, clusterID := range series {
		head, headErr := a.source.ReadHead(ctx, clusterID)
		err = cmp.Or(err, headErr)
		for _, run := range head.Runs {
			for number := run.First.Number; err == nil && run.IsReplaced && number <= run.Last.Number; number++ {
				err = a.readPoint(ctx, clusterID, number)
			}
		}
	}
	return cmp.Or(readErr, err)
}

func (a *auditor) readPoint(ctx context.Context, clusterID string, statementNumber uint64) error {
	statement, err := a.source.ReadStatement(ctx, clusterID, statementNumber)
	if err == nil && a.getCut(statement.Manifest.ID) == nil {
		_, err = a.readCut(ctx, *statement.Manifest)
	}
	return err
}

func (a *auditor) getCut(id string) (found *cut) {
	a.update(func() { found = a.cuts[id] })
	return found
}

// findCut returns a cut that exists, or did so during an earlier call of readFollowedCuts.
func (a *auditor) findCut(ctx context.Context, id string) (found *cut, err error) {
	if a.getCut(id) == nil {
		err = a.readFollowedCuts(ctx)
	}
	if found = a.getCut(id); found == nil && err == nil {
		err = fmt.Errorf("cut %s was never listed", id)
	}
	return found, err
}

// compareWithSourceCut checks that the cut c of a standby has exactly the keys of the primary's cut that it names.
func (a *auditor) compareWithSourceCut(ctx context.Context, c *cut) error {
	source, err := a.other.findCut(ctx, c.SourceCut.ID)
	if err == nil && source.SourceCut.ID != "" {
		err = fmt.Errorf("the primary took it before its promotion, so it lacks the writes since cut %s, which precede its cut time", source.SourceCut.ID)
	} else if err == nil {
		err = convertToError(compareStates(c.state, source.state))
	} else if isDeleted, _ := a.other.source.IsDeleted(ctx, c.SourceCut.ID); isDeleted {
		return nil // A command has deleted the snapshot before it was read.
	}
	if err != nil {
		return fmt.Errorf("compare with the source cut %s: %w", c.SourceCut.ID, err)
	}
	return nil
}
