package driver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestResendBudgetCountsWaitsButNotTheTimeOfASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &resendBudget{remainingDuration: 15 * time.Second}
		for tryIndex, expected := range []bool{true, true, true, true, false} {
			if isProgress := budget.beginTry(); isProgress != expected {
				t.Errorf("beginTry of try %d = %t, expected %t", tryIndex, isProgress, expected)
			}
			for range 20 {
				time.Sleep(time.Second)
				budget.recordSend()
			}
			time.Sleep(4 * time.Second)
		}
	})
}
