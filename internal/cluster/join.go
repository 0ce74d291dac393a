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
	// ClusterID and Seeds describe the inviter's cluster and its --join list.
	ClusterID string   `json:",omitempty"`
	Seeds     []string `json:",omitempty"`
}

// description is what a server tells init and the coordinator's probes.
type description struct {
	Endpoint    topology.Endpoint
	Incarnation uint64
	IsMember    bool
	// WasMember is set if quarantined state, --cluster or an invitation shows that a cluster already exists.
	WasMember bool
	// JoinAddresses includes the inviter. AnnouncedAddresses lists servers that want to join this one.
	JoinAddresses      []string
	AnnouncedAddresses []string
}

// joiner makes a server a member of a cluster, and admits other servers.
type joiner struct {
	*localNode
	openTime  time.Time
	joinReply compressionCache
	// formerMembership is set only for a server that has not joined.
	formerMembership formerMembership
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

func (j *joiner) waitUntilJoined(ctx context.Context) error {
	joined := j.Changes()
	if j.GetTopology() != nil {
		return nil
	}
	j.logger.Info("waiting to join a cluster", "join", j.config.JoinAddresses)
	ctx, cancel := context.WithCancel(ctx)
	var routines sync.WaitGroup
	defer routines.Wait()
	defer cancel()
	var joinMutex sync.Mutex
	for _, address := range j.config.JoinAddresses {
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
func (j *joiner) joinThrough(ctx context.Context, joinMutex *sync.Mutex, getAddress func() string) {
	var lastMessage string
	for delay := 50 * time.Millisecond; ctx.Err() == nil; delay = min(2*delay, retryInterval) {
		invited := j.invitations.Changes()
		if address := getAddress(); address != "" && address != j.config.Endpoint.PeerAddress {
			err := j.tryJoin(ctx, joinMutex, address)
			if err == nil {
				continue
			}
			if (delay == retryInterval || errors.Is(err, errOtherInstance)) && err.Error() != lastMessage && ctx.Err() == nil {
				lastMessage = err.Error()
				j.logger.Warn("cannot join yet", "address", address, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-invited:
		case <-time.After(delay):
		}
	}
}

func (j *joiner) tryJoin(ctx context.Context, joinMutex *sync.Mutex, address string) error {
	ctx, cancel := context.WithTimeout(ctx, announceWait+joinTimeout)
	defer cancel()
	isMember, err := announceMethod.CallAddress(ctx, j.transport, address, j.config.Endpoint.PeerAddress)
	if !isMember {
		return err
	}
	joinMutex.Lock()
	defer joinMutex.Unlock()
	if j.GetTopology() != nil {
		<-ctx.Done()
		return nil
	}
	if err := j.checkSeedInstance(ctx, address); err != nil {
		return err
	}
	request := j.newRegistration()
	request.IsMember = !j.namesCluster() // The callee then does not add the server.
	joined, err := j.requestJoin(ctx, address, request)
	if err != nil {
		return err
	}
	return j.adoptTopology(joined)
}

func (j *joiner) requestJoin(ctx context.Context, address string, request registration) (*topology.Topology, error) {
	data, err := joinMethod.CallAddress(ctx, j.transport, address, request)
	if err != nil {
		return nil, err
	}
	return decompressTopology(data)
}

func (j *joiner) chooseLearnedAddress() string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.inviterAddress != "" || len(j.announced) == 0 {
		return j.inviterAddress
	}
	return slices.Collect(maps.Keys(j.announced))[rand.N(len(j.announced))]
}

// adoptTopology durably makes this server a member of joined, unless it is a member of a cluster.
func (j *joiner) adoptTopology(joined *topology.Topology) error {
	j.adoptMutex.Lock()
	defer j.adoptMutex.Unlock()
	if j.GetTopology() != nil {
		return nil
	}
	self := joined.FindToken(j.identity.Token)
	if self == nil {
		return fmt.Errorf("topology version %d of cluster %s does not list this server", joined.Version, joined.ClusterID)
	}
	if err := j.saveTopology(joined); err != nil {
		return err
	}
	j.id.Store(uint32(self.ID))
	j.transport.SetIdentity(joined.ClusterID, self.ID)
	j.topologyMutex.Lock()
	defer j.topologyMutex.Unlock()
	j.storeTopology(joined)
	j.logger.Info("joined the cluster", "cluster", joined.ClusterID, "node", self.ID)
	return nil
}

func (j *joiner) handleAnnounce(ctx context.Context, _ base.NodeID, address string) (bool, error) {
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

func (j *joiner) handleDescribe(_ context.Context, from base.NodeID, request describeRequest) (description, error) {
	result := description{Endpoint: j.config.Endpoint, IsMember: j.GetTopology() != nil, Incarnation: j.incarnation}
	if result.IsMember {
		j.recordInviter(from, request.InviterAddress)
		return result, nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if request.InviterAddress != "" {
		j.receiveInvitation(request)
	}
	result.WasMember = len(j.quarantine) > 0 || j.config.ClusterID != "" || time.Since(j.ambiguousInvitationTime) < invitationLifetime
	result.JoinAddresses = slices.Clone(j.config.JoinAddresses)
	if j.inviterAddress != "" {
		result.JoinAddresses = append(result.JoinAddresses, j.inviterAddress)
	}
	result.AnnouncedAddresses = slices.Collect(maps.Keys(j.announced))
	return result, nil
}

// handleJoin admits a server. One that the topology already lists needs no coordinator, which
// lets the first members join before the system group exists.
func (j *joiner) handleJoin(ctx context.Context, _ base.NodeID, request registration) ([]byte, error) {
	current := j.GetTopology()
	if current == nil {
		return nil, ErrNotInitialized
	}
	if request.ClusterID != "" && request.ClusterID != current.ClusterID {
		return nil, fmt.Errorf("the --cluster flag or the quarantined data of the joining server name cluster %s, and this is cluster %s; "+
			"correct its --join addresses or delete its data directory", request.ClusterID, current.ClusterID)
	}
	if current.FindToken(request.Endpoint.Token) == nil && !request.IsMember {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout/2)
		defer cancel()
		if _, err := j.register(ctx, request); err != nil {
			return nil, fmt.Errorf("register with the coordinator: %w", err)
		}
	}
	return j.joinReply.compressTopology(j.GetTopology()), nil
}
