package audit

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/revert"
)

type revertResult struct {
	RevertedKeyCount  int    `json:"reverted_key_count"`
	UnchangedKeyCount int    `json:"unchanged_key_count"`
	ConflictKeyCount  int    `json:"conflict_key_count"`
	NetChange         string `json:"net_change"`
}

func TestRevertChangesOnlyKeysThatStillHaveTheirBadValue(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	client, ctx, audit := cluster.NewClient(), clustertest.NewContext(t), auditor{t: t, repository: cluster.Repository}
	runCommands := func(commands string) {
		for command := range strings.SplitSeq(commands, ",") {
			var arguments []any
			for field := range strings.FieldsSeq(command) {
				arguments = append(arguments, field)
			}
			cluster.Must(client.Do(ctx, arguments...).Err())
		}
	}
	cluster.Must(client.Set(ctx, "a:empty", "", 0).Err())
	runCommands("SET a:changed 10, SET a:deleted 200 EX 9000, SET a:conflict 3000, SET a:repaired 4 EX 9000, SET a:ttl 5 EX 9000, SET a:kept 6, SET a:\xff \xfe, SET other 1")
	good := cluster.MustCreateSnapshot().ID
	runCommands("SET a:changed 11, DEL a:deleted, SET a:conflict 0, SET a:repaired 0, EXPIRE a:ttl 500, EXPIRE a:kept 500, SET a:added 50, SET a:\xff x, DEL a:empty, SET other 2")
	bad := cluster.MustCreateSnapshot().ID
	runCommands("INCR a:conflict, SET a:later 7")
	conflictsPath := filepath.Join(t.TempDir(), "conflicts")
	expectResult := func(expected revertResult, expectedError string, arguments ...string) {
		t.Helper()
		output, err := cluster.RunAdmin(ctx, append([]string{"revert", "--from", good, "--to", bad, "--json", "--conflicts-file", conflictsPath}, arguments...)...)
		if expectedError != "" {
			expectCommandError(t, err, expectedError)
		} else {
			mustSucceed(t, err)
		}
		if expected != (revertResult{}) && clustertest.DecodeJSON[revertResult](t, output) != expected {
			t.Fatalf("revert %v = %s, expected %+v", arguments, output, expected)
		}
	}
	expectResult(revertResult{1, 0, 0, "4"}, "", "--match", "*:rep*", "--yes")
	expectResult(revertResult{}, "not confirmed", "--prefix", "a:")
	if _, err := cluster.RunAdmin(ctx, "revert", "--from", good, "--to", good, "--prefix", "a:", "--yes"); err == nil || !strings.Contains(err.Error(), "both select") {
		t.Errorf("revert between a cut and itself returned %v, expected a refusal", err)
	}
	expectResult(revertResult{7, 1, 1, "149"}, "1 keys are conflicts", "--prefix", "a:", "--dry-run")
	expectResult(revertResult{7, 1, 1, "149"}, "1 keys are conflicts", "--prefix", "a:", "--yes")
	expectResult(revertResult{0, 8, 1, "0"}, "1 keys are conflicts", "--prefix", "a:", "--yes")
	audit.expectDump(map[string]string{
		"a:changed": "10", "a:deleted": "200", "a:conflict": "1", "a:repaired": "4", "a:ttl": "5", "a:kept": "6", "a:\xff": "\xfe", "a:empty": "", "a:later": "7", "other": "2",
	}, cluster.MustCreateSnapshot().ID)

	conflictsPath += ".overwritten"
	expectResult(revertResult{1, 8, 0, "2999"}, "", "--prefix", "a:", "--yes", "--overwrite")
	expectResult(revertResult{0, 9, 0, "0"}, "", "--prefix", "a:", "--yes", "--overwrite")
	const expectedLine = `{"key":"a:conflict","from":{"value":"3000"},"to":{"value":"0"},"live":{"value":"1"},"is_overwritten":true}` + "\n"
	if conflicts, err := os.ReadFile(conflictsPath); string(conflicts) != expectedLine {
		t.Errorf("conflicts = %s with error %v, expected %s", conflicts, err, expectedLine)
	}
	if differences := audit.mustRun("diff", good, cluster.MustCreateSnapshot().ID); bytes.Count(differences, []byte("\n")) != 2 {
		t.Errorf("differences in values and expiry times = %s, expected only a:later and other", differences)
	}
}

