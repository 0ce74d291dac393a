// Package promises is a black-box check of docs/guarantees.md. It imports no other package of the product,
// and uses only the client protocol, the command line, signals and the files of stopped servers.
package promises

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// readerCount is the number of commands that read the repository at once.
const readerCount = 4

// verifiedSnapshotCount is the mean number of snapshots of a round that are verified. All are dumped.
const verifiedSnapshotCount = 8

var (
	binaryPath           = flag.String("binary", "", "stillpoint binary (default: build it)")
	roundCount           = flag.Int("rounds", 1, "number of rounds of load, faults, checks and restores")
	faultNames           = flag.String("faults", "kill,freeze,terminate,wipe,rollback,torn-tail,kill-all", "faults of each round, from faults_test.go")
	restoreCount         = flag.Int("restores", 1, "restores at the end of each round; they replace the cluster's contents")
	hasMoves             = flag.Bool("moves", true, "move shards throughout")
	nodeCount            = flag.Int("nodes", 4, "number of local servers")
	shardCount           = flag.Int("shards", 16, "number of shards of the local cluster; a power of two")
	clientScale          = flag.Int("client-scale", 2, "tenth of the number of clients")
	bulkWriterCount      = flag.Int("bulk-writers", 1, "clients that write 64 KiB values")
	bulkKeyCount         = flag.Int("bulk-keys", 600, "number of keys that those clients write")
	snapshotPause        = flag.Duration("snapshot-pause", time.Second, "longest pause between two requests of each of the two snapshot clients")
	tmpfsSize            = flag.String("tmpfs-size", "", "give each local server a tmpfs of this size, such as 400m; needs root")
	isSecure             = flag.Bool("secure", false, "turn on TLS, users, signing and encryption in the local cluster")
	isIsolated           = flag.Bool("isolate", false, "give each local server a network namespace and a file system, for the faults of isolation_test.go; needs root")
	shortTimeout         = flag.Duration("short-timeout", 300*time.Millisecond, "reply timeout of half of the clients")
	clockError           = flag.Duration("clock-error", 5*time.Millisecond, "largest difference between the servers' clocks, by which a key may expire early")
	transactionRetention = flag.Duration("transaction-retention", 24*time.Hour, "retention of ids; at 30s they are reclaimed during a round, and no freeze may be long")
	artifactPath         = flag.String("artifact-directory", "", "output directory for the record, logs, histories and repository of a failed run")

	remoteClients    = flag.String("client-addresses", "", "client addresses of all nodes of a running cluster, whose faults come from outside")
	remoteAdmins     = flag.String("admin-addresses", "", "admin addresses of all nodes of that cluster")
	remoteRepository = flag.String("repository", "", "repository of that cluster")
	remoteDuration   = flag.Duration("duration", time.Minute, "duration of the load in each round on that cluster")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *isIsolated {
		enterPrivateNamespaces()
	}
	for name, value := range s3Environment {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	if *binaryPath == "" {
		directory, err := os.MkdirTemp("", "promises")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(directory)
		*binaryPath = filepath.Join(directory, "stillpoint")
		if output, err := exec.Command("go", "build", "-o", *binaryPath, "../../cmd/stillpoint").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("go build: %v\n%s", err, output))
		}
	}
	m.Run()
}

func saveArtifact(t *testing.T, name string, contents []byte) {
	if *artifactPath != "" {
		requireNoError(t, os.MkdirAll(filepath.Join(*artifactPath, t.Name()), 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(*artifactPath, t.Name(), name), contents, 0o600))
	}
}

// saveRepository keeps the repository and the histories of a failed test, while its servers still run.
func (c *cluster) saveRepository() {
	if !c.t.Failed() || *artifactPath == "" {
		return
	}
	for _, subject := range []string{"snapshot", "restore"} {
		saveArtifact(c.t, subject+"-history.json", []byte(c.runAdmin(subject, "history").stdout))
	}
	if output, err := exec.Command("cp", "-a", c.repository, filepath.Join(*artifactPath, c.t.Name())).CombinedOutput(); err != nil {
		c.t.Logf("copy of %s: %v: %s", c.repository, err, output)
	}
}

// openCluster starts a local cluster, unless the flags name a running one. It logs the statistics when the test ends.
func openCluster(t *testing.T) *cluster {
	c := &cluster{t: t, clientAddresses: strings.Split(*remoteClients, ","), adminAddresses: strings.Split(*remoteAdmins, ","),
		repository: *remoteRepository, statistics: newStatistics()}
	if *remoteClients == "" {
		c = startLocalCluster(t, clusterOptions{nodeCount: *nodeCount, isSecure: *isSecure, isIsolated: *isIsolated})
	}
	t.Cleanup(func() { t.Log(c.statistics.formatSummary()) })
	return c
}

