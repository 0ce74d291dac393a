//go:build external

package audit

import (
	"flag"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

var outageDuration = flag.Duration("outage", 8*time.Second, "duration of the S3 outage, which must exceed the retries of one request")

func TestEverySnapshotAndRestoreCompletesThroughUnreliableS3(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	proxy, environment := server.StartProxy(t), s3test.GetEnvironment(s3test.Administrator)
	proxy.SetRules(s3test.UnreliableRules...)
	cluster := clustertest.Start(t, devcluster.Options{Repository: s3test.FormatURL(proxy.Endpoint, s3test.Bucket, "backups"), Environment: environment})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	audit := auditor{t: t, repository: s3test.FormatURL(server.Endpoint, s3test.Bucket, "backups"), environment: environment}
	expected, random := map[string]string{}, rand.NewChaCha8([32]byte{})
	write := func(values map[string]string) {
		writeKeys(t, cluster, values)
		maps.Copy(expected, values)
	}
	for round := range 4 {
		write(generateAccounts(strconv.Itoa(round)+":", 500))
		audit.expectDump(expected, cluster.MustCreateSnapshot().ID)
	}

	// The changes of the outage fill a pack that needs a multipart upload.
	proxy.SetRules(s3test.Rule{Fault: s3test.InternalError})
	for index := range 12 {
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		write(map[string]string{"{large}" + strconv.Itoa(index): string(value)})
		time.Sleep(*outageDuration / 12)
	}
	proxy.SetRules(s3test.UnreliableRules...)
	endTime := time.Now()
	audit.waitForRecoveryPoint(expected)
	t.Logf("a recovery point has every write %s after the outage", time.Since(endTime))

	target := clustertest.Start(t, devcluster.Options{ShardCount: 5, Environment: environment})
	target.MustRunAdmin("restore", "@now", "--repository", cluster.Repository)
	auditor{t: t, repository: target.Repository}.expectDump(expected, target.MustCreateSnapshot().ID)
	statistics := proxy.GetStatistics()
	t.Logf("%+v", statistics)
	for _, rule := range s3test.UnreliableRules {
		if statistics.FaultCounts[rule.Fault] == 0 {
			t.Errorf("%s was never injected", rule.Fault)
		}
	}
}
