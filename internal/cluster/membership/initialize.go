package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// discoveryTimeout is how long Initialize keeps searching after it last found a server.
	discoveryTimeout = 20 * time.Second
	// settleTime is how long the set of servers must stay unchanged if its size is not given. It
	// exceeds the interval at which servers retry their join addresses.
	settleTime           = 1200 * time.Millisecond
	discoveryConcurrency = 32
)

var foundMethod = transport.Method[InitRequest, InitResult]{Name: "cluster.found"}

// InitRequest holds the parameters of a new cluster.
type InitRequest struct {
	ShardCount        int    `json:"shard_count"`
	ReplicationFactor int    `json:"replication_factor"`
	RepositoryURL     string `json:"repository"`
	// NodeCount is the number of servers to wait for. Zero takes the servers that are running.
	NodeCount int `json:"node_count,omitempty"`
	// AwaitsRestore forms a cluster that serves no client until a restore has switched.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
}

// InitResult describes the cluster after Initialize.
type InitResult struct {
	ClusterID string `json:"cluster_id"`
	NodeCount int    `json:"node_count"`
	// WasInitialized is set if the cluster existed before the request.
	WasInitialized bool `json:"was_initialized"`
}

// Validate checks the ranges of the parameters.
func (r InitRequest) Validate() error {
	switch {
	case r.ShardCount < 1 || r.ShardCount > base.SlotCount:
		return system.NewInvalidRequestError("shard count is %d, expected 1 to %d", r.ShardCount, base.SlotCount)
	case r.ReplicationFactor < 1 || r.ReplicationFactor > topology.MaxReplicationFactor:
		return system.NewInvalidRequestError("replica count is %d, expected 1 to %d", r.ReplicationFactor, topology.MaxReplicationFactor)
	case r.NodeCount != 0 && r.NodeCount < r.ReplicationFactor:
		return system.NewInvalidRequestError("node count is %d, expected at least the replica count %d", r.NodeCount, r.ReplicationFactor)
	case r.RepositoryURL == "":
		return system.NewInvalidRequestError("repository is empty")
	}
	return nil
}

// Initialize forms a cluster from the servers that are connected to this one through join
// addresses. It succeeds without a change if they already form one with the same parameters.
//
// Every call is forwarded to the same founder, the lowest join address, and needs all join
// addresses to answer. The founder's write of the first topology is the only commit point, so
// neither a crash nor a concurrent call can produce two clusters.
func (j *Joiner) Initialize(ctx context.Context, request InitRequest) (InitResult, error) {
	return j.initialize(ctx, request, true)
}

func (j *Joiner) handleFound(ctx context.Context, _ base.NodeID, request InitRequest) (InitResult, error) {
	return j.initialize(ctx, request, false)
}

func (j *Joiner) initialize(ctx context.Context, request InitRequest, canForward bool) (InitResult, error) {
	if err := request.Validate(); err != nil {
		return InitResult{}, err
	}
	servers, founder, err := j.waitForServers(ctx, request)
	if err != nil {
		return InitResult{}, err
	}
	var clusterID string
	if servers != nil {
		if founder.Token != j.Identity.Token && canForward {
			request.NodeCount = len(servers)
			return foundMethod.CallAddress(ctx, j.Transport, founder.PeerAddress, request)
		}
		clusterID = strings.ToLower(rand.Text()[:system.ClusterIDLength])
		first, err := buildFirstTopology(clusterID, servers, request)
		if err == nil {
			err = j.adoptTopology(first)
		}
		if err != nil {
			return InitResult{}, err
		}
	}
	if err := j.checkNotInvited(); err != nil {
		return InitResult{}, err
	}
	current := j.GetTopology()
	if current.GetShardCount() != request.ShardCount || current.ReplicationFactor != request.ReplicationFactor || !driver.IsSameLocation(current.RepositoryURL, request.RepositoryURL) {
		return InitResult{}, system.NewInvalidRequestError("cluster %s is already initialized, with %d shards, %d replicas and repository %s",
			current.ClusterID, current.GetShardCount(), current.ReplicationFactor, current.RepositoryURL)
	}
	if current.AwaitsInitialRestore() && !request.AwaitsRestore {
		return InitResult{}, system.NewInvalidRequestError("cluster %s is already initialized, and awaits its restore; give --restore-from", current.ClusterID)
	}
	return InitResult{ClusterID: current.ClusterID, NodeCount: len(current.Nodes), WasInitialized: current.ClusterID != clusterID}, nil
}

