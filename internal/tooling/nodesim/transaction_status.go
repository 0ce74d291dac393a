package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// checkTransactionStatus compares TXNSTATUS with the replies to the latest decided transfers.
func checkTransactionStatus(r *round, random *rand.Rand) error {
	statuses := map[history.Outcome]string{history.OutcomeSucceeded: "COMMITTED", history.OutcomeRejected: "FAILED"}
	for range 10 {
		time.Sleep(drawDuration(random, time.Millisecond, 100*time.Millisecond))
		var id, expected string
		r.update(func() {
			for index, write := range slices.Backward(r.writes) {
				if expected = statuses[write.Outcome]; write.Class == classTransfer && expected != "" {
					id = r.getCommand(history.Sequence(index), classTransfer)[1]
					return
				}
			}
		})
		if id == "" {
			continue
		}
		received, hasRewind := drawElement(random, r.clients...).send(requestTimeout, "TXNSTATUS", id), false
		r.update(func() { hasRewind = r.rewind != nil })
		if received.isSuccess() && !hasRewind && string(received.Text) != expected {
			return fmt.Errorf("TXNSTATUS %s = %q, expected %s", id, received.Text, expected)
		}
	}
	return nil
}
