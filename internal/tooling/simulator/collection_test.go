package simulator

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

func TestReclaimCheckExemptsOnlyANewMergeThatAwaitsItsCut(t *testing.T) {
	const checkStartTime = time.Minute
	finishedMerges := []*catalog.FinishedMerge{{ID: "old merge"}, {ID: "new merge"}}
	startTimes := map[string]time.Duration{"old merge": checkStartTime, "new merge": checkStartTime + 1, "new abandoned upload": checkStartTime + 1}
	for id := range startTimes {
		s := &simulation{repository: repository{pieces: []*piece{{uploadID: id}}, startTimes: startTimes}}
		if actual, expected := s.isReclaimed(checkStartTime, finishedMerges), id == "new merge"; actual != expected {
			t.Errorf("with an unreferenced piece of the %s, isReclaimed = %t, expected %t", id, actual, expected)
		}
	}
}
