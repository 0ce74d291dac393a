package restore_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// newRestoreCommand returns `restore --replace` with a pseudoterminal as stdin, on which input is typed.
func (c testCluster) newRestoreCommand(snapshotID, input string) *exec.Cmd {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	c.Must(err)
	c.Must(unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	c.Must(err)
	terminal, err := os.OpenFile(fmt.Sprintf("/dev/pts/%d", number), os.O_RDWR|unix.O_NOCTTY, 0)
	c.Must(err)
	c.t.Cleanup(func() { _, _ = terminal.Close(), controller.Close() })
	_, err = controller.WriteString(input)
	c.Must(err)
	command := exec.CommandContext(clustertest.NewContext(c.t), clustertest.BuildBinary(c.t, "faults"),
		"restore", snapshotID, "--replace", "--admin", strings.Join(c.ListAdminAddresses(), ","))
	command.Stdin = terminal
	return command
}

func TestTerminalUserMustConfirmAndCanInterrupt(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	output, err := cluster.newRestoreCommand(snapshotID, "\n").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "[y/N]") || !strings.Contains(string(output), "not confirmed") {
		t.Fatalf("restore without a confirmation = %v, expected a prompt and a refusal:\n%s", err, output)
	}
	cluster.expectKeys(liveValue)

	member := cluster.Nodes()[0]
	waitUntilBlocked := cluster.blockAt(member, fault.Point{Name: "restore.member.install"})
	command := cluster.newRestoreCommand(snapshotID, "y\n")
	stderr, err := command.StderrPipe()
	cluster.Must(err)
	cluster.Must(command.Start())
	waitUntilBlocked()
	lines := bufio.NewReader(stderr)
	for line := ""; !strings.Contains(line, "STAGING: staged"); {
		line, err = lines.ReadString('\n')
		cluster.Must(err)
	}
	cluster.Must(command.Process.Signal(os.Interrupt))
	output, _ = io.ReadAll(lines)
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "cancelled by user") {
		t.Fatalf("interrupted restore = %v, expected exit status 1 after a cancellation:\n%s", err, output)
	}
	cluster.SetFaultPoints(member)
	cluster.expectKeys(liveValue)

	output, err = cluster.newRestoreCommand(snapshotID, "Yes\n").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "Restored snapshot") {
		t.Fatalf("confirmed restore = %v:\n%s", err, output)
	}
	cluster.expectKeys(snapshotValue)
}
