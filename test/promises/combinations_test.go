package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// recoveryWindow is short, so that expiry and collection run throughout a round.
const recoveryWindow = 15 * time.Second

var (
	activityNames      = flag.String("activities", "", "activities from activities_test.go, two of which run during each fault (default: all that apply)")
	previousBinaryPath = flag.String("previous-binary", "", "binary of the previous release, for the upgrade test")
	transitionNames    = flag.String("transitions", "restore,recover,fork", "what follows each round of the combinations test")
)

// combinations draws the activities for each fault without replacement, so that enough rounds cover every pair.
type combinations struct {
	*cluster
	remainingActivities map[string][]string // by fault and excluded activities
	// previous is the last round whose keys the cluster holds.
	previous *workload
	// maxForkCount is the number of transitions after which the cluster may have started a new series.
	maxForkCount int
}

// TestPromisesHoldInCombinations runs each fault together with admin commands and faults of the repository,
// while retention and collection delete. Each round ends with restores, lost shards and a copied cluster.
func TestPromisesHoldInCombinations(t *testing.T) {
	t.Parallel()
	startCombinations(t).runRounds()
}

// TestPromisesHoldAcrossAnUpgrade kills a cluster of -previous-binary under load, and restarts it with the current one.
func TestPromisesHoldAcrossAnUpgrade(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Skip("needs -previous-binary")
	}
	currentBinaryPath := *binaryPath
	*binaryPath = *previousBinaryPath
	defer func() { *binaryPath = currentBinaryPath }()
	c := startCombinations(t)
	w := c.createWorkload()
	defer c.reportViolations(w.record)
	requireNoError(t, w.writeInitialKeys())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, step := range []func(*client){w.stepList, w.stepTransfer, w.stepTransfer, w.stepTransferPipeline, w.stepLastingRegister, w.stepExpiry, w.stepDrain} {
		w.startClients(ctx, 8, 8*time.Millisecond, step)
	}
	time.Sleep(time.Second)
	c.takeSnapshot(w, map[string]string{})
	time.Sleep(time.Second + rand.N(5*time.Second))
	c.servers[0].sendSignal(syscall.SIGSTOP) // It leaves transactions pending, and its own log behind.
	time.Sleep(rand.N(1500 * time.Millisecond))
	*binaryPath = currentBinaryPath
	stopCollection := c.collectPoints(w.record)
	defer stopCollection()
	restartServers(syscall.SIGKILL, c.servers...)
	c.injectFault("overlapping", c.waitUntilHealthy())
	c.waitUntilHealthy()
	c.takeSnapshot(w, map[string]string{})
	cancel()
	w.clients.Wait()
	c.readFinalState(w)
	stopCollection()
	c.dumpSnapshots(w.record)
	w.checkAll()
	c.resendTransfers(w)
	if rand.N(2) == 0 {
		c.runRestore(w, w.Snapshots[0], true, c.injectRestoreFault)
	}
	c.previous = w
	c.runRounds()
}

func startCombinations(t *testing.T) *combinations {
	options := clusterOptions{nodeCount: max(5, *nodeCount), isSecure: *isSecure, isIsolated: *isIsolated, usesS3: true}
	c := &combinations{cluster: startLocalCluster(t, options), remainingActivities: map[string][]string{}}
	t.Cleanup(func() { t.Log(c.statistics.formatSummary()) })
	return c
}

func (c *combinations) runRounds() {
	t, transitions := c.t, map[string]func(*workload){"restore": c.restoreRecentCut, "recover": c.recoverLostShards, "fork": c.startFromCopies,
		"drill": c.restoreIntoAnotherCluster, "replicas": c.checkReplicas, "dbsize": c.checkKeyCount,
		"recover-power-loss": c.recoverDuringPowerLoss, "recover-partition": c.recoverDuringPartition}
	for round := 0; round < *roundCount && !t.Failed(); round++ {
		w := c.runCombinedRound(strings.Split(*faultNames, ","))
		c.previous = w
		for name := range strings.FieldsFuncSeq(*transitionNames, func(r rune) bool { return r == ',' }) {
			if !t.Failed() {
				t.Logf("%s transition %s", formatTime(getTime()), name)
				transitions[name](w)
				c.statistics.recordEvent("transition "+name, 0)
				c.checkEarlierRound(w)
				c.checkStoredCuts(w.record)
				c.reportViolations(w.record)
			}
		}
	}
}

