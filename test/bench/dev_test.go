package bench_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startDev runs `dev` and returns once it has written a new cluster.json.
func startDev(t *testing.T, directory string, arguments ...string) (*exec.Cmd, devcluster.Description) {
	t.Helper()
	_ = os.Remove(filepath.Join(directory, devcluster.DescriptionFileName))
	command := exec.Command(clustertest.BuildBinary(t), append([]string{"dev", "--dir", directory}, arguments...)...)
	command.Stderr = t.Output()
	if err := devcluster.StartProcess(command); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	var description devcluster.Description
	clustertest.WaitUntil(t, func() (err error) {
		description, err = devcluster.ReadDescription(directory)
		return err
	})
	return command, description
}

func TestDevIgnoresAnExportedRepository(t *testing.T) {
	directory, exported := t.TempDir(), t.TempDir()
	t.Setenv("STILLPOINT_REPOSITORY", exported)
	_, description := startDev(t, directory, "--nodes", "1", "--shards", "1", "--base-port", "0")
	if entries, err := os.ReadDir(exported); description.Repository != filepath.Join(directory, "repository") || len(entries) > 0 || err != nil {
		t.Errorf("repository = %s, and the exported one has %v, %v; expected one in %s, and no entry", description.Repository, entries, err, directory)
	}
}

func TestDevServesStopsAndReopens(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), clustertest.ReservePorts(t, 9)
	command, description := startDev(t, directory, "--nodes", "3", "--shards", "6", "--base-port", strconv.Itoa(basePort))
	if last := description.Nodes[2]; last.ID == 0 || last.AdminAddress != fmt.Sprintf("127.0.0.1:%d", basePort+8) || description.Repository != filepath.Join(directory, "repository") {
		t.Fatalf("cluster.json = %+v", description)
	}
	newClient := func() *redis.ClusterClient {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{description.Nodes[0].ClientAddress}, MaxRedirects: 30})
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	if err := newClient().Set(t.Context(), "key", "value", 0).Err(); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(command.Process.Signal(syscall.SIGINT), command.Wait()); err != nil {
		t.Fatal(err)
	}
	for _, node := range description.Nodes {
		if err := syscall.Kill(node.ProcessID, 0); err == nil {
			t.Errorf("process %d outlived dev", node.ProcessID)
		}
	}

	_, err := devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t), nil, "dev", "--dir", directory, "--shards", "7")
	if err == nil || !strings.Contains(err.Error(), "shard count is 7, but the existing cluster has 6") {
		t.Fatalf("reopening with another shard count: error = %v", err)
	}
	startDev(t, directory)
	if value, err := newClient().Get(t.Context(), "key").Result(); value != "value" {
		t.Fatalf("GET after reopening = %q, %v", value, err)
	}
}

func TestDevNamesAPortThatIsInUse(t *testing.T) {
	t.Parallel()
	basePort := clustertest.ReservePorts(t, 3)
	address := fmt.Sprintf("127.0.0.1:%d", basePort+1)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	_, err = devcluster.RunCommand(t.Context(), clustertest.BuildBinary(t), nil, "dev", "--nodes", "1", "--dir", t.TempDir(), "--base-port", strconv.Itoa(basePort))
	if err == nil || !strings.Contains(err.Error(), address) {
		t.Fatalf("error = %v, expected it to name %s", err, address)
	}
}
