package identity

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// firstRoundTimeout bounds the delay that a silent witness adds to the start of a confirmed disk.
	firstRoundTimeout = 500 * time.Millisecond
	laterRoundTimeout = time.Second
	roundInterval     = 100 * time.Millisecond
	// warningInterval is the period of the log message of a node that waits.
	warningInterval = 10 * time.Second
)

// checker executes the actions of a start, and answers for this node as a witness.
type checker struct {
	*system.Node
	timelines *timeline.Keeper
	addresses *addressBook
	claims    *claimStore
	recorder  *recorder
	// checkExclusion returns an error if the topology, or callErr, shows that this node is no member any more.
	checkExclusion func(callErr error) error
	// handleCopy is the argument of Guard.SetCopyHandler.
	handleCopy func(isFinal bool) error

	// ownAnswer holds an answer, which is answerNone until the log is open.
	ownAnswer atomic.Uint32
	// copiedSequences holds what the log had seen of other nodes when it became a declared copy.
	copiedSequences atomic.Pointer[map[base.NodeID]uint64]
	laterNodes      laterNodeTable
	laterWitnesses  laterWitnessTable
	replacedTails   replacedTailSet
	// requirementMutex serializes requireEntries.
	requirementMutex sync.Mutex
	// waitErr describes the current wait.
	waitErr atomic.Pointer[error]
	// warnings limits the log messages of each reason.
	warnings map[waitReason]*rate.Sometimes
	start    *start
	openTime time.Time
	// headReadTime is the end of the last read of checkNotSuperseded.
	headReadTime time.Time
	// isAcceptedInAdvance is set if an operator accepted the disk while the node was stopped, and so may have replaced it.
	isAcceptedInAdvance bool
}

// openDisk makes the node's answers count. isCopy is the result of rollback.CheckOrigin.
func (c *checker) openDisk(ctx context.Context, isCopy bool) error {
	isClaimLost, err := c.claims.loadClaims(c.GetTopology().ClusterID)
	if err != nil {
		return fmt.Errorf("load the claims: %w", err)
	}
	stored := c.claims.getClaims()
	c.Host.AbandonSequences(stored.CopiedSequence)
	if stored.AbandonedSequence != 0 {
		c.addresses.needsAnnouncement.Store(true)
	}
	history := c.Host.GetHistory()
	c.recorder.startSequence = history.Durable
	c.openTime, c.start = time.Now(), newStart(disk{
		self: c.GetID(), history: history, contacts: c.Host.GetContacts(), isNewNode: c.Identity.ClusterID == "",
		claim: stored.Own, isClaimPending: stored.IsPending, isClaimLost: isClaimLost, abandonedSequence: stored.AbandonedSequence,
		isNewFork:  c.Identity.ForkClusterID != "" && isCopy && stored.CopiedSequence == 0,
		wallMillis: uint64(max(fault.Now().UnixMilli(), 0)),
		isCopy:     isCopy || isClaimLost, isBehind: stored.BehindSequence != 0 && stored.BehindSequence >= history.Durable,
	})
	if c.start.isNewFork {
		c.copiedSequences.Store(new(c.Host.ListSeenSequences()))
	}
	c.isAcceptedInAdvance = hasAcceptance(c.Config.Directory)
	if fault.Inject("identity.move_delay") != nil {
		c.start.remainingDelay = maxRoundCredit
	}
	c.start.beginRound(c.describeCircumstances())
	if c.start.mayHaveRecord() {
		c.Witness.SetMayHaveLegacyOriginal(len(listLegacyVoters(c.GetTopology())) > 0 && !rollback.HasLegacyProcessEnded(c.Config.Directory))
		// A later round repeats it if the start depends on it.
		err = c.readRecords(ctx, c.recorder.getStore().WithTimeout(optionalRecordTimeout), c.start.listUnreadRecords(nil))
	}
	c.compareWithHead(ctx)
	c.ownAnswer.Store(uint32(c.start.getOwnAnswer()))
	// Releases before 0.2.1 have written no record.
	lacksRecord := c.start.isRecordRead[c.GetID()] && c.start.ownRecord.Start.Number == 0
	if lacksRecord || c.start.hasFinalState && !c.start.isBehind || stored.NeedsIncarnation {
		c.Witness.SetMayHaveLegacyOriginal(false)
	}
	c.Routines.Go(c.watchLegacyVoters)
	return err
}

