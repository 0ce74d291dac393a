package incarnation

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	stateKey = "incarnation/state"
	// requestTimeout allows for the few consecutive requests of one access to a slow repository.
	requestTimeout = 15 * time.Second
)

var errReplaced = errors.New("`shard recover` has re-formed the system group from nodes that this one cannot reach")

// FenceChecker decides whether a cluster that has lost the incarnation may leave its scope.
type FenceChecker interface {
	// IsSeparatedFrom reports whether coordinator may be running in another part of this cluster.
	IsSeparatedFrom(coordinator base.NodeID) bool
	// CheckScopeChange fails if the repository forbids the history of current to serve, or does not answer within timeout.
	CheckScopeChange(ctx context.Context, current *topology.Topology, timeout time.Duration) error
}

// Claimant claims incarnations during one coordinator term.
type Claimant struct {
	term         *system.Coordinator
	fenceChecker FenceChecker
	holderID     string
	originTime   time.Time

	// mutex guards core against its readers. Only ClaimIncarnations changes it.
	mutex   sync.Mutex
	core    *core
	changes syncutil.Notifier
}

// NewClaimant returns the Claimant of term. The caller runs its ClaimIncarnations.
func NewClaimant(term *system.Coordinator, fenceChecker FenceChecker) (*Claimant, error) {
	var stored state
	document, isFound, err := term.Get(stateKey)
	if isFound && err == nil {
		err = json.Unmarshal(document.Value, &stored)
	}
	current := term.GetTopology()
	core := newCore(stored, current.GetShard(topology.SystemShard).RecoveryTerm, rand.Text)
	core.isUncontested = term.Node.Witness.HasHeldIncarnation(current)
	return &Claimant{term: term, fenceChecker: fenceChecker, holderID: rand.Text(), originTime: time.Now(), core: core}, err
}

// ClaimIncarnations returns when the term ends.
func (c *Claimant) ClaimIncarnations() {
	for syncutil.Sleep(c.term.Context(), c.core.dueTime-time.Since(c.originTime)) == nil {
		startTime, current := time.Since(c.originTime), c.term.GetTopology()
		result := c.runOperation(current)
		result.startTime, result.endTime = startTime, time.Since(c.originTime)
		c.mutex.Lock()
		c.core.handleResult(result)
		if c.core.isHeld(startTime) {
			c.term.Node.Witness.AddOwnedLocation(current.RepositoryURL)
			c.term.Node.Witness.SetOwnedScope(witness.GetScope(current))
		}
		c.mutex.Unlock()
		c.changes.Notify()
	}
}

func (c *Claimant) runOperation(current *topology.Topology) (outcome result) {
	ctx, node := c.term.Context(), c.term.Node
	store := node.Witness.GetStore(current).WithTimeout(requestTimeout)
	switch c.core.next {
	case operationRead:
		outcome.newest, outcome.err = store.ReadIncarnation(ctx)
		outcome.isUncontested = node.Witness.HasHeldIncarnation(current)
	case operationObserve:
		outcome.isUncontested, outcome.err = c.observeIncarnation(store, current)
	case operationStore:
		outcome.err = c.putDocument(stateKey, c.core.state)
	case operationSend:
		outcome.newest, outcome.err = store.ClaimIncarnation(ctx, witness.Incarnation{
			Claim: c.core.state.Claim, HolderID: c.holderID, Coordinator: node.GetID(), Timeline: current.GetTimeline(), RecoveryTerm: c.core.recoveryTerm,
			Time: c.readGroupTime(), TopologyVersion: current.Version,
		})
	case operationLeave:
		outcome.err = c.leaveScope(current)
	}
	return outcome
}

// readGroupTime returns the time of the system group, which one fast clock cannot advance, or zero if that is unknown.
func (c *Claimant) readGroupTime() time.Time {
	if millis, isKnown := c.term.Node.Host.GetTimeMillis(base.SystemGroup); isKnown {
		return time.UnixMilli(millis).UTC()
	}
	return time.Time{}
}

