package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// recoveryReport is the output of "shard recover".
type recoveryReport struct {
	LostNodes     []int `json:"lost_nodes"`
	Shards        []recoveredShard
	Transactions  []struct{ ID string }
	UnlistedUntil time.Time `json:"unlisted_until"`
	// precedesRedo is set below cluster version 3, where the command only lists partial transactions.
	precedesRedo bool
}

type recoveredShard struct {
	ID            int
	Source        string
	IsComplete    bool      `json:"is_complete"`
	CompleteUntil time.Time `json:"complete_until"`
}

func computeShardID(key string) int { return computeSlot(key)**shardCount/16384 + 1 }

// waitForPlacement waits until the cluster is healthy and no shard moves.
func (c *cluster) waitForPlacement() (status clusterStatus, shards []shard) {
	c.waitUntil("no shard moves", func() (err error) {
		status = c.waitUntilHealthy()
		if status.MovingCount > 0 {
			return fmt.Errorf("status is %+v", status)
		}
		shards, err = decodeOutput[[]shard](c.runAdmin("shard", "list"))
		return err
	})
	return status, shards
}

// recoverLostShards loses two or three servers for good under load, often while a survivor lags, and checks the report of "shard recover".
func (c *combinations) recoverLostShards(*workload) { c.runRecovery(nil) }

// runRecovery calls interrupt, unless it is nil, while "shard recover" runs and again as soon as it has ended. interrupt returns the servers that it has crashed.
func (c *combinations) runRecovery(interrupt func(survivors []*server) []*server) {
	during, servers := c.createWorkload(), c.shuffleServers()
	status, shards := c.waitForPlacement()
	replicas := shards[rand.N(len(shards))].Replicas
	slices.SortStableFunc(servers, func(a, b *server) int { // The servers of that shard come first.
		return slices.Index(replicas, status.getNodeID(b.clientAddress)) - slices.Index(replicas, status.getNodeID(a.clientAddress))
	})
	lostServers := servers[:2+rand.N(3)/2]
	survivor := servers[len(lostServers)]
	defer c.reportViolations(during.record)
	stopCollection := c.collectPoints(during.record)
	defer stopCollection()
	_, stopLoad := during.startLightLoad()
	defer stopLoad()
	time.Sleep(time.Second + rand.N(time.Second))
	lagSignal := []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGKILL}[rand.N(3)]
	if lagSignal == syscall.SIGKILL {
		survivor.stopProcess(lagSignal)
	} else {
		survivor.sendSignal(lagSignal)
	}
	time.Sleep(rand.N(3 * time.Second))
	killServers(lostServers)
	lossTime := getTime()
	if lagSignal == syscall.SIGKILL {
		survivor.startProcess()
	}
	survivor.sendSignal(syscall.SIGCONT)

	var restart sync.WaitGroup
	defer restart.Wait()
	hasRestart := interrupt == nil && rand.N(2) == 0
	c.t.Logf("%s transition recover: %d servers are lost; signal of %s: %v; it restarts: %t", formatTime(lossTime), len(lostServers), survivor.clientAddress, lagSignal, hasRestart)
	if hasRestart {
		restart.Go(func() {
			time.Sleep(rand.N(3 * time.Second))
			restartServers(syscall.SIGKILL, survivor)
		})
	}
	interruptDelay := rand.N(recoveryDuration)
	var mayWait atomic.Pointer[[]*server]
	mayWait.Store(new([]*server))
	if interrupt != nil {
		restart.Go(func() {
			time.Sleep(interruptDelay)
			crashed := interrupt(servers[len(lostServers):])
			// A survivor that crashes before it has heard the lagging one again has had its last contact only with lost servers.
			if lagSignal != syscall.SIGCONT && interruptDelay < contactDuration {
				mayWait.Store(new(slices.DeleteFunc(slices.Clone(crashed), func(s *server) bool { return s == survivor })))
			}
		})
	}
	arguments := []string{"shard", "recover", "--yes"}
	for _, lost := range lostServers {
		arguments = append(arguments, "--stopped-nodes", fmt.Sprint(status.getNodeID(lost.clientAddress)))
	}
	result := c.retryRecovery(arguments, status, func() []*server { return *mayWait.Load() }, lostServers)
	restart.Wait()
	if len(requireOutput[recoveryReport](c.t, result).Shards) == 0 && (hasRestart || interrupt != nil) {
		result = c.retryAdmin("shard", "recover", "--last-report") // An interrupted run has done the work.
	}
	report, reportTime := requireOutput[recoveryReport](c.t, result), getTime()
	report.precedesRedo = requireOutput[struct {
		Version int `json:"cluster_version"`
	}](c.t, c.retryAdmin("status")).Version < 3
	during.Report, c.maxForkCount = report, c.maxForkCount+1
	for _, recovered := range report.Shards {
		c.statistics.recordEvent(fmt.Sprint("recovered shard, from the repository: ", recovered.Source != ""), 0)
	}
	if interrupt != nil {
		interrupt(servers[len(lostServers):])
		c.waitUntilAvailable("every shard serves after the recovery's interruption")
	}
	expectExitCode(c.t, 0, "snapshot create after shard recover", c.runAdmin("snapshot", "create"))

	// The clients also send to the returning servers, which are a majority of the old shards.
	for _, s := range lostServers {
		s.startProcess()
		s.isStopped = true
	}
	for _, s := range lostServers {
		s.waitForFailure()
		requireNoError(c.t, os.RemoveAll(s.getDataDirectory()))
		// --join must list a running member, and all that it had may be lost.
		joinIndex := slices.Index(s.arguments, "--join") + 1
		seeds := s.arguments[joinIndex]
		s.arguments[joinIndex] = survivor.peerAddress
		s.startProcess()
		s.arguments[joinIndex] = seeds
	}
	c.waitUntilHealthy()
	stopLoad()
	c.readFinalState(during)
	stopCollection()
	during.excuseReportedLosses(lossTime, reportTime)
	during.checkLightLoad()
	if len(during.Violations) == 0 && *transactionRetention > settleTimeout {
		c.replayIncrements(during, lossTime+time.Second)
	}
}