func TestPromisesHoldForClients(t *testing.T) {
	t.Parallel()
	c := openCluster(t)
	for round := 0; round < *roundCount && !t.Failed(); round++ {
		c.runRoundAndRestores()
	}
}

func (c *cluster) runRoundAndRestores() {
	w := c.createWorkload()
	defer c.reportViolations(w.record)
	c.runRound(w, strings.Split(*faultNames, ","), c.injectFault, func(reportedStates map[string]string) {
		c.checkCatalog(w.record, reportedStates)
		c.dumpSnapshots(w.record)
	})
	cuts := slices.Concat(w.Snapshots, w.Points)
	for index := 0; index < *restoreCount && len(w.Violations) == 0; index++ {
		c.runRestore(w, cuts[rand.N(len(cuts))], index == *restoreCount-1, c.injectRestoreFault)
	}
	if c.secrets != nil {
		c.checkConfidentiality(w.record)
	}
}

func (c *cluster) dumpSnapshots(r *record) {
	var dumps errgroup.Group
	dumps.SetLimit(readerCount)
	for index, current := range r.Snapshots {
		dumps.Go(func() (err error) {
			r.Snapshots[index].Contents, err = c.dumpSnapshot(current.ID, r.Prefix)
			return err
		})
	}
	requireNoError(c.t, dumps.Wait())
}

// reportViolations prints the first violations of each checker, and removes all from r.
func (c *cluster) reportViolations(r *record) {
	counts := map[string]int{}
	for _, violation := range r.Violations {
		checker, _, _ := strings.Cut(violation, ":")
		counts[checker]++
		if counts[checker] <= 3 {
			c.t.Errorf("VIOLATION %.1500s", violation)
		}
	}
	if len(counts) > 0 {
		c.t.Errorf("violation counts: %v", counts)
		encoded, err := json.Marshal(r)
		requireNoError(c.t, err)
		saveArtifact(c.t, "record-"+strings.TrimSuffix(r.Prefix, ":")+".json", encoded)
		r.Violations = nil
	}
}

// runRound calls inject for each of faultNames under load. checkCuts must fill in the contents of w.Snapshots.
func (c *cluster) runRound(w *workload, faultNames []string, inject func(name string, status clusterStatus), checkCuts func(reportedStates map[string]string)) {
	c.waitUntilHealthy()
	c.retryAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	requireNoError(c.t, w.writeInitialKeys())
	c.t.Logf("%s load starts with prefix %s", formatTime(getTime()), w.Prefix)
	stopCollection, isFinished := c.collectPoints(w.record), false
	// A round that ends with a timeout is checked too, up to its newest recovery point.
	defer func() {
		stopCollection()
		if !isFinished && len(w.Points) == 0 {
			return
		}
		if !isFinished {
			w.truncateAtNewestPoint()
		}
		w.checkAll()
	}()
	reportedStates := c.runLoad(w, faultNames, inject)
	c.t.Logf("%s load ended", formatTime(getTime()))

	reader := c.createClient(10 * time.Second)
	defer reader.closeConnections()
	for _, current := range w.Transfers {
		// Half of the undecided transfers are resent. The recovery rule alone must settle the others.
		if last := current.Sends[len(current.Sends)-1].Reply; last.isUnknown() && rand.N(2) == 0 && current.canResend(getTime()) {
			start := getTime()
			result := reader.sendUntilFinal(current.buildCommand()...)
			current.Sends = append(current.Sends, operation{Command: current.buildCommand(), Start: start, End: getTime(), Reply: result})
		}
	}
	c.readFinalState(w)
	c.waitUntil("all short-lived keys have expired", func() error {
		remaining, err := reader.readKeys(slices.Collect(maps.Keys(w.Expiries)))
		if len(remaining) > 0 {
			return fmt.Errorf("%d keys remain", len(remaining))
		}
		return err
	})
	c.takeSnapshot(w, reportedStates)
	if len(w.Snapshots) == 0 {
		c.t.Fatal("no snapshot completed")
	}
	stopCollection()
	if len(c.servers) > 0 && len(w.Points) == 0 {
		c.t.Fatal("no recovery point was read")
	}
	checkCuts(reportedStates)
	isFinished = true
	for key, operations := range w.Lists {
		lengths, _ := indexTokens(w.Final[key])
		for _, write := range operations {
			if write.Command[0] == "APPEND" && write.Reply.isUnknown() {
				c.statistics.recordEvent(fmt.Sprint("append with unknown outcome, applied: ", lengths[write.Command[2]] > 0), 0)
			}
		}
	}
}

