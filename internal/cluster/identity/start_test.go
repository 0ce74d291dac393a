package identity

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

type nodeIDs = []base.NodeID

const (
	diskSequence  = 20
	roundDuration = time.Second
)

var errOutage = errors.New("the repository is down")

// scriptedWitnesses are those of node 1. Nodes 2 and 3 are its peers, and nodes 4 to 6 the voters.
type scriptedWitnesses struct {
	t *testing.T
	// responses lacks the nodes that are silent.
	responses        map[base.NodeID]checkResponse
	claims           map[base.NodeID]witness.Claim
	records          map[base.NodeID]witness.Record
	isRepositoryDown bool
	tokenCount       int
}

func newScriptedWitnesses(t *testing.T) *scriptedWitnesses {
	w := &scriptedWitnesses{t: t, responses: map[base.NodeID]checkResponse{}, claims: map[base.NodeID]witness.Claim{}, records: map[base.NodeID]witness.Record{}}
	w.setAnswer(answerIntact, 2, 3, 4, 5, 6)
	return w
}

func (w *scriptedWitnesses) setAnswer(given answer, nodes ...base.NodeID) {
	for _, node := range nodes {
		w.responses[node] = checkResponse{
			IsOpen: given != answerNone && given != answerQuarantined, isQuarantined: given == answerQuarantined,
			IsReadingRecord: given == answerUnchecked, IsBehind: given == answerBehind, IsRolledBack: given == answerRolledBack,
		}
	}
}

// scriptedProcess executes the actions of a start.
type scriptedProcess struct {
	*start
	world *scriptedWitnesses
	next  circumstances
	// unreachablePeers answer checks, but receive no claim.
	unreachablePeers nodeIDs
}

// newCrashedDisk returns a disk that had contact only with node 2 at the end of its log.
func newCrashedDisk() disk {
	return disk{
		self: 1, history: rollback.History{Durable: diskSequence}, claim: witness.Claim{Number: 7, Token: "first"},
		contacts: rollback.Contacts{Nodes: nodeIDs{2}, IsRecorded: true},
	}
}

func (w *scriptedWitnesses) startProcess(found disk) *scriptedProcess {
	return &scriptedProcess{start: newStart(found), world: w, next: circumstances{
		witnesses:    witnesses{peers: nodeIDs{2, 3}, voters: nodeIDs{4, 5, 6}, voterQuorum: 2},
		isReplicated: true, hasRepository: true, mayWriteRecords: true, peersStoreClaims: true,
	}}
}

// runRound returns wait, rebuild or admit. An error of a handler counts as rebuild.
func (p *scriptedProcess) runRound() action {
	for _, node := range mergeNodes(p.next.peers, p.next.voters) {
		response := p.world.responses[node]
		if response.IsOpen {
			response.Start = p.world.claims[node]
		}
		if err := p.handleResponse(node, response); errors.Is(err, rollback.ErrOutdatedDisk) {
			return rebuild{}
		}
	}
	p.next.elapsed += roundDuration
	p.beginRound(p.next)
	for range 20 {
		if result := p.executeAction(p.decide()); result != nil {
			return result
		}
	}
	p.world.t.Fatal("the round has not ended after 20 actions")
	return nil
}

func (p *scriptedProcess) executeAction(next action) (result action) {
	w := p.world
	switch next := next.(type) {
	case readRecords:
		for _, node := range next.nodes {
			if w.isRepositoryDown {
				p.handleRepositoryError(errOutage)
			} else {
				p.handleRecord(node, w.records[node])
			}
		}
	case storeClaim:
		w.tokenCount++
		p.handleStoredClaim(witness.Claim{Number: next.number, Token: fmt.Sprint(w.tokenCount)})
	case sendClaim:
		for _, peer := range next.peers {
			if !w.responses[peer].IsOpen || slices.Contains(p.unreachablePeers, peer) {
				continue
			}
			if w.claims[peer].Accepts(p.claim) {
				w.claims[peer] = p.claim
			}
			if p.handleAcceptance(peer, w.claims[peer]) != nil {
				return rebuild{}
			}
		}
	case claimInRepository:
		p.handleRepositoryClaim(w.claimInRepository(p.claim))
	default:
		return next
	}
	return nil
}

