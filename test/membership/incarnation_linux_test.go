package membership

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// isolatedClone runs volume clones of a cluster's disks at the same addresses, in a network namespace of its own.
type isolatedClone struct {
	t        *testing.T
	original *clustertest.Cluster
	// holder is a process that keeps the namespace alive.
	holder  *exec.Cmd
	servers []*exec.Cmd
}

func (c *isolatedClone) startProcess(command *exec.Cmd) *exec.Cmd {
	c.original.Must(command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	return command
}

func (c *isolatedClone) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.t.Context(), "nsenter", append([]string{fmt.Sprintf("--net=/proc/%d/ns/net", c.holder.Process.Pid)}, arguments...)...)
}

func (c *isolatedClone) runAdmin(arguments ...string) (output []byte) {
	c.t.Helper()
	node := c.original.Nodes()[0]
	clustertest.WaitUntil(c.t, func() error {
		data, err := c.newCommand(slices.Concat(node.Command[:1], arguments, []string{"--json", "--admin", node.AdminAddress})...).Output()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
			err = fmt.Errorf("%w: %s", err, exit.Stderr)
		}
		output = data
		return err
	})
	return output
}

// startIsolatedClone clones the disks of the running original at one instant, and starts their nodes.
func startIsolatedClone(t *testing.T, original *clustertest.Cluster) *isolatedClone {
	c, nodes := &isolatedClone{t: t, original: original, holder: exec.CommandContext(t.Context(), "sleep", "1h")}, original.Nodes()
	c.holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	c.startProcess(c.holder)
	original.Must(c.newCommand("ip", "link", "set", "lo", "up").Run())
	for _, node := range nodes {
		node.Pause()
	}
	var directories []string
	for index, node := range nodes {
		directories = append(directories, t.TempDir())
		original.Must(cloneVolume(node, &devcluster.Node{DataDirectory: directories[index]}))
	}
	for index, node := range nodes {
		node.Resume()
		arguments := slices.Clone(node.Command)
		arguments[slices.Index(arguments, node.DataDirectory)] = directories[index]
		c.servers = append(c.servers, c.startProcess(c.newCommand(arguments...)))
	}
	return c
}

func TestVolumeCloneAtTheSameAddressesLeavesARunningOriginalAlone(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	production.writeKeys("production")
	first := production.MustCreateSnapshot()
	series := getSeries(first)
	clone := startIsolatedClone(t, production.Cluster)

	if cloned := clustertest.DecodeJSON[devcluster.Snapshot](t, clone.runAdmin("snapshot", "create")); getSeries(cloned) == series {
		t.Errorf("the clone has taken snapshot %s, expected another series", cloned.ID)
	}
	clone.runAdmin("snapshot", "prune", "--keep-last", "1")
	production.Must(errors.Join(clone.servers[1].Process.Kill(), clone.servers[2].Process.Kill()))
	clone.runAdmin("shard", "recover", "--yes", "--ignore-repository")

	fences, _ := filepath.Glob(filepath.Join(production.Repository, "witness", series, "registers", "fence", "*"))
	if next := production.MustCreateSnapshot(); getSeries(next) != series || len(fences) > 0 {
		t.Errorf("the original has taken snapshot %s and has the fences %q, expected series %s and none", next.ID, fences, series)
	}
	production.MustVerifySnapshot(first.ID)
	production.expectKeys("production")
}

func TestFullRestartDuringAnOutageServesAndKeepsTheSeries(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	r.writeKeys("old")
	series := getSeries(r.MustCreateSnapshot())
	r.KillNodes()
	r.Must(errors.Join(os.Rename(r.Repository, r.Repository+".volume"), r.StartNodes()))
	r.expectKeys("old")
	r.writeKeys("new")
	r.Must(errors.Join(os.RemoveAll(r.Repository), os.Rename(r.Repository+".volume", r.Repository)))
	if next := r.MustCreateSnapshot(); getSeries(next) != series {
		t.Errorf("snapshot id = %s, expected one of series %s", next.ID, series)
	}
}
