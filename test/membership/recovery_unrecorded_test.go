package membership

import (
	"errors"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestKnownIssueRecoveryEndsAPauseThatOnlyTheLostNodesKnew(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	setPayment(t, c, "acknowledged")
	c.MustCreateSnapshot()
	killNodes(c, 3)
	c.Must(os.Rename(c.Repository, c.Repository+"-volume"))
	c.MustRunAdmin("pause-writes", "--reason", "incident")
	killNodes(c, 1, 2)
	c.Must(errors.Join(os.RemoveAll(c.Repository), os.Rename(c.Repository+"-volume", c.Repository)))
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))
	expectPayment(t, c, "acknowledged")
	var violation error
	if c.NewClient().Set(t.Context(), paymentKey, "later", 0).Err() == nil {
		violation = errors.New("SET succeeded without resume-writes")
	}
	testkit.ExpectFailure(t, violation)
}
