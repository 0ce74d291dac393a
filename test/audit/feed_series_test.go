package audit

import (
	"bufio"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestFeedFollowsARollbackAndAsksAfterALostSite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	addSnapshot := func(cluster *clustertest.Cluster, key string) string {
		writeKeys(t, cluster, map[string]string{key: "1"})
		return cluster.MustCreateSnapshot().ID
	}
	consumer := auditor{t: t, repository: cluster.Repository}.newConsumer(addSnapshot(cluster, "first"), map[string]string{"first": "1"})
	directory := cluster.Nodes()[0].DataDirectory
	cluster.KillNodes()
	cluster.Must(errors.Join(exec.Command("cp", "-a", directory, directory+".copy").Run(), cluster.StartNodes()))
	cluster.MustBecomeHealthy()
	discardedID := addSnapshot(cluster, "discarded")
	cluster.KillNodes()
	cluster.Must(errors.Join(os.RemoveAll(directory), os.Rename(directory+".copy", directory)))
	cluster.MustRun("node", "accept-disk", "--data-dir", directory)
	cluster.Must(cluster.StartNodes())
	cluster.MustBecomeHealthy()
	restoredID := addSnapshot(cluster, "second")
	lines, waitForExit := consumer.followFeed()
	consumer.applyLines(lines, discardedID, true)
	consumer.applyLines(lines, restoredID, true)

	cluster.KillNodes()
	replacement := clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: cluster.Repository})
	replacement.MustRunAdmin("restore", restoredID)
	lastID := addSnapshot(replacement, "third")
	series := repository.Manifest{ID: lastID}.GetSeries()
	if stderr := waitForExit(); !strings.Contains(stderr, "exit status 1") || !strings.Contains(stderr, "--source-cluster") || !strings.Contains(stderr, series) {
		t.Errorf("the feed ended with %q, expected a failure that names --source-cluster and series %s", stderr, series)
	}
	consumer.applyLines(consumer.mustRunFeed("--from", consumer.position, "--source-cluster", series), lastID, true)
	if len(consumer.values) != 3 || consumer.restoreCount != 2 {
		t.Errorf("values = %v after %d restores, expected first, second and third after the rollback and the restore", consumer.values, consumer.restoreCount)
	}
}

func TestFeedWaitsForAnOutageAtItsStart(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	location := "s3://bucket/prefix?region=us-east-1&use_path_style=true&endpoint=" + server.URL
	binary := clustertest.BuildBinary(t)
	command := exec.CommandContext(clustertest.NewContext(t), binary, "feed", "--repository", location, "--from", "cluster1-000001", "--follow")
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=test-secret", "AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_EC2_METADATA_DISABLED=true")
	stderr, err := command.StderrPipe()
	mustSucceed(t, errors.Join(err, devcluster.StartProcess(command)))
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), "waiting for the repository"); {
		if last := lines.Text(); !lines.Scan() {
			t.Fatalf("the feed ended with %q and %v, expected it to wait", last, command.Wait())
		}
	}
	mustSucceed(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait()))
}
