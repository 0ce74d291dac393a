package membership

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// moveNode gives a stopped node the three ports that start at firstPort.
func moveNode(node *devcluster.Node, firstPort int) {
	for index, address := range []*string{&node.ClientAddress, &node.PeerAddress, &node.AdminAddress} {
		*address = "127.0.0.1:" + strconv.Itoa(firstPort+index)
		setFlag(node, []string{"--client-address", "--peer-address", "--admin-address"}[index], *address)
	}
}

func getFirstPort(node *devcluster.Node) int {
	return int(netip.MustParseAddrPort(node.ClientAddress).Port())
}

func setSeeds(nodes []*devcluster.Node, seeds ...*devcluster.Node) {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, seed.PeerAddress)
	}
	for _, node := range nodes {
		setFlag(node, "--join", strings.Join(addresses, ","))
	}
}

// createStoppedServers returns servers that have never joined a cluster.
func createStoppedServers(t *testing.T, count int) *clustertest.Cluster {
	c := clustertest.Start(t, devcluster.Options{NodeCount: count, SkipInit: true})
	c.KillNodes()
	return c
}

func TestServersAtAReusedAddressFormTheirOwnCluster(t *testing.T) {
	t.Parallel()
	production, drill := clustertest.Start(t, devcluster.Options{NodeCount: 4}), createStoppedServers(t, 3)
	productionID, dead := getStatus(t, production).ClusterID, production.Nodes()[3]
	dead.Kill()
	moveNode(drill.Nodes()[0], getFirstPort(dead))
	setSeeds(drill.Nodes(), drill.Nodes()...)
	drill.Must(drill.StartNodes())
	output, err := runInit(t, drill, drill.Nodes()[0], "--shards", "8", "--nodes", "3")
	drill.Must(err)
	if result := clustertest.DecodeJSON[membership.InitResult](t, output); result.ClusterID == productionID || result.WasInitialized {
		t.Fatalf("init returned %+v, expected another cluster than %s", result, productionID)
	}
}

func TestServerRefusesAnotherClusterThanItsFlagNames(t *testing.T) {
	t.Parallel()
	c, server := clustertest.Start(t, devcluster.Options{NodeCount: 1}), createStoppedServers(t, 1).Nodes()[0]
	member := c.Nodes()[0]
	setFlag(server, "--join", member.PeerAddress)
	server.Command = append(server.Command, "--cluster", "another")
	c.Must(server.Start())
	waitForLog(t, server, "name cluster another")
	member.Kill()
	_, err := c.Run(clustertest.NewContext(t), append(member.Command[1:], "--cluster", "another")...)
	requireFailure(t, err, 1, "but --cluster is another")
}

func TestCopiedAdvertiseHostDisplacesNoNode(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("127.0.0.2 is a local address only on Linux")
	}
	c, duplicate := clustertest.Start(t, devcluster.Options{}), createStoppedServers(t, 1).Nodes()[0]
	original := c.Nodes()[2]
	for index, flag := range []string{"--client-address", "--peer-address", "--admin-address"} {
		setFlag(duplicate, flag, "127.0.0.2:"+strconv.Itoa(getFirstPort(original)+index))
	}
	setFlag(duplicate, "--join", c.Nodes()[0].PeerAddress)
	duplicate.Command = append(duplicate.Command, "--advertise-host", "127.0.0.1")
	c.Must(duplicate.Start())
	waitForLog(t, duplicate, "another server answers at the advertised address")
	if status := getStatus(t, c); len(status.Nodes) != 3 || findNode(status, original.ID()).Mode != "ACTIVE" {
		t.Fatalf("nodes = %+v, expected the original three", status.Nodes)
	}
}

