// Package mutation shows that the tests can fail: it removes one safety mechanism at a time from
// the source, through a build overlay, and expects a test of the named package to notice.
package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

type mutant struct {
	name, file, original, replacement string
	// testArguments select the tests that must fail.
	testArguments []string
}

var simulatorTests = []string{"./internal/tooling/simulator", "-run", "TestPromisesHoldUnderFaults"}

// expectedFailures holds, by mutant name, a pattern for the check that must fail, where that is known.
var expectedFailures = map[string]string{}

// Each area's file adds its mutants.
var mutants []mutant

func TestRemovingASafetyMechanismFailsATest(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			requireFailure(t, m, expectedFailures[m.name])
		})
	}
}

func requireFailure(t *testing.T, m mutant, expectedFailure string) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	runTests := func(stopFlag string) string {
		command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", stopFlag, "-overlay", writeOverlay(t, root, m)}, m.testArguments...)...)
		command.Dir, command.Env = root, append(os.Environ(), "GOMAXPROCS=2")
		output, _ := command.CombinedOutput()
		return string(output)
	}
	output, pattern := runTests("-failfast"), regexp.MustCompile(expectedFailure)
	if !strings.Contains(output, "--- FAIL") {
		t.Fatalf("no test fails without the %s:\n%s", m.name, output)
	}
	// A mutant can violate several checks, so the first failing seed need not show the expected one.
	if !pattern.MatchString(output) && !pattern.MatchString(runTests("-failfast=false")) {
		t.Fatalf("no failure without the %s matches %q; the first is:\n%s", m.name, pattern, output)
	}
	t.Logf("%.400s", output)
}

func writeOverlay(t *testing.T, root string, m mutant) string {
	path, directory := filepath.Join(root, m.file), t.TempDir()
	source, err := os.ReadFile(path)
	if count := strings.Count(string(source), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 (error: %v)", m.file, count, m.original, err)
	}
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	if err == nil {
		err = os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600)
	}
	if err == nil {
		err = os.WriteFile(overlayPath, overlay, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
