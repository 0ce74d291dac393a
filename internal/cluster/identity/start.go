package identity

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// moveDelay is how long a quorum must answer a process at a new address. A running node appends to its log
	// every second, so its clone is outdated by then.
	moveDelay = 30 * time.Second
	// maxRoundCredit is the part of moveDelay that one answer of a quorum can cover.
	maxRoundCredit = 3 * time.Second
	// jointStartTimeout bounds the wait for the repository of peers that start together and all answer.
	jointStartTimeout = 15 * time.Second
)

// action is a result of start.decide: a wait, or one of the following.
type action any

type (
	// readRecords asks for handleRecord for each of nodes, or for handleRepositoryError.
	readRecords struct{ nodes []base.NodeID }
	// storeClaim asks for a durable pending claim of number, and then for handleStoredClaim.
	storeClaim struct{ number uint64 }
	// sendClaim asks for handleAcceptance for each of peers that answers.
	sendClaim struct{ peers []base.NodeID }
	// claimInRepository asks for handleRepositoryClaim.
	claimInRepository struct{}
	// rebuild means that the disk is outdated, and that its peers have all that it has lost.
	rebuild struct{}
	// admit means that the process may vote and answer.
	admit struct{}
)

// disk is what a starting node has found in its data directory.
type disk struct {
	self     base.NodeID
	history  rollback.History
	contacts rollback.Contacts
	claim    witness.Claim
	// isClaimPending is set if a quorum may not have accepted claim. isClaimLost is set if its file is damaged.
	isClaimPending, isClaimLost bool
	// isCopy is the result of rollback.CheckOrigin.
	isCopy bool
	// isNewNode is set if this process has joined the cluster.
	isNewNode bool
	// isNewFork is set from `node fork` until the first admission.
	isNewFork bool
	// wallMillis is the wall time at which the disk was opened.
	wallMillis uint64
	// isBehind is set once a record in the repository, or the disk of a peer that is a copy too, has shown a later state of the node.
	isBehind bool
	// abandonedSequence is that of storedClaims. While isBehind is set, it is what an acceptance would give up.
	abandonedSequence uint64
}

// circumstances are the inputs of a start that can change from round to round.
type circumstances struct {
	witnesses
	// elapsed counts from the opening of the log.
	elapsed time.Duration
	// isMoved is set if the topology lists the node at another peer address.
	isMoved bool
	// isReplicated is set if each shard has several replicas.
	isReplicated  bool
	hasRepository bool
	// mayWriteRecords is set once the records in the repository are known not to belong to another running cluster.
	mayWriteRecords bool
	// peersStoreClaims is set from base.FeatureStartClaims on.
	peersStoreClaims bool
}

// start decides whether a process may act as its node. It has no clock and does no I/O. In each round, the caller
// passes the witnesses' responses to handleResponse, calls beginRound, and executes the results of decide until one is
// wait, rebuild or admit. An error of a handler wraps rollback.ErrOutdatedDisk, and ends the start.
type start struct {
	disk
	circumstances
	answers      map[base.NodeID]answer
	isRecordRead map[base.NodeID]bool
	ownRecord    witness.Record
	// hasFinalState is set if ownRecord shows that the node stopped with exactly the disk's state.
	hasFinalState bool
	// seenWhileBehind holds the SeenSequence of each witness that has been behind.
	seenWhileBehind map[base.NodeID]uint64
	// deferredObjections holds those of the witnesses that may still find their own disks behind the records.
	deferredObjections map[base.NodeID]error
	// generation is that of the node's topology, and generations holds those of the witnesses of a start from copies.
	generation  base.Generation
	generations map[base.NodeID]base.Generation
	// isGenerationComplete is set if the voters that have generation have a replica of each shard.
	isGenerationComplete bool
	// hasLaterCopy is set once a witness whose disk is a copy too has seen a later state of the node.
	hasLaterCopy bool
	// remainingDelay is the part of moveDelay that no quorum has covered. lastQuorumTime is on the scale of elapsed.
	remainingDelay, lastQuorumTime time.Duration
	// acceptanceNumber is nonzero once an operator has accepted the disk. It is the lowest number of the next claim.
	acceptanceNumber uint64

	// isClaimOwn is set if this process has drawn the token of claim. Another process may share a claim from the disk.
	isClaimOwn             bool
	hasAccepted            map[base.NodeID]bool
	isAcceptedByRepository bool

	// hasReadFailed is set if the repository has failed in an earlier round, and has given no record since.
	hasReadFailed bool

	// These fields last for one round.
	hasSentClaim  bool
	repositoryErr error
}

