package promises

import (
	"bytes"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	seriesKeyCount = 20000
	// seriesLength exceeds the 15 earlier shard tables that one table can refer to.
	seriesLength      = 18
	changesPerStep    = 60
	seriesValueLength = 208
)

// series is a model of a cluster with one writer, and of each of its snapshots.
type series struct {
	*cluster
	*record
	writer    *client
	contents  map[string]string
	snapshots map[string]map[string]string
	// ids are the snapshots that must be listed, oldest first.
	ids []string
	// firstKeyPacks are the packs from before the change of the encryption key, which starts new chains.
	firstKeyPacks []string
}

func createValue() string {
	var value strings.Builder
	for value.Len() < seriesValueLength {
		value.WriteString(cryptorand.Text())
	}
	return value.String()
}

func TestSeriesThroughImportDeletionAndDamage(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t, clusterOptions{nodeCount: 3, isSecure: true})
	s := &series{cluster: c, record: newRecord("series:"), writer: c.createClient(time.Minute), contents: map[string]string{}, snapshots: map[string]map[string]string{}}
	defer s.writer.closeConnections()
	defer c.reportViolations(s.record)
	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--interval", "0"))
	s.importDuringFailover()
	s.takeIncrements()
	s.checkListedContents()
	c.checkConfidentiality(s.record, s.Prefix)
	// The remaining steps damage the packs of the newest snapshot, so it must be the newest cut.
	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--recovery-interval", "0"))
	s.checkKeyRotation()
	s.checkTampering()
	s.checkDeletion()
	s.checkRetention()
	s.checkScrub()
	s.checkRestore()
}

func (s *series) chooseKey() string { return fmt.Sprint(s.Prefix, rand.N(seriesKeyCount)) }

// importDuringFailover imports a file with a byte-order mark, CRLF and repeated keys, of which the last must win.
func (s *series) importDuringFailover() {
	input := []byte("\ufeff")
	for range 3 * seriesKeyCount {
		key, value := s.chooseKey(), createValue()
		s.contents[key], input = value, fmt.Appendf(input, "{\"key\":%q,\"value\":%q}\r\n", key, value)
	}
	path := filepath.Join(s.t.TempDir(), "input.jsonl")
	requireNoError(s.t, os.WriteFile(path, input, 0o600))
	expectExitCode(s.t, 1, "import with the role read", s.runAdminAs("read", "import", path))
	faultedNode := s.findCoordinator()
	var command sync.WaitGroup
	command.Go(func() { expectExitCode(s.t, 0, "import", s.runAdminAs("write", "import", path)) })
	s.waitUntil("the import has started", func() error {
		if key := s.chooseKey(); s.writer.sendUntilFinal("GET", key).IsNull {
			return fmt.Errorf("%s is missing", key)
		}
		return nil
	})
	restartServers(syscall.SIGKILL, faultedNode)
	command.Wait()

	key := s.Prefix + "before-error"
	s.contents[key] = "1"
	requireNoError(s.t, os.WriteFile(path, fmt.Appendf(nil, "{\"key\":%q,\"value\":\"1\"}\n{\"key\":\n{\"key\":\"%safter-error\",\"value\":\"1\"}\n", key, s.Prefix), 0o600))
	if result := s.runAdminAs("write", "import", path); result.exitCode != 1 || !strings.Contains(result.stderr, "line 2") {
		s.t.Errorf("import of a bad record: %+v, expected exit status 1 and line 2", result)
	}
	s.waitUntilHealthy()
}

// takeSnapshot changes and deletes a few keys, takes a snapshot, and returns its id and its uploaded bytes.
func (s *series) takeSnapshot() (string, int) {
	for range changesPerStep {
		key, value := s.chooseKey(), createValue()
		command := []string{"TXN", value[:26], "SET", key, value}
		s.contents[key] = value
		if rand.N(3) == 0 {
			command = []string{"TXN", value[:26], "DEL", key}
			delete(s.contents, key)
		}
		if result := s.writer.sendUntilFinal(command...); result.Text != "OK" {
			s.t.Fatalf("%v got %+v", command, result)
		}
	}
	created := requireOutput[document](s.t, s.runAdminAs("snapshot", "snapshot", "create"))
	id := decodeField[string](s.t, created, "id")
	s.snapshots[id], s.ids = maps.Clone(s.contents), append(s.ids, id)
	return id, decodeField[int](s.t, created, "uploaded_bytes")
}

