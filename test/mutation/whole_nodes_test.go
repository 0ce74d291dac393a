package mutation

import (
	"flag"
	"testing"
)

var runsWholeNodes = flag.Bool("whole-nodes", false, "run the tests of the whole-node simulation, which take minutes")

// wholeNodeMutant must fail within 100 seeds that draw only actions. file is relative to internal/.
type wholeNodeMutant struct{ name, file, original, replacement, actions, expectedFailure string }

// Each mutant removes the fix of the bug with that number in journal/bugs.
func TestWholeNodeSimulationFindsFixedBugs(t *testing.T) {
	requireWholeNodeFailures(t, []wholeNodeMutant{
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
	})
}

func TestWholeNodeSimulationFindsBrokenFeatures(t *testing.T) {
	requireWholeNodeFailures(t, []wholeNodeMutant{
		{"wait for the primary's lease", "cluster/lease/standby.go", "return syncutil.Sleep(ctx, fenceDuration)", "return syncutil.Sleep(ctx, 0)",
			"promote", "there are two primaries|P[12]"},
		{"final cut of a switchover", "backup/standby/steps.go", "c.Follower.ApplyCut(applyContext, state.Switchover.FinalCut.ID)", "applyContext.Err()",
			"switchover", "P[12]"},
		{"deletions of a standby", "backup/follow/chunk_writer.go", "		if err == nil {\n			err = w.addRecord(", "		if err == nil && data != nil {\n			err = w.addRecord(",
			"promote", "P[125]"},
		{"transaction ids of a standby", "backup/follow/chunk_writer.go", "IncludesIDs: true", "IncludesIDs: false",
			"switchover", "resen[dt]|transaction lines"},
		{"repair of lost datagrams", "network/transport/datagram_sender.go", "if !isContinuation && (len(next.frames) > 0 ||", "if !isContinuation && len(next.frames) == 0 && (",
			"bad-datagrams,datagram-repair", "datagrams a second|only datagrams were disturbed"},
		{"shares of a confirmed repair", "backup/recovery/repair.go", "record.ComputeShare(request.Total,", "record.ComputeShare(0,",
			"confirm-repair", "the repair"},
		{"selection of a cut by its own time", "repository/points.go", "return !end.CutTime.After(limit)", "return end.CutTime.Before(limit)",
			"past-cuts", "selects"},
		{"values of a served cut", "server/cutserver/store.go", "if found {", "if found && len(entry.Value) > 3 {",
			"past-cuts", "serve snapshot"},
	})
}

func requireWholeNodeFailures(t *testing.T, mutants []wholeNodeMutant) {
	if !*runsWholeNodes {
		t.Skip("it needs -whole-nodes")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			requireFailure(t, mutant{m.name, "internal/" + m.file, m.original, m.replacement, []string{
				"-tags=nodesim", "-ldflags=-checklinkname=0", "./internal/tooling/nodesim", "-run=TestRandomActions", "-seeds=100", "-actions=" + m.actions,
			}}, m.expectedFailure)
		})
	}
}
