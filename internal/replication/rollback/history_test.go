package rollback

import (
	"errors"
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
