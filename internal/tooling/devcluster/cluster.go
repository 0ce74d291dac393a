// Package devcluster runs a cluster of `stillpoint server` processes on the loopback interface.
// It backs the dev and demo commands and, through package clustertest, the real-process tests.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	portsPerNode = 3
	// seedCount is the number of nodes that are listed in --join.
	seedCount    = 3
	stopTimeout  = 15 * time.Second
	pollInterval = 100 * time.Millisecond
)

// Options configures a cluster. Binary and Directory are required, as are NodeCount and
// ShardCount unless Directory already holds a cluster.
type Options struct {
	Binary     string // path of the stillpoint executable
	Directory  string // holds the data directories, the logs and cluster.json
	NodeCount  int
	ShardCount int
	// ReplicaCount defaults to 3, or to 1 with fewer than 3 nodes.
	ReplicaCount int
	// BasePort is the first of 3*NodeCount consecutive ports. Zero selects free ports.
	BasePort int
	// Repository defaults to the subdirectory "repository" of Directory.
	Repository string
	// ZoneCount assigns the nodes round-robin to that many zones. Zero assigns no zones.
	ZoneCount int
	// MemoryBytes is each node's memory budget. Zero derives it from the machine and NodeCount.
	MemoryBytes int64
	// ServerArguments returns additional `server` arguments for the node with the given index.
	ServerArguments func(index int) []string
	// InitArguments are additional `init` arguments.
	InitArguments []string
	// AdminArguments follow --admin in every command, for example credentials.
	AdminArguments []string
	// Environment holds additional NAME=value variables for all servers and commands.
	Environment []string
	// IsSecured turns on TLS, authentication, and snapshot signing and encryption, with new keys.
	// Such a cluster cannot be reopened.
	IsSecured bool
	// SkipInit starts the servers without forming a cluster.
	SkipInit bool
}

// Cluster is a set of local server processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Directory is the absolute form of Options.Directory.
	Directory string
	// Repository is the absolute path or the URL of the snapshot repository.
	Repository  string
	Credentials Credentials

	options           Options
	securityArguments []string

	mutex        sync.Mutex
	nodes        []*Node
	reservations []*PortReservation
}

// Start starts or reopens the cluster in options.Directory. It returns once every shard serves
// and cluster.json is written. ctx limits the start only. On error no process is left running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options}
	if err := cluster.start(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	c.options.Binary, err = filepath.Abs(c.options.Binary)
	if err != nil {
		return err
	}
	c.Directory, err = filepath.Abs(c.options.Directory)
	if err != nil {
		return err
	}
	stored, err := c.prepareLayout()
	if err != nil {
		return err
	}
	if c.options.IsSecured {
		if err := c.createSecrets(); err != nil {
			return err
		}
	}
	for index := range stored.NodeCount {
		if err := c.appendNode(stored.BasePort + index*portsPerNode).Start(); err != nil {
			return err
		}
	}
	if c.options.SkipInit {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range c.Nodes() {
		go func() {
			select {
			case <-node.Exited():
				cancel(fmt.Errorf("server %s exited during start-up; end of %s:\n%s", node.ClientAddress, node.LogPath, node.ReadLogTail(10)))
			case <-ctx.Done():
			}
		}()
	}
	if !stored.IsInitialized {
		if err := c.initialize(ctx); err != nil {
			return err
		}
		stored.IsInitialized = true
		if err := writeJSONFile(filepath.Join(c.Directory, layoutFileName), stored); err != nil {
			return err
		}
	}
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	return c.WriteDescription()
}

func (c *Cluster) initialize(ctx context.Context) error {
	for _, node := range c.Nodes() {
		if err := node.WaitUntilListening(ctx); err != nil {
			return err
		}
	}
	_, err := c.RunAdmin(ctx, append([]string{"init",
		"--nodes", strconv.Itoa(c.options.NodeCount),
		"--shards", strconv.Itoa(c.options.ShardCount),
		"--replicas", strconv.Itoa(c.options.ReplicaCount),
		"--repository", c.Repository}, c.options.InitArguments...)...)
	return err
}

// appendNode adds a stopped node that uses the three ports starting at firstPort.
func (c *Cluster) appendNode(firstPort int) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.nodes)
	name := "node-" + strconv.Itoa(index+1)
	node := &Node{
		Index:         index,
		ClientAddress: formatAddress(firstPort),
		PeerAddress:   formatAddress(firstPort + 1),
		AdminAddress:  formatAddress(firstPort + 2),
		DataDirectory: filepath.Join(c.Directory, name),
		LogPath:       filepath.Join(c.Directory, name+".log"),
	}
	var seeds []string
	for seed := range min(seedCount, c.options.NodeCount) {
		seeds = append(seeds, formatAddress(c.options.BasePort+seed*portsPerNode+1))
	}
	memoryBytes := c.options.MemoryBytes
	if memoryBytes == 0 {
		memoryBytes = computeNodeMemory(getMachineMemory(), c.options.NodeCount)
	}
	node.Command = []string{c.options.Binary, "server",
		"--data-dir", node.DataDirectory,
		"--client-address", node.ClientAddress,
		"--peer-address", node.PeerAddress,
		"--admin-address", node.AdminAddress,
		"--join", strings.Join(seeds, ","),
		"--memory", fmt.Sprintf("%dMiB", memoryBytes>>20)}
	node.Command = append(node.Command, c.securityArguments...)
	if c.options.ZoneCount > 0 {
		node.Command = append(node.Command, "--zone", fmt.Sprintf("zone-%d", index%c.options.ZoneCount+1))
	}
	if c.options.ServerArguments != nil {
		node.Command = append(node.Command, c.options.ServerArguments(index)...)
	}
	// A later variable overrides an earlier one, so the caller's GOMAXPROCS takes precedence.
	threadCount := computeThreadCount(runtime.GOMAXPROCS(0), c.options.NodeCount)
	node.Environment = slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, os.Environ(), c.options.Environment)
	node.timerSlack = computeTimerSlack(runtime.GOMAXPROCS(0), c.options.NodeCount)
	c.nodes = append(c.nodes, node)
	return node
}

