package standby

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxAddressCount bounds Endpoint.AdminAddresses, which always include those of the system group's voters.
const maxAddressCount = 12

// message is both the request and the response of an exchange.
type message struct {
	// Nonce is new in each request, and its response repeats it as RequestNonce. A replayed response is thus no lease.
	Nonce        string     `json:"nonce,omitempty"`
	RequestNonce string     `json:"request_nonce,omitempty"`
	Sender       Endpoint   `json:"sender"`
	State        site.State `json:"state"`
	// A primary sets Source once it has loaded its catalog, and a standby sets Progress.
	Source   follow.Source `json:"source,omitzero"`
	Progress follow.Status `json:"progress,omitzero"`
}

type signedMessage struct {
	Message   []byte `json:"message"`
	Signature []byte `json:"signature"`
}

func signMessage(unsigned message, key ed25519.PrivateKey) signedMessage {
	encoded := encodeJSON(unsigned)
	return signedMessage{encoded, ed25519.Sign(key, encoded)}
}

func (s signedMessage) checkSignature(key ed25519.PublicKey) error {
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, s.Message, s.Signature) {
		return admin.Errorf(admin.ErrForbidden, "the message is not signed by the site that its receiver is paired with")
	}
	return nil
}

// verifyMessage returns the message if sender has signed it, and it answers requestNonce, which is empty for a request.
func verifyMessage(signed signedMessage, sender Endpoint, requestNonce string) (verified message, err error) {
	if err := signed.checkSignature(sender.PublicKey); err != nil {
		return message{}, err
	}
	if json.Unmarshal(signed.Message, &verified) != nil || verified.State.ClusterID != sender.ClusterID || verified.RequestNonce != requestNonce {
		return message{}, admin.Errorf(admin.ErrForbidden, "the message of cluster %s belongs to another exchange", verified.State.ClusterID)
	}
	return verified, nil
}

func (e Endpoint) validate(ownClusterID string) error {
	switch {
	case e.ClusterID == "" || len(e.AdminAddresses) == 0 || len(e.PublicKey) != ed25519.PublicKeySize:
		return admin.Errorf(admin.ErrInvalid, "the other site needs a cluster_id, admin_addresses and a public_key of %d bytes", ed25519.PublicKeySize)
	case e.ClusterID == ownClusterID:
		return admin.Errorf(admin.ErrInvalid, "the primary and the standby are both cluster %s", ownClusterID)
	}
	return nil
}

// describeEndpoint creates the key in stored if that has none.
func (c *coordinator) describeEndpoint(stored *link) Endpoint {
	if stored.PrivateKey == nil {
		_, stored.PrivateKey, _ = ed25519.GenerateKey(nil) // The default source of randomness cannot fail.
	}
	current := c.term.GetTopology()
	var voters, others []string
	for _, node := range current.Nodes {
		if current.GetShard(topology.SystemShard).FindReplica(node.ID) != 0 {
			voters = append(voters, node.AdminAddress)
		} else {
			others = append(others, node.AdminAddress)
		}
	}
	return Endpoint{
		ClusterID: current.ClusterID, AdminAddresses: slices.Concat(voters, others)[:min(len(current.Nodes), maxAddressCount)],
		Authorities: c.Certificates.GetAuthorities(), PublicKey: stored.PrivateKey.Public().(ed25519.PublicKey),
	}
}

// composeMessage completes and signs partial. A lease must not depend on the data path, so that part may be absent.
func (c *coordinator) composeMessage(ctx context.Context, stored link, partial message) signedMessage {
	ctx, cancel := context.WithTimeout(ctx, exchangeInterval)
	defer cancel()
	partial.Sender, partial.State = c.describeEndpoint(&stored), c.getState()
	if partial.State.IsPrimary() {
		partial.Source, _ = c.Follower.DescribeSource(ctx)
	} else {
		partial.Progress, _ = c.getProgress(ctx, partial.State)
	}
	return signMessage(partial, stored.PrivateKey)
}

// applyMessage commits the consequences of a verified message.
func (c *coordinator) applyMessage(ctx context.Context, received message) error {
	hasSource := received.Source.Repository != ""
	received.State.IsAnnounced = received.State.IsAnnounced && hasSource
	isFromOwnPrimary := func(state site.State) bool { return state.IsStandby() && state.SharesRegistration(received.State) }
	state, err := c.editDocuments(func(state *site.State, stored *link) error {
		if stored.Peer.ClusterID != received.Sender.ClusterID {
			return nil
		}
		stored.Peer = received.Sender
		state.ApplyPeerState(received.State)
		if hasSource && isFromOwnPrimary(*state) {
			stored.Source = received.Source
		}
		return nil
	})
	if err == nil && hasSource && isFromOwnPrimary(state) && state.Start.IsDone {
		err = c.Follower.UpdateSource(ctx, received.Source)
	}
	return err
}
