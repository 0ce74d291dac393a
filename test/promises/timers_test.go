package promises

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	idRetention      = 15 * time.Second
	scheduleInterval = 2 * time.Second
)

// checkRetainedID takes the times from the first send of an id to the reply that showed it applied again.
func (r *record) checkRetainedID(id string, firstSend, repeatTime time.Duration) {
	if repeatTime-firstSend < idRetention {
		r.addViolation("id-retention", "%s was applied again %v after its first send, expected at least %v", id, repeatTime-firstSend, idRetention)
	}
}

// TestTransactionIDsLastForTheRetention resends ids during failovers and a restore, until each is forgotten.
func TestTransactionIDsLastForTheRetention(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t, clusterOptions{nodeCount: 3, serverArguments: []string{"--transaction-retention", idRetention.String()}})
	r := newRecord("")
	var senders sync.WaitGroup
	defer c.reportViolations(r)
	defer senders.Wait()
	for index := range 24 {
		senders.Go(func() {
			sender, id := c.createClient(10*time.Second), "id:"+strconv.Itoa(index)
			defer sender.closeConnections()
			counter := []string{"{" + id + "}", "count:" + id}[index%2] // in the shard of the id, or usually in another
			time.Sleep(time.Duration(index) * 300 * time.Millisecond)
			for firstSend := getTime(); getTime()-firstSend < settleTimeout; time.Sleep(100 * time.Millisecond) {
				sender.sendUntilFinal("TXN", id, "INCRBY", counter, "1")
				if count, _ := strconv.Atoi(sender.sendUntilFinal("GET", counter).Text); count > 1 {
					r.checkRetainedID(id, firstSend, getTime())
					return
				}
			}
			t.Errorf("%s is still known after %v", id, settleTimeout)
		})
	}
	for _, s := range c.servers {
		restartServers(syscall.SIGKILL, s)
		c.waitUntilHealthy()
	}
	id := requireOutput[attempt](t, c.runAdmin("snapshot", "create")).ID
	requireOutput[document](t, c.runAdmin("restore", id, "--replace"))
	restartServers(syscall.SIGKILL, c.servers...)
}

func TestShardIsIdleOnceItsDueKeysAreDeleted(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, 1, 1)
	sender := c.createClient(time.Minute)
	defer sender.closeConnections()
	sender.sendUntilFinal("SET", "later", "1", "EX", "3600")
	for index := range 100 {
		sender.sendUntilFinal("SET", strconv.Itoa(index), "1", "PX", "20")
	}
	type shardIndex struct {
		AppliedIndex int `json:"applied_index"`
	}
	readAppliedIndex := func() int {
		id := requireOutput[attempt](t, c.runAdmin("snapshot", "create")).ID
		return requireOutput[struct{ Shards []shardIndex }](t, c.runOffline("snapshot", "show", id, "--json")).Shards[0].AppliedIndex
	}
	c.waitUntil("one key remains, and the shard logs nothing", func() error {
		before := readAppliedIndex()
		time.Sleep(time.Second)
		if after, keyCount := readAppliedIndex(), sender.send("", []string{"DBSIZE"})[0].Text; before == 0 || after != before || keyCount != "1" {
			return fmt.Errorf("it has %s keys, and its applied index went from %d to %d", keyCount, before, after)
		}
		return nil
	})
}

// checkScheduledCount checks only the upper bound, because a loaded machine may miss snapshots.
func (r *record) checkScheduledCount(count int, elapsed time.Duration) {
	if limit := int(elapsed / scheduleInterval); count > limit {
		r.addViolation("schedule", "%d snapshots were taken in %v, expected at most %d", count, elapsed, limit)
	}
}

func TestScheduleSurvivesFailoverAndReportsMisses(t *testing.T) {
	t.Parallel()
	c, r := startLocalCluster(t, clusterOptions{nodeCount: 3}), newRecord("")
	defer c.reportViolations(r)
	waitForSnapshots := func() {
		expected := len(c.listSnapshotIDs()) + 2
		c.waitUntil("two more snapshots are listed", func() error {
			if actual := len(c.listSnapshotIDs()); actual < expected {
				return fmt.Errorf("%d are listed, expected %d", actual, expected)
			}
			return nil
		})
	}
	waitForMissed := func(expected bool) {
		c.waitUntil(fmt.Sprint("is_missed is ", expected), func() error {
			result := c.runAdmin("status")
			if !regexp.MustCompile(fmt.Sprint(`"is_missed":\s*`, expected)).MatchString(result.stdout) {
				return fmt.Errorf("status is %+v", result)
			}
			return nil
		})
	}
	start := getTime()
	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--interval", scheduleInterval.String()))
	waitForSnapshots()
	restartServers(syscall.SIGKILL, c.findCoordinator())
	waitForSnapshots()

	// A file in place of the directory makes the repository fail.
	requireNoError(t, os.Rename(c.repository, c.repository+".away"))
	c.waitUntil("the repository is a file", func() error {
		return errors.Join(os.RemoveAll(c.repository), os.WriteFile(c.repository, nil, 0o600))
	})
	waitForMissed(true)
	c.waitUntil("the repository is back", func() error {
		return errors.Join(os.RemoveAll(c.repository), os.Rename(c.repository+".away", c.repository))
	})
	waitForMissed(false)
	restartServers(syscall.SIGKILL, c.servers...)
	waitForSnapshots()

	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--interval", "0"))
	r.checkScheduledCount(len(c.listSnapshotIDs()), getTime()-start)
	requireOutput[document](t, c.runAdmin("snapshot", "create")) // It follows any scheduled one that still runs.
	ids := c.listSnapshotIDs()
	time.Sleep(2 * scheduleInterval)
	r.checkIDs("the snapshots with the schedule off", c.listSnapshotIDs(), ids)
	for _, id := range ids {
		r.assertCheckResult("verify of "+id, c.runOffline("snapshot", "verify", id), true)
	}
}
