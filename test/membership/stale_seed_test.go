package membership

import (
	"errors"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Production has no coordinator at first, so only the copy could admit the server.
func TestEmptyServerIgnoresACopyAtAStaleSeedAddress(t *testing.T) {
	t.Parallel()
	production, empty := startCopyAtStaleSeed(t)
	production.Must(production.Nodes()[0].Start())
	waitForLog(t, production.Nodes()[0], "ignoring a server")
	production.Must(checkCopyIsIgnored(t, empty))
	production.Must(production.StartNodes())
	waitUntilReady(t, empty)
	if address := findNode(getStatus(t, production), 4).PeerAddress; address != empty.PeerAddress {
		t.Errorf("address of node 4 in production = %q, expected %q", address, empty.PeerAddress)
	}
}

// The server equals one that is added, with an outdated list, to a cluster that has moved.
func TestKnownIssueEmptyServerJoinsACopyWhileItsOtherSeedsAreSilent(t *testing.T) {
	t.Parallel()
	_, empty := startCopyAtStaleSeed(t)
	testkit.ExpectFailure(t, checkCopyIsIgnored(t, empty))
}

// startCopyAtStaleSeed leaves production and empty stopped. Their --join list has the first node of a running copy.
func startCopyAtStaleSeed(t *testing.T) (production *clustertest.Cluster, empty *devcluster.Node) {
	production, empty = clustertest.Start(t, devcluster.Options{}), createStoppedServers(t, 1).Nodes()[0]
	copied := createStoppedServers(t, 3)
	production.KillNodes()
	setSeeds(append([]*devcluster.Node{empty}, production.Nodes()...), copied.Nodes()[0], production.Nodes()[0])
	production.Must(production.StartNodes())
	waitUntilChecked(t, production)
	for _, node := range production.Nodes() {
		waitUntilReady(t, node)
	}
	production.KillNodes()
	for index, node := range copied.Nodes() {
		copied.Must(copyDataDirectory(production.Nodes()[index], node))
	}
	setSeeds(copied.Nodes(), copied.Nodes()...)
	copied.Must(errors.Join(os.RemoveAll(empty.DataDirectory), copied.StartNodes()))
	waitUntilListed(t, copied, copied.Nodes())
	waitUntilChecked(t, copied)
	return production, empty
}

func checkCopyIsIgnored(t *testing.T, empty *devcluster.Node) error {
	if err := empty.Start(); err != nil {
		t.Fatal(err)
	}
	hasJoined := func() bool { return countLogLines(empty, "joined the cluster") > 0 }
	testkit.WaitUntil(t, "a join or a refusal", func() bool { return hasJoined() || countLogLines(empty, "another instance of the cluster") > 0 })
	if hasJoined() {
		return errors.New("the empty server has joined the copy")
	}
	return nil
}
