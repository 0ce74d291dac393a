package membership

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// announceWait is how long a server without a cluster holds an announcement open.
	announceWait = 5 * time.Second
	// maxLearnedAddresses bounds the addresses that a server without a cluster remembers.
	maxLearnedAddresses = 10000
)

var (
	// announceMethod tells a server the caller's peer address. It returns true as soon as that
	// server is a member of a cluster, and false after announceWait.
	announceMethod = transport.Method[string, bool]{Name: "cluster.announce"}
	describeMethod = transport.Method[describeRequest, Description]{Name: "cluster.describe"}
	// joinMethod is served by any member, and returns the result of CompressTopology.
	joinMethod = transport.Method[registration, []byte]{Name: "cluster.join"}
)

type describeRequest struct {
	// InviterAddress is set by a member that has the callee's address in its topology.
	InviterAddress string `json:",omitempty"`
	// ClusterID and Seeds describe the inviter's cluster and its --join list.
	ClusterID string   `json:",omitempty"`
	Seeds     []string `json:",omitempty"`
}

// Description is what a server tells init and the coordinator's probes.
type Description struct {
	Endpoint    topology.Endpoint
	Incarnation uint64
	IsMember    bool
	// WasMember is set if quarantined state, --cluster or an invitation shows that a cluster already exists.
	WasMember bool
	// JoinAddresses includes the inviter. AnnouncedAddresses lists servers that want to join this one.
	JoinAddresses      []string
	AnnouncedAddresses []string
}

// Joiner makes a server a member of a cluster, and admits other servers.
type Joiner struct {
	*system.Node
	// VerifyAddress, unless nil, receives the peer address of each member that invites this one.
	VerifyAddress func(id base.NodeID, address string)

	prober *health.Prober
	// unlistedInviter holds the result of the last recordInviter that had one.
	unlistedInviter atomic.Pointer[unlistedInviter]
	// seedClusterID is the cluster on which the --join addresses last agreed, or nil if they did not.
	seedClusterID atomic.Pointer[string]
	openTime      time.Time
	joinReply     system.CompressionCache
	// adoptMutex lets only one topology be adopted.
	adoptMutex sync.Mutex

	// mutex guards the addresses that a server learns before it has joined.
	mutex          sync.Mutex
	announced      map[string]struct{}
	inviterAddress string
	invitations    syncutil.Notifier
	// ambiguousInvitationTime is when a cluster last invited this server without evidence that it belongs there.
	ambiguousInvitationTime time.Time
}

// NewJoiner returns the Joiner of node.
func NewJoiner(node *system.Node, prober *health.Prober) *Joiner {
	return &Joiner{Node: node, prober: prober, openTime: time.Now()}
}

// Listen serves the calls with which servers form and join a cluster.
func (j *Joiner) Listen() {
	announceMethod.Handle(j.Transport, j.handleAnnounce)
	describeMethod.Handle(j.Transport, j.handleDescribe)
	foundMethod.Handle(j.Transport, j.handleFound)
	joinMethod.Handle(j.Transport, j.handleJoin)
}