// readFinalState takes the first state that two passes agree on, because orphaned transactions can still be resolving.
func (c *cluster) readFinalState(w *workload) {
	keys := slices.AppendSeq(w.listKeys(), maps.Keys(w.Extensions))
	for _, current := range w.Tuples {
		keys = append(keys, current.Keys[:]...)
	}
	c.waitUntil("the contents are stable", func() error {
		previous := w.Final
		time.Sleep(time.Second)
		w.Final = c.readKeys(keys)
		if !maps.Equal(previous, w.Final) {
			return fmt.Errorf("two passes over %d keys differ", len(w.Final))
		}
		return nil
	})
}

// runLoad runs clients, snapshots, moves and faults. It returns the state that was reported for each attempt.
func (c *cluster) runLoad(w *workload, names []string, inject func(name string, status clusterStatus)) map[string]string {
	ctx, cancel := context.WithCancel(context.Background())
	defer w.clients.Wait()
	defer cancel()
	w.startAll(ctx)
	if c.secrets != nil {
		// This also sees the packs of attempts that fail.
		w.clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
				w.checkPacksAreEncrypted(c.repository)
			}
		})
	}
	reportedStates := map[string]string{}
	for range 2 {
		w.clients.Go(func() {
			for ctx.Err() == nil {
				c.takeSnapshot(w, reportedStates)
				select {
				case <-ctx.Done():
				case <-time.After(rand.N(w.snapshotPause)):
				}
			}
		})
	}
	w.clients.Go(func() {
		for ; *hasMoves && ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
			c.moveShard()
		}
	})
	if len(c.servers) == 0 {
		time.Sleep(*remoteDuration)
	} else {
		for _, index := range rand.Perm(len(names)) {
			status := c.waitUntilHealthy()
			time.Sleep(500*time.Millisecond + rand.N(time.Second))
			inject(names[index], status)
		}
	}
	c.waitUntilHealthy()
	return reportedStates
}

// listKeys returns every key of the round that does not expire soon.
func (w *workload) listKeys() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(w.Registers)), maps.Keys(w.Lists))
	keys = slices.AppendSeq(keys, maps.Keys(w.Drains))
	for key := range w.Pairs {
		keys = append(keys, key+"a", key+"b")
	}
	for _, current := range w.Transfers {
		keys = append(keys, current.getJournalKey())
	}
	for _, group := range w.Bitmasks {
		keys = append(keys, group.listKeys()...)
	}
	for index := range staticKeyCount {
		keys = append(keys, w.formatKey("static", index), w.formatKey("account", index%accountCount))
	}
	return keys
}

type attempt struct {
	ID, State, Reason, Cause string
	Attempts                 []attempt
	BarrierTime              time.Time `json:"barrier_time"`
	CutTime                  time.Time `json:"cut_time"`
	MaxHoldMillis            float64   `json:"max_hold_ms"`
}