func TestClusterFormsAgainAfterAllAddressesChange(t *testing.T) {
	t.Parallel()
	c := startNamedCluster(t, devcluster.Options{NodeCount: 6}).Cluster
	writes, nodes := startLoad(t, c), c.Nodes()
	_ = writes.stop()
	firstPort := clustertest.ReservePorts(t, 3*len(nodes))
	// In the second round, each node takes the previous address of another.
	for rotation := range 2 {
		c.KillNodes()
		for index, node := range nodes {
			moveNode(node, firstPort+3*((index+rotation)%len(nodes)))
		}
		setSeeds(nodes, nodes[0])
		c.Must(c.StartNodes())
		waitForStatus(t, c, func(status health.Status) bool {
			return status.IsHealthy && !slices.ContainsFunc(nodes, func(node *devcluster.Node) bool {
				listed := findNode(status, node.ID())
				return listed.PeerAddress != node.PeerAddress || listed.Mode != "ACTIVE"
			})
		})
		writes.verify()
	}
}

func hasFileWithText(t *testing.T, directory, text string) (isFound bool) {
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // Directories and vanished files contain nothing.
		isFound = isFound || bytes.Contains(data, []byte(text))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return isFound
}

func waitForExit(t *testing.T, node *devcluster.Node) {
	t.Helper()
	select {
	case <-node.Exited():
	case <-clustertest.NewContext(t).Done():
		t.Fatalf("server %s did not exit", node.ClientAddress)
	}
}

func TestRemovalErasesTheReplicasAndRevokesTheCertificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, IsSecured: true})
	sharing, revoked := c.Nodes()[3], c.Nodes()[4]
	files, err := auth.IssueCertificate(filepath.Join(c.Directory, "secrets"), []string{"revoked"}, time.Hour)
	c.Must(err)
	setFlag(revoked, "--tls-cert", files.CertificateFile)
	setFlag(revoked, "--tls-key", files.KeyFile)
	revoked.Kill()
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, revoked.ID()).State == health.StateDown })
	c.Must(revoked.Start())
	secret, client := rand.Text(), c.NewClient()
	for index := range 50 {
		c.Must(client.Set(t.Context(), strconv.Itoa(index), secret, 0).Err())
	}
	c.MustBecomeHealthy()
	for _, node := range []*devcluster.Node{sharing, revoked} {
		testkit.WaitUntil(t, "the node to store the value", func() bool { return hasFileWithText(t, node.DataDirectory, secret) })
		node.ExpectExit()
		c.MustRunAdmin("node", "remove", formatID(node.ID()))
		waitForExit(t, node)
		if hasFileWithText(t, node.DataDirectory, secret) {
			t.Errorf("removed node %d still stores the value", node.ID())
		}
		c.Must(node.Wipe())
	}
	c.Must(c.StartNodes())
	waitForLog(t, sharing, "joined the cluster")
	waitForLog(t, revoked, "has revoked the certificate")
	waitForStatus(t, c, func(status health.Status) bool {
		return len(status.Nodes) == 4 && status.Nodes[3].PeerAddress == sharing.PeerAddress
	})
}

func TestServerWithoutJoinFlagFollowsNoInvitation(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	seed := c.Nodes()[0]
	c.KillNodes()
	setSeeds(c.Nodes(), seed)
	c.Must(seed.Wipe())
	index := slices.Index(seed.Command, "--join")
	seed.Command = slices.Delete(seed.Command, index, index+2)
	for _, node := range c.Nodes()[1:] {
		c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
		c.Must(node.Start())
	}
	getStatus(t, c)
	c.Must(seed.Start())
	_, err := runInit(t, c, seed, "--shards", "8", "--replicas", "3")
	requireFailure(t, err, 1, "belongs to an existing cluster")
	if status := getStatus(t, c); len(status.Nodes) != 3 || !slices.Contains([]string{"ACTIVE", "LOST"}, findNode(status, 1).Mode) {
		t.Fatalf("nodes = %+v, expected the original three", status.Nodes)
	}
}

func TestNodeWithoutJoinFlagRejoinsAfterDamageToItsTopology(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	node := c.Nodes()[0]
	index := slices.Index(node.Command, "--join")
	node.Command = slices.Delete(node.Command, index, index+2)
	c.Must(node.Restart())
	waitUntilReady(t, node)
	node.Kill()
	c.Must(errors.Join(os.WriteFile(filepath.Join(node.DataDirectory, "current", "topology"), []byte("damaged"), 0o600), node.Start()))
	waitUntilReplaced(t, c, 1, 3)
}
