package promises

import (
	"math/rand/v2"
	"time"
)

// recoveryDuration is about the time from the loss of the servers to the end of "shard recover".
const recoveryDuration = 20 * time.Second

// recoverDuringPowerLoss cuts the power of some or all survivors, which hold the only replicas of the re-formed shards.
func (c *combinations) recoverDuringPowerLoss(*workload) {
	c.runRecovery(func(survivors []*server) {
		faultedCount := 1 + rand.N(len(survivors))
		c.t.Logf("%s power loss of %d of %d survivors", formatTime(getTime()), faultedCount, len(survivors))
		cutPower(survivors[:faultedCount]...)
	})
}

func (c *combinations) recoverDuringPartition(*workload) {
	c.runRecovery(func(survivors []*server) {
		faultedCount := 1 + rand.N(len(survivors)-1)
		c.t.Logf("%s partition of %d of %d survivors", formatTime(getTime()), faultedCount, len(survivors))
		partitionServers(survivors[:faultedCount], survivors[faultedCount:])
	})
}