func (w *scriptedWitnesses) claimInRepository(claim witness.Claim) error {
	switch {
	case w.isRepositoryDown:
		return errOutage
	case !w.records[1].Start.Accepts(claim):
		return witness.ErrSuperseded
	}
	w.records[1] = witness.Record{Start: claim, Sequence: diskSequence}
	return nil
}

// expectRounds runs rounds for duration, each of which must end with expected.
func (p *scriptedProcess) expectRounds(duration time.Duration, expected action) {
	p.world.t.Helper()
	for range duration / roundDuration {
		if actual := p.runRound(); fmt.Sprintf("%T%[1]v", actual) != fmt.Sprintf("%T%[1]v", expected) {
			p.world.t.Fatalf("result after %v = %T%[2]v, expected %T%[3]v", p.elapsed, actual, expected)
		}
	}
}

func (p *scriptedProcess) expectRound(expected action) {
	p.world.t.Helper()
	p.expectRounds(roundDuration, expected)
}

// Cases in one name leave the same evidence, so the one that can lose a write decides.
func TestDiskIsUsedOnlyIfNoWriteCanBeLost(t *testing.T) {
	const silent, intact, unchecked, behind = answerNone, answerIntact, answerUnchecked, answerBehind
	const rolledBack, quarantined = answerRolledBack, answerQuarantined
	type setup = func(*scriptedProcess)
	withRecord := func(node base.NodeID, record witness.Record) setup {
		return func(p *scriptedProcess) { p.world.records[node] = record }
	}
	withSeen := func(node base.NodeID, sequence uint64) setup {
		return withRecord(node, witness.Record{SeenSequences: map[base.NodeID]uint64{1: sequence, 3: 99}})
	}
	crashed := withRecord(1, witness.Record{Start: newCrashedDisk().claim, Sequence: diskSequence - 1})
	stopped := withRecord(1, witness.Record{Start: newCrashedDisk().claim, Sequence: diskSequence, IsStopped: true})
	stoppedEarlier := withRecord(1, witness.Record{Start: witness.Claim{Number: 6}, IsStopped: true})
	ranOn := withRecord(1, witness.Record{Start: newCrashedDisk().claim, Sequence: diskSequence + 1})
	restarted := withRecord(1, witness.Record{Start: witness.Claim{Number: 8}})
	unreplicated := func(p *scriptedProcess) { ranOn(p); p.next.isReplicated = false }
	copied := func(p *scriptedProcess) { p.isCopy = true }
	outage := func(p *scriptedProcess) { p.world.isRepositoryDown = true }
	longOutage := func(p *scriptedProcess) { outage(p); p.next.elapsed = jointStartTimeout }
	forked := func(p *scriptedProcess) { p.next.hasRepository = false }
	for _, test := range []struct {
		name                  string
		prepare               setup
		second, third, voters answer
		expected              action
	}{
		{"ordinary restart", crashed, intact, intact, intact, admit{}},
		{"bare majority after a power loss", crashed, intact, silent, silent, admit{}},
		{"crash after node 3 stopped, or a volume from after the last records", crashed, silent, intact, intact, wait{reasonNoContact, nodeIDs{2}}},
		{"the same with the record of an earlier stop", stoppedEarlier, silent, intact, intact, wait{reasonNoContact, nodeIDs{2}}},
		{"the only contact was rolled back", crashed, behind, silent, intact, wait{reasonNoContact, nodeIDs{3}}},
		{"clean stop after node 3 stopped", stopped, silent, intact, silent, admit{}},
		{"clean stop, and no peer answers", stopped, silent, silent, intact, wait{reasonNoContact, nodeIDs{2, 3}}},
		{"current disk beside two rolled-back peers", crashed, behind, behind, intact, admit{}},
		{"all disks were rolled back, and only the voters can tell", crashed, intact, intact, behind, wait{reasonVotersBehind, nodeIDs{4, 5, 6}}},
		{"chown or copy, and all answer", copied, intact, intact, intact, admit{}},
		{"chown or old files, and a peer is silent", copied, intact, silent, intact, wait{reasonCopy, nodeIDs{3}}},
		{"chown or old files, and the voters are silent", copied, intact, intact, silent, wait{reasonCopy, nodeIDs{4, 5, 6}}},
		{"old volume, and a peer is silent", ranOn, intact, silent, intact, wait{reasonBehind, nodeIDs{3}}},
		{"volume from before the last start, and a peer is silent", restarted, intact, silent, intact, wait{reasonBehind, nodeIDs{3}}},
		{"old volume that only a silent peer has recorded", withSeen(3, diskSequence+1), intact, silent, intact, wait{reasonBehind, nodeIDs{3}}},
		{"old volume that only the coordinator has recorded", withSeen(5, diskSequence+1), intact, silent, intact, wait{reasonBehind, nodeIDs{3}}},
		{"a silent peer has recorded the end of the log", withSeen(3, diskSequence), intact, silent, intact, admit{}},
		{"volume from before the upgrade from 0.1", func(p *scriptedProcess) { ranOn(p); p.contacts = rollback.Contacts{} }, behind, behind, behind, wait{reasonJointRollback, nodeIDs{2, 3}}},
		{"old volume whose writes the peers have", ranOn, intact, intact, intact, rebuild{}},
		{"old volume with the only replicas", unreplicated, intact, intact, intact, wait{reason: reasonBehind}},
		{"joint rollback", ranOn, behind, intact, behind, wait{reasonJointRollback, nodeIDs{2}}},
		{"joint rollback that only this node's record shows", ranOn, rolledBack, intact, intact, wait{reasonJointRollback, nodeIDs{2}}},
		{"old volume, and a peer is quarantined", ranOn, quarantined, intact, intact, wait{reasonJointRollback, nodeIDs{2}}},
		{"old volume, and a peer cannot read the records", ranOn, unchecked, intact, intact, wait{reasonUnreadRecords, nodeIDs{2}}},
		{"old copies of all disks", ranOn, behind, behind, behind, wait{reasonJointRollback, nodeIDs{2, 3}}},
		{"restart during an outage of the repository", outage, intact, intact, intact, admit{}},
		{"bare majority during an outage of the repository", longOutage, intact, silent, intact, wait{reasonNoRepository, nodeIDs{3}}},
		{"joint start or joint rollback, with a slow repository", outage, unchecked, intact, intact, wait{reasonUnreadRecords, nodeIDs{2}}},
		{"joint start during an outage of the repository", longOutage, unchecked, unchecked, unchecked, admit{}},
		{"joint rollback of which only the peer can read the records", longOutage, behind, intact, intact, wait{reasonUnreadRecords, nodeIDs{2}}},
		{"quarantined peer during an outage of the repository", longOutage, quarantined, intact, intact, admit{}},
		{"restart of a fork", forked, intact, intact, intact, admit{}},
		{"bare majority of a fork", forked, intact, silent, intact, wait{reasonNoRepository, nodeIDs{3}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newScriptedWitnesses(t)
			p := w.startProcess(newCrashedDisk())
			test.prepare(p)
			// The first round reads the node's record.
			w.setAnswer(silent, 2, 3, 4, 5, 6)
			p.runRound()
			w.setAnswer(test.second, 2)
			w.setAnswer(test.third, 3)
			w.setAnswer(test.voters, 4, 5, 6)
			p.expectRound(test.expected)
			if _, isAdmitted := test.expected.(admit); isAdmitted != (len(w.claims) > 0) {
				t.Errorf("claims of the peers = %v, expected some only for an admitted process", w.claims)
			}
		})
	}
}

