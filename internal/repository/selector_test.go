package repository

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestSourceClusterDoesNotSelectASeriesThatTheClusterHasLeft(t *testing.T) {
	target := New(newMapDriver(), Options{})
	old := newModelCluster(t, target, "c", 1).publishCut(KindScheduled)
	continued := newModelCluster(t, target, NewForkID("c", 1), 2)
	continued.now = continued.now.Add(90 * 24 * time.Hour)
	newer := continued.publishCut(KindScheduled)
	for _, selector := range []string{Latest, "@now"} {
		manifest, err := NewSelector(target).Resolve(t.Context(), selector, "c")
		if !errors.Is(err, ErrAmbiguous) || !strings.Contains(err.Error(), "--source-cluster "+continued.id) || !strings.Contains(err.Error(), old.ID) {
			t.Errorf("%s = %q with error %v, expected a refusal with both choices", selector, manifest.ID, err)
		}
	}
	for _, test := range []struct{ selector, sourceCluster, expectedID string }{
		{Latest, continued.id, newer.ID}, {old.ID, "c", old.ID}, {formatTimeSelector(old.CutTime.Add(time.Hour)), "c", old.ID},
	} {
		if manifest, err := NewSelector(target).Resolve(t.Context(), test.selector, test.sourceCluster); manifest.ID != test.expectedID {
			t.Errorf("%+v = %q with error %v", test, manifest.ID, err)
		}
	}
}

// writeFormat1Snapshot stores a snapshot whose only record is header.
func writeFormat1Snapshot(t *testing.T, target *Repository, id string, header record.Header) {
	writer, err := target.NewPackWriter(t.Context(), id, "n1-0", nil)
	mustSucceed(t, err)
	mustSucceed(t, errors.Join(writer.Add(record.AppendKey(nil, 0, record.KindHeader, nil), record.AppendHeader(nil, header)), writer.FinishPiece(1)))
	pieces, err := writer.Commit()
	table := encodeFormat1Table(format1Table{shards: []Shard{{ID: 1, AppliedIndex: 1, Pieces: pieces}}, inheritedCounts: []int{0}})
	mustSucceed(t, errors.Join(err, driver.WriteObject(t.Context(), target.driver, dataPrefix+id+"/"+ShardTableName, table),
		target.writeManifest(t.Context(), Manifest{ID: id, ShardCount: 1, CutTime: firstCutTime, ShardTableSize: int64(len(table)), ShardTableHash: sha256.Sum256(table)})))
}

func TestSafetySnapshotOfFormat1IsNotLatest(t *testing.T) {
	for clusterID, expectedNumber := range map[string]uint64{"c": 1, "c" + SalvageSuffix: 2} {
		target := New(newMapDriver(), Options{})
		writeFormat1Snapshot(t, target, FormatID(clusterID, 1), record.Header{FenceEpoch: 1})
		writeFormat1Snapshot(t, target, FormatID(clusterID, 2), record.Header{FenceEpoch: 2, IsFenced: true})
		for _, selector := range []string{Latest, "@now"} {
			if manifest, err := NewSelector(target).Resolve(t.Context(), selector, ""); manifest.ID != FormatID(clusterID, expectedNumber) {
				t.Errorf("%s = %q with error %v, expected snapshot %d", selector, manifest.ID, err, expectedNumber)
			}
		}
	}
}

func TestUnreadableLaterSnapshotHidesNoRecoveryPoint(t *testing.T) {
	store := newMapDriver()
	c := newModelCluster(t, New(store, Options{}), "c", 1)
	point := c.publishCut(KindPoint)
	c.publishCut(KindPoint)
	store.objects[c.publishCut(KindScheduled).getObjectName()][0] ^= 1
	c.expectResolved(formatTimeSelector(point.CutTime.Add(time.Second)), point)
}