// drawActivities returns up to two activities that have not yet run with the fault faultName.
func (c *combinations) drawActivities(faultName string, excluded []string) []string {
	names := slices.Collect(maps.Keys(activities))
	if *activityNames != "" {
		names = strings.Split(*activityNames, ",")
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "dead-link" && !*isIsolated || name == "overload" && !*hasHeavyLoad
	})
	rand.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	key := fmt.Sprint(faultName, excluded)
	remaining := c.remainingActivities[key]
	for len(remaining) < 2 {
		remaining = slices.Concat(remaining, names)
	}
	c.remainingActivities[key] = remaining[2:]
	return slices.DeleteFunc(slices.Compact([]string{remaining[0], remaining[1]}), func(name string) bool { return slices.Contains(excluded, name) })
}

func (c *combinations) injectWithActivities(w *workload, faultName string, status clusterStatus, excluded ...string) {
	var running sync.WaitGroup
	defer running.Wait()
	names := c.drawActivities(faultName, excluded)
	c.t.Logf("%s activities %v with %s", formatTime(getTime()), names, faultName)
	for _, name := range names {
		c.statistics.recordEvent("activity "+name, 0)
		running.Go(func() { activities[name](c.cluster, w) })
	}
	time.Sleep(rand.N(time.Second))
	c.injectFault(faultName, status)
}

func (c *cluster) startRetention() {
	c.retryAdmin("snapshot", "retention", "--keep-last", "3", "--recovery-window", recoveryWindow.String())
}

func (c *combinations) runCombinedRound(faultNames []string) *workload {
	w := c.createWorkload()
	w.snapshotPause = 8 * *snapshotPause // Most cuts are then recovery points.
	defer c.reportViolations(w.record)
	c.startRetention()
	c.runRound(w, faultNames, func(name string, status clusterStatus) { c.injectWithActivities(w, name, status) }, func(reportedStates map[string]string) {
		c.checkKeyHistory(w, faultNames)
		c.checkStoredCuts(w.record)
		c.retryAdmin("snapshot", "retention", "--keep-last", "0", "--recovery-window", "1d")
		for _, point := range w.Points {
			if c.isExpired(point) && !point.isOnlySnapshot() {
				w.checkExpiredPoint(point, getTime())
			}
		}
		w.checkRetainedSnapshots(c.listSnapshotIDs(), reportedStates)
		w.checkHistory(requireOutput[[]historyEvent](c.t, c.runOffline("snapshot", "log", "--json")), reportedStates, c.maxForkCount)
		w.assertCheckResult("verify of the last snapshot", c.runOffline("snapshot", "verify", w.Snapshots[len(w.Snapshots)-1].ID), true)
		// Retention has deleted most snapshots, which were read as recovery points.
		for index, current := range w.Snapshots {
			if pointIndex := slices.IndexFunc(w.Points, func(point snapshot) bool { return point.ID == current.ID }); pointIndex >= 0 {
				w.Snapshots[index].Contents = w.Points[pointIndex].Contents
			}
		}
		w.Snapshots = slices.DeleteFunc(w.Snapshots, func(current snapshot) bool { return current.Contents == nil })
	})
	if c.secrets != nil {
		c.checkConfidentiality(w.record)
	}
	if c.previous != nil {
		c.checkEarlierRound(c.previous)
		c.checkStoredCuts(c.previous.record)
		c.previous.checkRetainedSnapshots(c.listSnapshotIDs(), nil)
		c.reportViolations(c.previous.record)
	}
	return w
}

