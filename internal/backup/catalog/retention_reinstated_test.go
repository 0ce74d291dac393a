package catalog

import (
	"slices"
	"testing"
	"time"
)

func TestRetentionKeepsAReinstatedSnapshotThatIsTheLatest(t *testing.T) {
	c := newTestCluster(t)
	oldest := c.takeSnapshot()
	c.isReplacing = true
	c.takeSnapshot()
	c.isReplacing = false
	c.runFor(time.Second)
	c.isReplacing = true
	c.takeSnapshot()
	if expired := c.stored.SelectExpired(Retention{KeepLast: 1}); !slices.Equal(expired, []string{oldest}) {
		t.Errorf("expired = %v, expected only %s", expired, oldest)
	}
}
