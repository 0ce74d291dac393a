package storage

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestStagedStatesStayOutOfTheDiskReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := DiskBudget{getMeasurement: func() DiskSpace {
			return DiskSpace{TotalBytes: 1000, FreeBytes: 400, ReserveBytes: 100}
		}}
		if err := budget.ReserveBytes(t.Context(), 301); err == nil {
			t.Fatal("a state that needs the reserve was admitted")
		}
		start := time.Now()
		time.AfterFunc(time.Hour, func() { budget.ReleaseBytes(200) })
		if err := errors.Join(budget.ReserveBytes(t.Context(), 200), budget.ReserveBytes(t.Context(), 200)); err != nil || time.Since(start) < time.Hour+spaceReportDelay {
			t.Fatalf("the second state was admitted after %v with error %v, expected it to wait for the first", time.Since(start), err)
		}
		if space := budget.getSpace(); space.GetUsableBytes(UseHistory) != 0 || space.GetUsableBytes(UseLiveData) != 300 {
			t.Errorf("space = %+v, expected the reservation to take all of UseHistory and nothing of UseLiveData", space)
		}
	})
}
