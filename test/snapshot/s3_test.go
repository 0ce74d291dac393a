//go:build external

package snapshot_test

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func TestArchivedPacksAndDeniedDeletions(t *testing.T) {
	t.Parallel()
	proxy := s3test.Start(t).StartProxy(t)
	c := startClusterWithoutPoints(t, devcluster.Options{
		Repository: s3test.FormatURL(proxy.Endpoint, s3test.Bucket, "archive"), Environment: s3test.GetEnvironment(s3test.Administrator),
	})
	ids, digests := c.takeSeries(1)
	proxy.SetRules(s3test.Rule{Fault: s3test.Archived, Pattern: "^GET .*/data/" + ids[0] + "/n"})
	c.expectCommandError(1, "archived", "snapshot", "scrub")
	next := c.MustCreateSnapshot().ID
	c.expectIntact(map[string]string{next: digests[ids[0]]}, next)

	proxy.SetRules(s3test.Rule{Fault: s3test.AccessDenied, Pattern: "^DELETE "})
	c.MustRunAdmin("snapshot", "scrub")
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
	last := c.MustCreateSnapshot().ID
	clustertest.WaitUntil(t, func() error {
		if !c.getSnapshotStatus().IsDeletionDenied {
			return errors.New("the status does not report the missing permission")
		}
		return nil
	})
	c.expectListed(ids[0], next, last)
}
