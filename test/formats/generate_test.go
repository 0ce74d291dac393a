package formats

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The cluster stores the path of its repository, so the path must not depend on the machine.
const generatorRepository = "/tmp/stillpoint-fixture-repository"

var release = flag.String("generate", "", "write the fixture testdata/`RELEASE`, which must not exist")

func TestGenerateFixture(t *testing.T) {
	if *release == "" {
		t.Skip("writes a new fixture, and runs only with -generate RELEASE")
	}
	output, keys := filepath.Join("testdata", *release), t.TempDir()
	mustSucceed(t, os.Mkdir(output, 0o700))
	mustSucceed(t, os.Mkdir(generatorRepository, 0o700))
	t.Cleanup(func() { _ = os.RemoveAll(generatorRepository) })
	ctx := clustertest.NewContext(t)
	_, err := devcluster.RunCommand(ctx, clustertest.BuildBinary(t), nil, "key", "generate", "signing", "--dir", keys)
	mustSucceed(t, err)
	cluster := clustertest.Start(t, devcluster.Options{
		NodeCount: 1, ShardCount: shardCount, Repository: generatorRepository,
		ServerArguments: func(int) []string { return []string{"--signing-key-file", filepath.Join(keys, "signing.key")} },
	})
	requireMaxClusterVersion(t, cluster)
	// A copy of the data directory must not write to generatorRepository, or scrub it.
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")

	expected := expectation{Final: state{Entries: map[string]entry{}}}
	for round := range 4 {
		if round == 2 {
			// A clean stop flushes the engine, so the directory has tables as well as a log.
			mustSucceed(t, cluster.Nodes()[0].Terminate())
			mustSucceed(t, cluster.Nodes()[0].Start())
			cluster.MustBecomeHealthy()
		}
		writeRound(t, cluster, round, &expected.Final)
		id := cluster.MustCreateSnapshot().ID
		snapshot := state{maps.Clone(expected.Final.Entries), expected.Final.TransferCount}
		expected.Snapshots = append(expected.Snapshots, expectedSnapshot{cluster.MustVerifySnapshot(id), snapshot})
	}
	// The series gets a deletion record, and the later increments still refer to this one's packs.
	cluster.MustRunAdmin("snapshot", "delete", expected.Snapshots[1].ID)
	expected.Snapshots = slices.Delete(expected.Snapshots, 1, 2)
	// These writes exist only in the log.
	writeRound(t, cluster, 4, &expected.Final)
	cluster.Kill()

	writeArchive(t, filepath.Join(output, archiveName), cluster.Nodes()[0].DataDirectory)
	removeReserve(t, generatorRepository)
	mustSucceed(t, os.CopyFS(filepath.Join(output, "repository"), os.DirFS(generatorRepository)))
	publicKey, err := os.ReadFile(filepath.Join(keys, "signing.pub"))
	mustSucceed(t, err)
	mustSucceed(t, os.WriteFile(filepath.Join(output, "signing.pub"), publicKey, 0o600))
	encoded, err := json.Marshal(expected)
	mustSucceed(t, err)
	mustSucceed(t, os.WriteFile(filepath.Join(output, expectationName), append(encoded, '\n'), 0o600))
}

// requireMaxClusterVersion checks that the cluster writes the newest formats of this release.
func requireMaxClusterVersion(t *testing.T, cluster *clustertest.Cluster) {
	status := clustertest.DecodeJSON[struct {
		Version base.ClusterVersion `json:"cluster_version"`
	}](t, cluster.MustRunAdmin("status", "--json"))
	if status.Version != base.MaxClusterVersion {
		t.Fatalf("cluster version = %d, expected %d", status.Version, base.MaxClusterVersion)
	}
}

// writeRound writes, overwrites, deletes, expires and transfers, and records that in current.
func writeRound(t *testing.T, cluster *clustertest.Cluster, round int, current *state) {
	const openingBalance, keyCount = 1000, 120
	ctx, client := clustertest.NewContext(t), cluster.NewClient()
	setKey := func(key string, stored entry) {
		arguments := []any{"SET", key, stored.Value}
		if !stored.ExpiresAt.IsZero() {
			arguments = append(arguments, "PXAT", stored.ExpiresAt.UnixMilli())
		}
		mustSucceed(t, client.Do(ctx, arguments...).Err())
		current.Entries[key] = stored
	}
	if round == 0 {
		for index := range keyCount {
			setKey(fmt.Sprint("key:", index), entry{Value: fmt.Sprintf("%x", sha256.Sum256([]byte{byte(index)}))})
		}
		setKey("", entry{Value: "empty key"})
		setKey("empty value", entry{})
		setKey("acct:payer", entry{Value: strconv.Itoa(openingBalance)})
	}
	setKey(fmt.Sprint("key:", round), entry{Value: fmt.Sprint("round ", round)})
	setKey(fmt.Sprint("session:", round), entry{"expiring", time.Date(2200+round, 1, 1, 0, 0, 0, 0, time.UTC)})
	// PEXPIREAT in a TXN is a log format of cluster version 3.
	leaseKey, lease := fmt.Sprint("lease:", round), entry{"held", time.Date(2210+round, 1, 1, 0, 0, 0, 0, time.UTC)}
	mustSucceed(t, client.Do(ctx, "TXN", fmt.Sprint("grant:", round), "SET", leaseKey, lease.Value, "PEXPIREAT", leaseKey, lease.ExpiresAt.UnixMilli()).Err())
	current.Entries[leaseKey] = lease
	deletedKey := fmt.Sprint("key:", keyCount-1-round)
	mustSucceed(t, client.Del(ctx, deletedKey).Err())
	delete(current.Entries, deletedKey)
	mustSucceed(t, client.Set(ctx, "expired", "1", time.Millisecond).Err())
	clustertest.WaitUntil(t, func() error {
		if count, err := client.Exists(ctx, "expired").Result(); err != nil || count > 0 {
			return errors.Join(err, errors.New("the key has not expired"))
		}
		return nil
	})
	for range 3 {
		mustSucceed(t, client.Do(ctx, formatTransfer(current.TransferCount)...).Err())
		current.TransferCount++
	}
	current.Entries["acct:payer"] = entry{Value: strconv.Itoa(openingBalance - current.TransferCount)}
	current.Entries["acct:payee"] = entry{Value: strconv.Itoa(current.TransferCount)}
}

// removeReserve keeps a directory repository's 1 MiB of incompressible reserved space out of a fixture.
func removeReserve(t *testing.T, repositoryDirectory string) {
	mustSucceed(t, os.RemoveAll(filepath.Join(repositoryDirectory, "reserve")))
}

// writeArchive compresses a data directory, whose preallocated log segments are mostly zeros.
func writeArchive(t *testing.T, path, directory string) {
	file, err := os.Create(path)
	mustSucceed(t, err)
	compressor := gzip.NewWriter(file)
	archive := tar.NewWriter(compressor)
	mustSucceed(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, found fs.DirEntry, err error) error {
		if err != nil || found.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(directory, name))
		mustSucceed(t, err)
		mustSucceed(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: 0o600}))
		_, err = archive.Write(data)
		return err
	}))
	mustSucceed(t, errors.Join(archive.Close(), compressor.Close(), file.Close()))
}

func extractArchive(t *testing.T, path, directory string) {
	file, err := os.Open(path)
	mustSucceed(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	mustSucceed(t, err)
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		mustSucceed(t, err)
		data, err := io.ReadAll(archive)
		mustSucceed(t, err)
		target := filepath.Join(directory, header.Name)
		mustSucceed(t, errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, data, 0o600)))
	}
}
