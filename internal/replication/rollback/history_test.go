package rollback

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

// Release 0.3.0 has logged the gap of a run before it abandoned a part of it.
func TestAbandonedSequencesStayAcceptedInLaterRuns(t *testing.T) {
	history := History{Durable: 10}
	history.StartRun(time.Unix(0, 100))
	history.Durable = history.TakeNext()
	history.StartRun(time.Unix(0, 200))
	history.Abandon(50)
	must(t, history.Check(50))
	if err := history.Check(51); !errors.Is(err, ErrOutdatedDisk) {
		t.Errorf("error for a lost sequence that was not abandoned = %v, expected ErrOutdatedDisk", err)
	}
}

func TestAcceptedRunExceedsTheLostOnesWhileTheLogIsAheadOfTheClock(t *testing.T) {
	now, random := time.Unix(2e9, 0), rand.New(rand.NewPCG(1, 1))
	startRun := func(history *History, lastTerm uint64) {
		history.StartRun(now)
		history.SkipUsedRange(lastTerm, random)
	}
	lastTerm := uint64(now.Add(24 * time.Hour).UnixMilli())
	lost, accepted := History{Durable: 10}, History{Durable: 10}
	for term, count := lastTerm, 0; count < maxGapCount-1; term, count = lost.GetFirstTerm()+1, count+1 {
		startRun(&lost, term)
		lost.Durable = lost.TakeNext()
	}
	startRun(&accepted, lastTerm)
	accepted.SkipLostRuns()
	accepted.Durable = accepted.TakeNext()
	if accepted.GetFirstTerm() <= lost.GetFirstTerm() || accepted.Check(lost.Durable) == nil {
		t.Errorf("first term = %d after the lost term %d, and the lost sequence has error %v", accepted.GetFirstTerm(), lost.GetFirstTerm(), accepted.Check(lost.Durable))
	}
}
