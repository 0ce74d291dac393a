package history

import (
	"strings"
	"testing"
	"time"
)

func TestCheckExpiryClassifiesEachWrite(t *testing.T) {
	const timeToLive = 10 * time.Second
	succeeded := Operation{IsWrite: true, SendTime: time.Second, EndTime: 2 * time.Second, Outcome: OutcomeSucceeded}
	ambiguous, rejected := succeeded, succeeded
	ambiguous.Outcome, ambiguous.IsAmbiguous, rejected.Outcome = OutcomeFailed, true, OutcomeRejected
	for name, test := range map[string]struct {
		write                        Operation
		isPresent                    bool
		instant                      time.Duration
		expiredCount, undecidedCount int
		violation                    string
	}{
		"live":          {write: succeeded, isPresent: true, instant: 5 * time.Second},
		"lost":          {write: succeeded, instant: 5 * time.Second, violation: "P2"},
		"in flight":     {write: succeeded, instant: 1500 * time.Millisecond},
		"expired":       {write: succeeded, instant: 20 * time.Second, expiredCount: 1},
		"overdue":       {write: succeeded, isPresent: true, instant: 20 * time.Second, violation: "P5"},
		"ambiguous":     {write: ambiguous, instant: 5 * time.Second},
		"old ambiguous": {write: ambiguous, instant: 20 * time.Second, undecidedCount: 1},
		"rejected":      {write: rejected, instant: 20 * time.Second},
	} {
		log := new(Log)
		sequence, operation := log.Append()
		*operation = test.write
		snapshot := Snapshot{RequestTime: test.instant, ResponseTime: test.instant, IsExpiring: func(Sequence) bool { return true }}
		if test.isPresent {
			snapshot.Writes = []Sequence{sequence}
		}
		interval, checkResult := CheckSnapshot(log, snapshot)
		expiry, expiryResult := CheckExpiry(log, snapshot, interval, timeToLive)
		checkResult.Merge(expiryResult)
		violation, _, _ := strings.Cut(strings.Join(checkResult.Examples, ""), ":")
		if violation != test.violation || len(expiry.Expired) != test.expiredCount || len(expiry.Undecided) != test.undecidedCount {
			t.Errorf("%s: result = %+v with violations %q, expected %+v", name, expiry, checkResult.Examples, test)
		}
	}
}

func TestUndecidedTransferWidensOnlyItsOwnAccounts(t *testing.T) {
	ledger, undecided := Ledger{AccountCount: 3, OpeningBalance: 10}, []Transfer{{From: 0, To: 1, Amount: 4}}
	for balances, expectedCount := range map[[3]int64]int{{10, 10, 10}: 0, {6, 14, 10}: 0, {5, 15, 10}: 2, {6, 10, 14}: 1} {
		checkResult := ledger.CheckAccounts(map[uint32]int64{0: balances[0], 1: balances[1], 2: balances[2]}, nil, undecided)
		if checkResult.ViolationCount != expectedCount {
			t.Errorf("balances %v: violations = %q, expected %d", balances, checkResult.Examples, expectedCount)
		}
	}
}
