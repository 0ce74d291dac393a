package promises

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// document keeps the JSON text of each field, so that its type can be checked.
type document map[string]json.RawMessage

func decodeField[Value any](t *testing.T, source document, name string) (value Value) {
	t.Helper()
	if err := json.Unmarshal(source[name], &value); err != nil || string(source[name]) == "null" {
		t.Fatalf("field %s = %s, expected a %T", name, source[name], value)
	}
	return value
}

func requireFields[Value any](t *testing.T, source document, names ...string) {
	t.Helper()
	for _, name := range names {
		decodeField[Value](t, source, name)
	}
}

func requireOutput[Document any](t *testing.T, result commandResult) Document {
	t.Helper()
	output, err := decodeOutput[Document](result)
	requireNoError(t, err)
	return output
}

func expectExitCode(t *testing.T, expected int, description string, result commandResult) {
	t.Helper()
	if result.exitCode != expected || expected != 0 && result.stderr == "" {
		t.Errorf("%s: %+v, expected exit status %d", description, result, expected)
	}
}

// startDevCluster starts "stillpoint dev" and checks the fields of cluster.json.
func startDevCluster(t *testing.T, nodeCount, shardCount int) *cluster {
	directory := t.TempDir()
	dev := &server{t: t, volume: filepath.Join(t.TempDir(), "dev"), arguments: []string{"dev", "--dir", directory,
		"--nodes", strconv.Itoa(nodeCount), "--shards", strconv.Itoa(shardCount), "--base-port", strconv.Itoa(reservePorts(t, 3*nodeCount))}}
	dev.startProcess()
	t.Cleanup(func() { dev.stopProcess(syscall.SIGTERM) })
	c := &cluster{t: t, statistics: newStatistics()}
	var contents []byte
	c.waitUntil("cluster.json exists", func() (err error) {
		contents, err = os.ReadFile(filepath.Join(directory, "cluster.json"))
		return err
	})
	description := requireOutput[document](t, commandResult{stdout: string(contents)})
	c.repository = decodeField[string](t, description, "repository")
	for _, node := range decodeField[[]document](t, description, "nodes") {
		requireFields[int](t, node, "id", "pid")
		for _, path := range []string{c.repository, decodeField[string](t, node, "data_dir"), decodeField[[]string](t, node, "command")[0]} {
			if !filepath.IsAbs(path) {
				t.Errorf("path %q in cluster.json is not absolute", path)
			}
		}
		c.clientAddresses = append(c.clientAddresses, decodeField[string](t, node, "client_address"))
		c.adminAddresses = append(c.adminAddresses, decodeField[string](t, node, "admin_address"))
	}
	return c
}

func TestFixedInterface(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, 3, 8)
	// Without other cuts, the snapshot needs every object in data/.
	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0"))
	checkReplies(t, c)
	checkAdminDocuments(t, c)
	digest := checkSnapshotDocuments(t, c)
	for _, arguments := range []string{"no-such-command", "status --no-such-flag", "snapshot verify", "shard move x --from 1 --to 2", "dev --nodes x"} {
		expectExitCode(t, 2, arguments, runCommand(strings.Fields(arguments)...))
	}
	expectExitCode(t, 1, "verify of an unknown id", c.runOffline("snapshot", "verify", "unknown-000001"))
	expectExitCode(t, 1, "get of a missing key", c.runOffline("snapshot", "get", "latest", "missing"))
	expectExitCode(t, 1, "restore without --replace", c.runAdmin("restore", "latest", "--repository", c.repository))

	// P9 and P5: a copy of the repository restores into another shape, with the same digest.
	target, copied := startDevCluster(t, 1, 3), filepath.Join(t.TempDir(), "copy")
	copyLiveRepository(t, c.repository, copied)
	checkDamageIsRefused(t, target, copied, digest)
	expectExitCode(t, 0, "restore", target.runAdmin("restore", "latest", "--repository", "file://"+copied))
	expectExitCode(t, 0, "snapshot create", target.runAdmin("snapshot", "create"))
	verified := requireOutput[document](t, target.runOffline("snapshot", "verify", "latest", "--json"))
	if actual := decodeField[string](t, verified, "content_digest"); actual != digest {
		t.Errorf("digest after the restore = %s, expected %s", actual, digest)
	}
}

func checkReplies(t *testing.T, c *cluster) {
	sender := c.createClient(time.Minute)
	defer sender.closeConnections()
	buildTransaction := func(id string, operationCount int) []string {
		return append([]string{"TXN", id}, slices.Repeat([]string{"INCRBY", "sum:b", "1"}, operationCount)...)
	}
	value := strings.Repeat("v", 4<<20)
	for _, test := range []struct {
		command  []string
		expected string
	}{
		{[]string{"SET", "", ""}, "OK"},
		{[]string{"SET", "\xff\x00", "\xfe"}, "OK"},
		{[]string{"SET", "volatile", "1", "EX", "100000"}, "OK"},
		{[]string{"SET", strings.Repeat("k", 16<<10), value}, "OK"},
		{[]string{"SET", strings.Repeat("k", 16<<10+1), ""}, "16 KiB"},
		{[]string{"SET", "large", value + "v"}, "4 MiB"},
		{[]string{"APPEND", strings.Repeat("k", 16<<10), "v"}, "4 MiB"},
		{[]string{"MSET", "{a}1", value, "{a}2", value, "{a}3", value, "{a}4", value}, "16 MiB"},
		{buildTransaction("largest", 1000), "OK"},
		{buildTransaction("too-large", 1001), "1000"},
		{strings.Fields("TXN first SET sum:a 9223372036854775807 IFABSENT sum:a"), "OK"},
		{strings.Fields("TXN first SET sum:a 9223372036854775807 IFABSENT sum:a"), "OK"},
		{strings.Fields("TXN first SET sum:a 1"), "IDCONFLICT committed"},
		{strings.Fields("TXN second SET unwritten 1 IFGE missing 1"), "GUARDFAILED IFGE missing 1"},
		{strings.Fields("TXN second SET unwritten 1"), "IDCONFLICT failed"},
		{strings.Fields("TXN mixed GET sum:a SET unwritten 1"), "ERR"},
		{strings.Fields("PREFIXSCAN sum:"), "hash tag"},
		{strings.Fields("TXN third SET unwritten 1 INCRBY sum:a 1"), "overflow"},
		{strings.Fields("EXISTS unwritten"), "0"},
		{strings.Fields("EXISTS first"), "0"},
		{strings.Fields("MSET a 1 b 2"), "CROSSSLOT"},
		{strings.Fields("SET a 1 NOSUCHOPTION"), "ERR syntax error"},
		{strings.Fields("LPUSH a 1"), "ERR unknown command"},
		{strings.Fields("SELECT 1"), "ERR"},
	} {
		result := sender.sendUntilFinal(test.command...)
		if result.Text != test.expected && !strings.Contains(strings.ReplaceAll(result.Error, ",", ""), test.expected) {
			t.Errorf("%.40q got %+v, expected %q", test.command[:2], result, test.expected)
		}
	}
}

