package mutation

import (
	"flag"
	"testing"
)

var runsWholeNodes = flag.Bool("whole-nodes", false, "run TestWholeNodeSimulationFindsFixedBugs, which takes minutes")

// Each mutant removes the fix of the bug with that number in journal/bugs.
func TestWholeNodeSimulationFindsFixedBugs(t *testing.T) {
	if !*runsWholeNodes {
		t.Skip("it needs -whole-nodes")
	}
	for _, bug := range []struct{ name, file, original, replacement, actions, expectedFailure string }{
		{"fix of bug 19", "shard/txn/outcome.go", "err != nil && job.outcome == failed && job.stage != stageRejected", "false",
			"stall-disk,partition,slow-network,snapshot", "was refused, but its id has an outcome"},
		{"fix of bug 32", "cluster/lease/lease.go", "return errNoLease", "return nil",
			"restore-cut-off", "P[125]"},
		{"fix of bugs 33 and 34", "cluster/identity/start.go", "s.isRecordRead[node] = true\n", "s.isRecordRead[node] = true\nreturn\n",
			"roll-back-disk,roll-back-pair", "P[12]|diverge|the cluster lost"},
		{"fix of bug 66", "shard/kv/cut_clock.go", "if !isServing || ", "if !isServing || local.IsFenced() || ",
			"slow-repository,fail-repository,restore", "after its time to live"},
		{"fix of bug 602", "cluster/lease/missed_pause.go", "h.missedPause.Store(&MissedPause{document, version})", "",
			"pause-cut-off", "while writes were paused"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			requireFailure(t, mutant{bug.name, "internal/" + bug.file, bug.original, bug.replacement, []string{
				"-tags=nodesim", "-ldflags=-checklinkname=0", "./internal/tooling/nodesim", "-run=TestRandomActions", "-seeds=100", "-actions=" + bug.actions,
			}}, bug.expectedFailure)
		})
	}
}