func newStart(found disk) *start {
	return &start{
		disk: found, remainingDelay: moveDelay, seenWhileBehind: map[base.NodeID]uint64{}, deferredObjections: map[base.NodeID]error{},
		generations: map[base.NodeID]base.Generation{},
		answers:     map[base.NodeID]answer{}, isRecordRead: map[base.NodeID]bool{}, hasAccepted: map[base.NodeID]bool{},
	}
}

func (s *start) beginRound(current circumstances) {
	s.hasReadFailed = s.hasReadFailed || s.repositoryErr != nil
	s.circumstances, s.hasSentClaim, s.repositoryErr = current, false, nil
}

// getOwnAnswer returns what this node says about its disk as a witness.
func (s *start) getOwnAnswer() answer {
	switch {
	case s.isBehind:
		return answerBehind
	case s.mayHaveRecord() && len(s.listUnreadRecords(nil)) > 0:
		return answerUnchecked
	}
	return answerIntact
}

func (s *start) mayHaveRecord() bool { return s.hasRepository && !s.isNewNode }

// handleResponse compares the disk with what the witness node has seen.
func (s *start) handleResponse(node base.NodeID, response checkResponse) error {
	if response.IsBehind {
		s.seenWhileBehind[node] = response.SeenSequence
	} else if seen, wasBehind := s.seenWhileBehind[node]; wasBehind && response.IsOpen && seen == response.SeenSequence {
		response.IsDeclaredCopy = true // It was accepted, and cannot say so before base.FeatureStartClaims.
	}
	objection := errors.Join(s.history.Check(response.SeenSequence), s.history.Check(response.RecordedSequence), s.checkClaim(response.Start))
	// Of the copies of a running cluster, each but the last is outdated, so their rebuild would leave no majority.
	if objection != nil && (response.IsBehind || response.IsDeclaredCopy) {
		objection, s.isBehind, s.hasLaterCopy = nil, !s.isNewFork, true
	}
	if !response.IsOpen {
		objection = cmp.Or(objection, s.deferredObjections[node])
	}
	delete(s.deferredObjections, node)
	if mayBeBehind := response.IsReadingRecord || response.getAnswer() == answerNone; objection != nil && mayBeBehind && s.elapsed < jointStartTimeout {
		s.deferredObjections[node], objection = objection, nil
	}
	switch given := response.getAnswer(); {
	case response.IsDeclaredCopy && s.isBehind:
		s.answers[node] = answerRolledBack
	case given == answerNone && s.answers[node] == answerIntact:
		// A peer that has stopped since has still seen nothing that the disk lacks.
	default:
		s.answers[node] = given
	}
	return objection
}

// checkClaim fails if seen, the last claim that a witness has accepted, stems from a later state of the node.
func (s *start) checkClaim(seen witness.Claim) error {
	// Another token of the same number has lost, unless the disk's own claim is still pending.
	isRival := s.isClaimPending && seen.Number == s.claim.Number && seen.Token != "" && seen.Token != s.claim.Token
	switch {
	case s.isClaimLost:
		s.claim.Number = max(s.claim.Number, seen.Number)
	case seen.Number > s.claim.Number || isRival:
		return fmt.Errorf("another disk has claimed start %d of this node, and this one is at start %d: %w", seen.Number, s.claim.Number, rollback.ErrOutdatedDisk)
	}
	return nil
}

func (s *start) handleRecord(node base.NodeID, record witness.Record) {
	s.hasReadFailed = false
	s.isRecordRead[node] = true
	sequence := record.SeenSequences[s.self]
	if node == s.self {
		s.isBehind = s.checkClaim(record.Start) != nil || s.isBehind
		s.ownRecord, sequence = record, record.Sequence
		s.hasFinalState = record.IsStopped && record.Start.Number == s.claim.Number
	}
	// A sequence in a gap does not count: the disk was confirmed after that loss, and node may never update its record.
	if sequence > max(s.history.Durable, s.abandonedSequence) {
		s.isBehind, s.abandonedSequence = true, sequence
	}
}

func (s *start) handleRepositoryError(err error) { s.repositoryErr = err }

// handleOperatorAcceptance ends every wait. wallTime lets the claim exceed that of a record which is unreadable.
func (s *start) handleOperatorAcceptance(wallTime time.Time) {
	s.acceptanceNumber = max(s.claim.Number+1, s.ownRecord.Start.Number+1, uint64(max(wallTime.UnixMilli(), 0)))
}

func (s *start) handleStoredClaim(claim witness.Claim) {
	s.claim, s.isClaimPending, s.isClaimOwn, s.isClaimLost = claim, true, true, false
	s.isAcceptedByRepository, s.hasSentClaim = false, false
	clear(s.hasAccepted)
}

// handleAcceptance takes the last claim that peer has accepted, after it was sent the current one.
func (s *start) handleAcceptance(peer base.NodeID, accepted witness.Claim) error {
	s.hasAccepted[peer] = accepted == s.claim
	return s.checkClaim(accepted)
}

