package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// announceWait is how long a server without a cluster holds an announcement open.
	announceWait = 5 * time.Second
	joinTimeout  = 10 * time.Second
	// maxLearnedAddresses bounds the addresses that a server without a cluster remembers.
	maxLearnedAddresses = 10000
)

var (
	// announceMethod tells a server the caller's peer address. It returns true as soon as that
	// server is a member of a cluster, and false after announceWait.
	announceMethod = transport.Method[string, bool]{Name: "cluster.announce"}
	describeMethod = transport.Method[describeRequest, description]{Name: "cluster.describe"}
	// joinMethod is served by any member, and returns the result of compressTopology.
	joinMethod = transport.Method[registration, []byte]{Name: "cluster.join"}
)

type describeRequest struct {
	// InviterAddress is set by a member that has the callee's address in its topology.
	InviterAddress string `json:",omitempty"`
}

// description is what a server tells init and the coordinator's probes.
type description struct {
	Endpoint topology.Endpoint
	IsMember bool
	// WasMember is set if the server has quarantined state, so a cluster already exists.
	WasMember bool
	// JoinAddresses includes the inviter. AnnouncedAddresses lists servers that want to join this one.
	JoinAddresses      []string
	AnnouncedAddresses []string
}

// discovery holds the addresses that a server learns before it has joined.
type discovery struct {
	mutex          sync.Mutex
	announced      map[string]struct{}
	inviterAddress string
	invitations    syncutil.Notifier
	// adoptMutex lets only one topology be adopted.
	adoptMutex sync.Mutex
}

// Join blocks until this node belongs to a cluster, through init or through an existing member.
func (m *Member) Join(ctx context.Context) error {
	joined := m.Changes()
	if m.GetTopology() != nil {
		return nil
	}
	m.logger.Info("waiting to join a cluster", "join", m.config.JoinAddresses)
	ctx, cancel := context.WithCancel(ctx)
	var routines sync.WaitGroup
	defer routines.Wait()
	defer cancel()
	var joinMutex sync.Mutex
	for _, address := range m.config.JoinAddresses {
		routines.Go(func() { m.joinThrough(ctx, &joinMutex, func() string { return address }) })
	}
	routines.Go(func() { m.joinThrough(ctx, &joinMutex, m.chooseLearnedAddress) })
	select {
	case <-joined:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinThrough announces this server to the addresses that getAddress returns, and joins the first
// cluster that one of them belongs to.
func (m *Member) joinThrough(ctx context.Context, joinMutex *sync.Mutex, getAddress func() string) {
	var lastMessage string
	for delay := 50 * time.Millisecond; ctx.Err() == nil; delay = min(2*delay, retryInterval) {
		invited := m.discovery.invitations.Changes()
		if address := getAddress(); address != "" && address != m.config.Endpoint.PeerAddress {
			err := m.tryJoin(ctx, joinMutex, address)
			if err == nil {
				continue
			}
			if delay == retryInterval && err.Error() != lastMessage && ctx.Err() == nil {
				lastMessage = err.Error()
				m.logger.Warn("cannot join yet", "address", address, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-invited:
		case <-time.After(delay):
		}
	}
}

func (m *Member) tryJoin(ctx context.Context, joinMutex *sync.Mutex, address string) error {
	ctx, cancel := context.WithTimeout(ctx, announceWait+joinTimeout)
	defer cancel()
	isMember, err := announceMethod.CallAddress(ctx, m.transport, address, m.config.Endpoint.PeerAddress)
	if !isMember {
		return err
	}
	joinMutex.Lock()
	defer joinMutex.Unlock()
	if m.GetTopology() != nil {
		<-ctx.Done()
		return nil
	}
	data, err := joinMethod.CallAddress(ctx, m.transport, address, m.newRegistration())
	if err != nil {
		return err
	}
	joined, err := decompressTopology(data)
	if err != nil {
		return err
	}
	return m.adoptTopology(joined)
}

func (m *Member) chooseLearnedAddress() string {
	m.discovery.mutex.Lock()
	defer m.discovery.mutex.Unlock()
	if m.discovery.inviterAddress != "" || len(m.discovery.announced) == 0 {
		return m.discovery.inviterAddress
	}
	return slices.Collect(maps.Keys(m.discovery.announced))[rand.N(len(m.discovery.announced))]
}

// adoptTopology durably makes this server a member of joined, unless it is a member of a cluster.
func (m *Member) adoptTopology(joined *topology.Topology) error {
	m.discovery.adoptMutex.Lock()
	defer m.discovery.adoptMutex.Unlock()
	if m.GetTopology() != nil {
		return nil
	}
	self := joined.FindToken(m.identity.Token)
	if self == nil {
		return fmt.Errorf("topology version %d of cluster %s does not list this server", joined.Version, joined.ClusterID)
	}
	if err := m.saveTopology(joined); err != nil {
		return err
	}
	m.id.Store(uint32(self.ID))
	m.transport.SetIdentity(joined.ClusterID, self.ID)
	m.topologyMutex.Lock()
	defer m.topologyMutex.Unlock()
	m.storeTopology(joined)
	m.logger.Info("joined the cluster", "cluster", joined.ClusterID, "node", self.ID)
	return nil
}

func (m *Member) handleAnnounce(ctx context.Context, _ base.NodeID, address string) (bool, error) {
	joined := m.Changes()
	if m.GetTopology() != nil {
		return true, nil
	}
	m.discovery.mutex.Lock()
	if m.discovery.announced == nil {
		m.discovery.announced = make(map[string]struct{})
	}
	if len(m.discovery.announced) < maxLearnedAddresses {
		m.discovery.announced[address] = struct{}{}
	}
	m.discovery.mutex.Unlock()
	select {
	case <-joined:
	case <-ctx.Done():
	case <-time.After(announceWait):
	}
	return m.GetTopology() != nil, nil
}

func (m *Member) handleDescribe(_ context.Context, _ base.NodeID, request describeRequest) (description, error) {
	result := description{Endpoint: m.config.Endpoint, IsMember: m.GetTopology() != nil, WasMember: len(m.quarantine) > 0}
	if result.IsMember {
		return result, nil
	}
	m.discovery.mutex.Lock()
	defer m.discovery.mutex.Unlock()
	if request.InviterAddress != "" {
		m.discovery.inviterAddress = request.InviterAddress
		m.discovery.invitations.Notify()
	}
	result.JoinAddresses = slices.Clone(m.config.JoinAddresses)
	if m.discovery.inviterAddress != "" {
		result.JoinAddresses = append(result.JoinAddresses, m.discovery.inviterAddress)
	}
	result.AnnouncedAddresses = slices.Collect(maps.Keys(m.discovery.announced))
	return result, nil
}

// handleJoin admits a server. One that the topology already lists needs no coordinator, which
// lets the first members join before the system group exists.
func (m *Member) handleJoin(ctx context.Context, _ base.NodeID, request registration) ([]byte, error) {
	current := m.GetTopology()
	if current == nil {
		return nil, ErrNotInitialized
	}
	if request.ClusterID != "" && request.ClusterID != current.ClusterID {
		return nil, fmt.Errorf("the joining server has quarantined data of cluster %s, and this is cluster %s; "+
			"correct its --join addresses or delete its data directory", request.ClusterID, current.ClusterID)
	}
	if current.FindToken(request.Endpoint.Token) == nil && !request.IsMember {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout/2)
		defer cancel()
		if _, err := m.register(ctx, request); err != nil {
			return nil, errors.Join(errors.New("the cluster has no reachable coordinator"), err)
		}
	}
	return m.joinReply.compressTopology(m.GetTopology()), nil
}
