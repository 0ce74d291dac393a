package history

import (
	"testing"
	"time"
)

func TestCheckReads(t *testing.T) {
	// The snapshot has writes 1 and 4, and lacks 2 and 3. Writes 1 and 2 are in flight at every instant that this allows.
	writes := []Operation{newWrite(0, 10, 20), newWrite(0, 110, 190), newWrite(1, 120, 180), newWrite(1, 185, 195), newWrite(2, 130, 140)}
	older := func(sendTime time.Duration) Read { return Read{SendTime: sendTime, EndTime: 195, IsFound: true} }
	newer := func(endTime time.Duration) Read {
		return Read{SendTime: 100, EndTime: endTime, Key: 1, Write: 2, IsFound: true}
	}
	for name, test := range map[string]struct {
		reads    []Read
		interval Interval
		expected string
	}{
		"no read":                        {nil, Interval{130, 180}, ""},
		"value of the snapshot":          {[]Read{{SendTime: 190, EndTime: 195, Write: 1, IsFound: true}, {SendTime: 190, EndTime: 195, Key: 3}}, Interval{130, 180}, ""},
		"older and then newer":           {[]Read{older(150), newer(160)}, Interval{150, 160}, ""},
		"newer and then older":           {[]Read{older(160), newer(150)}, Interval{160, 150}, "but the earlier"},
		"older after a missing write":    {[]Read{older(181)}, Interval{181, 180}, "no later than"},
		"absent after a missing write":   {[]Read{{SendTime: 181, EndTime: 195}}, Interval{181, 180}, "no later than"},
		"newer before a present write":   {[]Read{newer(125)}, Interval{130, 125}, "no earlier than"},
		"value of a write of other keys": {[]Read{{Write: 2, IsFound: true}}, Interval{130, 180}, "P5: "},
	} {
		t.Run(name, func(t *testing.T) {
			log, snapshot := newLog(writes...), Snapshot{RequestTime: 100, ResponseTime: 200, Writes: []Sequence{1, 4}}
			interval, checkResult := CheckSnapshot(log, snapshot)
			requireCheckResult(t, checkResult, "")
			interval, checkResult = CheckReads(log, snapshot, interval, test.reads)
			requireCheckResult(t, checkResult, test.expected)
			if interval != test.interval {
				t.Errorf("interval = %v, expected %v", interval, test.interval)
			}
		})
	}
}

func TestReadOfAnAmbiguousWriteDoesNotBoundTheInstant(t *testing.T) {
	log := newLog(withOutcome(newWrite(0, 10, 20), OutcomeFailed, true), newWrite(0, 30, 40))
	_, checkResult := CheckReads(log, Snapshot{Writes: []Sequence{1}}, Interval{100, 200}, []Read{{SendTime: 300, EndTime: 310, IsFound: true}})
	requireCheckResult(t, checkResult, "")
}