// observeIncarnation ends early if a peer reports that the cluster has held the incarnation since that peer started.
func (c *Claimant) observeIncarnation(store witness.Store, current *topology.Topology) (isUncontested bool, err error) {
	ctx, cancel := context.WithCancel(c.term.Context())
	defer cancel()
	client := &c.term.Node.Witness
	go func() {
		defer cancel()
		for syncutil.Sleep(ctx, ownershipPollInterval) == nil && !client.HasHeldIncarnation(current) {
		}
	}()
	isQuiet, err := store.ObserveIncarnation(ctx)
	if isQuiet && client.MayHaveLegacyOriginal() {
		c.term.Node.Logger.Warn("backups wait until the records in the repository show that no other copy of this cluster runs release 0.2.1; "+
			"if this is a copy, stop its servers and run `stillpoint node fork`", "min_duration", witness.LegacyObservationDuration)
		err = store.ObserveLegacyOriginal(ctx, c.term.GetTopology)
		isQuiet = err == nil
	}
	if client.HasHeldIncarnation(current) {
		return true, nil
	}
	return isQuiet, err
}

func (c *Claimant) putDocument(key string, contents any) error {
	value, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	return c.term.Update(system.Update{Puts: []system.Put{{Key: key, Value: value}}})
}

func (c *Claimant) leaveScope(current *topology.Topology) error {
	winner := cmp.Or(c.core.winner.Timeline, current.ClusterID)
	isClone := winner == current.GetTimeline()
	isWinnerSuperseded := !isClone && witness.GetChain(current).HasTimeline(winner)
	if err := c.fenceChecker.CheckScopeChange(c.term.Context(), current, requestTimeout); err != nil {
		return err
	}
	// A recovery may take the incarnation over before the repository has its timeline or its fence.
	if !isWinnerSuperseded && c.core.isWinnerReformed(current.Version) && c.fenceChecker.IsSeparatedFrom(c.core.winner.Coordinator) {
		return errReplaced
	}
	scope, _ := json.Marshal(witness.GetScope(current).NewSuccessor(fault.Now())) // Its times are within the range of JSON.
	puts := []system.Put{{Key: witness.ScopeKey, Value: scope}}
	if isClone {
		puts = append(puts, timeline.NewCloneDocument(current))
	}
	return c.term.Update(system.Update{Puts: puts})
}

// waitUntil returns once isDone, which runs with the mutex held, is true. isChanged is false in its first call.
func (c *Claimant) waitUntil(ctx context.Context, isDone func(isChanged bool) bool) error {
	for isChanged := false; ; isChanged = true {
		changed := c.changes.Changes()
		c.mutex.Lock()
		isMet := isDone(isChanged)
		c.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-c.term.Context().Done():
			return system.ErrNotCoordinator
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// RequireIncarnation returns once the cluster holds the newest incarnation of its scope, which may by then be
// another. It fails if an access to the repository fails before that.
func (c *Claimant) RequireIncarnation(ctx context.Context) error {
	var claimErr error
	callTime := time.Since(c.originTime)
	err := c.waitUntil(ctx, func(isChanged bool) bool {
		isHeld := c.core.isHeld(callTime)
		if isChanged && !isHeld {
			claimErr = c.core.err
		}
		return isHeld || claimErr != nil
	})
	if err := cmp.Or(err, claimErr); err != nil {
		return fmt.Errorf("claim the cluster's incarnation in the repository: %w", err)
	}
	return nil
}

// WaitForObservation returns once IsObserving is false.
func (c *Claimant) WaitForObservation(ctx context.Context) error {
	return c.waitUntil(ctx, func(bool) bool { return !c.core.isObserving() })
}

// GetIncarnationChanges returns a channel that is closed when IsObserving or the scope may have changed.
func (c *Claimant) GetIncarnationChanges() <-chan struct{} { return c.changes.Changes() }

// IsObserving reports whether the repository answers, and the cluster may still turn out to be a clone.
func (c *Claimant) IsObserving() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.core.isObserving()
}