func TestPeerThatHasSeenALaterStateExposesTheDisk(t *testing.T) {
	for _, response := range []checkResponse{{SeenSequence: diskSequence + 1}, {RecordedSequence: diskSequence + 1}, {Start: witness.Claim{Number: 8}}} {
		w := newScriptedWitnesses(t)
		response.IsOpen = true
		w.responses[3], w.claims[3] = response, response.Start
		w.startProcess(newCrashedDisk()).expectRound(rebuild{})
	}
}

func TestPendingClaimLosesToAnotherTokenOfItsNumber(t *testing.T) {
	w, pending := newScriptedWitnesses(t), newCrashedDisk()
	pending.isClaimPending, w.claims[3] = true, witness.Claim{Number: pending.claim.Number, Token: "rival"}
	w.startProcess(pending).expectRound(rebuild{})
}

func TestMoveDelayCountsOnlyWhileAQuorumAnswers(t *testing.T) {
	w := newScriptedWitnesses(t)
	p := w.startProcess(newCrashedDisk())
	p.next.isMoved = true
	p.expectRounds(moveDelay/3, wait{reason: reasonMove})
	w.setAnswer(answerNone, 2, 3)
	p.expectRounds(time.Hour, wait{reasonNoContact, nodeIDs{2, 3}})
	w.setAnswer(answerIntact, 2)
	p.expectRounds(2*moveDelay/3-maxRoundCredit+roundDuration, wait{reason: reasonMove})
	if len(w.claims)+len(w.records) > 0 {
		t.Errorf("claims = %v and records = %v, expected none during the delay", w.claims, w.records)
	}
	p.expectRound(admit{})
}

