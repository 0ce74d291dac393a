package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

// createRepository returns a repository with a COMPLETE and a PARTIAL recovery point of the key acct:1.
func createRepository(t *testing.T) (directory, completeID, partialID string) {
	directory = t.TempDir()
	target, err := repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	builder := contentstest.NewBuilder(t, target, "c", 1)
	builder.Set("acct:1", "1", 0)
	builder.CutTime, builder.Kind, builder.MayHavePartialTransactions = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), repository.KindPoint, true
	partialID = builder.Publish()
	builder.CutTime, builder.MayHavePartialTransactions = builder.CutTime.Add(time.Second), false
	return directory, builder.Publish(), partialID
}

func TestDiffAllowsAPartialCutInItsSecondRepository(t *testing.T) {
	directory, completeID, partialID := createRepository(t)
	expectExitStatus(t, exitSuccess, "0 changed", "snapshot", "diff", completeID, partialID, "--repository", directory, "--after-repository", directory, "--allow-partial")
}

func TestDiffWithExitCodeFailsIfItComparesNoKey(t *testing.T) {
	directory, id, _ := createRepository(t)
	diff := []string{"snapshot", "diff", id, id, "--repository", directory, "--exit-code", "--prefix"}
	expectExitStatus(t, exitSuccess, "0 changed", append(diff, "acct:")...)
	expectExitStatus(t, exitFailure, "select no key", append(diff, "acount:")...)
}

func TestExtensionOfTheOutputSelectsTheFormatOfADump(t *testing.T) {
	directory, id, _ := createRepository(t)
	path := filepath.Join(t.TempDir(), "accounts.CSV")
	expectExitStatus(t, exitSuccess, "Rows:", "snapshot", "dump", id, "--repository", directory, "--output", path)
	if text, err := os.ReadFile(path); !strings.Contains(string(text), "key,value") {
		t.Errorf("the dump is %q with error %v, expected CSV", text, err)
	}
}

func TestReadRefusesATimeLongAfterTheLastRecoveryPoint(t *testing.T) {
	directory, id, _ := createRepository(t)
	expectExitStatus(t, exitSuccess, id, "snapshot", "sum", "@2020-01-01T00:01:00Z", "--repository", directory, "--prefix", "acct:")
	expectExitStatus(t, exitFailure, "no later recovery point", "snapshot", "sum", "@2020-01-02T00:00:00Z", "--repository", directory, "--prefix", "acct:")
}
