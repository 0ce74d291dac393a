package repository

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func newMapCluster(t *testing.T) (*modelCluster, *mapDriver) {
	store := newMapDriver()
	return newModelCluster(t, New(store, generateSigningOptions(t)), "c", 1), store
}

func (c *modelCluster) publishChangedCut(kind Kind, change func(*Cut)) Manifest {
	cut := c.prepareCut(kind)
	change(cut)
	c.publish(Change{Cut: cut})
	return *c.head.Manifest
}

func (c *modelCluster) expectRefused(selector string) {
	c.t.Helper()
	if manifest, err := NewSelector(c.target).Resolve(c.t.Context(), selector, ""); err == nil {
		c.t.Errorf("%s = %s, expected an error", selector, manifest.ID)
	}
}

func (c *modelCluster) expectSeriesProblem(id string) {
	c.t.Helper()
	_, verifyErr := NewAuditor(c.target).VerifySeries(c.t.Context(), id)
	if history, err := NewAuditor(c.target).ReadFullHistory(c.t.Context(), c.id); verifyErr == nil || err != nil || len(history.Problems) == 0 {
		c.t.Errorf("VerifySeries returns %v, and the history has the problems %v and the error %v; expected both to report a problem", verifyErr, history.Problems, err)
	}
}

func TestLostOrCorruptManifestFailsExactlyTheTimesThatSelectIt(t *testing.T) {
	for damagedIndex := range 4 {
		for _, isLost := range []bool{false, true} {
			c, store := newMapCluster(t)
			var manifests []Manifest
			for range 4 {
				manifests = append(manifests, c.publishChangedCut(KindManual, func(cut *Cut) { cut.IsRecoveryPoint = false }))
			}
			name := manifests[damagedIndex].getObjectName()
			if store.objects[name][40] ^= 1; isLost {
				deleteObject(t, store, name)
			}
			for index, manifest := range manifests {
				if selector := formatTimeSelector(manifest.CutTime.Add(time.Second)); index == damagedIndex {
					c.expectRefused(selector)
				} else {
					c.expectResolved(selector, manifest)
				}
			}
		}
	}
}

func TestLostManifestOfAHeldPointIsNotSkipped(t *testing.T) {
	c, store := newMapCluster(t)
	c.publishCut(KindManual)
	point := c.publishCut(KindPoint)
	c.publish(Change{Events: []Event{{Kind: EventSnapshot, Point: &point}}})
	c.publishCut(KindPoint)
	c.publish(Change{OldestNumber: c.head.Number})
	c.expectResolved(Latest, point)
	deleteObject(t, store, point.getObjectName())
	c.expectRefused(Latest)
	c.expectRefused(formatTimeSelector(point.CutTime))
}

func TestEverySeriesIsRefusedOnceALaterOneHasANewerCut(t *testing.T) {
	target, ids := New(newMapDriver(), Options{}), []string{"c", NewForkID("c", 9), NewForkID("c", 1)}
	for index, id := range ids {
		c := newModelCluster(t, target, id, 1)
		c.now = c.now.Add(time.Duration(index) * time.Hour)
		c.publishCut(KindManual)
	}
	for index, id := range ids {
		if _, err := NewSelector(target).Resolve(t.Context(), Latest, id); errors.Is(err, ErrAmbiguous) != (index < 2) {
			t.Errorf("error of latest in series %d = %v, expected a refusal except in the last", index, err)
		}
	}
}

func TestDamagedHeadIsNoForkAndHidesNoHistory(t *testing.T) {
	c, store := newMapCluster(t)
	id := c.publishCut(KindManual).ID
	c.publishCut(KindPoint)
	store.objects[c.head.getObjectName()][100] ^= 1
	if history, err := c.target.ReadHistory(t.Context(), "c"); err != nil || len(history.Events) != 1 || len(history.Problems) != 1 {
		t.Errorf("history = %+v with error %v, expected one event and one problem", history, err)
	}
	c.publishCut(KindPoint)
	_, err := NewAuditor(c.target).VerifySeries(t.Context(), id)
	mustSucceed(t, err)
}

func TestRemovedEndOfTheHistoryIsReported(t *testing.T) {
	for _, keepsRecords := range []bool{false, true} {
		c, store := newMapCluster(t)
		id := c.publishCut(KindManual).ID
		c.publish(Change{Events: []Event{{Kind: EventRestore}}})
		if !keepsRecords {
			c.publishCut(KindManual)
		}
		for number := uint64(2); number <= c.head.Number; number++ {
			deleteObject(t, store, formatStatementName("c", number))
			if !keepsRecords {
				deleteObject(t, store, formatHistoryName("c", number))
			}
		}
		c.expectSeriesProblem(id)
	}
}

func TestRemovedRepairRecordIsReported(t *testing.T) {
	c, store := newMapCluster(t)
	c.publishCut(KindManual)
	link := c.publishCut(KindManual).GetLink()
	c.publish(Change{Events: []Event{{Kind: EventDamage, Snapshot: link}}})
	c.publish(Change{Events: []Event{{Kind: EventRepair, Snapshot: link}}})
	deleteObject(t, store, failureRecord{ID: link.ID, SequenceNumber: c.head.Number}.getObjectName())
	c.expectSeriesProblem(link.ID)
	c.expectRefused(Latest)
}

// unmountingDriver calls unmount before it creates a history record.
type unmountingDriver struct {
	driver.Driver
	unmount func()
}

func (d unmountingDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	if strings.HasPrefix(name, historyPrefix) {
		d.unmount()
	}
	return d.Driver.Create(ctx, name)
}

func TestUnmountDuringAPublicationStoresNothingInTheMountPoint(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "repository")
	c := newModelCluster(t, mustOpen(t, directory, Options{}), "c", 1)
	c.publishCut(KindManual)
	c.target.driver = unmountingDriver{c.target.driver, func() {
		mustSucceed(t, errors.Join(os.Rename(directory, directory+".unmounted"), os.Mkdir(directory, 0o700)))
	}}
	err := c.tryPublish(Change{Cut: c.prepareCut(KindManual)})
	if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
		t.Errorf("the publication returns %v and stores %v in the mount point, expected an error and nothing", err, entries)
	}
}

func TestGapOfAPeriodNamesTheSeriesThatHasItsSnapshots(t *testing.T) {
	target, laterID := New(newMapDriver(), Options{}), NewForkID("c", 1)
	publishSeries(t, target, "c", 0)
	publishSeries(t, target, laterID, 1, 2)
	from := firstCutTime.Truncate(time.Hour)
	report, err := NewAuditor(target).VerifyPeriod(t.Context(), Period{ClusterID: "c", From: from, To: maxTime, Now: from.Add(3 * time.Hour), Interval: time.Hour})
	if err != nil || len(report.Gaps) != 1 || !strings.Contains(report.Gaps[0].Reason, laterID) {
		t.Errorf("gaps = %v with error %v, expected one that names %s", report.Gaps, err, laterID)
	}
}