func (s *series) takeIncrements() {
	_, fullBytes := s.takeSnapshot()
	for index := 1; index < seriesLength; index++ {
		if index%6 == 0 {
			restartServers(syscall.SIGKILL, s.findCoordinator())
		}
		id, uploadedBytes := s.takeSnapshot()
		s.checkIncrementSize(id, uploadedBytes, fullBytes)
	}
	before, after := s.ids[1], s.ids[len(s.ids)-1]
	type change struct {
		Key   string
		After *struct{ Value string }
	}
	patched := maps.Clone(s.snapshots[before])
	for _, current := range decodeField[[]change](s.t, requireOutput[document](s.t, s.runOffline("snapshot", "diff", before, after, "--json")), "changes") {
		if delete(patched, current.Key); current.After != nil {
			patched[current.Key] = current.After.Value
		}
	}
	s.checkEqualContents("the result of snapshot diff", patched, s.snapshots[after])
}

// checkIncrementSize allows a twentieth of the full snapshot for a change of 0.3% of the keys. One shard of 16 is more than that.
func (r *record) checkIncrementSize(id string, uploadedBytes, fullBytes int) {
	if uploadedBytes*20 > fullBytes {
		r.addViolation("increment-size", "snapshot %s uploaded %d bytes, and the full one %d", id, uploadedBytes, fullBytes)
	}
}

func (r *record) checkEqualContents(name string, actual, expected map[string]string) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected)) {
		if actual[key] != expected[key] {
			r.addViolation("contents", "%s has %s = %.20q, expected %.20q", name, key, actual[key], expected[key])
			return
		}
	}
}

func (r *record) checkIDs(name string, actual, expected []string) {
	if !slices.Equal(actual, expected) {
		r.addViolation("snapshot-ids", "%s are %v, expected %v", name, actual, expected)
	}
}

func (c *cluster) listSnapshotIDs() (ids []string) {
	for _, entry := range requireOutput[[]attempt](c.t, c.runOffline("snapshot", "list", "--json")) {
		ids = append(ids, entry.ID)
	}
	return ids
}

func (s *series) checkListedContents() {
	s.t.Helper()
	s.checkIDs("the listed snapshots", s.listSnapshotIDs(), s.ids)
	for _, id := range s.ids {
		actual, err := s.dumpSnapshot(id, "")
		requireNoError(s.t, err)
		s.checkEqualContents("snapshot "+id, actual, s.snapshots[id])
	}
	expectExitCode(s.t, 0, "verify of the signed series", s.runOffline("snapshot", "verify", "latest"))
}

func (s *series) checkKeyRotation() {
	expectExitCode(s.t, 1, "an empty recipient", s.runAdmin("snapshot", "settings", "--recipient", ""))
	if code, body, _ := sendHTTP(s.getCredentials("admin"), "POST", s.adminAddresses[0]+"/v1/snapshots/settings", `{"recipients": []}`); code/100 != 4 {
		s.t.Errorf("an empty list of recipients got status %d: %s", code, body)
	}
	before := s.ids[len(s.ids)-1]
	s.firstKeyPacks = listPacks(s.repository)
	rotateEncryptionKey(s.cluster, s.findCoordinator(), nil)
	after, _ := s.takeSnapshot()
	for id, rightKey := range map[string]string{before: "first", after: "second"} {
		expectExitCode(s.t, 1, "verify without a key", runCommand("snapshot", "verify", id, "--repository", s.repository))
		for _, key := range []string{"first", "second"} {
			result := runCommand("snapshot", "verify", id, "--repository", s.repository, "--identity-file", s.secrets.getPath(key+"/encryption.key"))
			s.assertCheckResult("verify of "+id+" with the "+key+" key", result, key == rightKey)
		}
	}
	s.checkPacksAreEncrypted(s.repository)
}

func (r *record) assertCheckResult(name string, result commandResult, isValid bool) {
	if isValid && result.exitCode != 0 || !isValid && result.exitCode != 1 {
		r.addViolation("verification", "%s: %+v; expected to pass: %t", name, result, isValid)
	}
}

