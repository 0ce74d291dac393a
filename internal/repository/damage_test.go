package repository

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// badSectorDriver fails the reads of the objects whose names start with prefix.
type badSectorDriver struct {
	driver.Driver
	prefix string
	err    error
}

func (d badSectorDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if strings.HasPrefix(name, d.prefix) {
		return 0, d.err
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

type statusError int

func (e statusError) Error() string       { return fmt.Sprint("status ", int(e)) }
func (e statusError) HTTPStatusCode() int { return int(e) }

func TestOneUnreadableObjectIsDamageAndAnUnreadableRepositoryIsNot(t *testing.T) {
	store := newMapDriver()
	manifest := newModelCluster(t, New(store, Options{}), "c", 1).publishCut(KindManual)
	tablePath := manifest.Tables[0].getPiece().Pack.GetPath()
	for failing, isExpected := range map[badSectorDriver]bool{
		{store, tablePath, syscall.EIO}: true, {store, tablePath, ErrAccessDenied}: true, {store, tablePath, statusError(500)}: true,
		{store, "", syscall.EIO}: false, {store, "", ErrAccessDenied}: false, {store, tablePath, statusError(503)}: false,
		{store, tablePath, statusError(400)}: true, {store, tablePath, syscall.EBADMSG}: true, {store, tablePath, syscall.ESTALE}: true,
		{store, "", statusError(400)}: false, {store, tablePath, statusError(429)}: false, {store, tablePath, statusError(0)}: false,
		{store, tablePath, syscall.EMFILE}: false, {store, tablePath, &net.OpError{Err: syscall.ECONNRESET}}: false,
	} {
		var err error
		synctest.Test(t, func(t *testing.T) { _, err = New(failing, Options{}).ReadShards(t.Context(), manifest) })
		if err == nil || IsDamage(err) != isExpected {
			t.Fatalf("error with bad sectors under %q = %v, expected IsDamage = %v", failing.prefix, err, isExpected)
		}
		if paths := ListNamedObjects("/data/backups/"+tablePath+": "+err.Error(), "c"); !slices.Equal(paths, []string{tablePath}) {
			t.Errorf("objects named in %q = %q, expected %s", err, paths, tablePath)
		}
	}
}

// recoveringDriver is a badSectorDriver until recoveryTime.
type recoveringDriver struct {
	badSectorDriver
	recoveryTime time.Time
}

func (d *recoveringDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if time.Now().Before(d.recoveryTime) {
		return d.badSectorDriver.ReadAt(ctx, name, buffer, offset)
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestFailedReadsProveDamageOnlyIfTheyLast(t *testing.T) {
	for _, readErr := range []error{statusError(500), statusError(400), ErrAccessDenied, syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			store := newMapDriver()
			pack := Pack{SnapshotID: FormatID("c", 1), Name: "n1-0", Size: 1}
			store.objects[pack.GetPath()], store.objects[clusterPrefix+"c"] = []byte("1"), []byte("c")
			failing := &recoveringDriver{badSectorDriver: badSectorDriver{store, dataPrefix, readErr}}
			source := New(failing, Options{})
			for range 3 {
				failing.recoveryTime = time.Now().Add(25 * time.Second)
				mustSucceed(t, NewPackChecker(source).CheckPackSize(t.Context(), pack))
			}
			failing.recoveryTime = maxTime
			for _, isExpected := range []bool{false, true} {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				err := NewPackChecker(source).CheckPackSize(ctx, pack)
				cancel()
				if paths := source.ListFailingObjects(time.Time{}); err == nil || IsDamage(err) != isExpected || len(paths) != 1 {
					t.Errorf("error = %v with the failing objects %v, expected one, and IsDamage = %t", err, paths, isExpected)
				}
			}
		})
	}
}

func TestDamagedPointCoversNoTime(t *testing.T) {
	c, _ := newMapCluster(t)
	intact, damaged := c.publishCut(KindPoint), c.publishCut(KindPoint)
	c.publish(Change{Events: []Event{{Kind: EventPointDamage, Gaps: []Gap{{From: intact.CutTime}}}}})
	if coveredTime := c.head.LimitToIntactPoints(damaged.CutTime); !coveredTime.Equal(intact.CutTime) {
		t.Errorf("covered time = %v, expected %v", coveredTime, intact.CutTime)
	}
}

func TestDamagedExpiredStatementLeaksNoEarlierCut(t *testing.T) {
	c, store := newMapCluster(t)
	retained := c.publishCut(KindManual)
	var points []Manifest
	for range 4 {
		clear(c.decidedIndexes)
		points = append(points, c.publishCut(KindPoint))
	}
	store.objects[formatStatementName("c", points[2].SequenceNumber)][100] ^= 1
	c.publish(Change{OldestNumber: c.head.Number})
	_, err := NewCollector(c.target).Collect(t.Context(), Collection{Head: c.head, Retained: []Link{retained.GetLink()}})
	mustSucceed(t, err)
	for name := range store.objects {
		if strings.Contains(name, points[0].ID) || strings.Contains(name, points[1].ID) {
			t.Errorf("%s of an expired point still exists", name)
		}
	}
	c.expectResolved(Latest, retained)
	c.expectResolved("@now", points[3])
}
