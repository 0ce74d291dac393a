package standby

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

const (
	exchangeInterval = 500 * time.Millisecond
	exchangeTimeout  = 3 * time.Second
	// exchangeFaultPoint fails the messages of both directions.
	exchangeFaultPoint = "standby.exchange"
)

var (
	errNotGranted  = errors.New("the response grants no lease")
	errUnknownPeer = errors.New("the repository has a standby whose registration this cluster has lost; run `stillpoint standby detach` here, and start that standby again")
)

// contact holds the connections to the other site, and the results of this term's requests to it.
type contact struct {
	mutex sync.Mutex
	// client reaches endpoint, unless it is nil.
	endpoint Endpoint
	client   *admin.Client
	last     exchangeResult
}

type exchangeResult struct {
	// err is that of the last request. The other fields belong to the last one that succeeded.
	err          error
	responseTime time.Time
	isGrant      bool
	progress     follow.Status
}

func (c *contact) getLastResult() exchangeResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.last
}

func (c *contact) storeResult(result exchangeResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last.err = result.err; result.err == nil {
		c.last = result
	}
}

func (c *contact) getClient(peer Endpoint, options admin.ClientOptions) (_ *admin.Client, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client != nil && reflect.DeepEqual(c.endpoint, peer) {
		return c.client, nil
	}
	options.Addresses, options.ClusterID = peer.AdminAddresses, peer.ClusterID
	if peer.Authorities != "" {
		options.TLS = auth.NewClientConfigFromPEM(peer.Authorities)
	}
	c.endpoint = peer
	c.client, err = admin.NewClient(options) // The idle connections of the previous one time out.
	return c.client, err
}

// callPeer sends this site's state to peer, and returns the verified response.
func (c *coordinator) callPeer(ctx context.Context, peer Endpoint) (message, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	stored, loadErr := c.loadLink()
	client, err := c.contact.getClient(peer, admin.ClientOptions{Dial: c.Dial})
	if err := cmp.Or(loadErr, err, fault.Inject(exchangeFaultPoint)); err != nil {
		return message{}, err
	}
	nonce := rand.Text()
	response, err := exchangeRoute.Call(ctx, client, c.composeMessage(ctx, stored, message{Nonce: nonce}))
	if err != nil {
		return message{}, fmt.Errorf("call cluster %s at %v: %w", peer.ClusterID, peer.AdminAddresses, err)
	}
	return verifyMessage(response, peer, nonce)
}

// exchangeStates makes one exchange with the stored peer. For a primary, it is also the request for a lease.
func (c *coordinator) exchangeStates(ctx context.Context) error {
	stored, err := c.loadLink()
	if err != nil {
		return err
	}
	if c.getState().PeerID == site.UnknownPeerID {
		c.contact.storeResult(exchangeResult{err: errUnknownPeer})
		return errUnknownPeer
	}
	var response message
	var isGrant bool
	_ = c.term.RenewFromStandby(func() error { // The next exchange repeats it.
		response, err = c.callPeer(ctx, stored.Peer)
		if isGrant = err == nil && c.getState().IsGrantedBy(response.State); !isGrant {
			return errNotGranted
		}
		return nil
	})
	c.contact.storeResult(exchangeResult{err, time.Now(), isGrant, response.Progress})
	if err != nil {
		return err
	}
	return c.applyMessage(ctx, response)
}

// runExchanges starts an exchange after each exchangeInterval and each change of the state, while a standby is registered.
func (c *coordinator) runExchanges(ctx context.Context) {
	for wasFailing := false; ctx.Err() == nil; {
		changed := c.changes.Changes()
		if c.getState().IsRegistered() {
			err := c.exchangeStates(ctx)
			if err != nil && !wasFailing && ctx.Err() == nil {
				c.Logger.Warn("the other site does not answer", "error", err)
			}
			wasFailing = err != nil
		}
		waitForChange(ctx, changed, exchangeInterval)
	}
}

func (c *coordinator) handleExchange(ctx context.Context, signed signedMessage) (signedMessage, error) {
	stored, err := c.loadLink()
	if err := cmp.Or(err, fault.Inject(exchangeFaultPoint)); err != nil {
		return signedMessage{}, err
	}
	request, err := verifyMessage(signed, stored.Peer, "")
	if err == nil {
		err = c.applyMessage(ctx, request)
	}
	if err != nil {
		return signedMessage{}, err
	}
	return c.composeMessage(ctx, stored, message{RequestNonce: request.Nonce}), nil
}