// computeTimerSlack slows the monitor thread of each Go runtime, which otherwise wakes every 70 µs while its process
// is active. With several nodes on each core, those are most of the context switches (journal/wake-ups-and-packets.md).
func computeTimerSlack(coreCount, nodeCount int) time.Duration {
	if nodeCount >= 4*coreCount {
		return time.Millisecond
	}
	return 0
}

// computeNodeMemory divides half of the machine's memory between the nodes.
func computeNodeMemory(machineBytes int64, nodeCount int) int64 {
	return min(max(machineBytes/2/int64(nodeCount), 128<<20), 1<<30)
}

// computeThreadCount oversubscribes the cores twofold, because load is uneven between nodes. With
// very many nodes per core, a second thread only adds wake-ups.
func computeThreadCount(coreCount, nodeCount int) int {
	if nodeCount >= 12*coreCount {
		return 1
	}
	return max(min((2*coreCount+nodeCount-1)/nodeCount, coreCount), 2)
}

// Nodes returns all nodes, stopped ones included, ordered by Node.Index.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// FindNode returns the node that had the given id in the latest GetStatus result, or nil.
func (c *Cluster) FindNode(id base.NodeID) *Node {
	for _, node := range c.Nodes() {
		if id != 0 && node.ID() == id {
			return node
		}
	}
	return nil
}

// ListClientAddresses returns the client address of every node.
func (c *Cluster) ListClientAddresses() (addresses []string) {
	for _, node := range c.Nodes() {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// ListAdminAddresses returns the admin address of every node.
func (c *Cluster) ListAdminAddresses() (addresses []string) {
	for _, node := range c.Nodes() {
		addresses = append(addresses, node.AdminAddress)
	}
	return addresses
}

// AddNode starts one more server on free ports and waits until the cluster reports it UP.
// The node is not started again when the directory is reopened.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	firstPort, err := c.reservePorts(0, portsPerNode)
	if err != nil {
		return nil, err
	}
	node := c.appendNode(firstPort)
	if err := node.Start(); err != nil {
		return nil, err
	}
	err = c.WaitForStatus(ctx, func(status Status) bool { return status.IsUp(node) })
	return node, err
}

func (c *Cluster) reservePorts(firstPort, count int) (int, error) {
	reservation, err := ReservePorts(firstPort, count)
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservations = append(c.reservations, reservation)
	return reservation.FirstPort, nil
}

// Stop ends all servers with SIGTERM and releases the ports. It keeps the files.
func (c *Cluster) Stop() error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = node.Terminate() })
	}
	group.Wait()
	c.Kill()
	return errors.Join(errs...)
}

// Kill ends all servers with SIGKILL and releases the ports. It keeps the files.
func (c *Cluster) Kill() {
	c.KillNodes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reservation := range c.reservations {
		reservation.Release()
	}
	c.reservations = nil
}

// KillNodes sends SIGKILL to all servers at once and waits for them to exit.
func (c *Cluster) KillNodes() {
	var group sync.WaitGroup
	for _, node := range c.Nodes() {
		group.Go(node.Kill)
	}
	group.Wait()
}

// StartNodes starts every server that is not running.
func (c *Cluster) StartNodes() error {
	for _, node := range c.Nodes() {
		if !node.IsRunning() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}