func (c *checker) describeCircumstances() circumstances {
	current := c.GetTopology()
	return circumstances{
		witnesses: listWitnesses(current, c.GetID()), elapsed: time.Since(c.openTime), isMoved: c.addresses.isMoved(),
		isReplicated: current.ReplicationFactor > 1, hasRepository: current.RepositoryURL != "",
		mayWriteRecords: c.recorder.mayWriteRecords(), peersStoreClaims: current.ClusterVersion.Supports(base.FeatureStartClaims),
	}
}

// runRounds returns nil once the process is admitted. Without asksWitnesses, it calls no other node.
func (c *checker) runRounds(ctx context.Context, asksWitnesses bool) error {
	for timeout := firstRoundTimeout; ; timeout = laterRoundTimeout {
		if asksWitnesses {
			if err := c.askWitnesses(ctx, timeout); err != nil {
				return err
			}
		}
		c.start.beginRound(c.describeCircumstances())
		c.ownAnswer.Store(uint32(c.start.getOwnAnswer()))
		pending, err := c.executeActions(ctx)
		if err != nil || pending.reason == "" {
			return err
		}
		if pending.reason == reasonObservation && c.claims.getClaims().NeedsIncarnation {
			pending.reason = reasonBehind // No observation can end this wait.
		}
		if pending.reason == reasonObservation && !hasAcceptance(c.Config.Directory) {
			if err := c.checkNotSuperseded(ctx); err != nil {
				return err
			}
		}
		// The observation overlaps the move delay.
		if !c.start.mayWriteRecords && (pending.reason == reasonObservation || pending.reason == reasonMove) {
			c.recorder.seekPermission()
		}
		if pending.reason == reasonObservation && c.recorder.askForPermission(c.start.selectByAnswer(mergeNodes(c.start.peers, c.start.voters), answerIntact)) {
			continue
		}
		if err := c.pauseRounds(ctx, pending); err != nil {
			return err
		}
	}
}

// executeActions returns the wait that ends the round, which is zero if the process is admitted.
func (c *checker) executeActions(ctx context.Context) (wait, error) {
	for {
		err := c.applyLaterWitnesses()
		if err != nil {
			return wait{}, err
		}
		switch next := c.start.decide().(type) {
		case readRecords:
			err = c.readRecords(ctx, c.recorder.getStore(), next.nodes)
		case storeClaim:
			claim := witness.Claim{Number: next.number, Token: rand.Text()}
			err = c.claims.storeOwnClaim(claim, !c.start.peersStoreClaims)
			c.start.handleStoredClaim(claim)
		case sendClaim:
			err = c.sendClaim(ctx, next.peers)
		case claimInRepository:
			c.start.handleRepositoryClaim(c.recorder.getStore().ClaimStart(ctx, c.Identity.Token, c.recorder.buildRecord()))
		case rebuild:
			if !c.applyAcceptance(wait{reason: reasonBehind}) {
				return wait{}, fmt.Errorf("%s: %w", reasonBehind, rollback.ErrOutdatedDisk)
			}
		case wait:
			if !c.applyAcceptance(next) {
				return next, nil
			}
		case admit:
			if c.laterWitnesses.waitForQueries(ctx); c.start.isBeyondDisk(c.laterWitnesses.getSeenSequence()) {
				continue
			}
			return wait{}, c.admitProcess(ctx)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return wait{}, err
		}
	}
}

// applyAcceptance reports whether an operator has overruled pending.
func (c *checker) applyAcceptance(pending wait) bool {
	if pending.reason == reasonLaterGeneration {
		return false
	}
	// The peers may be starting from later copies.
	awaitsCopies := c.isAcceptedInAdvance && c.start.isBehind && len(c.start.selectByAnswer(c.start.peers, answerNone)) > 0
	if awaitsCopies && c.start.elapsed < jointStartTimeout || len(c.start.deferredObjections) > 0 || !hasAcceptance(c.Config.Directory) {
		return false
	}
	c.Logger.Warn("an operator has accepted the disk, although "+string(pending.reason), "nodes", pending.nodes)
	c.start.handleOperatorAcceptance(fault.Now())
	return true
}

