//go:build external

package audit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func TestSnapshotAndRestoreThroughS3(t *testing.T) {
	t.Parallel()
	server, keys := s3test.Start(t), generateKeys(t)
	location := s3test.FormatURL(server.Endpoint, s3test.Bucket, "backups/payments")
	cluster := clustertest.Start(t, devcluster.Options{
		Repository: location, Environment: s3test.GetEnvironment(s3test.Administrator),
		ServerArguments: passToAllServers("--signing-key-file", keys("signing.key")), InitArguments: []string{"--recipient", keys("encryption.pub")},
	})
	expected := generateAccounts("acct:", 2000)
	writeKeys(t, cluster, expected)
	// The hash tag puts 24 MiB in one pack, which therefore needs a multipart upload.
	random := rand.NewChaCha8([32]byte{})
	for index := range 24 {
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		large := map[string]string{"{large}" + strconv.Itoa(index): string(value)}
		writeKeys(t, cluster, large)
		maps.Copy(expected, large)
	}
	first := cluster.MustCreateSnapshot()

	// An outage fails an attempt, but it neither blocks writes nor counts as loss.
	cluster.MustRunAdmin("snapshot", "settings", "--export-timeout", "2s")
	mustSucceed(t, server.Signal(syscall.SIGSTOP))
	change := generateAccounts("later:", 50)
	writeKeys(t, cluster, change)
	maps.Copy(expected, change)
	if _, err := cluster.RunAdmin(clustertest.NewContext(t), "snapshot", "create", "--max-attempts", "1"); err == nil {
		t.Error("a snapshot completed while the S3 server was frozen")
	}
	mustSucceed(t, server.Signal(syscall.SIGCONT))
	cluster.MustRunAdmin("snapshot", "settings", "--export-timeout", "1h")
	second := cluster.MustCreateSnapshot()
	audit := auditor{t: t, repository: location, environment: s3test.GetEnvironment(s3test.Auditor)}
	if ids := audit.listIDs(); !slices.Equal(ids, []string{first.ID, second.ID}) {
		t.Fatalf("listed ids = %v, expected %s and %s", ids, first.ID, second.ID)
	}
	cluster.MustRunAdmin("snapshot", "delete", first.ID)
	cluster.Kill()
	audit.expectDump(expected, "latest", "--identity-file", keys("encryption.key"))
	audit.mustRun("verify", "latest", "--identity-file", keys("encryption.key"), "--public-key", keys("signing.pub"))

	target := clustertest.Start(t, devcluster.Options{
		NodeCount: 4, ShardCount: 5, Environment: audit.environment, ServerArguments: passToAllServers("--identity-file", keys("encryption.key")),
	})
	target.MustRunAdmin("restore", "latest", "--repository", location)
	auditor{t: t, repository: target.Repository}.expectDump(expected, target.MustCreateSnapshot().ID, "--identity-file", keys("encryption.key"))
}

func TestSnapshotsWorkInObjectLockedBucket(t *testing.T) {
	t.Parallel()
	const bucket = "locked"
	server, ctx := s3test.Start(t), clustertest.NewContext(t)
	_, err := server.Client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	mustSucceed(t, err)
	_, err = server.Client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{
		Bucket: new(bucket),
		ObjectLockConfiguration: &types.ObjectLockConfiguration{
			ObjectLockEnabled: types.ObjectLockEnabledEnabled,
			Rule:              &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeCompliance, Days: new(int32(1))}},
		},
	})
	mustSucceed(t, err)
	audit := auditor{t: t, repository: s3test.FormatURL(server.Endpoint, bucket, ""), environment: s3test.GetEnvironment(s3test.Administrator)}
	cluster := clustertest.Start(t, devcluster.Options{Repository: audit.repository, Environment: audit.environment})
	expected := map[string]string{}
	var firstNames map[string]bool
	for round := range 3 {
		change := generateAccounts(strconv.Itoa(round)+":", 200)
		writeKeys(t, cluster, change)
		maps.Copy(expected, change)
		audit.expectDump(expected, cluster.MustCreateSnapshot().ID)
		if round == 0 {
			firstNames = listObjects(t, server, bucket)
		}
	}
	versions, err := server.Client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new(bucket)})
	mustSucceed(t, err)
	// The cluster tests its permissions with probes, which it deletes.
	isProbe := func(key *string) bool { return strings.HasPrefix(*key, "probes/") }
	// It also overwrites its registers every few seconds.
	versions.Versions = slices.DeleteFunc(versions.Versions, func(version types.ObjectVersion) bool {
		return isProbe(version.Key) || !*version.IsLatest && strings.HasPrefix(*version.Key, witness.Prefix) && strings.Contains(*version.Key, "/registers/")
	})
	versions.DeleteMarkers = slices.DeleteFunc(versions.DeleteMarkers, func(marker types.DeleteMarkerEntry) bool { return isProbe(marker.Key) })
	names := map[string]bool{}
	for _, version := range versions.Versions {
		names[*version.Key] = true
	}
	if len(names) == 0 || len(names) != len(versions.Versions) || len(versions.DeleteMarkers) > 0 {
		t.Fatalf("%d objects have %d versions and %d delete markers, expected no overwrite and no deletion", len(names), len(versions.Versions), len(versions.DeleteMarkers))
	}
	retention, err := server.Client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: new(bucket), Key: versions.Versions[0].Key})
	if err != nil || !retention.Retention.RetainUntilDate.After(time.Now()) {
		t.Fatalf("retention = %+v with error %v, expected the objects to be locked", retention, err)
	}

	// The lock permits delete markers. These hide every object that was written after the first snapshot.
	cluster.Kill()
	audit.mustRun("verify", "latest")
	for name := range listObjects(t, server, bucket) {
		if !firstNames[name] {
			_, err := server.Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &name})
			mustSucceed(t, err)
		}
	}
	for _, selector := range []string{"latest", "@now", audit.listIDs()[0]} {
		audit.expectFailure("delete marker", "verify", selector)
	}
	_, err = devcluster.RunCommand(ctx, clustertest.BuildBinary(t), audit.environment,
		"repository", "delete", audit.listIDs()[0], "--recovery-points", "--force", "--repository", audit.repository)
	expectCommandError(t, err, "delete marker")
}

func listObjects(t *testing.T, server *s3test.Server, bucket string) map[string]bool {
	page, err := server.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
	mustSucceed(t, err)
	names := map[string]bool{}
	for _, object := range page.Contents {
		names[*object.Key] = true
	}
	return names
}