// checkDeletion deletes bases and increments, once while the coordinator is killed.
func (s *series) checkDeletion() {
	held := s.ids[4]
	requireOutput[[]document](s.t, s.runAdmin("snapshot", "hold", held, "--reason", "audit"))
	requireOutput[document](s.t, s.runAdmin("snapshot", "delete", s.ids[0], "--dry-run"))
	requireOutput[document](s.t, s.runAdmin("snapshot", "prune"))
	s.checkIDs("the snapshots after a dry run and a prune without a policy", s.listSnapshotIDs(), s.ids)

	deleted, faultedNode := slices.Concat(s.ids[:4], s.ids[5:12], s.ids[len(s.ids)-1:]), s.findCoordinator()
	var command sync.WaitGroup
	command.Go(func() { s.runAdmin(append([]string{"snapshot", "delete"}, deleted...)...) })
	s.waitUntil("the deletion has started", func() error {
		for range 200 {
			if paths, _ := filepath.Glob(filepath.Join(s.repository, "deletions", "*.deleted")); len(paths) > 0 {
				return nil
			}
			time.Sleep(time.Millisecond)
		}
		return fmt.Errorf("there is no deletion record")
	})
	restartServers(syscall.SIGKILL, faultedNode)
	command.Wait()
	s.waitForIDs(slices.DeleteFunc(slices.Clone(s.ids), func(id string) bool { return slices.Contains(deleted, id) }))
	s.assertCheckResult("delete of a held snapshot", s.runAdmin("snapshot", "delete", held), false)
	s.takeSnapshot()
	s.checkListedContents()
}

func (s *series) waitForIDs(expected []string) {
	s.ids = expected
	s.waitUntil(fmt.Sprint("the list is ", expected), func() error {
		if actual := s.listSnapshotIDs(); !slices.Equal(actual, expected) {
			return fmt.Errorf("it is %v", actual)
		}
		return nil
	})
}

// checkRetention starts with a held snapshot as the oldest, and ends with one snapshot that has the second key.
func (s *series) checkRetention() {
	requireOutput[document](s.t, s.runAdmin("snapshot", "retention", "--keep-last", "3"))
	restartServers(syscall.SIGKILL, s.findCoordinator())
	s.takeSnapshot()
	s.waitForIDs(slices.Concat(s.ids[:1], s.ids[len(s.ids)-3:]))
	s.checkListedContents()

	requireOutput[[]document](s.t, s.runAdmin("snapshot", "hold", s.ids[0], "--reason", "audit", "--release"))
	requireOutput[document](s.t, s.runAdmin("snapshot", "retention", "--keep-last", "0"))
	requireOutput[document](s.t, s.runAdmin("snapshot", "prune", "--keep-last", "1"))
	s.ids = s.ids[len(s.ids)-1:]
	s.checkListedContents()

	requireOutput[document](s.t, s.runAdmin("snapshot", "retention", "--recovery-window", "1s"))
	s.waitUntil("the packs that no cut needs are deleted", func() error {
		for _, path := range listPacks(s.repository) {
			if slices.Contains(s.firstKeyPacks, path) {
				return fmt.Errorf("%s remains", path)
			}
		}
		return nil
	})
	s.checkListedContents()
}

// checkScrub damages a pack that only the newest snapshot refers to.
func (s *series) checkScrub() {
	id, _ := s.takeSnapshot()
	s.assertCheckResult("scrub of an intact repository", s.runAdmin("snapshot", "scrub"), true)
	paths := listPacks(s.repository)
	editFile(s.t, paths[slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, id) })], flipMiddleBit)
	s.assertCheckResult("scrub of a damaged pack", s.runAdmin("snapshot", "scrub"), false)
	s.ids = s.ids[:len(s.ids)-1]
	s.assertCheckResult("restore of a damaged snapshot", s.runAdmin("restore", id, "--replace"), false)
	s.takeSnapshot()
	s.checkListedContents()
}

func (s *series) checkRestore() {
	requireOutput[document](s.t, s.runAdmin("restore", s.ids[0], "--replace"))
	s.contents = maps.Clone(s.snapshots[s.ids[0]])
	id, _ := s.takeSnapshot()
	actual, err := s.dumpSnapshot(id, "")
	requireNoError(s.t, err)
	s.checkEqualContents("the first snapshot after the restore", actual, s.contents)
	s.checkConfidentiality(s.record, s.Prefix)
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.Remove(path))
	requireNoError(t, os.WriteFile(path, edit(contents), 0o600))
}

