package audit

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// feedConsumer applies the lines of a feed.
type feedConsumer struct {
	auditor
	values       map[string]string
	commitCounts map[string]int
	position     string
	restoreCount int
}

func (a auditor) newConsumer(from string, values map[string]string) *feedConsumer {
	return &feedConsumer{auditor: a, values: maps.Clone(values), commitCounts: map[string]int{}, position: from}
}

// applyLines reads up to the cut lastID, or else to the end. If comparesCuts, each cut must equal its dump.
func (c *feedConsumer) applyLines(lines *bufio.Scanner, lastID string, comparesCuts bool) {
	c.t.Helper()
	for lines.Scan() {
		switch line := clustertest.DecodeJSON[struct{ Type, Key, Value, ID string }](c.t, lines.Bytes()); line.Type {
		case "set":
			c.values[line.Key] = line.Value
		case "delete":
			delete(c.values, line.Key)
		case "transaction":
			c.commitCounts[line.ID]++
		case "restore":
			c.restoreCount++
		case "cut":
			if c.position = line.ID; comparesCuts {
				c.expectDump(c.values, line.ID)
			}
			if line.ID == lastID {
				return
			}
		}
	}
	if lastID != "" {
		c.t.Fatalf("the feed ended at %s, expected %s", c.position, lastID)
	}
}

func (c *feedConsumer) runFeed(arguments ...string) (*bufio.Scanner, error) {
	arguments = append([]string{"feed", "--repository", c.repository}, arguments...)
	output, err := devcluster.RunCommand(clustertest.NewContext(c.t), clustertest.BuildBinary(c.t), c.environment, arguments...)
	return bufio.NewScanner(bytes.NewReader(output)), err
}

func (c *feedConsumer) mustRunFeed(arguments ...string) *bufio.Scanner {
	c.t.Helper()
	lines, err := c.runFeed(arguments...)
	mustSucceed(c.t, err)
	return lines
}

// followFeed starts a feed at the position. waitForExit returns its stderr.
func (c *feedConsumer) followFeed() (lines *bufio.Scanner, waitForExit func() string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*clustertest.Timeout)
	c.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, clustertest.BuildBinary(c.t), "feed", "--repository", c.repository, "--from", c.position, "--follow")
	var stderr strings.Builder
	command.Env, command.Stderr = append(os.Environ(), c.environment...), &stderr
	output, err := command.StdoutPipe()
	mustSucceed(c.t, err)
	mustSucceed(c.t, devcluster.StartProcess(command))
	waitForExit = sync.OnceValue(func() string {
		_, _ = io.Copy(io.Discard, output)
		return fmt.Sprint(command.Wait(), ": ", stderr.String())
	})
	c.t.Cleanup(func() { c.t.Log(waitForExit()) })
	return bufio.NewScanner(output), waitForExit
}

// runPayments returns the id of each transfer, with the count 1. Their journal keys expire soon.
func runPayments(t *testing.T, cluster *clustertest.Cluster, duration time.Duration) map[string]int {
	client, ctx, deadline := cluster.NewClient(), clustertest.NewContext(t), time.Now().Add(duration)
	var mutex sync.Mutex
	var writers sync.WaitGroup
	ids := map[string]int{}
	for writer := range 8 {
		writers.Go(func() {
			for number := 0; time.Now().Before(deadline); number++ {
				id := fmt.Sprintf("pay:%d:%d", writer, number)
				err := devcluster.WaitUntil(ctx, func() error {
					return client.Do(context.WithoutCancel(ctx), "TXN", id, "INCRBY", fmt.Sprint("acct:", number%50), -1, "INCRBY", fmt.Sprint("acct:", 50+writer), 1,
						"SET", "journal:"+id, 1, "PEXPIRE", "journal:"+id, 1000+number%500).Err()
				})
				if err != nil {
					t.Error(err)
				}
				mutex.Lock()
				ids[id] = 1
				mutex.Unlock()
			}
		})
	}
	writers.Wait()
	return ids
}

