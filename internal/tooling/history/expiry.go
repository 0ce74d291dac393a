package history

import "time"

// clockTolerance is how far the servers' clocks, which decide expiry, may differ from each other.
const clockTolerance = 500 * time.Millisecond

// Expiry classifies the expiring writes whose keys are absent from a snapshot.
type Expiry struct {
	// Expired writes were applied before the snapshot's instant.
	Expired []Sequence
	// Undecided writes were either applied and have expired, or were not applied.
	Undecided []Sequence
}

// CheckExpiry checks the writes that snapshot.IsExpiring selects, each of which creates a key that
// expires after timeToLive. interval is the result of CheckSnapshot.
func CheckExpiry(log *Log, snapshot Snapshot, interval Interval, timeToLive time.Duration) (expiry Expiry, checkResult CheckResult) {
	isPresent := make([]bool, log.Len())
	for _, sequence := range snapshot.Writes {
		if int(sequence) < len(isPresent) {
			isPresent[sequence] = true
		}
	}
	for sequence, write := range log.All() {
		if !write.IsWrite || write.isRefused() || write.SendTime > interval.End || !snapshot.IsExpiring(sequence) {
			continue
		}
		isApplied := write.Outcome == OutcomeSucceeded && write.EndTime < interval.Start
		mayHaveExpired := write.SendTime+timeToLive-clockTolerance <= interval.End
		switch {
		case isPresent[sequence]:
			if isApplied && write.EndTime+timeToLive+clockTolerance < interval.Start {
				checkResult.Addf("P5: the %s is present at %v, after its time to live of %v", describeWrite(write), interval.Start, timeToLive)
			}
		case mayHaveExpired && isApplied:
			expiry.Expired = append(expiry.Expired, sequence)
		case mayHaveExpired:
			expiry.Undecided = append(expiry.Undecided, sequence)
		case isApplied:
			checkResult.Addf("P2: the %s is missing at %v, within its time to live of %v", describeWrite(write), interval.End, timeToLive)
		}
	}
	return expiry, checkResult
}