// WaitUntilJoined blocks until this node belongs to a cluster, through init or through an existing member.
func (j *Joiner) WaitUntilJoined(ctx context.Context) error {
	joined := j.Changes()
	if j.GetTopology() != nil {
		return nil
	}
	j.Logger.Info("waiting to join a cluster", "join", j.Config.JoinAddresses)
	ctx, cancel := context.WithCancel(ctx)
	var routines sync.WaitGroup
	defer routines.Wait()
	defer cancel()
	var joinMutex sync.Mutex
	for _, address := range j.Config.JoinAddresses {
		routines.Go(func() { j.joinThrough(ctx, &joinMutex, func() string { return address }) })
	}
	routines.Go(func() { j.joinThrough(ctx, &joinMutex, j.chooseLearnedAddress) })
	select {
	case <-joined:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinThrough announces this server to the addresses that getAddress returns, and joins the first
// cluster that one of them belongs to.
func (j *Joiner) joinThrough(ctx context.Context, joinMutex *sync.Mutex, getAddress func() string) {
	var lastMessage string
	for attempt, delay := 0, 50*time.Millisecond; ctx.Err() == nil; attempt, delay = attempt+1, min(2*delay, system.RetryInterval) {
		invited := j.invitations.Changes()
		if address := getAddress(); address != "" && address != j.Config.Endpoint.PeerAddress {
			servers := j.Transport.ExpandAddress(ctx, address)
			err := j.tryJoin(ctx, joinMutex, servers[attempt%len(servers)])
			if err == nil {
				continue
			}
			if delay == system.RetryInterval && err.Error() != lastMessage && ctx.Err() == nil {
				lastMessage = err.Error()
				j.Logger.Warn("cannot join yet", "address", address, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-invited:
		case <-time.After(delay):
		}
	}
}

func (j *Joiner) tryJoin(ctx context.Context, joinMutex *sync.Mutex, address string) error {
	ctx, cancel := context.WithTimeout(ctx, announceWait+system.LongCallTimeout)
	defer cancel()
	isMember, err := announceMethod.CallAddress(ctx, j.Transport, address, j.Config.Endpoint.PeerAddress)
	if !isMember {
		return err
	}
	joinMutex.Lock()
	defer joinMutex.Unlock()
	if j.GetTopology() != nil {
		<-ctx.Done()
		return nil
	}
	request := newRegistration(j.Node)
	request.IsMember = !j.namesCluster() // The callee then does not add the server.
	var joined *topology.Topology
	if request.ClusterID == "" && !request.IsMember {
		joined, err = j.joinIfSeedsAgree(ctx, address, request)
	} else {
		joined, err = requestJoin(ctx, j.Transport, address, request)
	}
	if err != nil {
		return err
	}
	return j.adoptTopology(joined)
}

func requestJoin(ctx context.Context, peers *transport.Transport, address string, request registration) (*topology.Topology, error) {
	data, err := joinMethod.CallAddress(ctx, peers, address, request)
	if err != nil {
		return nil, err
	}
	return system.DecompressTopology(data)
}

func (j *Joiner) chooseLearnedAddress() string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.inviterAddress != "" || len(j.announced) == 0 {
		return j.inviterAddress
	}
	return slices.Collect(maps.Keys(j.announced))[rand.N(len(j.announced))]
}

// adoptTopology durably makes this server a member of joined, unless it is a member of a cluster.
func (j *Joiner) adoptTopology(joined *topology.Topology) error {
	j.adoptMutex.Lock()
	defer j.adoptMutex.Unlock()
	if j.GetTopology() != nil {
		return nil
	}
	self := joined.FindToken(j.Identity.Token)
	if self == nil {
		return fmt.Errorf("topology version %d of cluster %s does not list this server", joined.Version, joined.ClusterID)
	}
	if err := j.SaveVersion(joined); err != nil {
		return err
	}
	j.AdoptTopology(joined, self.ID)
	j.Logger.Info("joined the cluster", "cluster", joined.ClusterID, "node", self.ID)
	return nil
}

func (j *Joiner) handleAnnounce(ctx context.Context, _ base.NodeID, address string) (bool, error) {
	joined := j.Changes()
	if j.GetTopology() != nil {
		return true, nil
	}
	j.mutex.Lock()
	if j.announced == nil {
		j.announced = make(map[string]struct{})
	}
	if len(j.announced) < maxLearnedAddresses {
		j.announced[address] = struct{}{}
	}
	j.mutex.Unlock()
	select {
	case <-joined:
	case <-ctx.Done():
	case <-time.After(announceWait):
	}
	return j.GetTopology() != nil, nil
}

func (j *Joiner) handleDescribe(_ context.Context, from base.NodeID, request describeRequest) (Description, error) {
	result := Description{Endpoint: j.Config.Endpoint, IsMember: j.GetTopology() != nil, Incarnation: j.Incarnation}
	if result.IsMember {
		j.recordInviter(from, request.InviterAddress)
		return result, nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if request.InviterAddress != "" {
		j.receiveInvitation(request)
	}
	result.WasMember = len(j.Quarantine) > 0 || j.Config.ClusterID != "" || time.Since(j.ambiguousInvitationTime) < InvitationLifetime
	result.JoinAddresses = slices.Clone(j.Config.JoinAddresses)
	if j.inviterAddress != "" {
		result.JoinAddresses = append(result.JoinAddresses, j.inviterAddress)
	}
	result.AnnouncedAddresses = slices.Collect(maps.Keys(j.announced))
	return result, nil
}

// handleJoin admits a server. One that the topology already lists needs no coordinator, which
// lets the first members join before the system group exists.
func (j *Joiner) handleJoin(ctx context.Context, _ base.NodeID, request registration) ([]byte, error) {
	current := j.GetTopology()
	if current == nil {
		return nil, system.ErrNotInitialized
	}
	if request.ClusterID != "" && request.ClusterID != current.ClusterID {
		return nil, fmt.Errorf("the --cluster flag or the quarantined data of the joining server name cluster %s, and this is cluster %s; "+
			"correct its --join addresses or delete its data directory", request.ClusterID, current.ClusterID)
	}
	if current.FindToken(request.Endpoint.Token) == nil && !request.IsMember {
		ctx, cancel := context.WithTimeout(ctx, system.LongCallTimeout/2)
		defer cancel()
		if _, err := j.register(ctx, request); err != nil {
			return nil, fmt.Errorf("register with the coordinator: %w", err)
		}
	}
	return j.joinReply.CompressTopology(j.GetTopology()), nil
}

func describeServer(ctx context.Context, peers *transport.Transport, address string, request describeRequest) (Description, error) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	return describeMethod.CallAddress(ctx, peers, address, request)
}

// Describe asks the server at address who it is.
func Describe(ctx context.Context, peers *transport.Transport, address string) (Description, error) {
	return describeServer(ctx, peers, address, describeRequest{})
}

// FetchTopology returns the topology of the member at address, without adding node to its cluster. It fails for a
// member that admits no server, and for one of another cluster than --cluster names.
func FetchTopology(ctx context.Context, node *system.Node, address string) (*topology.Topology, error) {
	request := newRegistration(node)
	request.IsMember = true
	return requestJoin(ctx, node.Transport, address, request)
}

// FetchPeerTopology is FetchTopology for a node that has joined, whose handshake already compares the cluster ids.
func FetchPeerTopology(ctx context.Context, node *system.Node, address string) (*topology.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	return requestJoin(ctx, node.Transport, address, registration{Endpoint: node.Config.Endpoint, IsMember: true})
}
