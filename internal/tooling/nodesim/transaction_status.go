package nodesim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

var statusByOutcome = map[history.Outcome]string{history.OutcomeSucceeded: "COMMITTED", history.OutcomeRejected: "FAILED"}

// observedStatus is the reply to a TXNSTATUS that was sent after its transfer had been decided. The status of an unknown id is "".
type observedStatus struct {
	sequence history.Sequence
	status   string
	endTime  time.Duration
}

// readTransactionStatuses records TXNSTATUS of the latest decided transfers. Only the end of the round
// can check them, because a rewind is recorded after clients have seen its effect.
func readTransactionStatuses(r *round, random *rand.Rand) error {
	for range 10 {
		time.Sleep(drawDuration(random, time.Millisecond, 100*time.Millisecond))
		sequence, isFound := r.findDecidedTransfer()
		if !isFound {
			continue
		}
		if received := drawElement(random, r.clients...).send(requestTimeout, "TXNSTATUS", r.getCommand(sequence, classTransfer)[1]); received.isSuccess() {
			r.update(func() {
				r.statuses = append(r.statuses, observedStatus{sequence, string(received.Text), r.readClock()})
			})
		}
	}
	return nil
}

func (r *record) findDecidedTransfer() (sequence history.Sequence, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, write := range slices.Backward(r.writes) {
		if write.Class == classTransfer && statusByOutcome[write.Outcome] != "" {
			return history.Sequence(index), true
		}
	}
	return 0, false
}

// checkStatuses compares each observed status with the reply to its transfer.
func (r *record) checkStatuses() (result history.CheckResult) {
	for _, observed := range r.statuses {
		if expected := statusByOutcome[r.writes[observed.sequence].Outcome]; observed.status != expected && !r.isExplainedByRewind(observed) {
			result.Addf("TXNSTATUS of transfer %d = %q at %v, expected %s", observed.sequence, observed.status, observed.endTime, expected)
		}
	}
	return result
}

// isExplainedByRewind reports whether a rewind between the transfer and observed permits another status than that of the transfer's reply.
func (r *record) isExplainedByRewind(observed observedStatus) bool {
	write := r.writes[observed.sequence]
	if r.rewind == nil || observed.endTime < r.rewind.start || write.SendTime > r.rewind.end {
		return false
	}
	if _, isInSource := r.rewind.source[r.getWrittenKey(observed.sequence, classTransfer)]; isInSource {
		return false
	}
	// A delayed copy of an ambiguous request can decide the forgotten id again.
	return observed.status == "" || write.IsAmbiguous
}