func TestCloneIsOutdatedIfItsOriginalRunsDuringTheMoveDelay(t *testing.T) {
	for _, isSeenByPeer := range []bool{true, false} {
		w := newScriptedWitnesses(t)
		clone := w.startProcess(newCrashedDisk())
		clone.next.isMoved = true
		clone.expectRounds(moveDelay, wait{reason: reasonMove})
		if isSeenByPeer {
			w.startProcess(newCrashedDisk()).expectRound(admit{})
		} else {
			w.records[1] = witness.Record{Sequence: diskSequence + 1}
		}
		clone.expectRound(rebuild{})
	}
}

// Each process reaches one peer and the repository, and both have read the records before either writes.
func TestOnlyOneOfTwoProcessesWithTheSameDiskIsAdmitted(t *testing.T) {
	for _, isClaimPending := range []bool{false, true} {
		w, shared := newScriptedWitnesses(t), newCrashedDisk()
		shared.isClaimPending = isClaimPending
		first, second := w.startProcess(shared), w.startProcess(shared)
		first.unreachablePeers, first.next.mayWriteRecords = nodeIDs{2, 3}, false
		second.unreachablePeers = nodeIDs{2, 3}
		first.expectRound(wait{reasonUnacceptedClaim, nodeIDs{2, 3}})
		second.expectRound(wait{reasonUnacceptedClaim, nodeIDs{2, 3}})
		first.unreachablePeers, second.unreachablePeers = nodeIDs{3}, nil
		first.expectRound(wait{reasonObservation, nodeIDs{3}})
		w.setAnswer(answerNone, 2)
		second.expectRound(admit{})
		w.setAnswer(answerNone, 3)
		w.setAnswer(answerIntact, 2)
		first.next.mayWriteRecords = true
		first.expectRound(rebuild{})

		// The losing claim at node 2 does not keep the winner from restarting.
		w.setAnswer(answerIntact, 3)
		second.isClaimPending = false
		w.startProcess(second.disk).expectRound(admit{})
	}
}

func TestClaimThatACrashInterruptedIsCompletedBeforeTheNext(t *testing.T) {
	w := newScriptedWitnesses(t)
	crashed := w.startProcess(newCrashedDisk())
	crashed.unreachablePeers, w.isRepositoryDown = nodeIDs{3}, true
	crashed.expectRound(wait{reasonNoRepository, nodeIDs{3}})
	for range 3 {
		restarted := w.startProcess(crashed.disk)
		restarted.unreachablePeers = nodeIDs{3}
		restarted.expectRound(wait{reasonNoRepository, nodeIDs{3}})
		if restarted.claim != crashed.claim {
			t.Fatalf("claim = %v, expected %v until a quorum has accepted it", restarted.claim, crashed.claim)
		}
	}
	w.startProcess(crashed.disk).expectRound(admit{})
	if expected := crashed.claim.Number + 1; w.claims[2].Number != expected || w.claims[3] != w.claims[2] {
		t.Errorf("claims of the peers = %v, expected one of number %d", w.claims, expected)
	}
}

func TestStartWithoutAPeerWritesNoRecordBeforeTheObservation(t *testing.T) {
	for _, peersStoreClaims := range []bool{true, false} {
		w := newScriptedWitnesses(t)
		p := w.startProcess(newCrashedDisk())
		p.next.mayWriteRecords, p.next.peersStoreClaims = false, peersStoreClaims
		w.setAnswer(answerNone, 3)
		p.expectRounds(time.Minute, wait{reasonObservation, nodeIDs{3}})
		if len(w.records) > 0 {
			t.Fatalf("records = %v, expected none", w.records)
		}
		p.next.mayWriteRecords = true
		p.expectRound(admit{})
		if w.records[1].Start != p.claim || (len(w.claims) > 0) != peersStoreClaims {
			t.Errorf("record = %v and claims = %v, expected %v, at the peers only if they store claims", w.records[1], w.claims, p.claim)
		}
	}
}

