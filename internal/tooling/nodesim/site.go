package nodesim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	replicationFactor = 3
	// repositoryPath cannot exist, so code that bypasses the Environment fails.
	repositoryPath = "/dev/null/repository"
	// All hosts are in the address blocks for documentation.
	productionSubnet = "192.0.2."
	operatorHost     = "198.51.100.100"
	// repairTimeout is the time in which a cluster without faults must become healthy.
	repairTimeout = 3 * time.Minute
	// failureDetectionDelay is the time after which the status reflects a fault.
	failureDetectionDelay = 3 * time.Second
	acceptanceInterval    = 10 * time.Second
)

// site has the machines of one cluster, and does its operator's routine work.
type site struct {
	*simulation
	subnet string
	// nodeCount is the number of machines that the operator maintains.
	nodeCount  int
	startCount atomic.Uint64
	// hasLostWitness is set from the loss of a disk until the next repair. Only then may a restart need the operator.
	hasLostWitness atomic.Bool

	mutex sync.Mutex
	// config is that of a new machine, without its addresses.
	config    node.Config
	machines  []*machine
	hostCount int
}

func (s *simulation) formSite(random *rand.Rand) (*site, error) {
	formed := &site{simulation: s, subnet: productionSubnet, nodeCount: 3 + random.IntN(3), config: node.Config{
		DataDirectory: dataDirectory, MemoryBytes: node.MinMemoryBytes, TransactionRetention: time.Hour, ScrubInterval: 10 * time.Second,
		Security:          auth.Options{IsInsecure: true},
		DeploymentName:    drawElement(random, "", "production"),
		RebuildDelay:      drawElement(random, time.Minute, node.DefaultRebuildDelay),
		MaxClusterVersion: drawElement(random, base.MinClusterVersion, base.MaxClusterVersion, base.MaxClusterVersion),
	}}
	s.Trace.Info("forming a cluster", "node_count", formed.nodeCount, "cluster_version", formed.config.MaxClusterVersion, "deployment_name", formed.config.DeploymentName)
	for range formed.nodeCount {
		formed.addMachine(device.NewDisk())
	}
	formed.startMachines()
	go formed.acceptDisks()
	request := membership.InitRequest{ShardCount: 4 + random.IntN(5), ReplicationFactor: replicationFactor, NodeCount: formed.nodeCount, RepositoryURL: repositoryPath}
	_, err := callRoute(formed, membership.InitRoute, request)
	if err == nil {
		err = formed.repair()
	}
	return formed, err
}

// addMachine adds a machine whose server is stopped.
func (s *site) addMachine(disk *device.Disk) *machine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hostCount++
	m := &machine{site: s, host: fmt.Sprint(s.subnet, s.hostCount), config: s.config, disk: disk}
	m.config.ClientAddress, m.config.PeerAddress, m.config.AdminAddress = m.host+clientPort, m.host+peerPort, m.host+adminPort
	s.machines = append(s.machines, m)
	for _, listed := range s.machines {
		listed.editConfig(func(config *node.Config) { config.JoinAddresses = listAddresses(s.machines, peerPort) })
	}
	return m
}

// findMachine returns the machine of a node, or nil.
func (s *site) findMachine(status health.Status, id base.NodeID) *machine {
	for _, m := range s.listMachines() {
		if slices.ContainsFunc(status.Nodes, func(member health.NodeStatus) bool { return member.ID == id && member.PeerAddress == m.host+peerPort }) {
			return m
		}
	}
	return nil
}

// removeMachine makes the operator forget a machine, whose server may keep running.
func (s *site) removeMachine(removed *machine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machines = slices.DeleteFunc(s.machines, func(m *machine) bool { return m == removed })
}

func (s *site) listMachines() []*machine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.machines)
}

func (s *site) shuffleMachines(random *rand.Rand) []*machine {
	machines := s.listMachines()
	random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

func (s *site) startMachines() {
	for _, m := range s.listMachines() {
		m.start()
	}
}

// listAddresses returns the hosts of machines, each followed by port, which may be empty.
func listAddresses(machines []*machine, port string) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.host+port)
	}
	return addresses
}

