package repository

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// scrubPoints checks the recovery points as a cluster does, and publishes the result.
func (c *modelCluster) scrubPoints() {
	isDamaged := map[Piece]bool{}
	_, err := NewCutChecker(c.target).VisitPointPieces(c.t.Context(), c.head, func(_ *Manifest, pieces []Piece) error {
		for _, piece := range pieces {
			isDamaged[piece] = IsDamage(NewPackChecker(c.target).CheckPiece(c.t.Context(), piece, nil))
		}
		return nil
	})
	mustSucceed(c.t, err)
	gaps, err := NewCutChecker(c.target).FindDamagedPoints(c.t.Context(), c.head, func(piece Piece) bool { return isDamaged[piece] })
	mustSucceed(c.t, err)
	c.publish(Change{Events: []Event{{Kind: EventPointDamage, Gaps: gaps}}})
}

func isInWindow(window RecoveryWindow, cutTime time.Time) bool {
	return !cutTime.Before(window.EarliestTime) && !cutTime.After(window.LatestTime) &&
		!slices.ContainsFunc(window.Gaps, func(gap Gap) bool { return cutTime.After(gap.From) && cutTime.Before(gap.To) })
}

func TestWindowHasExactlyTheRecoveryPointsThatCanBeRead(t *testing.T) {
	store := newMapDriver()
	c := newModelCluster(t, New(store, Options{}), "c", 1)
	var points []Manifest
	for index := range 40 {
		if index%15 == 14 {
			c.publishCut(KindSafety)
		}
		points = append(points, c.publishCut(KindPoint))
	}
	points = points[5:]
	c.publish(Change{OldestNumber: points[0].SequenceNumber})
	checkWindow := func(state string) (damagedCount int) {
		window := c.head.GetRecoveryWindow()
		for _, point := range points {
			statement, err := c.target.readPointStatement(t.Context(), c.id, point.SequenceNumber)
			if err == nil {
				err = c.checkContents(*statement.Manifest)
			}
			if err != nil {
				damagedCount++
			}
			if isInWindow(window, point.CutTime) != (err == nil) {
				t.Fatalf("%s: window = %+v, and reading the point at %v gives the error %v", state, window, point.CutTime, err)
			}
		}
		return damagedCount
	}
	damagedCount := 0
	for _, name := range slices.Sorted(maps.Keys(store.cloneObjects())) {
		if !strings.HasPrefix(name, dataPrefix) && name != formatStatementName(c.id, points[7].SequenceNumber) {
			continue
		}
		data := store.objects[name]
		delete(store.objects, name)
		c.scrubPoints()
		damagedCount += checkWindow(fmt.Sprint("without ", name))
		store.objects[name] = data
	}
	if damagedCount == 0 {
		t.Fatal("no lost object damaged a point")
	}
	c.scrubPoints()
	checkWindow("after all objects have returned")

	delete(store.objects, dataPrefix+points[len(points)-1].ID+"/"+ShardTableName)
	c.scrubPoints()
	clear(c.decidedIndexes)
	points = append(points, c.publishCut(KindPoint))
	checkWindow("after new bases")
	c.publish(Change{OldestNumber: c.head.Number})
	if len(c.head.DamagedPoints) > 0 {
		t.Errorf("damaged points = %v after their expiry, expected none", c.head.DamagedPoints)
	}
}