func (c *cluster) takeSnapshot(w *workload, reportedStates map[string]string) {
	start := getTime()
	result := c.runAdmin("snapshot", "create")
	end := getTime()
	outcome, _ := decodeOutput[attempt](result)
	c.statistics.recordEvent("snapshot request "+outcome.State, end-start)
	if (outcome.State == "COMPLETE") != (result.exitCode == 0) {
		w.addViolation("exit-status", "snapshot create: %+v", result)
	}
	if outcome.State != "COMPLETE" {
		c.t.Logf("%s snapshot request of %s: %d attempts: %.300s", formatTime(end), formatTime(start), len(outcome.Attempts), result.stderr[max(0, len(result.stderr)-300):])
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, current := range outcome.Attempts {
		if reportedStates[current.ID] == "" {
			c.statistics.recordEvent("snapshot attempt and its hold "+current.State, time.Duration(current.MaxHoldMillis*1e6))
		}
		reportedStates[current.ID] = current.State
	}
	if outcome.State == "COMPLETE" {
		w.Snapshots = append(w.Snapshots, snapshot{ID: outcome.ID, Start: start, End: end})
	}
}

// checkCatalog checks P3 and P9 from the repository alone.
func (c *cluster) checkCatalog(r *record, reportedStates map[string]string) {
	listed, err := decodeOutput[[]attempt](c.runOffline("snapshot", "list", "--json"))
	requireNoError(c.t, err)
	r.checkListedSnapshots(listed, reportedStates)
	var verifications errgroup.Group
	verifications.SetLimit(readerCount)
	for id, state := range reportedStates {
		if state == "COMPLETE" && rand.N(len(reportedStates)) >= verifiedSnapshotCount {
			continue
		}
		verifications.Go(func() error {
			if result := c.runOffline("snapshot", "verify", id); state == "COMPLETE" && result.exitCode != 0 || state == "FAILED" && result.exitCode != 1 {
				r.addViolation("verify", "%s attempt %s: %+v", state, id, result)
			}
			return nil
		})
	}
	requireNoError(c.t, verifications.Wait())
	// An S3 repository matches no path.
	c.waitUntil("the files of FAILED attempts are gone", func() error {
		for id, state := range reportedStates {
			paths, _ := filepath.Glob(filepath.Join(c.repository, "data", id, "*"))
			for _, path := range paths {
				if state == "FAILED" && !c.isPackNeeded(path, id, listed) {
					return fmt.Errorf("%s remains", path)
				}
			}
		}
		return nil
	})
	latest, err := decodeOutput[attempt](c.runOffline("snapshot", "verify", "latest", "--json"))
	requireNoError(c.t, err)
	if last := r.Snapshots[len(r.Snapshots)-1]; latest.ID < last.ID {
		r.addViolation("snapshot-list", "latest is %s, expected %s or a later one", latest.ID, last.ID)
	}
}

// isPackNeeded reports whether the first snapshot after the FAILED attempt id builds on its pack at path.
func (c *cluster) isPackNeeded(path, id string, listed []attempt) bool {
	index := slices.IndexFunc(listed, func(entry attempt) bool { return entry.ID > id })
	if index < 0 {
		return false
	}
	copied := &cluster{repository: filepath.Join(c.t.TempDir(), "copy"), secrets: c.secrets}
	isNeeded := exec.Command("cp", "-al", c.repository, copied.repository).Run() == nil &&
		copied.runOffline("snapshot", "verify", listed[index].ID).exitCode == 0 &&
		os.Remove(filepath.Join(copied.repository, "data", id, filepath.Base(path))) == nil &&
		copied.runOffline("snapshot", "verify", listed[index].ID).exitCode == 1
	c.statistics.recordEvent(fmt.Sprint("pack of a FAILED attempt, needed: ", isNeeded), 0)
	return isNeeded
}

func (r *record) checkListedSnapshots(listed []attempt, reportedStates map[string]string) {
	findIndex := func(id string) int {
		return slices.IndexFunc(listed, func(entry attempt) bool { return entry.ID == id })
	}
	for index := 1; index < len(r.Snapshots); index++ {
		if earlier, later := r.Snapshots[index-1], r.Snapshots[index]; earlier.End < later.Start && findIndex(earlier.ID) >= findIndex(later.ID) {
			r.addViolation("snapshot-list", "%s is not listed before the later %s", earlier.ID, later.ID)
		}
	}
	for id, state := range reportedStates {
		isListed := findIndex(id) >= 0
		if state == "COMPLETE" && !isListed || state == "FAILED" && isListed {
			r.addViolation("snapshot-list", "attempt %s was reported as %s; listed: %t", id, state, isListed)
		}
	}
}

// moveShard moves one random replica. A fault may make the move fail.
func (c *cluster) moveShard() {
	shards, listError := decodeOutput[[]shard](c.runAdmin("shard", "list"))
	status, statusError := c.getStatus()
	if listError != nil || statusError != nil {
		return
	}
	moved, target := shards[rand.N(len(shards))], status.Nodes[rand.N(len(status.Nodes))]
	if target.State == "UP" && !slices.Contains(moved.Replicas, target.ID) {
		start := getTime()
		result := c.runAdmin("shard", "move", strconv.Itoa(moved.ID),
			"--from", strconv.Itoa(moved.Replicas[rand.N(len(moved.Replicas))]), "--to", strconv.Itoa(target.ID))
		c.statistics.recordEvent(fmt.Sprint("shard move, exit status ", result.exitCode), getTime()-start)
		if result.exitCode != 0 {
			c.t.Logf("%s shard move of %s: %.300s", formatTime(getTime()), formatTime(start), result.stderr[max(0, len(result.stderr)-300):])
		}
	}
}
