package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

type restoreOutcome struct {
	ID               int
	State, Reason    string
	SafetySnapshotID string `json:"safety_snapshot_id"`
}

// getLastRestore waits until no restore runs, and returns the newest one.
func (c *cluster) getLastRestore() (last restoreOutcome) {
	c.waitUntil("no restore runs", func() error {
		history, err := decodeOutput[[]restoreOutcome](c.runAdmin("restore", "history"))
		if err != nil || len(history) == 0 {
			return err
		}
		last = history[len(history)-1]
		if last.State != "COMPLETE" && last.State != "FAILED" {
			return fmt.Errorf("the newest restore is %+v", last)
		}
		return nil
	})
	return last
}

// runRestore restores target, a cut of the round, under load and one fault, and checks P5.
func (c *cluster) runRestore(w *workload, target snapshot, isLast bool, inject func(during *workload, status clusterStatus)) {
	keys := w.listKeys()
	status, previous := c.waitUntilHealthy(), c.getLastRestore()
	during := c.createWorkload()
	defer c.reportViolations(during.record)
	c.isRestoreCanceled = false
	start := getTime()
	result := c.restoreUnderLoad(w, during, target, func() { inject(during, status) })
	outcome := c.getLastRestore()
	isComplete := outcome.ID != previous.ID && outcome.State == "COMPLETE"
	c.t.Logf("%s restore of %s: exit status %d, %+v", formatTime(getTime()), target.ID, result.exitCode, outcome)
	c.statistics.recordEvent(fmt.Sprintf("restore complete: %t, exit status %d", isComplete, result.exitCode), 0)
	if result.exitCode == 0 && !isComplete || c.isRestoreCanceled && isComplete {
		w.addViolation("exit-status", "restore: %+v; canceled: %t; history has %+v", result, c.isRestoreCanceled, outcome)
	}

	reader := c.createClient(10 * time.Second)
	defer reader.closeConnections()
	actual, err := reader.readKeys(keys)
	requireNoError(c.t, err)
	during.Final, err = reader.readKeys(during.listKeys())
	requireNoError(c.t, err)
	expected := w.Final
	if isComplete {
		expected = target.Contents
	}
	w.checkContents("the cluster after the restore of "+target.ID, keys, actual, expected)
	during.checkSwitch(w.Final, expected)
	if !isComplete {
		during.checkLightLoad()
	} else if outcome.SafetySnapshotID != "" {
		replaced, err := c.dumpSnapshot(outcome.SafetySnapshotID, during.Prefix)
		requireNoError(c.t, err)
		during.checkFencedWrites(replaced)
		during.checkFencedIncrements(replaced)
		c.checkReplacedPoints(w, during, start, replaced)
		replaced, err = c.dumpSnapshot(outcome.SafetySnapshotID, w.Prefix)
		requireNoError(c.t, err)
		w.checkContents("safety snapshot "+outcome.SafetySnapshotID, keys, replaced, w.Final)
	}
	during.checkPauses()
	w.Final = actual
	if isLast {
		c.resendTransfers(w)
	}
}

// checkReplacedPoints reads the last recovery points that were made during a restore, whose safety snapshot has replaced.
func (c *cluster) checkReplacedPoints(w, during *workload, start time.Duration, replaced map[string]string) {
	remainingCount := 3
	for _, path := range c.listStatementPaths("*") {
		point, isNew := c.readPoint(path, start)
		if manifest := point.Statement.Manifest; !isNew || !manifest.IsReplaced || manifest.Kind == "safety" || remainingCount == 0 || c.isExpired(point) {
			continue
		}
		remainingCount--
		contents, err := c.dumpSnapshot(point.ID, w.Prefix)
		requireNoError(c.t, err)
		w.checkContents("the replaced recovery point "+point.ID, w.listKeys(), contents, w.Final)
		point.Contents, err = c.dumpSnapshot(point.ID, during.Prefix)
		requireNoError(c.t, err)
		during.checkReplacedPoint(point, replaced)
		c.statistics.recordEvent("checked cut during a restore", 0)
	}
}

// checkReplacedPoint compares point with the writes of the light load. It omits the reads, which may be of the restored contents.
func (r *record) checkReplacedPoint(point snapshot, replaced map[string]string) {
	writes := &record{Lists: map[string][]operation{}, Final: replaced}
	for key, operations := range r.Lists {
		writes.Lists[key] = slices.DeleteFunc(slices.Clone(operations), func(sent operation) bool { return sent.Command[0] == "GET" })
	}
	writes.checkInstant(point)
	r.Violations = append(r.Violations, writes.Violations...)
	for _, group := range r.Bitmasks {
		r.checkBitmaskRead(group, group.readContents("cut "+point.ID, point.Start, point.End, point.Contents), group.readContents("", 0, 0, replaced))
	}
}