// pauseRounds reports pending, and sleeps until the next round.
func (c *checker) pauseRounds(ctx context.Context, pending wait) error {
	waitErr, repositoryError := errors.New(pending.describe()), ""
	if pending.reason == reasonUnreadRecords || pending.reason == reasonNoRepository {
		repositoryError = cmp.Or(c.start.repositoryErr, errors.New(string(pending.reason))).Error()
	}
	c.waitErr.Store(&waitErr)
	// The report of a clone would replace that of its original.
	if !c.start.isMoved {
		c.SetAwaitedNodes(pending.nodes, repositoryError)
	}
	if repositoryError == "" {
		c.logWait(pending)
	} else {
		c.logWait(pending, "repository_error", repositoryError)
	}
	return syncutil.Sleep(ctx, max(roundInterval, system.ComputeSpread(c.GetTopology())))
}

func (c *checker) logWait(pending wait, attributes ...any) {
	if c.warnings[pending.reason] == nil {
		c.warnings[pending.reason] = &rate.Sometimes{Interval: warningInterval}
	}
	c.warnings[pending.reason].Do(func() { c.Logger.Warn(pending.describe(), attributes...) })
}

func (c *checker) admitProcess(ctx context.Context) error {
	// Without the repository, a rolled-back disk may find no reason to wait.
	if isUnchecked := c.start.mayHaveRecord() && !c.start.isRecordRead[c.GetID()]; c.start.acceptanceNumber != 0 || c.isAcceptedInAdvance && isUnchecked {
		var givenUpNodes []base.NodeID
		if !c.isAcceptedInAdvance {
			givenUpNodes = c.start.selectByAnswer(mergeNodes(c.start.peers, c.start.voters), answerNone, answerQuarantined)
		}
		if err := c.timelines.StoreAcceptance(givenUpNodes, !c.start.isRecordRead[c.GetID()]); err != nil {
			return err
		}
		c.stopLaterNodes(ctx)
	}
	if c.start.isCopy || c.start.isBehind || c.isAcceptedInAdvance {
		c.HasCopiedDisk.Store(true)
		if err := c.handleCopy(c.start.hasFinalState && !c.start.isBehind); err != nil {
			return err
		}
	}
	if c.start.acceptanceNumber != 0 || c.start.isNewFork {
		c.Host.SkipLostRuns()
	}
	if c.start.isAmongCopies() {
		if err := c.joinLaterCopies(ctx); err != nil {
			return err
		}
	}
	if err := c.claims.markAsAdmitted(c.start.abandonedSequence, c.start.isBehind); err != nil {
		return err
	}
	if c.start.isBehind {
		c.Witness.SetMayHaveLegacyOriginal(false) // The node writes no record before its cluster holds the incarnation.
	}
	discardAcceptance(c.Config.Directory)
	c.ownAnswer.Store(uint32(answerIntact))
	c.waitErr.Store(nil)
	c.Host.SetContacts(c.start.selectByAnswer(c.start.peers, answerIntact, answerUnchecked, answerBehind))
	if c.start.isCopy {
		return rollback.MarkAsOriginal(c.Config.Directory)
	}
	return nil
}

// callNodes returns the results of concurrent calls, in the order of nodes.
func callNodes[Result any](nodes []base.NodeID, call func(base.NodeID) (Result, error)) ([]Result, []error) {
	results, errs := make([]Result, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { results[index], errs[index] = call(node) })
	}
	calls.Wait()
	return results, errs
}

// readRecords fails only if it cannot store its result.
func (c *checker) readRecords(ctx context.Context, store witness.Store, nodes []base.NodeID) error {
	records, errs := c.recorder.readRecords(ctx, store, nodes)
	for index, node := range nodes {
		if errs[index] != nil {
			c.start.handleRepositoryError(errs[index])
		} else {
			c.start.handleRecord(node, records[index])
		}
	}
	c.ownAnswer.Store(uint32(c.start.getOwnAnswer()))
	if c.start.isBehind {
		return c.claims.markAsBehind(c.start.history.Durable)
	}
	return nil
}