func checkAdminDocuments(t *testing.T, c *cluster) {
	status := requireOutput[document](t, c.runAdmin("status"))
	requireFields[int](t, status, "coordinator", "shard_count", "unavailable_shard_count", "under_replicated_shard_count")
	for _, node := range decodeField[[]document](t, status, "nodes") {
		requireFields[int](t, node, "id", "leader_count", "replica_count", "disk_free_bytes")
		requireFields[string](t, node, "client_address", "state", "version")
	}
	for _, shard := range requireOutput[[]document](t, c.runAdmin("shard", "list")) {
		requireFields[int](t, shard, "id", "leader")
		requireFields[[]int](t, shard, "replicas")
	}
	if listed := c.runOffline("snapshot", "list", "--json"); strings.TrimSpace(listed.stdout) != "[]" {
		t.Errorf("list of an empty repository: %+v, expected []", listed)
	}
	created := requireOutput[document](t, c.runAdmin("snapshot", "create"))
	history := requireOutput[[]document](t, c.runAdmin("snapshot", "history"))
	for _, outcome := range []document{created, history[len(history)-1]} {
		requireFields[string](t, outcome, "id", "state")
		requireFields[time.Time](t, outcome, "cut_time")
		requireFields[float64](t, outcome, "max_hold_ms", "uploaded_bytes")
		attempts := decodeField[[]document](t, outcome, "attempts")
		requireFields[string](t, attempts[len(attempts)-1], "id", "state", "reason")
		requireFields[time.Time](t, attempts[len(attempts)-1], "barrier_time")
	}
}

// checkSnapshotDocuments reads the snapshot of the keys of checkReplies, and returns its digest.
func checkSnapshotDocuments(t *testing.T, c *cluster) string {
	listed := requireOutput[[]document](t, c.runOffline("snapshot", "list", "--json"))
	requireFields[time.Time](t, listed[0], "cut_time")
	id := decodeField[string](t, listed[0], "id")
	verified := requireOutput[document](t, c.runOffline("snapshot", "verify", id, "--json"))
	requireFields[int](t, verified, "logical_bytes")
	if keyCount := decodeField[int](t, verified, "key_count"); keyCount != 6 || decodeField[string](t, verified, "id") != id {
		t.Errorf("verify of %s = %s, expected 6 keys", id, verified)
	}
	sum := requireOutput[document](t, c.runOffline("snapshot", "sum", id, "--prefix", "sum:", "--json"))
	if decodeField[int](t, sum, "key_count") != 2 || decodeField[string](t, sum, "sum") != "9223372036854776807" {
		t.Errorf("sum = %s, expected 2 keys and 9223372036854776807", sum)
	}
	dump := c.runOffline("snapshot", "dump", id).stdout
	for _, expected := range []string{`{"key":"","value":""}`, `{"key_base64":"/wA=","value_base64":"/g=="}`, `{"key":"volatile","value":"1","expires_at":"`} {
		if !strings.Contains(dump, expected) {
			t.Errorf("the dump lacks %s", expected)
		}
	}
	return decodeField[string](t, verified, "content_digest")
}

// checkDamageIsRefused flips a bit in each object of repository in turn, and then removes the object.
// Damage to an object that the snapshot does not need may go unnoticed, but must not change digest.
func checkDamageIsRefused(t *testing.T, target *cluster, repository, digest string) {
	requireNoError(t, filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		damaged := slices.Clone(contents)
		if len(damaged) == 0 {
			damaged = []byte{0} // An empty object has no bit to flip, so it gets one.
		}
		damaged[len(damaged)/2] ^= 1
		for _, damage := range []func() error{func() error { return os.WriteFile(path, damaged, 0o600) }, func() error { return os.Remove(path) }} {
			requireNoError(t, damage())
			verified := runCommand("snapshot", "verify", "latest", "--repository", repository)
			isNeeded := strings.HasPrefix(path, repository+"/data/") || strings.HasPrefix(path, repository+"/snapshots/")
			if !isNeeded && verified.exitCode == 0 && strings.Contains(verified.stdout, digest) {
				continue
			}
			expectExitCode(t, 1, fmt.Sprint("verify with damaged ", path), verified)
			expectExitCode(t, 1, fmt.Sprint("restore with damaged ", path), target.runAdmin("restore", "latest", "--repository", repository))
		}
		return os.WriteFile(path, contents, 0o600)
	}))
}
