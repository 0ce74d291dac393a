package pace

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// serverModel serves admitted writes in order of arrival, each baseDelay or more after its admission.
type serverModel struct {
	pacer                  *Pacer
	baseDelay              time.Duration
	writesPerMillisecond   int
	firstGroup, groupCount int
	queue                  []queuedWrite
	sentCount              int
}

type queuedWrite struct {
	admission Admission
	startTime time.Time
}

type loadResult struct {
	refusedCount int
	delays       []time.Duration
}

func (r loadResult) getP99() time.Duration {
	return slices.Sorted(slices.Values(r.delays))[len(r.delays)*99/100]
}

// offerLoad sends offeredCount writes in each millisecond of duration.
func (s *serverModel) offerLoad(offeredCount int, duration time.Duration) (result loadResult) {
	for range duration.Milliseconds() {
		for range offeredCount {
			s.sentCount++
			admission, err := s.pacer.AdmitWrite(base.GroupID(s.firstGroup+s.sentCount%s.groupCount), 0)
			if err != nil {
				result.refusedCount++
			} else {
				s.queue = append(s.queue, queuedWrite{admission, time.Now()})
			}
		}
		time.Sleep(time.Millisecond)
		for count := 0; count < s.writesPerMillisecond && len(s.queue) > 0 && time.Since(s.queue[0].startTime) >= s.baseDelay; count++ {
			s.queue[0].admission.Finish()
			result.delays, s.queue = append(result.delays, time.Since(s.queue[0].startTime)), s.queue[1:]
		}
	}
	return result
}

func TestOverloadKeepsThroughputAndBoundsDelay(t *testing.T) {
	for _, server := range []serverModel{
		{groupCount: 1, baseDelay: 5 * time.Millisecond, writesPerMillisecond: 5},
		{groupCount: 30, baseDelay: 5 * time.Millisecond, writesPerMillisecond: 100},
		{groupCount: 30, baseDelay: 5 * time.Millisecond, writesPerMillisecond: 30},
		{groupCount: 4, baseDelay: 150 * time.Millisecond, writesPerMillisecond: 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			server.pacer = New(Options{})
			capacity := server.writesPerMillisecond
			server.offerLoad(1, time.Second)
			server.offerLoad(3*capacity, 15*time.Second)
			overload := server.offerLoad(3*capacity, 20*time.Second)
			t.Logf("%d groups, capacity %d/ms: served %d/ms at a p99 of %v", server.groupCount, capacity, len(overload.delays)/20_000, overload.getP99())
			if len(overload.delays) < capacity*20_000*95/100 || overload.getP99() > server.baseDelay+80*time.Millisecond {
				t.Error("expected 95% of the capacity, at most 80 ms above the base delay")
			}
			server.offerLoad(capacity*4/5, time.Second)
			if after := server.offerLoad(capacity*4/5, 5*time.Second); after.refusedCount > 0 {
				t.Errorf("%d writes were refused after the overload, expected none", after.refusedCount)
			}
		})
	}
}

func TestOverloadedGroupCausesNoRefusalInAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hot := serverModel{pacer: New(Options{}), groupCount: 1, baseDelay: 5 * time.Millisecond, writesPerMillisecond: 10}
		other := hot
		other.firstGroup = 1
		hotResult := make(chan loadResult)
		go func() { hotResult <- hot.offerLoad(100, 5*time.Second) }()
		otherCount, hotCount := other.offerLoad(8, 5*time.Second).refusedCount, (<-hotResult).refusedCount
		if otherCount > 0 || hotCount == 0 {
			t.Fatalf("refusal counts = %d in the overloaded group and %d in the other, expected some and none", hotCount, otherCount)
		}
	})
}

func TestClosedGateCausesNoRefusal(t *testing.T) {
	for _, isGateReported := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			server := serverModel{pacer: New(Options{}), groupCount: 1, baseDelay: 5 * time.Millisecond}
			refusedCount := 0
			for range 5 {
				server.writesPerMillisecond = 100
				refusedCount += server.offerLoad(50, time.Second).refusedCount
				server.writesPerMillisecond = 0
				server.pacer.SetGateClosed(isGateReported)
				refusedCount += server.offerLoad(50, 80*time.Millisecond).refusedCount
				server.pacer.SetGateClosed(false)
			}
			if (refusedCount == 0) != isGateReported {
				t.Errorf("gate reported: %t; refusal count = %d, expected refusals only for an unreported gate", isGateReported, refusedCount)
			}
		})
	}
}

func TestWaitingWriteIsAdmittedOrTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(Options{})
		var last Admission
		for range initialConcurrency {
			last, _ = pacer.AdmitWrite(1, 0)
		}
		start := time.Now()
		if _, err := pacer.AdmitWrite(1, 20*time.Millisecond); !errors.Is(err, ErrOverloaded) || time.Since(start) != 20*time.Millisecond {
			t.Fatalf("error = %v after %v, expected ErrOverloaded after 20 ms", err, time.Since(start))
		}
		time.AfterFunc(time.Millisecond, last.Finish)
		if _, err := pacer.AdmitWrite(1, 20*time.Millisecond); err != nil {
			t.Fatalf("error = %v, expected the admission that another write finished", err)
		}
	})
}