func (c *checker) sendClaim(ctx context.Context, peers []base.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, laterRoundTimeout)
	defer cancel()
	accepted, errs := callNodes(peers, func(peer base.NodeID) (witness.Claim, error) {
		return claimMethod.Call(ctx, c.Transport, peer, c.start.claim)
	})
	for index, peer := range peers {
		if errs[index] != nil {
			continue // The next round repeats it.
		}
		if err := c.start.handleAcceptance(peer, accepted[index]); err != nil {
			return fmt.Errorf("node %d reports: %w", peer, err)
		}
	}
	return nil
}

// askWitnesses merges the witnesses' topologies, so that a node that missed a restore does not serve the replaced generation.
func (c *checker) askWitnesses(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cached, lastCommitted := c.GetTopology(), c.Host.ListLastCommitted()
	asked := listWitnesses(cached, c.GetID())
	nodes := mergeNodes(asked.peers, asked.voters)
	responses, callErrs := callNodes(nodes, func(node base.NodeID) (checkResponse, error) { return c.askWitness(ctx, cached, node, lastCommitted) })
	c.start.witnesses = asked
	c.start.compareGenerations(cached, nodes, responses)
	staysOut := c.start.findEarlierVoters().reason == reasonLaterGeneration
	if c.StaysOut.Store(staysOut); staysOut {
		return nil // The starting voters need this node's answers, so it must not stop.
	}
	// A divergence comes first: it forbids the quarantine that other errors cause, and the topology of
	// the other history does not continue this one.
	for _, response := range responses {
		if err := c.Host.CheckCommitted(response.NearestCommitted, response.FirstTermAfterLoss); err != nil {
			return err
		}
	}
	var checkErr error
	for index, response := range responses {
		for _, sequence := range [...]*uint64{&response.SeenSequence, &response.RecordedSequence} {
			if c.Host.IsLossSuperseded(nodes[index], *sequence) {
				*sequence = 0
			}
		}
		checkErr = cmp.Or(checkErr, c.start.handleResponse(nodes[index], response), c.MergeTopology(response.Delta, nil))
	}
	return cmp.Or(c.checkExclusion(errors.Join(callErrs...)), checkErr)
}

// askWitness returns the error of checkMethod even if the quarantined state of id has answered instead.
func (c *checker) askWitness(ctx context.Context, cached *topology.Topology, id base.NodeID, lastCommitted []rollback.EntryID) (checkResponse, error) {
	request := checkRequest{KnownVersion: cached.Version, SeenSequence: c.Host.GetSeenSequence(id)}
	if c.start.isBehind {
		request.SeenSequence = max(request.SeenSequence, c.start.ownRecord.SeenSequences[id])
	}
	for _, entry := range lastCommitted {
		if cached.HasGroup(entry.Group) && cached.GetShard(entry.Group.Shard()).FindReplica(id) != 0 {
			request.LastCommitted = append(request.LastCommitted, entry)
		}
	}
	response, callErr := checkMethod.Call(ctx, c.Transport, id, request)
	if response.FirstTermAfterLoss != 0 {
		if err := c.compareTails(ctx, id, response.FirstTermAfterLoss); err != nil {
			return checkResponse{}, err
		}
	}
	if callErr == nil || cached.GetNode(id) == nil {
		return response, callErr
	}
	inquiry := quarantineRequest{Token: cached.GetNode(id).Token, Node: c.GetID(), ClusterID: c.Identity.ForkClusterID}
	if cached.ClusterVersion.Supports(base.FeatureStartClaims) {
		inquiry.ClusterID = cached.ClusterID
	}
	for _, address := range c.addresses.listPossibleAddresses(id) {
		if sequence, err := quarantineMethod.CallAddress(ctx, c.Transport, address, inquiry); err == nil {
			return checkResponse{SeenSequence: sequence, isQuarantined: true}, callErr
		}
	}
	return checkResponse{}, callErr
}
