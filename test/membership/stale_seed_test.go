package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Production has no coordinator at first, so only the copy could admit the server.
func TestEmptyServerIgnoresACopyAtAStaleSeedAddress(t *testing.T) {
	t.Parallel()
	production, empty := startCopyAtStaleSeed(t)
	// The list differs from that of production, and has no silent seed.
	setFlag(empty, "--join", empty.Command[slices.Index(empty.Command, "--join")+1]+","+empty.PeerAddress)
	production.Must(production.Nodes()[0].Start())
	waitForLog(t, production.Nodes()[0], "ignoring a server")
	production.Must(checkCopyIsIgnored(t, empty))
	expectJoinOfProduction(t, production, empty)
}

func expectJoinOfProduction(t *testing.T, production *clustertest.Cluster, empty *devcluster.Node) {
	production.Must(production.StartNodes())
	waitUntilReady(t, empty)
	if address := findNode(getStatus(t, production), 4).PeerAddress; address != empty.PeerAddress {
		t.Errorf("address of node 4 in production = %q, expected %q", address, empty.PeerAddress)
	}
}

func TestEmptyServerIgnoresACopyWhileItsOtherSeedsAreSilent(t *testing.T) {
	t.Parallel()
	production, empty := startCopyAtStaleSeed(t)
	production.Must(checkCopyIsIgnored(t, empty))
	expectJoinOfProduction(t, production, empty)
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

// The same evidence arises if the running server belongs to production and the others are outdated disks, which must not serve.
func TestKnownIssueCopiesWaitWhileAnotherCopyHasTheAddressOfTheirMovedNode(t *testing.T) {
	t.Parallel()
	first, second := startWithOldKeys(t), createStoppedServers(t, 3)
	first.KillNodes()
	for index, node := range first.Nodes() {
		first.Must(errors.Join(copyDataDirectory(node, second.Nodes()[index]), copyDataDirectory(second.Nodes()[index], node)))
	}
	moved, borrower := first.Nodes()[0], second.Nodes()[0]
	moveNode(borrower, getFirstPort(moved))
	moveNode(moved, clustertest.ReservePorts(t, 3))
	setSeeds(second.Nodes(), second.Nodes()...)
	setSeeds(first.Nodes(), first.Nodes()[1:]...)
	for _, node := range first.Nodes()[1:] {
		// Release 0.2 stores no --join list.
		first.Must(os.Remove(filepath.Join(node.DataDirectory, "current", "last-run")))
	}
	second.Must(second.StartNodes())
	waitUntilListed(t, second, second.Nodes())
	for _, node := range second.Nodes() {
		waitUntilForkIsStored(t, node)
	}
	first.Must(first.StartNodes())
	time.Sleep(5 * time.Second)
	client := redis.NewClient(&redis.Options{Addr: moved.ClientAddress, MaxRetries: -1})
	defer client.Close()
	var violation error
	if err := client.Get(t.Context(), "key:0").Err(); err != nil && !redis.HasErrorPrefix(err, "MOVED") {
		violation = err
	}
	// The stop of one server must end the outage.
	borrower.Kill()
	first.expectKeys("old")
	testkit.ExpectFailure(t, violation)
}
