package promises

import (
	"os/exec"
	"strings"
	"testing"
)

// copyLiveRepository runs `cp -a`, which may miss only the temporary files of the cluster's periodic writes.
func copyLiveRepository(t *testing.T, source, destination string) {
	t.Helper()
	output, err := exec.Command("cp", "-a", source, destination).CombinedOutput()
	if lineCount := strings.Count(string(output), "\n"); err != nil && (lineCount == 0 || strings.Count(string(output), ".tmp'") != lineCount) {
		t.Fatalf("cp -a %s %s: %v\n%s", source, destination, err, output)
	}
}
