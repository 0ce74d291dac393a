//go:build external

package standby

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func TestSitesOnS3SwitchOverAndPromote(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	startOnS3 := func(prefix string, shardCount int) *testSite {
		return startSite(t, devcluster.Options{
			NodeCount: 1, ShardCount: shardCount, Repository: s3test.FormatURL(server.Endpoint, s3test.Bucket, prefix), Environment: s3test.GetEnvironment(s3test.Administrator),
		})
	}
	first, second := startOnS3("first", 4), startOnS3("second", 7)
	second.startFollowing(first)
	load := startLoad(t, first, second)
	startTime := load.waitForTransfer(first, time.Now()).replyTime
	second.runPromotion("switchover")
	load.checkHandOver(first, second, startTime)
	load.checkContents(second, time.Now())

	first.waitForCutAfter(time.Now())
	first.setFaultPointsOnAllNodes(linkFailure) // Only the repository can fence the primary.
	startTime = time.Now()
	cut := first.runPromotion("promote")
	load.checkHandOver(second, first, startTime)
	load.checkContents(first, cut.Time.Add(-100*time.Millisecond))
	first.expectCopyCount(0)
}
