package identity

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// A removal proves that other nodes had the replicas once, but their disks can have been rolled back since. So a removed
// node stops, and erases its data only after a member has found a leader of each of its groups.

const (
	// pendingHandOverName is a file with a pendingHandOver.
	pendingHandOverName = "pending-hand-over"
	// HandOverCheckTimeout bounds the handler of HandOverMethod.
	HandOverCheckTimeout = 3 * time.Second
)

// HandOverMethod asks a member whether the groups of the removed caller continue without it. The removal may have
// revoked the caller's certificate, so the method is restricted.
var HandOverMethod = transport.Method[HandOverRequest, HandOverResponse]{Name: "cluster.check_hand_over"}

// ErrHandOverUnconfirmed means that a removed node keeps its data until a later start gets the confirmation.
var ErrHandOverUnconfirmed = errors.New("this node was removed from the cluster, but keeps its data, which may hold the only copy of its shards; " +
	"start it again once they have leaders and a member runs release 0.3.1 or later, or read it with `stillpoint node dump`")

// HandOverRequest lists the replicas of a removed node.
type HandOverRequest struct {
	// RemovalVersion is the version of a topology that lists the removal.
	RemovalVersion uint64
	Replicas       map[base.GroupID]base.ReplicaID
	// LastCommitted has an entry for each of Replicas, which the leader of its group must have.
	LastCommitted []rollback.EntryID
}

// HandOverResponse is the result of HandOverMethod.
type HandOverResponse struct {
	// ConfirmedGroups have each confirmed a leader with an intact replica during the call.
	ConfirmedGroups []base.GroupID
	// IsReplaced is set if a restore, a recovery or a rollback may have replaced a group without the caller's writes.
	IsReplaced bool
}

// pendingHandOver has what a removed node needs for HandOverMethod while its storage is closed.
type pendingHandOver struct {
	Request             HandOverRequest
	ClusterID           string
	Node                base.NodeID
	Credentials         transport.Credentials
	MemberAddresses     []string
	RevokedCertificates []string
}

func (g *Guard) storePendingHandOver(request HandOverRequest) error {
	current := g.GetTopology()
	pending := pendingHandOver{
		Request: request, ClusterID: current.ClusterID, Node: g.GetID(), Credentials: g.GetCredentials(), RevokedCertificates: current.RevokedCertificates,
	}
	for _, node := range current.Nodes {
		if address := g.addresses.resolveAddress(node.ID); address != "" && node.ID != g.GetID() {
			pending.MemberAddresses = append(pending.MemberAddresses, address)
		}
	}
	payload, err := json.Marshal(pending)
	if err != nil {
		return err
	}
	g.pendingHandOverMutex.Lock()
	defer g.pendingHandOverMutex.Unlock()
	return g.Config.Directory.WriteFile(pendingHandOverName, payload)
}

// ConfirmHandOver calls the former members and seeds until IsHandedOver holds for the directory of a removed node, or is
// known never to hold. If ctx ends before, the error wraps ErrHandOverUnconfirmed.
func ConfirmHandOver(ctx context.Context, directory *datadir.Directory, options transport.Options, seeds []string, logger *slog.Logger) error {
	payload, err := directory.ReadFile(pendingHandOverName)
	if IsHandedOver(directory) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var pending pendingHandOver
	if err == nil {
		err = json.Unmarshal(payload, &pending)
	}
	if err != nil {
		logger.Warn("cannot read the list of this node's replicas", "error", err)
		return nil
	}
	options.GetCredentials, options.CheckPeer = func() transport.Credentials { return pending.Credentials }, pending.checkPeer
	client := HandOverMethod.NewClient(options)
	defer func() { _ = client.Close() }()
	client.SetIdentity(pending.ClusterID, pending.Node)
	for isFirstRound := true; len(pending.Request.Replicas) > 0; isFirstRound = false {
		if !isFirstRound && syncutil.Sleep(ctx, system.RetryInterval) != nil {
			return fmt.Errorf("%w: %w", ErrHandOverUnconfirmed, pending.describeWait(err))
		}
		var response HandOverResponse
		if response, err = pending.callAnyMember(ctx, client, seeds); response.IsReplaced {
			return nil
		}
		for _, group := range response.ConfirmedGroups {
			delete(pending.Request.Replicas, group)
		}
		if isFirstRound && len(pending.Request.Replicas) > 0 {
			logger.Warn("this node was removed from the cluster, and keeps its data until each of its shards has a leader", "cause", pending.describeWait(err))
		}
	}
	return directory.WriteFile(handedOverName, nil)
}

// describeWait returns what is unconfirmed. callErr is that of the last callAnyMember.
func (p *pendingHandOver) describeWait(callErr error) error {
	groups := slices.Sorted(maps.Keys(p.Request.Replicas))
	return errors.Join(fmt.Errorf("the number of groups without a confirmed leader is %d, and the first is %v", len(groups), groups[0]), callErr)
}

func (p *pendingHandOver) checkPeer(_ base.NodeID, certificate *x509.Certificate) error {
	if slices.Contains(p.RevokedCertificates, system.ComputeCertificateID(certificate)) {
		return system.ErrRevoked
	}
	return nil
}

// callAnyMember returns the first response, or the last error. The order is random, because a member may be partitioned.
func (p *pendingHandOver) callAnyMember(ctx context.Context, client *transport.Transport, seeds []string) (response HandOverResponse, err error) {
	addresses := slices.Clone(p.MemberAddresses)
	for _, seed := range seeds {
		addresses = append(addresses, client.ExpandAddress(ctx, seed)...)
	}
	for _, index := range rand.Perm(len(addresses)) {
		callContext, cancel := context.WithTimeout(ctx, HandOverCheckTimeout+system.CallTimeout)
		response, err = HandOverMethod.CallAddress(callContext, client, addresses[index], p.Request)
		cancel()
		if err == nil {
			return response, nil
		}
	}
	return HandOverResponse{}, err
}