// restoreUnderLoad records writes of new keys in during, and reads of the accounts in during.Registers.
func (c *cluster) restoreUnderLoad(w, during *workload, target snapshot, inject func()) (result commandResult) {
	ctx, stopLoad := during.startLightLoad()
	defer stopLoad()
	during.startClients(ctx, 8, 4*time.Millisecond, func(reader *client) {
		key := w.formatKey("account", rand.N(accountCount))
		during.addOperations(during.Registers, key, during.sendPipeline(reader, key, []string{"GET", key})...)
	})
	var command sync.WaitGroup
	arguments := append([]string{"restore", "--replace"}, target.buildSelector(0)...)
	if c.s3 == nil {
		arguments = append(arguments, "--repository", c.repository)
	}
	command.Go(func() { result = c.runAdmin(arguments...) })
	if len(c.servers) > 0 {
		time.Sleep(rand.N(time.Second))
		inject()
	}
	command.Wait()
	c.waitUntilHealthy()
	return result
}

func (c *cluster) injectRestoreFault(_ *workload, status clusterStatus) {
	names := []string{"kill", "terminate", "freeze", "kill-two", "kill-all", "wipe"}
	if *isIsolated {
		names = append(names, "power-loss", "power-loss-all", "power-loss-all", "partition", "partition-halves", "disk-error", "cancel-restore")
	}
	c.injectFault(names[rand.N(len(names))], status)
}

// resendTransfers checks that the ids of the transfers in the restored state were restored too.
func (c *cluster) resendTransfers(w *workload) {
	sender := c.createClient(10 * time.Second)
	defer sender.closeConnections()
	resendCount := 0
	for _, current := range slices.Backward(w.Transfers) {
		if w.Final[current.getJournalKey()] == "" || !current.canResend(getTime()) {
			continue
		}
		if result := sender.sendUntilFinal(current.buildCommand()...); result.Text != "OK" {
			w.addViolation("transfer-outcome", "%s is in the restored state, and its resend got %+v", current.ID, result)
		}
		resendCount++
		if resendCount == 200 {
			break
		}
	}
	actual, err := sender.readKeys(w.listKeys())
	requireNoError(c.t, err)
	w.checkContents("the cluster after "+strconv.Itoa(resendCount)+" resends", w.listKeys(), actual, w.Final)
}

func (r *record) checkContents(name string, keys []string, actual, expected map[string]string) {
	for _, key := range keys {
		if actual[key] != expected[key] {
			r.addViolation("restore-contents", "%s has %s = %q, expected %q", name, key, actual[key], expected[key])
		}
	}
}

// checkSwitch checks that every read saw the old or the new contents, and none the old after any saw the new.
func (r *record) checkSwitch(before, after map[string]string) {
	lastOldStart, firstNewEnd := time.Duration(0), infiniteTime
	for key, reads := range r.Registers {
		for _, read := range reads {
			switch value := read.Reply.Text; {
			case read.Reply.Error != "":
			case value != before[key] && value != after[key]:
				r.addViolation("restore-partial", "GET %s at %s returned %q, expected %q or %q", key, formatTime(read.Start), value, before[key], after[key])
			case value != after[key]:
				lastOldStart = max(lastOldStart, read.Start)
			case value != before[key]:
				firstNewEnd = min(firstNewEnd, read.End)
			}
		}
	}
	if lastOldStart > firstNewEnd {
		r.addViolation("restore-switch", "old contents were served at %s, after new ones at %s", formatTime(lastOldStart), formatTime(firstNewEnd))
	}
}

// checkFencedWrites checks that each acknowledged write is in the safety snapshot or in the new generation.
func (r *record) checkFencedWrites(replaced map[string]string) {
	for key, operations := range r.Lists {
		lengths, hasDuplicate := indexTokens(replaced[key] + r.Final[key])
		if hasDuplicate {
			r.addViolation("duplicate-write", "key %s is %q in the safety snapshot and %q after the restore", key, replaced[key], r.Final[key])
		}
		for _, write := range operations {
			if write.Command[0] == "APPEND" && !write.Reply.isUnknown() && (lengths[write.Command[2]] > 0) != (write.Reply.Error == "") {
				r.addViolation("restore-fence", "%v at %s got %+v; kept: %t", write.Command, formatTime(write.Start), write.Reply, write.Reply.Error != "")
			}
		}
	}
}