func TestFeedGivesEveryCutAndTheDiscardedPayments(t *testing.T) {
	t.Parallel()
	keys := generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{
		ServerArguments: passToAllServers("--signing-key-file", keys("signing.key"), "--identity-file", keys("encryption.key")),
		InitArguments:   []string{"--recipient", keys("encryption.pub")},
	})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	audit := auditor{t: t, repository: cluster.Repository, environment: []string{"STILLPOINT_PUBLIC_KEY=" + keys("signing.pub"), "STILLPOINT_IDENTITY_FILE=" + keys("encryption.key")}}
	accounts := generateAccounts("acct:", 100)
	writeKeys(t, cluster, accounts)
	first := cluster.MustCreateSnapshot().ID
	follower := audit.newConsumer(first, accounts)
	lines, _ := follower.followFeed()
	paid := runPayments(t, cluster, 4*time.Second)
	_, hint, _ := strings.Cut(string(cluster.MustRunAdmin("restore", first, "--replace")), "stillpoint feed ")
	follower.applyLines(lines, cluster.MustCreateSnapshot().ID, true)
	if !maps.Equal(follower.commitCounts, paid) || follower.restoreCount != 1 {
		t.Errorf("the feed has %d ids and %d restores, expected each of %d ids once, and 1 restore", len(follower.commitCounts), follower.restoreCount, len(paid))
	}

	discarded := audit.newConsumer(first, accounts)
	hint, _, _ = strings.Cut(hint, "\n")
	for _, partition := range []string{"0/3", "1/3", "2/3"} {
		discarded.applyLines(discarded.mustRunFeed(append(strings.Fields(hint), "--partition", partition)...), "", false)
	}
	audit.expectDump(discarded.values, discarded.position)
	if !maps.Equal(discarded.commitCounts, paid) || discarded.restoreCount != 0 {
		t.Errorf("`feed %s` has %d ids and %d restores, expected each of %d ids once", hint, len(discarded.commitCounts), discarded.restoreCount, len(paid))
	}
}

func TestFeedFollowsSnapshotsIntoANewSeriesAndRepository(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	var ids []string
	addSnapshot := func() string {
		writeKeys(t, cluster, map[string]string{fmt.Sprint("key", len(ids)): "1"})
		ids = append(ids, cluster.MustCreateSnapshot().ID)
		cluster.MustRunAdmin("snapshot", "prune") // It waits until the statements have expired.
		return ids[len(ids)-1]
	}
	consumer := auditor{t: t, repository: cluster.Repository}.newConsumer(addSnapshot(), map[string]string{"key0": "1"})
	addSnapshot()
	addSnapshot()
	lines, waitForExit := consumer.followFeed()
	consumer.applyLines(lines, addSnapshot(), true)

	cluster.MustRunAdmin("snapshot", "delete", ids[1])
	cluster.MustRunAdmin("snapshot", "prune")
	for _, from := range ids[:2] {
		skipped, err := consumer.runFeed("--from", from)
		if expectCommandError(t, err, "the position has expired"); skipped.Scan() {
			t.Errorf("the feed from %s has the line %s, expected none", from, skipped.Text())
		}
	}

	// The cluster cannot record its hold after that of the operator, and starts a new series.
	cluster.MustRun("repository", "hold", ids[0], "--force", "--repository", cluster.Repository)
	_, _ = cluster.RunAdmin(t.Context(), "snapshot", "hold", ids[2])
	consumer.applyLines(lines, addSnapshot(), true)

	consumer.repository = t.TempDir()
	cluster.MustRunAdmin("snapshot", "settings", "--repository", consumer.repository)
	if stderr := waitForExit(); !strings.Contains(stderr, "exit status 1") || !strings.Contains(stderr, "--from-repository") {
		t.Errorf("the feed ended with %q, expected a failure that names --from-repository", stderr)
	}
	last := addSnapshot()
	consumer.applyLines(consumer.mustRunFeed("--from", consumer.position, "--from-repository", cluster.Repository), last, true)
	if keys := slices.Sorted(maps.Keys(consumer.values)); len(keys) != len(ids) {
		t.Errorf("keys = %v, expected %d", keys, len(ids))
	}
}

func TestFeedStartsAtTheSnapshotOfAnEmptyCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	consumer := auditor{t: t, repository: cluster.Repository}.newConsumer(cluster.MustCreateSnapshot().ID, map[string]string{})
	for _, interval := range []string{"2s", "1s"} {
		cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", interval)
		time.Sleep(1500 * time.Millisecond) // The attempts of an empty cluster use up numbers, and publish nothing.
		cluster.MustRunAdmin("snapshot", "prune")
	}
	writeKeys(t, cluster, map[string]string{"key": "1"})
	consumer.waitForRecoveryPoint(map[string]string{"key": "1"})
	consumer.applyLines(consumer.mustRunFeed("--from", consumer.position), "", true)
	if consumer.values["key"] != "1" {
		t.Errorf("values = %v, expected the first key", consumer.values)
	}
}
