// Package audit tests, with real processes, what an auditor can do with a repository.
package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// auditor runs commands with nothing but a repository and key files.
type auditor struct {
	t           *testing.T
	repository  string
	environment []string
}

func (a auditor) run(arguments ...string) ([]byte, error) {
	arguments = append(append([]string{"snapshot"}, arguments...), "--repository", a.repository)
	return devcluster.RunCommand(clustertest.NewContext(a.t), clustertest.BuildBinary(a.t), a.environment, arguments...)
}

func (a auditor) mustRun(arguments ...string) []byte {
	a.t.Helper()
	output, err := a.run(arguments...)
	mustSucceed(a.t, err)
	return output
}

// expectFailure requires exit status 1 with expectedText on stderr, and returns stdout.
func (a auditor) expectFailure(expectedText string, arguments ...string) []byte {
	a.t.Helper()
	output, err := a.run(arguments...)
	expectCommandError(a.t, err, expectedText)
	return output
}

func expectCommandError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if failure, ok := errors.AsType[*devcluster.CommandError](err); !ok || failure.ExitCode != 1 || !strings.Contains(failure.Stderr, expectedText) {
		t.Fatalf("error = %v, expected exit status 1 and %q on stderr", err, expectedText)
	}
}

func (a auditor) listIDs() (ids []string) {
	a.t.Helper()
	for _, entry := range clustertest.DecodeJSON[[]struct{ ID string }](a.t, a.mustRun("list", "--json")) {
		ids = append(ids, entry.ID)
	}
	return ids
}

type dumpLine struct {
	Key, Value  string
	KeyBase64   []byte     `json:"key_base64"`
	ValueBase64 []byte     `json:"value_base64"`
	ExpiresAt   *time.Time `json:"expires_at"`
}

func (a auditor) expectDump(expected map[string]string, arguments ...string) {
	a.t.Helper()
	mustSucceed(a.t, a.checkDump(expected, arguments...))
}

func (a auditor) checkDump(expected map[string]string, arguments ...string) error {
	output, err := a.run(append([]string{"dump"}, arguments...)...)
	if err != nil {
		return err
	}
	dumped := map[string]string{}
	lineCount := 0
	for text := range bytes.Lines(output) {
		line := clustertest.DecodeJSON[dumpLine](a.t, text)
		dumped[line.Key+string(line.KeyBase64)] = line.Value + string(line.ValueBase64)
		lineCount++
	}
	if lineCount != len(expected) || !maps.Equal(dumped, expected) {
		return fmt.Errorf("dump %v has %d lines that differ from the expected %d keys", arguments, lineCount, len(expected))
	}
	return nil
}

// copyRepository returns an auditor of a copy of the repository.
func (a auditor) copyRepository(t *testing.T) auditor {
	t.Helper()
	directory := t.TempDir()
	mustSucceed(t, os.CopyFS(directory, os.DirFS(a.repository)))
	return auditor{t: t, repository: directory}
}

// readFiles returns the contents of all files below directory, by relative path.
func readFiles(t *testing.T, directory string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	mustSucceed(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generateAccounts returns count keys with the given prefix, whose values sum to count*(count-1)/2.
func generateAccounts(prefix string, count int) map[string]string {
	accounts := make(map[string]string, count)
	for index := range count {
		accounts[fmt.Sprintf("%s%d", prefix, index)] = strconv.Itoa(index)
	}
	return accounts
}

func writeKeys(t *testing.T, cluster *clustertest.Cluster, values map[string]string) {
	t.Helper()
	ctx := clustertest.NewContext(t)
	_, err := cluster.NewClient().Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for key, value := range values {
			pipeline.Set(ctx, key, value, 0)
		}
		return nil
	})
	mustSucceed(t, err)
}

// generateKeys runs `key generate`, and returns a function that gives the path of one of its files.
func generateKeys(t *testing.T) (getPath func(name string) string) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "keys")
	binary := clustertest.BuildBinary(t)
	_, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, "key", "generate", "--dir", directory)
	mustSucceed(t, err)
	return func(name string) string { return filepath.Join(directory, name) }
}

func passToAllServers(arguments ...string) func(int) []string {
	return func(int) []string { return arguments }
}
