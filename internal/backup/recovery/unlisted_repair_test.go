package recovery

import (
	"testing"
	"time"
)

func TestLossOfAnUnlistedRepairGivesATimeRange(t *testing.T) {
	repairTime, suspects := time.Unix(1000, 0), []Suspect{{ID: []byte("id")}}
	for _, isLost := range []bool{true, false} {
		second, third, fourth := Report{Transactions: suspects}, Report{}, Report{}
		second.addUnrepaired(Report{Transactions: suspects, RepairTime: repairTime}, false, repairTime.Add(time.Second).Before)
		third.addUnrepaired(second, true, repairTime.Add(time.Second).Before)
		third.RepairTime = repairTime.Add(time.Minute)
		lossTime := repairTime.Add(time.Second)
		if isLost {
			lossTime = repairTime.Add(-time.Second)
		}
		if fourth.addUnrepaired(third, false, lossTime.Before); len(fourth.EarlierTransactions) != 1 || fourth.EarlierUnlistedUntil.IsZero() == isLost {
			t.Errorf("loss from %v: report = %+v, expected one earlier transaction, and a time: %t", lossTime, fourth, isLost)
		}
	}
}
