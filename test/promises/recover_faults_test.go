package promises

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"
)

// recoveryDuration is about the time from the loss of the servers to the end of "shard recover".
const recoveryDuration = 20 * time.Second

// contactDuration exceeds the time in which a resumed or restarted survivor contacts the others.
const contactDuration = 3 * time.Second

// recoverDuringPowerLoss cuts the power of some or all survivors, which hold the only replicas of the re-formed shards.
func (c *combinations) recoverDuringPowerLoss(*workload) {
	c.runRecovery(func(survivors []*server) []*server {
		faultedCount := 1 + rand.N(len(survivors))
		c.t.Logf("%s power loss of %d of %d survivors", formatTime(getTime()), faultedCount, len(survivors))
		cutPower(survivors[:faultedCount]...)
		return survivors[:faultedCount]
	})
}

func (c *combinations) recoverDuringPartition(*workload) {
	c.runRecovery(func(survivors []*server) []*server {
		faultedCount := 1 + rand.N(len(survivors)-1)
		c.t.Logf("%s partition of %d of %d survivors", formatTime(getTime()), faultedCount, len(survivors))
		partitionServers(survivors[:faultedCount], survivors[faultedCount:])
		return nil
	})
}

// retryRecovery is retryAdmin for the arguments of "shard recover". It follows the command's advice to accept the disk of
// a server that listMayWait returns, once that server has waited for longer than a restart takes, and only for lostServers.
func (c *cluster) retryRecovery(arguments []string, status clusterStatus, listMayWait func() []*server, lostServers []*server) (result commandResult) {
	var lostIDs []string
	for _, s := range lostServers {
		lostIDs = append(lostIDs, fmt.Sprint(status.getNodeID(s.clientAddress)))
	}
	acceptanceTime := getTime() + 3*recoveryDuration
	c.waitUntil(fmt.Sprint(arguments, " succeeds"), func() error {
		if result = c.runAdmin(arguments...); result.exitCode == 0 {
			return nil
		}
		for _, s := range listMayWait() {
			advice := regexp.MustCompile(fmt.Sprintf(`node %d waits for nodes \[((%s)\b ?)+\]`, status.getNodeID(s.clientAddress), strings.Join(lostIDs, "|")))
			if getTime() > acceptanceTime && advice.MatchString(result.stderr) {
				c.t.Logf("%s node accept-disk on %s: %s", formatTime(getTime()), s.volume, result.stderr)
				expectExitCode(c.t, 0, "node accept-disk", runCommand("node", "accept-disk", "--data-dir", s.getDataDirectory()))
				acceptanceTime = getTime() + recoveryDuration
			}
		}
		return fmt.Errorf("%+v", result)
	})
	return result
}
