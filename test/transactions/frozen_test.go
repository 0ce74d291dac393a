package transactions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// The bound in time is checked on a simulated clock, by txn's TestSuspectedParticipantGetsEarlyAnswers.
func TestTransactionOnAFrozenNodeIsAnsweredAndAppliedOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	coordinator := c.FindLeader("id")
	key, connection := c.findKey("key", coordinator), c.connect(coordinator)
	format := func(number int) string { return fmt.Sprintf("TXN {id}%d INCRBY {id}sent 1 INCRBY %s 1", number, key) }
	c.expect(format(0), "OK")
	frozen := c.FindLeader(key)
	frozen.Pause()
	defer frozen.Resume()
	for number := 1; number <= 3; number++ {
		startTime := time.Now()
		reply := <-c.startCommand(connection, format(number))
		t.Logf("%.8s after %v", reply, time.Since(startTime))
		if strings.HasPrefix(reply, "ERR") {
			t.Errorf("%s = %q, expected a retryable reply", format(number), reply)
		}
	}
	for number := range 4 {
		c.expect(format(number), "OK")
	}
	c.expect("TXN {id} GET {id}sent GET "+key, "[4 4]")
}