// runAdminCommand runs one command of the operator, and traces its result.
func runAdminCommand[Result any](s *site, name string, command func(context.Context, *admin.Client) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, repairTimeout)
	defer cancel()
	client, err := admin.NewClient(admin.ClientOptions{
		Addresses: listAddresses(s.listMachines(), adminPort), AcceptsUnknownAddresses: true, Dial: s.network.NewSockets(operatorHost).Dial,
	})
	if err != nil {
		return result, err
	}
	defer client.Close()
	startTime := time.Now()
	result, err = command(ctx, client)
	encoded, _ := json.Marshal(result) // It was decoded from JSON.
	s.Trace.Debug("admin command", "name", name, "duration", time.Since(startTime), "error", err, "result", encoded)
	return result, err
}

func callRoute[Request, Response any](s *site, route admin.Route[Request, Response], request Request) (Response, error) {
	return runAdminCommand(s, fmt.Sprintf("%s %+v", route.Path, request), func(ctx context.Context, client *admin.Client) (Response, error) {
		return route.Call(ctx, client, request)
	})
}

func (s *site) getStatus() (health.Status, error) {
	return callRoute(s, health.StatusRoute, admin.Empty{})
}

// repair replaces removed nodes, removes lost ones and ends drains, until the cluster is healthy and at rest.
func (s *site) repair() error {
	defer s.hasLostWitness.Store(false)
	time.Sleep(failureDetectionDelay)
	return retryUntil(repairTimeout, func() error {
		s.replaceExitedMachines()
		status, err := s.getStatus()
		if err != nil {
			return fmt.Errorf("the cluster has no status: %w", err)
		}
		isAtRest := len(status.Nodes) == len(s.listMachines()) && status.MovingShardCount+status.MisplacedLeaderCount == 0
		for _, member := range status.Nodes {
			switch {
			case s.isLost(member, status):
				_, _ = callRoute(s, membership.RemoveNodeRoute, membership.NodeRequest{Node: member.ID})
			case member.Mode == topology.ModeActive.String():
				continue
			case member.Mode != topology.ModeRemoving.String():
				_, _ = callRoute(s, membership.UndrainNodeRoute, membership.NodeRequest{Node: member.ID})
			}
			isAtRest = false
		}
		// The auditor decides whether transactions may be partial.
		isReplicated := status.UnavailableShardCount+status.UnderReplicatedShardCount == 0 && !status.IsSystemGroupUnderReplicated
		if isHealthy := status.IsHealthy || status.HasPartialTransactions && isReplicated; !isHealthy || !isAtRest {
			status.Sections = nil
			return fmt.Errorf("the cluster is not healthy and at rest %v after the last fault: %+v", repairTimeout, status)
		}
		return nil
	})
}

// acceptDisks runs `node accept-disk` for the servers that ask for it because a witness is gone for good.
func (s *site) acceptDisks() {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: s.network.NewSockets(operatorHost).Dial}}
	for syncutil.Sleep(s.ctx, acceptanceInterval) == nil {
		for _, m := range s.listMachines() {
			response, err := client.Get("http://" + m.host + adminPort + "/readyz")
			if err != nil {
				continue
			}
			text, _ := io.ReadAll(response.Body) // The next pass repeats the request.
			_ = response.Body.Close()
			if s.hasLostWitness.Load() && bytes.Contains(text, []byte("accept-disk")) {
				s.Trace.Info("accepting a disk", "host", m.host, "error", identity.AcceptDisk(m.getDisk(), dataDirectory))
			}
		}
	}
}

// isLost reports whether the machine of member is gone, or has joined again as a new node.
func (s *site) isLost(member health.NodeStatus, status health.Status) bool {
	return !slices.Contains(listAddresses(s.listMachines(), peerPort), member.PeerAddress) ||
		slices.ContainsFunc(status.Nodes, func(other health.NodeStatus) bool {
			return other.PeerAddress == member.PeerAddress && other.ID > member.ID
		})
}

func (s *site) replaceExitedMachines() {
	for _, m := range s.listMachines() {
		if p, err := m.getProcess(); err != nil {
			s.fail(fmt.Errorf("the server on %s has exited: %w", m.host, err))
		} else if p == nil {
			s.removeMachine(m)
		}
	}
	for len(s.listMachines()) < s.nodeCount {
		s.addMachine(device.NewDisk()).start()
	}
}
