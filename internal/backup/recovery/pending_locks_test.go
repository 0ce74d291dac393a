package recovery

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Shard 3 is lost once shard 2 has granted its part. It may have applied its own, so only a recovery can decide.
func TestLimitPendingTransactionKeepsItsKeysLockedWhileAShardHasNoMajority(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c := newRedoCluster(t, 0)
		hasIntent := func() (isFound bool) {
			c.mustSucceed(c.readShard(base.NewGroupID(1, 2), func(records record.Scanner) error {
				attempts, _, err := listPendingAttempts(records, 2, len(c.nodes))
				isFound = len(attempts) > 0
				return err
			}))
			return isFound
		}
		c.sendPayment(parsePayment("{b}1 SET {c} 5 SET {d} 5"))
		for count := 0; count < 100 && !hasIntent(); count++ {
			c.runEvents(1)
		}
		c.nodes[2].isLost = true
		if c.runFor(time.Minute); hasIntent() {
			violation = errors.New("the key of the healthy shard is locked after a minute")
		}
	})
	testkit.ExpectFailure(t, violation, "^the key of the healthy shard is locked after a minute$")
}
