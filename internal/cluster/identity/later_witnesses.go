package identity

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A node that joined after the state of a rolled-back disk is in none of its lists of witnesses, and may open no lane. So each
// caller with an unassigned id is asked what it has seen of this node. The answer counts like a record in the repository.

// laterWitnessTable has the answers of those callers. It is safe for concurrent use.
type laterWitnessTable struct {
	// changes is notified at the end of each query.
	changes syncutil.Notifier

	mutex sync.Mutex
	// askedCallers has the callers that have answered, or have a query in progress.
	askedCallers map[transport.Caller]bool
	queryCount   int
	// seenSequence is the highest log sequence of this node among the answers.
	seenSequence uint64
}

func (t *laterWitnessTable) getSeenSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.seenSequence
}

// waitForQueries returns once no query is in progress, or after laterRoundTimeout.
func (t *laterWitnessTable) waitForQueries(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, laterRoundTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := t.changes.Changes()
		t.mutex.Lock()
		queryCount := t.queryCount
		t.mutex.Unlock()
		if queryCount == 0 {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// startLaterWitnessQuery does not block. The next handshake of caller repeats a query that has failed.
func (c *checker) startLaterWitnessQuery(caller transport.Caller) {
	caller.IsAddressCall, caller.CarriesData = false, false
	t := &c.laterWitnesses
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.askedCallers[caller] {
		return
	}
	if t.askedCallers == nil {
		t.askedCallers = map[transport.Caller]bool{}
	}
	t.askedCallers[caller] = true
	t.queryCount++
	go func() {
		addresses := []string{caller.Address}
		if caller.Address == "" {
			addresses = c.Config.JoinAddresses // Release 0.3.0 states no address.
		}
		sequences, errs := syncutil.CallConcurrently(addresses, c.askLaterWitness)
		defer t.changes.Notify()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.queryCount--
		for index, sequence := range sequences {
			if t.seenSequence = max(t.seenSequence, sequence); errs[index] != nil {
				delete(t.askedCallers, caller)
			}
		}
	}()
}

// askLaterWitness returns the highest log sequence of this node that the server at address has seen. It is 0 if that
// server lists this node at another address, and so has seen a clone.
func (c *checker) askLaterWitness(address string) (uint64, error) {
	ctx, cancel := context.WithTimeout(c.Context, laterRoundTimeout)
	defer cancel()
	response, err := checkMethod.CallAddress(ctx, c.Transport, address, checkRequest{KnownVersion: c.GetTopology().Version})
	sequence := max(response.SeenSequence, response.RecordedSequence)
	switch {
	case err != nil:
		return 0, err
	case !response.IsOpen:
		return 0, errLogNotOpen
	case sequence == 0:
		return 0, nil
	}
	other, err := membership.FetchPeerTopology(ctx, c.Node, address)
	if err != nil {
		return 0, err
	}
	if self := other.FindToken(c.Identity.Token); self == nil || self.PeerAddress != c.Config.Endpoint.PeerAddress {
		return 0, nil
	}
	return sequence, nil
}

// isBeyondDisk reports whether sequence follows the disk's state at the start, and no operator has given it up.
func (s *start) isBeyondDisk(sequence uint64) bool {
	return !s.isNewFork && !s.isNewNode && sequence > max(s.history.Durable, s.abandonedSequence)
}

// applyLaterWitnesses marks the disk as behind if a later node has seen a state that it lacks.
func (c *checker) applyLaterWitnesses() error {
	sequence := c.laterWitnesses.getSeenSequence()
	if !c.start.isBeyondDisk(sequence) {
		return nil
	}
	c.start.isBehind, c.start.abandonedSequence = true, sequence
	c.ownAnswer.Store(uint32(answerBehind))
	return c.claims.markAsBehind(c.start.history.Durable)
}

// watchLaterWitnesses follows the admission. It stops the node if a later node shows that the disk was rolled back, unless
// an operator has accepted it. The peers may be rolled back too, so the next start decides between a rebuild and a wait.
func (c *checker) watchLaterWitnesses() {
	for c.start.acceptanceNumber == 0 && c.Context.Err() == nil {
		changed, sequence := c.laterWitnesses.changes.Changes(), c.laterWitnesses.getSeenSequence()
		if c.start.isBeyondDisk(sequence) && c.Host.CheckLogSequence(sequence) != nil {
			if err := c.claims.markAsBehind(math.MaxUint64); err != nil { // The log grows until the node has stopped.
				c.Logger.Warn("cannot store that the disk was rolled back", "error", err)
			}
			c.Fail(fmt.Errorf("the disk was rolled back: a node that joined later has seen log sequence %d, which it lacks; "+
				"start this node on its current disk, or start it again and follow its log", sequence))
			return
		}
		select {
		case <-changed:
		case <-c.Context.Done():
		}
	}
}
