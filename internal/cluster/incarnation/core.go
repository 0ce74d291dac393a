// Package incarnation decides which of the clusters with one id may change their backups and fences.
//
// The coordinator claims the next incarnation in the repository every witness.ClaimInterval. It stores each claim in
// the system group first, so a clone of the disks is soon behind the repository. A cluster whose processes have
// never held the incarnation first observes that no other one renews it. A cluster that is behind leaves the scope.
// Rule 8 of models/identity/identity.pml specifies the protocol.
package incarnation

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	retryInterval = 250 * time.Millisecond
	// holdDuration is how long a claim counts after it was sent. No observation that missed the claim ends before.
	holdDuration = 2 * witness.ClaimInterval
	// takeoverGap lets the claim of a re-formed system group exceed those that the replaced one sends meanwhile.
	takeoverGap = 1 << 20
)

// state is stored in the system group.
type state struct {
	// Claim is the last one that may have been sent.
	Claim witness.Claim `json:"claim"`
	// RecoveryTerm is that of the system group when Claim was stored.
	RecoveryTerm uint64 `json:"recovery_term,omitempty"`
}

// operation is the I/O that a core waits for.
type operation string

const (
	// operationRead reads the newest incarnation.
	operationRead operation = "read"
	// operationObserve waits until that is renewed, or is known to have no other holder.
	operationObserve operation = "observe"
	// operationStore writes core.state to the system group.
	operationStore operation = "store"
	// operationSend claims core.state.Claim in the repository.
	operationSend operation = "send"
	// operationLeave gives the cluster a new scope, and with it a new series.
	operationLeave operation = "leave"
)

// result is the outcome of an operation.
type result struct {
	startTime, endTime time.Duration
	// newest is the incarnation after operationRead and operationSend.
	newest witness.Incarnation
	// isUncontested means that no other cluster renews the incarnation, or that a process of this one has held it.
	isUncontested bool
	err           error
}

// core is the state machine of one coordinator term. Its driver runs next at dueTime, and calls handleResult.
type core struct {
	state        state
	recoveryTerm uint64
	newToken     func() string

	next    operation
	dueTime time.Duration
	// winner is the incarnation to which operationLeave leaves the scope.
	winner        witness.Incarnation
	isUncontested bool
	// isClaimOwn is false for a claim that this term found stored. A clone may have it too, so it authorizes nothing.
	isClaimOwn bool
	// confirmationTime is when the last claim that authorizes this term was sent, if isConfirmed.
	confirmationTime time.Duration
	isConfirmed      bool
	// err is that of the last operation.
	err error
}

func newCore(stored state, recoveryTerm uint64, newToken func() string) *core {
	return &core{state: stored, recoveryTerm: recoveryTerm, newToken: newToken, next: operationRead}
}

// isHeld reports whether the term has held the incarnation at some time from since on.
func (c *core) isHeld(since time.Duration) bool {
	return c.isConfirmed && since < c.confirmationTime+holdDuration
}

// isObserving reports whether the repository answers, and the cluster may still turn out to be a clone.
func (c *core) isObserving() bool { return !c.isUncontested && c.err == nil }

// isReformed reports whether the system group may have lost its last claims.
func (c *core) isReformed() bool { return c.recoveryTerm != c.state.RecoveryTerm }

// isWinnerReformed reports whether winner stems from a recovery that the cluster at topologyVersion has missed.
// An acceptance that has given up that recovery continues above its versions.
func (c *core) isWinnerReformed(topologyVersion uint64) bool {
	return c.winner.RecoveryTerm > c.recoveryTerm && topologyVersion <= max(c.winner.TopologyVersion, c.winner.RecoveryTerm)
}

func (c *core) handleResult(result result) {
	c.dueTime, c.err = result.endTime, nil
	c.isUncontested = c.isUncontested || result.isUncontested
	switch {
	case c.next == operationSend && base.IsDiskFull(result.err):
		// The repository would have accepted the claim, and only a deletion makes room for it.
		c.confirmClaim(result.startTime)
	case result.err != nil:
		c.dueTime, c.err = result.endTime+retryInterval, result.err
		if c.next == operationObserve {
			c.next = operationRead
		}
	case c.next == operationRead:
		c.compareWithNewest(result.newest)
	case c.next == operationObserve && !c.isUncontested && c.isReformed():
		c.next = operationLeave
	case c.next == operationObserve:
		c.next = operationRead // A renewal may have been the delayed claim of this term's predecessor.
	case c.next == operationStore:
		c.next = operationSend
	case c.next == operationSend:
		c.handleAnswer(result)
	case c.next == operationLeave:
		c.isUncontested = true
		c.startClaim(c.state.Claim.Number + 1)
	}
}

func (c *core) compareWithNewest(newest witness.Incarnation) {
	switch {
	case !newest.Accepts(c.state.Claim) && !c.isReformed():
		c.next, c.winner = operationLeave, newest
	case !c.isUncontested:
		c.next = operationObserve
	case c.isReformed():
		c.startClaim(max(newest.Number, c.state.Claim.Number) + takeoverGap)
	case newest.Claim == c.state.Claim:
		c.startClaim(newest.Number + 1)
	default:
		c.next = operationSend
	}
}

func (c *core) handleAnswer(sent result) {
	if sent.newest.Claim != c.state.Claim {
		c.handleRefusal(sent.newest)
		return
	}
	if c.isClaimOwn {
		c.confirmClaim(sent.startTime)
	}
	c.startClaim(c.state.Claim.Number + 1)
}

func (c *core) handleRefusal(newest witness.Incarnation) {
	if newest.Accepts(c.state.Claim) {
		c.dueTime += retryInterval // The repository has lost the claim.
		return
	}
	c.next, c.winner, c.isConfirmed = operationLeave, newest, false
}

func (c *core) confirmClaim(sendTime time.Duration) {
	c.isConfirmed, c.confirmationTime, c.dueTime = true, sendTime, sendTime+witness.ClaimInterval
}

func (c *core) startClaim(number uint64) {
	c.state = state{witness.Claim{Number: number, Token: c.newToken()}, c.recoveryTerm}
	c.next, c.isClaimOwn = operationStore, true
}