// checkEarlierRound checks that the cluster and a new snapshot have the keys of w unchanged.
func (c *cluster) checkEarlierRound(w *workload) {
	keys := w.listKeys()
	w.checkContents("the cluster at "+formatTime(getTime()), keys, c.readKeys(keys), w.Final)
	id := requireOutput[attempt](c.t, c.runAdmin("snapshot", "create")).ID
	contents, err := c.dumpSnapshot(id, w.Prefix)
	requireNoError(c.t, err)
	w.checkContents("the later snapshot "+id, keys, contents, w.Final)
}

func (r *record) checkExpiredPoint(point snapshot, now time.Duration) {
	if now-point.Start < recoveryWindow {
		r.addViolation("early-collection", "recovery point %s expired within %v, expected at least %v", point.ID, now-point.Start, recoveryWindow)
	}
}

func (r *record) checkRetainedSnapshots(listedIDs []string, reportedStates map[string]string) {
	for _, id := range slices.Concat(r.HeldIDs, r.DeletedIDs) {
		if isHeld, isListed := slices.Contains(r.HeldIDs, id), slices.Contains(listedIDs, id); isHeld != isListed {
			r.addViolation("retention", "snapshot %s: held: %t; deleted: %t; listed: %t", id, isHeld, slices.Contains(r.DeletedIDs, id), isListed)
		}
	}
	for _, point := range r.Points {
		listedIDs = append(listedIDs, point.ID)
	}
	for _, id := range listedIDs {
		if reportedStates[id] == "FAILED" {
			r.addViolation("snapshot-list", "attempt %s was reported as FAILED, and is a snapshot or a recovery point", id)
		}
	}
}

type historyEvent struct {
	Kind, Reason, Time string
	Snapshot           struct{ ID string }
}

// checkHistory checks that events has each COMPLETE snapshot, and no damage or fork that did not happen.
func (r *record) checkHistory(events []historyEvent, reportedStates map[string]string, maxForkCount int) {
	forkCount := 0
	for _, event := range events {
		if event.Kind == "fork" {
			forkCount++
		}
		if event.Kind == "damage" || event.Kind == "fork" && forkCount > maxForkCount {
			r.addViolation("history", "the history has %+v", event)
		}
	}
	for id, state := range reportedStates {
		if state == "COMPLETE" && !slices.ContainsFunc(events, func(event historyEvent) bool { return event.Kind == "snapshot" && event.Snapshot.ID == id }) {
			r.addViolation("history", "the history lacks the COMPLETE snapshot %s", id)
		}
	}
}

// restoreRecentCut restores an unexpired recovery point during any fault of the round.
func (c *combinations) restoreRecentCut(w *workload) {
	points, names := slices.DeleteFunc(slices.Clone(w.Points), c.isExpired), append(strings.Split(*faultNames, ","), "cancel-restore")
	if len(points) == 0 {
		c.t.Fatal("all recovery points of the round have expired; list the transition restore before fork")
	}
	c.runRestore(w, points[rand.N(len(points))], true, func(during *workload, status clusterStatus) {
		// The excluded activities run restores of their own, or check keys that the restore replaces.
		c.injectWithActivities(during, names[rand.N(len(names))], status, "mistakes", "dry-run", "delete", "overload")
	})
}

// restoreIntoAnotherCluster restores recovery points, which have pending transactions, into another number of nodes and shards.
func (c *combinations) restoreIntoAnotherCluster(w *workload) {
	if c.secrets != nil {
		c.t.Fatal("the transition drill does not support -secure")
	}
	points := slices.DeleteFunc(slices.Clone(w.Points), c.isExpired)
	c.t.Run("drill", func(t *testing.T) {
		target := startDevCluster(t, 1+2*rand.N(2), 1+rand.N(40))
		for _, index := range rand.Perm(len(points))[:min(3, len(points))] {
			requireOutput[document](t, target.runAdmin(append([]string{"restore", "--replace", "--repository", c.s3.location}, points[index].buildSelector(0)...)...))
			restored := &workload{record: &record{Prefix: w.Prefix, Transfers: w.Transfers, Final: points[index].Contents}}
			restored.checkContents("the drill cluster after the restore of "+points[index].ID, w.listKeys(), target.readKeys(w.listKeys()), restored.Final)
			target.resendTransfers(restored)
			target.reportViolations(restored.record)
		}
	})
}