func TestOperatorAcceptsADiskThatIsBehind(t *testing.T) {
	w := newScriptedWitnesses(t)
	w.records[1] = witness.Record{Start: witness.Claim{Number: 12}, Sequence: 2 * diskSequence}
	w.setAnswer(answerBehind, 2, 3, 4, 5, 6)
	p := w.startProcess(newCrashedDisk())
	p.expectRounds(time.Hour, wait{reasonJointRollback, nodeIDs{2, 3}})
	p.handleOperatorAcceptance(time.UnixMilli(0))
	p.expectRound(admit{})
	if w.claims[2].Number != 13 {
		t.Errorf("claim = %v, expected number 13", w.claims[2])
	}

	// The node restarts before it has written its log or its record.
	p.isBehind, p.isClaimPending = false, false
	for sequence, expected := range []action{admit{}, wait{reasonBehind, nodeIDs{3}}} {
		w = newScriptedWitnesses(t)
		w.records[1] = witness.Record{Sequence: 2*diskSequence + uint64(sequence)}
		w.setAnswer(answerNone, 3)
		w.startProcess(p.disk).expectRound(expected)
	}
}

func TestDamagedClaimContinuesAfterThoseOfTheWitnesses(t *testing.T) {
	w, damaged := newScriptedWitnesses(t), newCrashedDisk()
	w.claims[2], w.claims[3] = damaged.claim, witness.Claim{Number: 5}
	damaged.claim, damaged.isClaimLost, damaged.isCopy = witness.Claim{}, true, true
	w.startProcess(damaged).expectRound(admit{})
	if w.claims[3].Number != 8 {
		t.Errorf("claim = %v, expected number 8", w.claims[3])
	}
}

func TestLaterCopyOfAPeerCausesNoRebuild(t *testing.T) {
	w := newScriptedWitnesses(t)
	w.responses[3] = checkResponse{IsOpen: true, IsBehind: true, SeenSequence: diskSequence + 1}
	rolledBack := w.startProcess(newCrashedDisk())
	rolledBack.expectRound(wait{reasonJointRollback, nodeIDs{3}})
	w.responses[3] = checkResponse{IsOpen: true, IsDeclaredCopy: true, SeenSequence: diskSequence + 1}
	rolledBack.expectRound(wait{reasonJointRollback, nodeIDs{3}})
	fork := w.startProcess(newCrashedDisk())
	fork.isCopy, fork.isNewFork = true, true
	fork.expectRound(admit{})
	if !fork.isAmongCopies() || !rolledBack.isAmongCopies() {
		t.Error("isAmongCopies() = false, expected true")
	}
}

func TestCopyWaitsWhileItsPeersAreAcceptedBeforeTheUpgradeIsFinalized(t *testing.T) {
	for _, seen := range []uint64{diskSequence, diskSequence + 1} {
		w := newScriptedWitnesses(t)
		w.records[1] = witness.Record{Sequence: 2 * diskSequence}
		w.responses[3] = checkResponse{IsOpen: true, IsBehind: true, SeenSequence: seen}
		p := w.startProcess(newCrashedDisk())
		p.expectRound(wait{reasonJointRollback, nodeIDs{3}})
		w.responses[3] = checkResponse{IsOpen: true, SeenSequence: seen}
		p.expectRound(wait{reasonJointRollback, nodeIDs{3}})

		// Node 3 gets its current disk back.
		w.responses[3] = checkResponse{IsOpen: true, SeenSequence: 2 * diskSequence}
		p.expectRound(rebuild{})
	}
}

func TestObjectionWaitsForItsWitnessToReadTheRecords(t *testing.T) {
	for name, test := range map[string]struct {
		laterAnswer answer
		expected    action
	}{
		"the witness is behind too": {answerBehind, wait{reasonJointRollback, nodeIDs{2}}},
		"the witness is intact":     {answerIntact, rebuild{}},
		"the witness has stopped":   {answerNone, wait{reasonUncheckedWitness, nodeIDs{2}}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newScriptedWitnesses(t)
			p := w.startProcess(newCrashedDisk())
			w.responses[2] = checkResponse{IsOpen: true, IsReadingRecord: true, SeenSequence: diskSequence + 1}
			p.expectRounds(3*roundDuration, wait{reasonUncheckedWitness, nodeIDs{2}})
			if w.setAnswer(test.laterAnswer, 2); test.laterAnswer != answerNone {
				w.responses[2] = checkResponse{IsOpen: true, IsBehind: test.laterAnswer == answerBehind, SeenSequence: diskSequence + 1}
			}
			p.expectRound(test.expected)
			if test.laterAnswer == answerNone {
				p.next.elapsed = jointStartTimeout
				p.runRound()
				p.expectRound(rebuild{})
			}
		})
	}
}

