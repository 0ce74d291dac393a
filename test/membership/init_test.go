package membership

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func runInit(t *testing.T, c *clustertest.Cluster, node *devcluster.Node, arguments ...string) ([]byte, error) {
	if err := node.WaitUntilListening(clustertest.NewContext(t)); err != nil {
		return nil, err
	}
	return c.Run(clustertest.NewContext(t), append([]string{"init", "--json", "--admin", node.AdminAddress, "--repository", c.Repository}, arguments...)...)
}

func setFlag(node *devcluster.Node, name, value string) {
	node.Command[slices.Index(node.Command, name)+1] = value
}

func TestConcurrentInitsFormOneCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, SkipInit: true})
	outputs, errs := make([][]byte, 5), make([]error, 5)
	var calls sync.WaitGroup
	for index, node := range c.Nodes() {
		calls.Go(func() { outputs[index], errs[index] = runInit(t, c, node, "--shards", "8", "--nodes", "5") })
	}
	calls.Wait()
	status, foundingCount := getStatus(t, c), 0
	for index, output := range outputs {
		c.Must(errs[index])
		result := clustertest.DecodeJSON[membership.InitResult](t, output)
		if result.ClusterID != status.ClusterID || result.NodeCount != 5 {
			t.Errorf("init at node %d returned %+v, expected cluster %s with 5 nodes", index, result, status.ClusterID)
		}
		if !result.WasInitialized {
			foundingCount++
		}
	}
	if foundingCount != 1 || len(status.SystemVoters) != 5 {
		t.Errorf("%d calls formed a cluster with voters %v, expected 1 call and 5 voters", foundingCount, status.SystemVoters)
	}
	_, err := runInit(t, c, c.Nodes()[3], "--shards", "9")
	requireFailure(t, err, 1, "already initialized, with 8 shards")
}

func TestInitFindsServersThroughAChainOfJoinAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, SkipInit: true})
	c.KillNodes()
	nodes := c.Nodes()
	for index, node := range nodes {
		setFlag(node, "--join", nodes[min(index+1, 3)].PeerAddress)
	}
	c.Must(c.StartNodes())
	_, err := runInit(t, c, nodes[2], "--shards", "4")
	c.Must(err)
	waitForStatus(t, c, func(status health.Status) bool { return isSettled(status) && len(status.Nodes) == 4 })
}

func TestClusterFormsAfterAllNodesCrashDuringInit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{SkipInit: true})
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = runInit(t, c, c.Nodes()[1], "--shards", "8", "--nodes", "3") // The crash may fail it.
	}()
	waitForLog(t, c.Nodes()[0], "joined the cluster")
	c.KillNodes()
	c.Must(c.StartNodes())
	output, err := runInit(t, c, c.Nodes()[2], "--shards", "8")
	c.Must(err)
	if result := clustertest.DecodeJSON[membership.InitResult](t, output); !result.WasInitialized || result.NodeCount != 3 {
		t.Errorf("second init returned %+v, expected the first cluster with 3 nodes", result)
	}
	<-done
	startLoad(t, c).verify()
}

// With only itself to join, a wiped node looks like the first server of another cluster at a reused address.
func TestWipedNodeNeitherFormsNorJoinsAClusterByItsAddressAlone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	clusterID, seed := getStatus(t, c).ClusterID, c.Nodes()[0]
	oldID := seed.ID()
	c.Must(seed.Wipe())
	setFlag(seed, "--join", seed.PeerAddress)
	c.Must(seed.Start())
	_, err := runInit(t, c, seed, "--shards", "8", "--replicas", "1")
	requireFailure(t, err, 1, "belongs to an existing cluster")
	if status := getStatus(t, c); len(status.Nodes) != 3 || findNode(status, oldID).Mode != "ACTIVE" {
		t.Fatalf("nodes = %+v, expected the original three", status.Nodes)
	}

	// With --cluster it follows the invitation, which is its only way to find the cluster.
	seed.Command = append(seed.Command, "--cluster", clusterID)
	c.Must(seed.Restart())
	waitUntilReplaced(t, c, oldID, 3)
	_, err = runInit(t, c, seed, "--shards", "8")
	requireFailure(t, err, 1, "has joined that cluster in its place")
}

// The wiped nodes are the whole --join list and the majority of the system group, so no coordinator
// exists that could invite them.
func TestWipedSeedsFormNoSecondClusterWithoutACoordinator(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
	seed := c.FindCoordinator()
	c.Must(seed.Wipe())
	setFlag(seed, "--join", seed.PeerAddress)
	time.Sleep(time.Second) // The survivor now retries the seed's address at its slowest rate.
	c.Must(seed.Start())
	_, err := runInit(t, c, seed, "--shards", "8", "--replicas", "1", "--nodes", "1")
	requireFailure(t, err, 1, "belongs to an existing cluster")
}

func TestInitRefusesWhileAJoinAddressIsSilent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.KillNodes()
	node := c.Nodes()[0]
	c.Must(node.Wipe())
	c.Must(node.Start())
	_, err := runInit(t, c, node, "--shards", "8", "--replicas", "1")
	requireFailure(t, err, 1, "every --join address must answer")
}

func TestDataDirectoryAdmitsOneServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	_, err := c.Run(clustertest.NewContext(t), c.Nodes()[0].Command[1:]...)
	requireFailure(t, err, 1, "another server is using it")
}