func TestRevertIgnoresOneFastClock(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 3}, "faults")
	client, ctx := cluster.NewClient(), clustertest.NewContext(t)
	cluster.Must(cluster.WaitForStatus(ctx, func(status devcluster.Status) bool { return status.MisplacedLeaderCount == 0 }))
	cluster.Must(client.Set(ctx, "hold", 500, 30*time.Minute).Err())
	good := cluster.MustCreateSnapshot().ID
	cluster.Must(client.Del(ctx, "hold").Err())
	bad := cluster.MustCreateSnapshot().ID
	cluster.SetFaultPlan(cluster.Nodes()[(cluster.FindLeader("hold").Index+1)%3], fault.Plan{ClockOffset: time.Hour})
	// A command that asked one random node would ask the fast one in a third of the runs.
	for range 12 {
		output := cluster.MustRunAdmin("revert", "--from", good, "--to", bad, "--prefix", "hold", "--dry-run", "--json")
		if expected := (revertResult{RevertedKeyCount: 1, NetChange: "500"}); clustertest.DecodeJSON[revertResult](t, output) != expected {
			t.Fatalf("revert = %s, expected %+v", output, expected)
		}
	}
}

// interceptedConnection calls beforeTransaction before it sends a TXN.
type interceptedConnection struct {
	net.Conn
	beforeTransaction func(request []byte)
}

func (c interceptedConnection) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte("\r\ntxn\r\n")) {
		c.beforeTransaction(request)
	}
	return c.Conn.Write(request)
}

func TestRevertKeepsWritesBetweenItsReadAndItsWriteAndResumes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	client, ctx, expected, badValues := cluster.NewClient(), clustertest.NewContext(t), generateAccounts("acct:", 5000), map[string]string{}
	source, err := repository.Open(ctx, cluster.Repository, repository.Options{})
	mustSucceed(t, err)
	writeCut := func(values map[string]string) *contents.Snapshot {
		writeKeys(t, cluster, values)
		opened, err := contents.Open(ctx, source, cluster.MustCreateSnapshot().ID)
		mustSucceed(t, err)
		return opened
	}
	for key := range expected {
		badValues[key] = "bad"
	}
	options := revert.Options{From: writeCut(expected), To: writeCut(badValues), KeysPerSecond: 20_000, ReportProgress: func(*revert.Result) {}}
	interruptedContext, interrupt := context.WithCancel(ctx)
	defer interrupt()
	var mutex sync.Mutex
	const raceCount = 20
	racedKeys, keyPattern := map[string]string{}, regexp.MustCompile(`acct:\d+`)
	raceTransaction := func(request []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(racedKeys) == raceCount {
			interrupt()
		} else if key := string(keyPattern.Find(request)); key != "" && client.Set(ctx, key, "later", 0).Err() == nil {
			racedKeys[key] = "later"
		}
	}
	reverter := batchclient.New(redis.ClusterOptions{Addrs: cluster.ListClientAddresses(), Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		return interceptedConnection{connection, raceTransaction}, err
	}}, cluster.MustGetStatus().ShardCount, "revert")
	defer reverter.Close()
	if _, err := revert.RevertKeys(interruptedContext, reverter, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected the interruption", err)
	}
	result, err := revert.RevertKeys(ctx, reverter, options)
	if err != nil || result.ConflictKeyCount != raceCount || result.RevertedKeyCount+result.UnchangedKeyCount != 5000-raceCount {
		t.Errorf("result = %+v with error %v, expected %d conflicts among 5000 keys", result, err, raceCount)
	}
	maps.Copy(expected, racedKeys)
	auditor{t: t, repository: cluster.Repository}.expectDump(expected, cluster.MustCreateSnapshot().ID)
}

func TestRevertReportsThatWritesArePausedAndContinuesAfterwards(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	good := cluster.MustCreateSnapshot().ID
	writeKeys(t, cluster, generateAccounts("acct:", 10))
	bad := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("pause-writes")
	process := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "revert", "--from", good, "--to", bad, "--prefix", "acct:", "--yes", "--admin", cluster.Nodes()[0].AdminAddress)
	messages, err := process.StderrPipe()
	mustSucceed(t, errors.Join(err, process.Start()))
	for lines := bufio.NewScanner(messages); lines.Scan(); {
		if strings.Contains(lines.Text(), "paused writes") {
			cluster.MustRunAdmin("resume-writes")
		}
	}
	mustSucceed(t, process.Wait())
}