// checkReplicas reads the disk of every server, because clients and cuts see only the leaders.
func (c *combinations) checkReplicas(w *workload) {
	status, shards := c.waitForPlacement()
	killServers(c.servers)
	for _, s := range c.servers {
		contents, err := decodeDump(runCommand("node", "dump", "--data-dir", s.getDataDirectory()))
		requireNoError(c.t, err)
		keys := slices.DeleteFunc(w.listKeys(), func(key string) bool {
			return !slices.Contains(shards[computeShardID(key)-1].Replicas, status.getNodeID(s.clientAddress))
		})
		w.checkContents("the disk of "+s.volume, keys, contents, w.Final)
	}
	for _, s := range c.servers {
		s.startProcess()
	}
	c.waitUntilHealthy()
}

// startLightLoad runs the clients whose keys need no initial values, until stop is called.
func (w *workload) startLightLoad() (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	w.startClients(ctx, 8, 4*time.Millisecond, w.stepList)
	w.startClients(ctx, 8, 8*time.Millisecond, w.stepIncrement)
	w.startClients(ctx, 4, 8*time.Millisecond, w.stepBitmaskRead)
	return ctx, func() {
		cancel()
		w.clients.Wait()
	}
}

func (r *record) checkLightLoad() {
	for key, operations := range r.Lists {
		r.checkList(key, operations)
	}
	for _, point := range r.Points {
		r.checkInstant(point)
	}
	r.checkBitmasks()
}

// startFromCopies copies all disks under load, runs a round, and then runs another on the copies.
// The copied cluster must have every write from before the copy, and must delete no cut of the original.
func (c *combinations) startFromCopies(*workload) {
	before, copies, names := c.createWorkload(), c.t.TempDir(), strings.Split(*faultNames, ",")
	defer c.reportViolations(before.record)
	c.startRetention()
	_, stopLoad := before.startLightLoad()
	time.Sleep(time.Second + rand.N(time.Second))
	killServers(c.servers)
	stopLoad()
	for _, s := range c.servers {
		requireProgram(c.t, "cp", "-a", s.getDataDirectory(), filepath.Join(copies, filepath.Base(s.volume)))
		s.startProcess()
	}
	original := c.runCombinedRound([]string{names[rand.N(len(names))]})
	defer c.reportViolations(original.record)

	killServers(c.servers)
	listedIDs, points := c.listSnapshotIDs(), slices.DeleteFunc(slices.Clone(original.Points), c.isExpired)
	for _, s := range c.servers {
		requireNoError(c.t, os.RemoveAll(s.getDataDirectory()))
		requireProgram(c.t, "mv", filepath.Join(copies, filepath.Base(s.volume)), s.getDataDirectory())
		expectExitCode(c.t, 0, "node accept-disk", runCommand("node", "accept-disk", "--data-dir", s.getDataDirectory()))
		s.startProcess()
	}
	c.maxForkCount++
	c.runCombinedRound([]string{names[rand.N(len(names))]})
	before.Final = c.readKeys(before.listKeys())
	before.checkLightLoad()
	original.checkIDs("the snapshots of the original", slices.DeleteFunc(c.listSnapshotIDs(), func(id string) bool { return !slices.Contains(listedIDs, id) }), listedIDs)
	if slices.ContainsFunc(points, c.isExpired) {
		c.t.Errorf("the copy expired a recovery point of the original, at or after %s", points[0].ID)
	}
	c.checkStoredCuts(original.record)
}
