package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func startClusterWithFastPoints(t *testing.T, options devcluster.Options) testCluster {
	c := startCluster(t, options)
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	return c
}

// waitForPoint returns the selector of a recovery point that has every write acknowledged so far.
func (c testCluster) waitForPoint() (selector string) {
	c.t.Helper()
	startTime := time.Now()
	clustertest.WaitUntil(c.t, func() error {
		status := c.getSnapshotStatus()
		if !status.CoveredTime.After(startTime) {
			return fmt.Errorf("status = %+v, expected recovery points to reach %v", status, startTime)
		}
		selector = "@" + status.CoveredTime.Format(time.RFC3339Nano)
		return nil
	})
	return selector
}

func (c testCluster) expectValue(selector, key, expected string) {
	c.t.Helper()
	if value := strings.TrimSpace(string(c.MustRun("snapshot", "get", selector, key, "--repository", c.Repository))); value != expected {
		c.t.Fatalf("%s at %s = %q, expected %q", key, selector, value, expected)
	}
}

func (c testCluster) listPoints() (points []repository.Manifest) {
	store, err := repository.Open(c.t.Context(), c.Repository, repository.Options{})
	c.Must(err)
	c.Must(errors.Join(store.VisitPoints(c.t.Context(), c.getSnapshotStatus().Series, time.Time{}, time.Time{}, func(point repository.Manifest) error {
		points = append(points, point)
		return nil
	}), store.Close()))
	return points
}

// checkPointsDuring writes the keys n:1, n:2 and so on one at a time during run. Each recovery point must
// then hold exactly the first of them: at least those acknowledged before its cut, and none sent after it.
func (c testCluster) checkPointsDuring(run func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	defer stop()
	var sendTimes, replyTimes []time.Time
	var writer sync.WaitGroup
	client := c.NewClient()
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if len(sendTimes) == len(replyTimes) {
				sendTimes = append(sendTimes, time.Now())
			}
			if client.Set(ctx, fmt.Sprint("n:", len(sendTimes)), len(sendTimes), 0).Err() == nil {
				replyTimes = append(replyTimes, time.Now())
			}
		}
	})
	run()
	c.waitForPoint()
	stop()
	writer.Wait()
	points := c.listPoints()
	for _, point := range points {
		var total struct{ KeyCount, Sum int }
		for line := range bytes.Lines(c.MustRun("snapshot", "dump", point.ID, "--prefix", "n:", "--repository", c.Repository)) {
			total.KeyCount++
			total.Sum += clustertest.DecodeJSON[struct {
				Value int `json:"value,string"`
			}](c.t, line).Value
		}
		minCount, _ := slices.BinarySearchFunc(replyTimes, point.CutTime.Add(-time.Millisecond), time.Time.Compare)
		maxCount, _ := slices.BinarySearchFunc(sendTimes, point.CutEndTime, time.Time.Compare)
		if count := total.KeyCount; count < minCount || count > maxCount || total.Sum != count*(count+1)/2 {
			c.t.Errorf("point %s has %+v, expected the first %d to %d keys", point.ID, total, minCount, maxCount)
		}
	}
	c.t.Logf("checked %d recovery points against %d writes", len(points), len(replyTimes))
	if len(points) < 2 || len(c.listSnapshots())+len(c.getHistory()) != 0 {
		c.t.Errorf("%d points, snapshots %v and history %v, expected only points", len(points), c.listSnapshots(), c.getHistory())
	}
}

func TestRecoveryPointsSurviveAKillInEveryPhase(t *testing.T) {
	t.Parallel()
	for role, points := range map[string][]fault.Point{"leaf": memberPoints, "coordinator": coordinatorPoints} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 5, ShardCount: 20})
			c.checkPointsDuring(func() {
				for _, point := range points {
					faultedNode := c.findRole(role)
					faultedNode.ExpectExit()
					point.Name, point.Action = snapshot.ConvertToRecoveryPoint(point.Name), fault.ActionKill
					c.waitForPoint() // The next attempt starts after the node has accepted the fault.
					c.SetFaultPoints(faultedNode, point)
					c.restartAfterExit(faultedNode)
					c.MustBecomeHealthy()
				}
			})
			c.waitUntilNoGarbage()
		})
	}
}

func TestRecoveryPointsCrossADeadLinkAndOutlastARepositoryOutage(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 5, ShardCount: 20})
	c.checkPointsDuring(func() {
		coordinator := c.FindCoordinator()
		c.SetFaultPlan(coordinator, fault.Plan{Links: []fault.Link{{Peer: c.findRole("leaf").ID(), DropPercent: 100}}})
		c.waitForPoint()
		for _, node := range c.Nodes() {
			c.SetFaultPoints(node, fault.Point{Name: "repository.write", Action: fault.ActionFail})
		}
		clustertest.WaitUntil(t, func() error {
			if age := c.MustReadMetric(c.FindCoordinator(), "stillpoint_recovery_point_age_seconds"); age < 3 || c.getSnapshotStatus().PointError == "" {
				return fmt.Errorf("age = %v, expected the metric and the status to report the lag", age)
			}
			return nil
		})
		for _, node := range c.Nodes() {
			c.SetFaultPlan(node, fault.Plan{})
		}
	})
}