// waitForServers returns the servers of the new cluster, or nil once this one has joined a cluster.
func (j *Joiner) waitForServers(ctx context.Context, request InitRequest) (servers []topology.Endpoint, founder topology.Endpoint, err error) {
	previousCount, changeTime := 0, time.Now()
	for j.GetTopology() == nil {
		servers, founder, err = j.discoverServers(ctx)
		if len(servers) > previousCount {
			previousCount, changeTime = len(servers), time.Now()
		}
		expectedCount := max(request.NodeCount, request.ReplicationFactor)
		switch {
		case err != nil:
		case len(servers) < expectedCount:
			err = fmt.Errorf("found %d servers, expected at least %d; start more servers with --join, or lower --replicas or --nodes", len(servers), expectedCount)
		case time.Since(j.openTime) < invitationWait:
		case request.NodeCount != 0 || time.Since(changeTime) >= settleTime:
			return servers, founder, nil
		}
		if syncutil.Sleep(ctx, settleTime/8) != nil || (err != nil && time.Since(changeTime) > discoveryTimeout) {
			return nil, founder, cmp.Or(err, ctx.Err())
		}
	}
	return nil, founder, nil
}

// discoverServers walks join addresses and announcements from this server, and returns the servers
// sorted by peer address. It fails if a join address does not answer, because that server may
// belong to a cluster.
func (j *Joiner) discoverServers(ctx context.Context) (servers []topology.Endpoint, founder topology.Endpoint, err error) {
	type outcome struct {
		description Description
		err         error
	}
	self, _ := j.handleDescribe(ctx, 0, describeRequest{})
	outcomes := map[string]*outcome{self.Endpoint.PeerAddress: {description: self}}
	for frontier := slices.Collect(maps.Values(outcomes)); len(frontier) > 0; {
		var calls errgroup.Group
		calls.SetLimit(discoveryConcurrency)
		var next []*outcome
		for _, known := range frontier {
			for _, address := range slices.Concat(known.description.JoinAddresses, known.description.AnnouncedAddresses) {
				if outcomes[address] != nil {
					continue
				}
				result := new(outcome)
				outcomes[address], next = result, append(next, result)
				calls.Go(func() error {
					result.description, result.err = Describe(ctx, j.Transport, address)
					return nil
				})
			}
		}
		_ = calls.Wait()
		frontier = next
	}
	var seeds []topology.Endpoint
	for address, known := range outcomes {
		if known.description.IsMember || known.description.WasMember {
			return nil, founder, fmt.Errorf("server %s belongs to an existing cluster, which this server has not joined; to join it, list its nodes in --join; "+
				"to form another, remove the node with that address from it, or stop its servers", address)
		}
		for _, joinAddress := range known.description.JoinAddresses {
			if err := outcomes[joinAddress].err; err != nil {
				return nil, founder, fmt.Errorf("every --join address must answer before a cluster is formed: %w", err)
			}
			seeds = append(seeds, outcomes[joinAddress].description.Endpoint)
		}
		if known.err == nil {
			servers = append(servers, known.description.Endpoint)
		}
	}
	slices.SortFunc(servers, comparePeerAddresses)
	if len(seeds) == 0 {
		seeds = servers
	}
	return slices.Compact(servers), slices.MinFunc(seeds, comparePeerAddresses), nil
}

// comparePeerAddresses orders by host and then by port, with node9 before node10.
func comparePeerAddresses(a, b topology.Endpoint) int {
	hostA, portA, _ := net.SplitHostPort(a.PeerAddress)
	hostB, portB, _ := net.SplitHostPort(b.PeerAddress)
	return cmp.Or(len(hostA)-len(hostB), cmp.Compare(hostA, hostB), len(portA)-len(portB), cmp.Compare(portA, portB))
}

func buildFirstTopology(clusterID string, servers []topology.Endpoint, request InitRequest) (*topology.Topology, error) {
	editor := topology.New(clusterID, request.ReplicationFactor, request.RepositoryURL)
	for _, server := range servers {
		editor.AddNode(server)
	}
	editor.ClusterVersion = system.FindCommonVersion(editor.Topology)
	placement.PlanFirstGroups(editor, request.ShardCount)
	if request.AwaitsRestore {
		if !editor.ClusterVersion.Supports(base.FeatureInitialRestore) {
			return nil, system.NewInvalidRequestError("the servers support cluster version %d, and --restore-from needs %d; upgrade all of them",
				editor.ClusterVersion, base.FeatureInitialRestore)
		}
		editor.SetDocument(topology.InitialRestoreKey, []byte("{}"))
	}
	return editor.Topology, nil
}