func flipMiddleBit(contents []byte) []byte {
	contents[len(contents)/2] ^= 1
	return contents
}

// sealRecord returns a manifest or a deletion record with a correct checksum, as docs/snapshot-format.md specifies it.
func sealRecord(kind string, fields, signature []byte) []byte {
	sealed := fmt.Appendf(nil, "stillpoint %s 2\n%s\n%s\n", kind, fields, signature)
	return fmt.Appendf(sealed, "%x\n", sha256.Sum256(sealed))
}

// checkTampering checks each row of the table in docs/auditing.md on a copy of the repository.
func (s *series) checkTampering() {
	t, earlier, latest := s.t, s.ids[2], s.ids[len(s.ids)-1]
	getManifestPath := func(root, id string) string { return filepath.Join(root, "snapshots", id+".manifest") }
	forgeManifest := func(id string, edit func(lines [][]byte)) func(string) {
		return func(root string) {
			editFile(t, getManifestPath(root, id), func(contents []byte) []byte {
				lines := bytes.Split(contents, []byte("\n"))
				edit(lines)
				return sealRecord("manifest", lines[1], lines[2])
			})
		}
	}
	backdate := func(lines [][]byte) { lines[1] = bytes.ReplaceAll(lines[1], []byte(`_time":"2`), []byte(`_time":"1`)) }
	for _, test := range []struct {
		name                            string
		tamper                          func(root string)
		passesUnsigned, passesSignature bool
	}{
		{"an unchanged manifest", forgeManifest(latest, func([][]byte) {}), true, true},
		{"a forged manifest", forgeManifest(latest, backdate), true, false},
		{"a forged earlier manifest", forgeManifest(earlier, backdate), true, false},
		{"a removed signature", forgeManifest(latest, func(lines [][]byte) { lines[2] = nil }), true, false},
		{"a removed earlier manifest", func(root string) { requireNoError(t, os.Remove(getManifestPath(root, earlier))) }, true, false},
		{"a removed first manifest", func(root string) { requireNoError(t, os.Remove(getManifestPath(root, s.ids[0]))) }, true, false},
		{"an unsigned deletion record", func(root string) {
			fields, err := json.Marshal(map[string]string{"id": earlier, "time": time.Now().Format(time.RFC3339), "reason": "test"})
			requireNoError(t, errors.Join(err, os.MkdirAll(filepath.Join(root, "deletions"), 0o700)))
			requireNoError(t, os.WriteFile(filepath.Join(root, "deletions", earlier+".deleted"), sealRecord("deletion", fields, nil), 0o600))
		}, true, false},
		{"a swapped manifest", func(root string) {
			requireProgram(t, "cp", "-f", getManifestPath(root, earlier), getManifestPath(root, latest))
		}, false, false},
		{"an altered pack", func(root string) {
			paths := listPacks(root)
			editFile(t, paths[len(paths)-1], flipMiddleBit)
		}, false, false},
	} {
		root := filepath.Join(t.TempDir(), "copy")
		copyLiveRepository(t, s.repository, root)
		test.tamper(root)
		verify := []string{"snapshot", "verify", latest, "--repository", root, "--identity-file", s.secrets.getPath("second/encryption.key")}
		s.assertCheckResult("verify with "+test.name, runCommand(verify...), test.passesUnsigned)
		s.assertCheckResult("verify --public-key with "+test.name, runCommand(append(verify, "--public-key", s.secrets.getPath("first/signing.pub"))...), test.passesSignature)
		if strings.Contains(test.name, "a forged manifest") || strings.Contains(test.name, "signature") {
			s.assertCheckResult("restore with "+test.name, s.runAdmin("restore", latest, "--replace", "--repository", root), false)
		}
	}
	s.assertCheckResult("verify with another public key", runCommand("snapshot", "verify", latest, "--repository", s.repository,
		"--identity-file", s.secrets.getPath("second/encryption.key"), "--public-key", s.secrets.getPath("second/signing.pub")), false)
}