func (s *start) handleRepositoryClaim(err error) {
	s.isAcceptedByRepository, s.repositoryErr = err == nil, err
	s.isBehind = s.isBehind || errors.Is(err, witness.ErrSuperseded)
}

func (s *start) decide() action {
	if pending := s.findEarlierVoters(); pending.reason == reasonLaterGeneration || pending.reason != "" && s.acceptanceNumber == 0 {
		return pending
	}
	if s.acceptanceNumber != 0 && len(s.deferredObjections) == 0 {
		return s.decideWithoutQuorum(s.acceptanceNumber)
	}
	if nodes := s.listDueRecords(); len(nodes) > 0 {
		return readRecords{nodes}
	}
	switch missing := s.findMissingWitnesses(); {
	case len(s.deferredObjections) > 0:
		return wait{reasonUncheckedWitness, slices.Sorted(maps.Keys(s.deferredObjections))}
	case missing.reason != "":
		return missing
	case s.isBehind:
		return rebuild{}
	case s.isMoved && s.remainingDelay > 0:
		s.creditQuorum()
		return wait{reason: reasonMove}
	case !s.contacts.IsRecorded && s.isClaimOwn:
		return s.decideWithoutQuorum(s.claim.Number)
	case !s.contacts.IsRecorded, !s.isClaimPending:
		return s.newClaim()
	}
	return s.completeClaim()
}

// newClaim starts a fork at the wall time, because a discarded fork of the same id may have left records in its repository.
func (s *start) newClaim() storeClaim {
	if s.isNewFork {
		return storeClaim{max(s.claim.Number+1, s.wallMillis)}
	}
	return storeClaim{s.claim.Number + 1}
}

// listDueRecords returns nothing while the answers of intact peers make the repository unnecessary.
func (s *start) listDueRecords() []base.NodeID {
	suspects := s.listPeersNotIntact()
	areAllPeersIntact := len(s.peers) > 0 && len(suspects) == 0
	switch {
	case !s.mayHaveRecord() || s.repositoryErr != nil:
		return nil
	case areAllPeersIntact && !s.isMoved:
		return nil
	case s.hasReadFailed && s.elapsed >= jointStartTimeout && !s.isMoved && !s.isBehind && s.findMissingWitnesses().reason == "":
		return nil // The wait for the repository has ended, and a read that hangs would prolong it.
	case len(s.selectByAnswer(s.peers, answerNone)) == len(s.peers):
		return s.listUnreadRecords(nil)
	}
	return s.listUnreadRecords(suspects)
}

// creditQuorum shortens the move delay, and forgets the answers so that the next quorum is a new one.
func (s *start) creditQuorum() {
	s.remainingDelay -= min(s.elapsed-s.lastQuorumTime, maxRoundCredit)
	s.lastQuorumTime = s.elapsed
	clear(s.answers)
	if s.remainingDelay <= 0 {
		clear(s.isRecordRead)
	}
}

// decideWithoutQuorum claims a start of at least number, and tells the peers that answer.
func (s *start) decideWithoutQuorum(number uint64) action {
	switch {
	case s.claim.Number < number:
		return storeClaim{number}
	case s.peersStoreClaims && !s.hasSentClaim:
		s.hasSentClaim = true
		return sendClaim{filterNodes(s.peers, s.hasAnswered)}
	}
	return admit{}
}

func (s *start) hasAnswered(node base.NodeID) bool { return s.answers[node] != answerNone }

// answersWithoutClaims reports whether peer cannot store a claim, so that its answer takes the place of an acceptance.
func (s *start) answersWithoutClaims(peer base.NodeID) bool {
	return s.answers[peer] == answerQuarantined || s.hasAnswered(peer) && !s.peersStoreClaims
}

func (s *start) completeClaim() action {
	missing := filterNodes(s.peers, func(node base.NodeID) bool { return !s.hasAccepted[node] && !s.answersWithoutClaims(node) })
	hasPeer := len(missing) < len(s.peers)
	hasQuorum := len(missing) == 0 || hasPeer && s.isAcceptedByRepository
	switch {
	case hasQuorum && s.isClaimOwn:
		return admit{}
	case hasQuorum:
		return s.newClaim()
	case s.peersStoreClaims && !s.hasSentClaim:
		s.hasSentClaim = true
		return sendClaim{filterNodes(missing, s.hasAnswered)}
	case !hasPeer:
		return wait{reasonUnacceptedClaim, missing}
	case !s.hasRepository || s.repositoryErr != nil:
		return wait{reasonNoRepository, missing}
	case !s.isRecordRead[s.self]:
		return readRecords{s.listUnreadRecords(nil)}
	case !s.mayWriteRecords:
		return wait{reasonObservation, missing}
	}
	return claimInRepository{}
}
