package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type loggedEvent struct {
	Kind, User, Reason string
	Snapshot           struct{ ID string }
}

// expectLogged requires that the log has expected in this order, among other events. It compares the
// reason only if one is expected, and returns the matching events.
func (a auditor) expectLogged(expected [][3]string, arguments ...string) (matches []loggedEvent) {
	a.t.Helper()
	events := clustertest.DecodeJSON[[]loggedEvent](a.t, a.mustRun(append([]string{"log", "--json"}, arguments...)...))
	for _, event := range events {
		if len(matches) < len(expected) && slices.Contains([][3]string{{event.Kind, event.Snapshot.ID}, {event.Kind, event.Snapshot.ID, event.Reason}}, expected[len(matches)]) {
			matches = append(matches, event)
		}
	}
	if len(matches) < len(expected) {
		a.t.Fatalf("log = %+v, expected it to continue with %v", events, expected[len(matches):])
	}
	return matches
}

func TestSnapshotsOfAFormerClusterCanBeHeldAndDeleted(t *testing.T) {
	t.Parallel()
	keys := generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: passToAllServers("--signing-key-file", keys("signing.key"))})
	writeKeys(t, cluster, generateAccounts("acct:", 100))
	first := cluster.MustCreateSnapshot().ID
	writeKeys(t, cluster, generateAccounts("acct:", 110))
	second := cluster.MustCreateSnapshot().ID
	cluster.Kill()
	audit := auditor{t: t, repository: cluster.Repository}
	run := func(arguments ...string) error {
		binary := clustertest.BuildBinary(t)
		_, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, append([]string{"repository", "--repository", audit.repository}, arguments...)...)
		return err
	}
	runSigned := func(arguments ...string) error {
		return run(append(arguments, "--signing-key-file", keys("signing.key"))...)
	}

	expectCommandError(t, runSigned("delete", first), "may still run")
	expectCommandError(t, run("delete", first, "--force"), "--signing-key-file")
	mustSucceed(t, runSigned("hold", "latest", "--reason", "audit", "--force"))
	expectCommandError(t, runSigned("delete", first, second), "has a hold")
	audit.expectDump(generateAccounts("acct:", 100), first)
	for range 2 {
		mustSucceed(t, runSigned("delete", first, "--recovery-points", "--reason", "closed"))
	}
	audit.expectDump(generateAccounts("acct:", 110), "latest")
	audit.mustRun("verify", second, "--public-key", keys("signing.pub"))
	mustSucceed(t, runSigned("hold", second, "--reason", "audit", "--release"))
	mustSucceed(t, runSigned("delete", second))

	audit.expectLogged([][3]string{{"hold", second, "audit"}, {"deletion", first, "closed"}, {"release", second, "audit"}, {"deletion", second}}, "--public-key", keys("signing.pub"))
	for path := range readFiles(t, audit.repository) {
		if strings.HasPrefix(path, "data/"+first) || strings.HasPrefix(path, "data/"+second) || strings.HasPrefix(path, "snapshots/") {
			t.Errorf("%s remains after all snapshots were deleted", path)
		}
	}
}
