package repository

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// badSectorDriver fails the reads of the objects whose names start with prefix.
type badSectorDriver struct {
	driver.Driver
	prefix string
}

func (d badSectorDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if strings.HasPrefix(name, d.prefix) {
		return 0, syscall.EIO
	}
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestOneUnreadableObjectIsDamageAndAnUnreadableRepositoryIsNot(t *testing.T) {
	store := newMapDriver()
	manifest := newModelCluster(t, New(store, Options{}), "c", 1).publishCut(KindManual)
	tablePath := manifest.Tables[0].getPiece().Pack.GetPath()
	for prefix, isExpected := range map[string]bool{tablePath: true, "": false} {
		_, err := New(badSectorDriver{store, prefix}, Options{}).ReadShards(t.Context(), manifest)
		if err == nil || IsDamage(err) != isExpected {
			t.Fatalf("error with bad sectors under %q = %v, expected IsDamage = %v", prefix, err, isExpected)
		}
		if paths := ListNamedObjects("/data/backups/"+tablePath+": "+err.Error(), "c"); !slices.Equal(paths, []string{tablePath}) {
			t.Errorf("objects named in %q = %q, expected %s", err, paths, tablePath)
		}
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
