package repository

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestRestoreRefusesAFailedOrDamagedCutUnderEachName(t *testing.T) {
	c, _ := newMapCluster(t)
	intact, failed, damaged, later := c.publishCut(KindPoint), c.publishCut(KindManual), c.publishCut(KindPoint), c.publishCut(KindPoint)
	expectErrors := func(cut Manifest, expected error) {
		t.Helper()
		for _, selector := range []string{cut.ID, formatTimeSelector(cut.CutTime)} {
			if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), selector, ""); !errors.Is(err, expected) {
				t.Errorf("error of %s, which is %s = %v, expected %v", selector, cut.ID, err, expected)
			}
		}
	}
	c.publish(Change{Events: []Event{{Kind: EventDamage, Snapshot: failed.GetLink()}}})
	expectErrors(failed, ErrFailed)
	c.publish(Change{Events: []Event{{Kind: EventPointDamage, Gaps: []Gap{{From: intact.CutTime, To: later.CutTime}}}}})
	expectErrors(damaged, base.ErrCorrupt)
	expectErrors(intact, nil)
	expectErrors(later, nil)
	c.publish(Change{Events: []Event{{Kind: EventRepair, Snapshot: failed.GetLink()}}})
	expectErrors(failed, nil)
}

func TestPrecedingPointsEndAtAReplacedStatement(t *testing.T) {
	store := newMapDriver()
	var damages []error
	c := newModelCluster(t, New(store, Options{OnDamage: func(err error) { damages = append(damages, err) }}), "c", 1)
	var points []Manifest
	for range 3 * requestParallelism {
		points = append(points, c.publishCut(KindPoint))
	}
	cut := c.publishCut(KindManual)
	hash, err := c.target.ReadStatementHash(t.Context(), cut)
	mustSucceed(t, err)
	expectPoints := func(startTime time.Time, expected []Manifest, expectedDamageCount int) {
		t.Helper()
		actual, err := c.target.ListPrecedingPoints(t.Context(), cut, hash, startTime)
		if err != nil || len(damages) != expectedDamageCount || !slices.EqualFunc(actual, expected, func(a, b Manifest) bool { return a.GetLink() == b.GetLink() }) {
			t.Errorf("%d points with error %v and damages %v, expected %d points and %d damages", len(actual), err, damages, len(expected), expectedDamageCount)
		}
	}
	expectPoints(time.Time{}, points, 0)
	expectPoints(points[50].CutTime, points[50:], 0)
	delete(store.objects, formatStatementName(c.id, points[5].SequenceNumber))
	expectPoints(time.Time{}, points[6:], 0)

	forged, err := c.target.readStatement(t.Context(), c.id, points[10].SequenceNumber)
	mustSucceed(t, err)
	forged.Manifest.Tables, forged.Manifest.stored = points[9].Tables, envelope{}
	forged, err = forged.encode()
	mustSucceed(t, err)
	store.objects[forged.getObjectName()] = forged.getEnvelope().encode(nil)
	expectPoints(time.Time{}, points[11:], 1)

	publicKey, _, _ := ed25519.GenerateKey(nil)
	if _, err := New(store, Options{PublicKeys: []ed25519.PublicKey{publicKey}}).ReadStatementHash(t.Context(), cut); !errors.Is(err, ErrBadSignature) {
		t.Errorf("error for an unsigned statement = %v, expected %v", err, ErrBadSignature)
	}
}
