package history

import (
	"fmt"
	"time"
)

// Snapshot is what a snapshot holds of one Log's keys.
type Snapshot struct {
	RequestTime  time.Duration // at or before the request was sent
	ResponseTime time.Duration // at or after COMPLETE was received
	// Writes lists the write whose value each key holds. A key that is absent, or holds a value
	// from before the log began, has no element.
	Writes []Sequence
	// IsExpiring, if set, selects writes whose absence CheckSnapshot leaves to CheckExpiry.
	IsExpiring func(Sequence) bool
}

// Interval bounds the instant that a snapshot represents.
type Interval struct{ Start, End time.Duration }

// CheckSnapshot checks that one instant between the request and the response explains the value
// of every key (P2, P6), and that only writes that may have been applied are present (P5). Each
// write in log must store a distinct value. It takes one pass over log.
//
// The instant must follow the send of every write that is present, and precede the
// acknowledgement of every write that is missing. A write is missing if its key is absent, or
// holds the value of a write that ended before it was sent. The returned interval is the range of
// such instants.
func CheckSnapshot(log *Log, snapshot Snapshot) (Interval, CheckResult) {
	var checkResult CheckResult
	present, newest := indexWritesByKey(log, snapshot.Writes, &checkResult)
	var oldestMissing *Operation
	for sequence, write := range log.All() {
		if !write.IsWrite || write.Outcome != OutcomeSucceeded || oldestMissing != nil && write.EndTime >= oldestMissing.EndTime {
			continue
		}
		if int(write.Key) < len(present) && present[write.Key] != 0 && !log.Get(present[write.Key]-1).hasEndedBefore(write.SendTime) {
			continue
		}
		if snapshot.IsExpiring == nil || !snapshot.IsExpiring(sequence) {
			oldestMissing = write
		}
	}
	interval := Interval{snapshot.RequestTime, snapshot.ResponseTime}
	if newest != nil {
		interval.Start = max(interval.Start, newest.SendTime)
		if newest.SendTime > snapshot.ResponseTime {
			checkResult.Addf("P6: the %s is present, but the snapshot was COMPLETE at %v", describeWrite(newest), snapshot.ResponseTime)
		}
	}
	if oldestMissing != nil {
		interval.End = min(interval.End, oldestMissing.EndTime)
		if oldestMissing.EndTime < snapshot.RequestTime {
			checkResult.Addf("P2: the %s is missing, but the snapshot was requested at %v", describeWrite(oldestMissing), snapshot.RequestTime)
		} else if newest != nil && oldestMissing.EndTime < newest.SendTime {
			checkResult.Addf("P2, P6: the %s is missing, but the later %s is present", describeWrite(oldestMissing), describeWrite(newest))
		}
	}
	return interval, checkResult
}

// indexWritesByKey returns sequence+1 of the write for each key, and the write that was sent last.
func indexWritesByKey(log *Log, sequences []Sequence, checkResult *CheckResult) (present []Sequence, newest *Operation) {
	for _, sequence := range sequences {
		if int(sequence) >= log.Len() || !log.Get(sequence).IsWrite {
			checkResult.Addf("P5: a value names operation %d, which is not a recorded write", sequence)
			continue
		}
		write := log.Get(sequence)
		if write.isRefused() {
			checkResult.Addf("P5: the %s is present, but the reply said that it was not applied", describeWrite(write))
		}
		if missingLength := int(write.Key) + 1 - len(present); missingLength > 0 {
			present = append(present, make([]Sequence, missingLength)...)
		}
		if present[write.Key] != 0 {
			checkResult.Addf("P5: key %d is present twice", write.Key)
		}
		present[write.Key] = sequence + 1
		if newest == nil || write.SendTime > newest.SendTime {
			newest = write
		}
	}
	return present, newest
}

func describeWrite(write *Operation) string {
	return fmt.Sprintf("write of key %d (sent at %v, answered at %v)", write.Key, write.SendTime, write.EndTime)
}
