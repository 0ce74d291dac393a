// Package mutation shows that the tests can fail: it removes one safety mechanism at a time from
// the source, through a build overlay, and expects a test of the named package to notice.
package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

type mutant struct {
	name, file, original, replacement string
	// testArguments select the tests that must fail.
	testArguments []string
}

var (
	barrierTests       = []string{"./internal/backup/barrier"}
	unsyncedFrameTests = []string{"./internal/replication/multiraft", "-run", "TestPeersHearNothing"}
	simulatorTests     = []string{"./internal/tooling/simulator", "-run", "TestPromisesHoldUnderFaults"}
)

// expectedFailures holds, by mutant name, a pattern for the check that must fail, where that is known.
var expectedFailures = map[string]string{}

var mutants = []mutant{
	{"post-pin hold check", "internal/backup/barrier/member.go", "case !isHoldUnbroken:", "case false:", barrierTests},
	{"VALIDATE", "internal/backup/barrier/member.go", "stepValidating):\n\tcase err != nil:", "stepValidating):\n\tcase false:", barrierTests},
	{"own-term rule", "internal/backup/barrier/member.go", "if appliedTerms[index] != leadership.Term {", "if index < 0 {", barrierTests},
	{"member hold timer", "internal/backup/barrier/member.go", "n.deadline = now + n.holdTimeout", "n.deadline = now + time.Hour", barrierTests},
	{"hold window", "internal/backup/barrier/node.go", "n.windowStartTime+window-now)", "window)", barrierTests},
	{"gate hold timer", "internal/replication/multiraft/gate.go", "time.AfterFunc(timeout,", "time.AfterFunc(time.Hour,", []string{"./internal/replication/multiraft", "-run", "TestGateOpens"}},
	{"coverage check", "internal/backup/barrier/coordinator_export.go", "if pieceCount != 1 {", "if pieceCount < 0 {", barrierTests},
	{"log fsync", "internal/storage/raftlog/log.go", "err = l.current.file.SyncData()", "err = nil", []string{"./internal/storage/raftlog"}},
	{"sync before a response", "internal/replication/multiraft/log_writer.go", "case r.lastWrite <= c.finishedWriteCount:", "case len(entries) == 0 || r.lastWrite <= c.finishedWriteCount:", simulatorTests},
	{"sync before a sequence report", "internal/replication/multiraft/peers.go", "header.sequence = c.sequences.durable", "header.sequence = max(c.sequences.durable, c.current.sequence)", unsyncedFrameTests},
	{"stop after a failed sync", "internal/replication/multiraft/host.go", "h.log.Append(frame); err != nil {", "h.log.Append(frame); false {", unsyncedFrameTests},
	{"recurring sweeps", "internal/backup/catalog/cleanup.go", "if m.resweepInterval == 0 {", "if true {", simulatorTests},
	{"durable term and vote", "internal/replication/multiraft/log_writer.go", "if mustSync {", "if len(entries) > 0 {", simulatorTests},
	{"quorum check of reads", "internal/replication/multiraft/confirmations.go", "return id == r.id || slices", "return true || slices", simulatorTests},
	{"apply gate", "internal/backup/barrier/member.go", "n.step = stepHolding\n", "n.step = stepHolding\n\tn.actions = append(n.actions, OpenGate{})\n", simulatorTests},
	{"outdated disk check", "internal/replication/multiraft/log_sequence.go", "if isLost {", "if isLost && false {", simulatorTests},
	{"durable index before truncation", "internal/replication/multiraft/log_truncation.go", "c.Environment.GetDurableIndex(r.group)", "r.log.appliedIndex", simulatorTests},
}

func TestRemovingASafetyMechanismFailsATest(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			runTests := func(stopFlag string) string {
				command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", stopFlag, "-overlay", writeOverlay(t, root, m)}, m.testArguments...)...)
				command.Dir, command.Env = root, append(os.Environ(), "GOMAXPROCS=2")
				output, _ := command.CombinedOutput()
				return string(output)
			}
			output, pattern := runTests("-failfast"), regexp.MustCompile(expectedFailures[m.name])
			if !strings.Contains(output, "--- FAIL") {
				t.Fatalf("no test fails without the %s:\n%s", m.name, output)
			}
			// A mutant can violate several checks, so the first failing seed need not show the expected one.
			if !pattern.MatchString(output) && !pattern.MatchString(runTests("-failfast=false")) {
				t.Fatalf("no failure without the %s matches %q; the first is:\n%s", m.name, pattern, output)
			}
			t.Logf("%.400s", output)
		})
	}
}

func writeOverlay(t *testing.T, root string, m mutant) string {
	path, directory := filepath.Join(root, m.file), t.TempDir()
	source, err := os.ReadFile(path)
	if count := strings.Count(string(source), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 (error: %v)", m.file, count, m.original, err)
	}
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	if err == nil {
		err = os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600)
	}
	if err == nil {
		err = os.WriteFile(overlayPath, overlay, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