func TestExpiredPointsAreCollectedExceptAHeldOne(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 500, 2000
	c := startClusterWithFastPoints(t, devcluster.Options{ShardCount: 3})
	writeVersion := func(version int) string {
		c.writeKeys(0, keyCount, strings.Repeat(strconv.Itoa(version%10), valueBytes))
		return c.waitForPoint()
	}
	held, expired := writeVersion(1), writeVersion(2)
	holds := clustertest.DecodeJSON[[]catalog.Hold](t, c.MustRunAdmin("snapshot", "hold", held, "--json"))
	c.MustRunAdmin("snapshot", "retention", "--recovery-window", "2s")
	for version := 3; version < 15; version++ {
		writeVersion(version)
	}
	c.runDeletion("prune")
	c.MustRunAdmin("snapshot", "retention", "--recovery-window", "1h") // Otherwise the oldest point can expire while it is read.
	if _, err := c.VerifySnapshot(t.Context(), c.listPoints()[0].ID); err != nil {
		t.Errorf("the oldest point is unreadable: %v", err)
	}
	c.expectListed(holds[0].ID)
	c.expectValue(expired, "key:0", strings.Repeat("1", valueBytes))
	c.expectValue("@now", "key:0", strings.Repeat("4", valueBytes))
	// Without new bases, all 14 versions of each shard would still be needed.
	if packs, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", "n*")); len(packs) > 10*3 {
		t.Errorf("%d packs remain, expected at most 30", len(packs))
	}
	c.waitUntilNoGarbage()
}

func TestCoordinatorWithAWrongClockExpiresNoPoint(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{})
	c.writeKeys(0, 10, "first")
	first := c.waitForPoint()
	c.SetFaultPlan(c.FindCoordinator(), fault.Plan{ClockOffset: 365 * 24 * time.Hour})
	for _, value := range []string{"second", "third"} {
		c.writeKeys(0, 10, value)
		c.waitForPoint()
	}
	c.runDeletion("prune")
	c.expectValue(first, "key:0", "first")
	if latestTime := c.getSnapshotStatus().LatestPointTime; latestTime.After(time.Now().Add(time.Minute)) {
		t.Errorf("the newest point was cut at %v, expected the time of the other nodes", latestTime)
	}
}

func TestHoldOnAPointSurvivesAFailoverBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{})
	c.writeKeys(0, 10, "held")
	selector := c.waitForPoint()
	coordinator := c.FindCoordinator()
	coordinator.ExpectExit()
	c.SetFaultPoints(coordinator, fault.Point{Name: "repository.write", Action: fault.ActionKill})
	holds := clustertest.DecodeJSON[[]catalog.Hold](t, c.MustRunAdmin("snapshot", "hold", "@now", "--json"))
	c.waitForExit(coordinator)
	c.writeKeys(0, 10, "later")
	c.waitForPoint()
	c.expectListed(holds[0].ID)
	c.expectValue(holds[0].ID, "key:0", "held")

	c.MustRunAdmin("snapshot", "hold", holds[0].ID, "--release")
	c.runDeletion("delete", holds[0].ID)
	c.expectCommandError(1, "has been deleted", "snapshot", "hold", selector)
}

func TestPointsContinueWhenOneNodeCannotWriteToTheRepository(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{})
	c.checkPointsDuring(func() {
		c.SetFaultPoints(c.listMembers()[0], fault.Point{Name: "repository.write", Action: fault.ActionFail})
		c.waitForPoint()
		c.waitForPoint()
	})
}

func TestSiteThatIsLostDuringARestoreKeepsItsRecentWrites(t *testing.T) {
	t.Parallel()
	const pointName = "restore.member.install"
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1})
	node, client := c.Nodes()[0], c.NewClient()
	c.Must(client.Set(t.Context(), "key", "before", 0).Err())
	c.SetFaultPoints(node, fault.Point{Name: pointName, Action: fault.ActionSleep})
	_, err := restore.Start(t.Context(), c.newAdminClient(), restore.Request{SnapshotID: c.MustCreateSnapshot().ID, Replace: true})
	c.Must(err)
	c.waitUntilTriggered(node, pointName)
	c.Must(client.Set(t.Context(), "key", "during", 0).Err())
	c.waitForPoint()
	c.KillNodes()

	c.expectValue("@now", "key", "before")
	window := clustertest.DecodeJSON[repository.RecoveryWindow](t, c.MustRun("snapshot", "window", "--repository", c.Repository, "--json"))
	if len(window.Replaced) == 0 {
		t.Fatalf("window = %+v, expected a replaced period", window)
	}
	replacement := startCluster(t, devcluster.Options{NodeCount: 1})
	replacement.MustRunAdmin("restore", window.Replaced[len(window.Replaced)-1].LastID, "--repository", c.Repository)
	if value, err := replacement.NewClient().Get(t.Context(), "key").Result(); value != "during" {
		t.Errorf("restored value = %q with error %v, expected the write during the restore", value, err)
	}
}

func TestReferenceCheckFindsALeakedMergedTable(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 10, "value")
	leakedPath := filepath.Join("data", c.MustCreateSnapshot().ID, repository.ShardTableName+"-1-0")
	c.waitUntilNoGarbage()
	c.Must(os.WriteFile(filepath.Join(c.Repository, leakedPath), nil, 0o600))
	if err := c.CheckReferences(t.Context()); err == nil || !strings.Contains(err.Error(), leakedPath) {
		t.Errorf("error = %v, expected it to name %s", err, leakedPath)
	}
}