func TestJointStartReadsNoRecordsAfterItsTimeout(t *testing.T) {
	w := newScriptedWitnesses(t)
	w.setAnswer(answerUnchecked, 2, 3)
	w.isRepositoryDown = true
	p := w.startProcess(newCrashedDisk())
	p.expectRound(wait{reasonUnreadRecords, nodeIDs{2, 3}})
	p.next.elapsed = jointStartTimeout
	if p.expectRound(admit{}); p.repositoryErr != nil {
		t.Errorf("the round after jointStartTimeout has the error %v, expected no read", p.repositoryErr)
	}
}

func TestForkIsNotBehindTheRecordsOfADiscardedFork(t *testing.T) {
	w, found := newScriptedWitnesses(t), newCrashedDisk()
	found.claim, found.isNewFork, found.isCopy, found.wallMillis = witness.Claim{}, true, true, 2000
	first := w.startProcess(found)
	first.next.hasRepository = false
	first.expectRound(admit{})

	w.records[1] = witness.Record{Start: witness.Claim{Number: 1004, Token: "discarded"}}
	w.setAnswer(answerUnchecked, 2, 3)
	found.claim, found.isNewFork, found.isCopy = first.claim, false, false
	w.startProcess(found).expectRound(admit{})
}

func TestCopiesContinueInAGenerationThatTheVotersCanServe(t *testing.T) {
	buildTopology := func(generation base.Generation) *topology.Topology {
		editor := topology.New("cluster", 1, "")
		editor.Version = uint64(generation)
		editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{4, 5, 6}))
		editor.SetLayout(topology.Layout{Generation: generation, Shards: [][]base.NodeID{{1, 6}}})
		return editor.Topology
	}
	for _, test := range []struct {
		// generations are those of nodes 1 to 6. Generation 0 stands for silence.
		generations [6]base.Generation
		isMerged    bool
		expected    action
	}{
		{[6]base.Generation{1, 2, 1, 2, 1, 1}, false, admit{}},
		{[6]base.Generation{1, 2, 1, 2, 2, 1}, true, admit{}},
		{[6]base.Generation{1, 2, 1, 2, 1, 0}, false, wait{reasonCopy, nodeIDs{2, 4, 6}}},
		{[6]base.Generation{2, 2, 1, 2, 1, 1}, true, wait{reason: reasonLaterGeneration}},
		{[6]base.Generation{2, 2, 1, 2, 2, 1}, true, admit{}},
		{[6]base.Generation{2, 2, 1, 2, 1, 0}, true, wait{reasonCopy, nodeIDs{6}}},
		// Voter 6 has a replica of the only shard.
		{[6]base.Generation{1, 2, 1, 1, 1, 2}, true, admit{}},
		{[6]base.Generation{2, 2, 1, 1, 1, 2}, true, admit{}},
	} {
		w, found, nodes := newScriptedWitnesses(t), newCrashedDisk(), nodeIDs{2, 3, 4, 5, 6}
		found.isNewFork, found.isCopy = true, true
		p, responses := w.startProcess(found), make([]checkResponse, len(nodes))
		for index, generation := range test.generations[1:] {
			if generation != 0 {
				responses[index] = checkResponse{IsOpen: true, IsDeclaredCopy: true, Delta: buildTopology(generation).EncodeDelta(uint64(test.generations[0]))}
			}
		}
		p.witnesses, p.next.hasRepository = p.next.witnesses, false
		p.compareGenerations(buildTopology(test.generations[0]), nodes, responses)
		for index, node := range nodes {
			w.responses[node] = responses[index]
		}
		if isMerged := responses[0].Delta != nil; isMerged != test.isMerged {
			t.Errorf("generations %v: the topology of node 2 is merged: %t, expected %t", test.generations, isMerged, test.isMerged)
		}
		p.expectRound(test.expected)
	}
}
