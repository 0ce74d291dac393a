//go:build external

// Package manual runs the commands of the tutorial, the deployment guide and the runbook as they are printed.
package manual

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A line that ends in "# prints TEXT" must print TEXT.
const prelude = `set -eu -o pipefail
expect_output() { output=$(cat); echo "$output"; [[ $output == *"$1"* ]]; }
set -x
`

// checkStatus follows each block, because errexit ignores a failure within an && list.
const checkStatus = "(exit $?)\n"

var (
	blockPattern  = regexp.MustCompile("(?s)```sh\n(.*?)```")
	outputPattern = regexp.MustCompile(`(?m) +# prints (.*)$`)
)

func readPage(t *testing.T, page string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(clustertest.FindModuleRoot(t), "docs", page))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// readBlocks returns the shell blocks of a page between heading and the next heading, or all of
// them if heading is empty. The test's environment replaces the blocks that start with "# Your values".
func readBlocks(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	text := readPage(t, page)
	if heading != "" {
		_, text, _ = strings.Cut(text, "# "+heading+"\n")
		text, _, _ = strings.Cut(text, "\n##")
	}
	for _, block := range blockPattern.FindAllStringSubmatch(text, -1) {
		if !strings.HasPrefix(block[1], "# Your values") {
			blocks = append(blocks, outputPattern.ReplaceAllString(block[1], ` | expect_output '$1'`)+checkStatus)
		}
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no commands under the heading %q", page, heading)
	}
	return blocks
}

// readCommands returns the result of readBlocks as one script.
func readCommands(t *testing.T, page, heading string) string {
	t.Helper()
	return strings.Join(readBlocks(t, page, heading), "")
}

// runScript returns the stdout of script, and fails the test if one of its commands fails.
func runScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	path := "PATH=" + filepath.Dir(clustertest.BuildBinary(t)) + ":" + os.Getenv("PATH")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.Timeout)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, "bash", "-c", prelude+script)
	command.Dir, command.Env = directory, slices.Concat(os.Environ(), []string{path}, environment)
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, time.Second
	if err := devcluster.StartProcess(command); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // the script's background jobs
		t.Fatalf("%v\nstdout:\n%s\nstderr:\n%s", err, &stdout, &stderr)
	}
	return stdout.String()
}