// replayIncrements resends the transactions from before endTime, as the operator must. Each is then applied once.
func (c *cluster) replayIncrements(w *workload, endTime time.Duration) {
	var senders errgroup.Group
	senders.SetLimit(16)
	for _, group := range w.Bitmasks {
		senders.Go(func() error {
			sender, useCounts := c.createClient(10*time.Second), map[string]int{}
			defer sender.closeConnections()
			for _, current := range group.Increments {
				useCounts[current.Send.Command[1]]++
			}
			for _, current := range group.Increments {
				if send := &current.Send; send.Start < endTime && !current.MayBePartial && useCounts[send.Command[1]] == 1 {
					send.Reply = sender.sendUntilFinal(send.Command...)
					send.End = getTime()
				}
			}
			return nil
		})
	}
	requireNoError(c.t, senders.Wait())
	w.Final = c.readKeys(w.listKeys())
	w.checkBitmasks()
}

// clearLostBit removes bit from the reads before reportTime of each counter that lacks it in final. A healthy
// shard shows an outcome from memory, and the transaction is lost as a whole if no survivor has logged that.
func (g *bitmaskGroup) clearLostBit(bit int, final map[string]string, reportTime time.Duration) {
	for _, read := range g.Reads {
		for keyIndex := range read.Values {
			if read.Start < reportTime && parseBitmask(final[g.getCounterKey(keyIndex)])>>bit&1 == 0 {
				read.Values[keyIndex] &^= 1 << bit
			}
		}
	}
}

// excuseReportedLosses makes unknown the outcome of each request that r.Report permits to be lost. All other promises stay in force.
func (r *record) excuseReportedLosses(lossTime, reportTime time.Duration) {
	mayBeLost := func(start, end time.Duration, keys ...string) bool {
		return start < lossTime && slices.ContainsFunc(r.Report.Shards, func(recovered recoveredShard) bool {
			return !recovered.IsComplete && processStart.Add(end+*clockError).After(recovered.CompleteUntil) &&
				slices.ContainsFunc(keys, func(key string) bool { return computeShardID(key) == recovered.ID })
		})
	}
	for key, operations := range r.Lists {
		for index, current := range operations {
			if current.Reply.Error == "" && mayBeLost(current.Start, current.End, key) {
				operations[index].Reply = reply{Error: "UNKNOWN after the reply " + current.Reply.Text}
			}
		}
	}
	for _, group := range r.Bitmasks {
		isUncertain := false
		for bit, current := range group.Increments {
			keys, send := []string{current.ID}, &current.Send
			for _, keyIndex := range current.KeyIndexes {
				keys = append(keys, group.Prefixes[keyIndex])
			}
			current.MayBePartial = r.Report.precedesRedo &&
				(slices.Contains(r.Report.Transactions, struct{ ID string }{current.ID}) || processStart.Add(send.Start).Before(r.Report.UnlistedUntil))
			// A recovered shard can forget an id, so each increment counts as having its own.
			current.ID += fmt.Sprint("/", bit)
			if send.Reply.getErrorCode() == "IDCONFLICT" {
				send.Reply = reply{Error: notSent}
			}
			if !send.Reply.isRefused() && mayBeLost(send.Start, send.End, keys...) {
				send.Reply, isUncertain = reply{Error: "UNKNOWN after the reply " + send.Reply.Text + send.Reply.Error}, true
				group.clearLostBit(bit, r.Final, reportTime)
			}
		}
		group.Reads = slices.DeleteFunc(group.Reads, func(read bitmaskRead) bool {
			return isUncertain && mayBeLost(read.Start, read.End, group.Prefixes[:]...)
		})
	}
}
