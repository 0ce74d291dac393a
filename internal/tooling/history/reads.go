package history

import (
	"fmt"
	"time"
)

// Read is what one answered read has returned for one key. A read of several keys is one Read for each.
type Read struct {
	SendTime, EndTime time.Duration
	Key               uint32
	// Write has stored the value, if IsFound is set. No write of the log may delete the key.
	Write   Sequence
	IsFound bool
	// Command names the read in a violation.
	Command string
}

// CheckReads checks that one instant within interval, the result of CheckSnapshot, also explains reads (P6).
// It must follow the send of each read that has returned an older value than snapshot has, and precede
// the reply of each that has returned a newer one. The returned interval is the range of such instants.
func CheckReads(log *Log, snapshot Snapshot, interval Interval, reads []Read) (Interval, CheckResult) {
	present, _ := indexWritesByKey(log, snapshot.Writes, new(CheckResult))
	var checkResult CheckResult
	var startRead, endRead *Read
	for index := range reads {
		read := &reads[index]
		var stored, returned *Operation
		if int(read.Key) < len(present) && present[read.Key] != 0 {
			stored = log.Get(present[read.Key] - 1)
		}
		if read.IsFound {
			if int(read.Write) >= log.Len() || !log.Get(read.Write).IsWrite || log.Get(read.Write).Key != read.Key {
				checkResult.Addf("P5: the %s names operation %d, which is no write of that key", read, read.Write)
				continue
			}
			returned = log.Get(read.Write)
		}
		if read.SendTime > interval.Start && isOlder(returned, stored) {
			interval.Start, startRead = read.SendTime, read
		}
		if read.EndTime < interval.End && isOlder(stored, returned) {
			interval.End, endRead = read.EndTime, read
		}
	}
	switch {
	case interval.Start <= interval.End:
	case startRead != nil && endRead != nil:
		checkResult.Addf("P6: the %s is older than the snapshot, but the earlier %s is newer", startRead, endRead)
	case startRead != nil:
		checkResult.Addf("P6: the %s is older than the snapshot, whose instant is no later than %v", startRead, interval.End)
	case endRead != nil:
		checkResult.Addf("P6: the %s is newer than the snapshot, whose instant is no earlier than %v", endRead, interval.Start)
	}
	return interval, checkResult
}

// isOlder reports whether first certainly took effect before second. Nil stands for the absence of their key.
func isOlder(first, second *Operation) bool {
	return second != nil && (first == nil || first.hasEndedBefore(second.SendTime))
}

func (r *Read) String() string {
	return fmt.Sprintf("%s of key %d (sent at %v, answered at %v)", r.Command, r.Key, r.SendTime, r.EndTime)
}
