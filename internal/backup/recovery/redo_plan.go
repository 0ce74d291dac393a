package recovery

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// redoAttempt is an attempt that a re-formed shard may lack or has not decided.
type redoAttempt struct {
	loggedAttempt
	// set is the decoded WriteSet, or zero.
	set  record.WriteSet
	home base.ShardID
	// participants is incomplete if neither set nor the home lists them.
	participants []base.ShardID
	states       []shardState
	// missingShards await the redo of their parts.
	missingShards []base.ShardID
	// replaced is an aborted attempt of the same id whose applied part on replacedShard this one takes over.
	replaced      kv.AttemptKey
	replacedShard base.ShardID
	orderNode
}

type shardState struct {
	shard base.ShardID
	*attemptState
}

// findState returns nil if the state of shard has not been read.
func (a *redoAttempt) findState(shard base.ShardID) *attemptState {
	if index := slices.IndexFunc(a.states, func(state shardState) bool { return state.shard == shard }); index >= 0 {
		return a.states[index].attemptState
	}
	return nil
}

// findWitness returns a shard other than excluded that has applied its part, or else the home.
func (a *redoAttempt) findWitness(excluded base.ShardID) base.ShardID {
	for _, state := range a.states {
		if state.shard != excluded && state.IsApplied && !state.HasSkippedWrites {
			return state.shard
		}
	}
	return a.home
}

// redoFindings is what a redo adds to the report.
type redoFindings struct {
	completedIDs, uncertainKeys []TransactionID
	// covered has the attempts whose write sets are known, and those that cannot become partial. A shard that lacks one reports its attempt as a suspect.
	covered map[attemptID]bool
	// partial lists the transactions that the redo leaves partial.
	partial []Suspect
	// isTruncated means that the attempts did not fit in memory, so that others stay partial too.
	isTruncated bool
	// unlistedUntil is that of the Report.
	unlistedUntil time.Time
}

// redoPlan has the steps that make attempts whole or absent. It changes only the shards that await the redo:
// any other participant has applied a committed attempt, or keeps its intent until the home answers again.
type redoPlan struct {
	generation base.Generation
	shardCount int
	isPending  map[base.ShardID]bool
	// hasAllEvidence is false if a shard can lack the evidence of a part that it has applied.
	hasAllEvidence bool
	watermarks     survivorWatermarks
	// hasLinearHistory is that of the redoRun.
	hasLinearHistory map[base.ShardID]bool

	steps map[base.ShardID][]kv.RedoStep
	// releases must follow the steps of all shards, because a released vote counts as applied.
	releases map[base.ShardID][]kv.RedoStep
	redoFindings
}

func (p *redoPlan) addStep(shard base.ShardID, kind kv.RedoKind, attempt *redoAttempt) {
	step := kv.RedoStep{Kind: kind, Key: attempt.Key, ID: attempt.ID}
	if kind >= kv.RedoWrite && kind <= kv.RedoRecord {
		step.WriteSet = attempt.WriteSet
	}
	if kind == kv.RedoRecord && p.hasLinearHistory[shard] {
		step.Kind = kv.RedoRecordReuse
	}
	if shard == attempt.replacedShard {
		step.Replaced = attempt.replaced
	}
	p.steps[shard] = append(p.steps[shard], step)
}

func (p *redoPlan) addPartial(attempt *redoAttempt, committed, missing base.ShardID, isRecorded bool) {
	stored := attempt.Key.GetAttempt(base.NewGroupID(p.generation, attempt.home))
	p.partial = append(p.partial, Suspect{ID: attempt.ID, Attempt: stored, CommittedShard: committed, MissingShard: missing, IsRecorded: isRecorded})
}

// addAttempts plans the redo of attempts, which are in ascending order within each home. A shard first
// decides its intents, which precede everything that it has lost.
func (p *redoPlan) addAttempts(attempts []*redoAttempt) error {
	p.steps, p.releases = make(map[base.ShardID][]kv.RedoStep), make(map[base.ShardID][]kv.RedoStep)
	p.covered = make(map[attemptID]bool)
	var incomplete, revoked []*redoAttempt
	committedByID := make(map[string]*redoAttempt)
	for _, attempt := range slices.Backward(attempts) {
		p.covered[convertAttemptKey(attempt.Key)] = attempt.WriteSet != nil || p.isUnapplied(attempt)
		if shard := p.findSoleWriter(attempt); shard != 0 && (committedByID[string(attempt.ID)] != nil || p.isAborted(attempt)) {
			if retry := committedByID[string(attempt.ID)]; retry != nil && retry.replacedShard == 0 && retry.set.Digest == attempt.set.Digest && slices.Contains(retry.missingShards, shard) {
				retry.replaced, retry.replacedShard = attempt.Key, shard
			} else {
				revoked = append(revoked, attempt)
			}
			p.addAbort(attempt)
		} else if p.isCommitted(attempt, committedByID[string(attempt.ID)] != nil) {
			committedByID[string(attempt.ID)] = attempt
			if p.addCommit(attempt); len(attempt.missingShards) > 0 {
				incomplete = append(incomplete, attempt)
			}
		} else {
			p.addAbort(attempt)
		}
	}
	for _, attempt := range revoked {
		if err := p.addUndo(attempt); err != nil {
			return err
		}
	}
	if err := p.sortAttempts(incomplete); err != nil {
		return err
	}
	for _, attempt := range incomplete {
		for _, shard := range attempt.missingShards {
			if attempt.findState(shard).IsBelowWatermark {
				p.addStep(shard, kv.RedoRefuse, attempt)
			}
			p.addStep(shard, kv.RedoWrite, attempt)
		}
	}
	return nil
}

// isUnapplied reports whether no participant has applied attempt, and its healthy home has yet to decide it from their votes.
func (p *redoPlan) isUnapplied(attempt *redoAttempt) bool {
	return !p.isPending[attempt.home] && attempt.findState(attempt.home).Outcome == record.OutcomeStaged &&
		!slices.ContainsFunc(attempt.states, func(state shardState) bool { return state.IsApplied })
}

// isAboveCommittedWatermark reports whether shard has the evidence of attempt if it has applied that, whatever its watermark.
func (p *redoPlan) isAboveCommittedWatermark(attempt *redoAttempt, shard base.ShardID) bool {
	committed, isKnown := p.watermarks[base.NewGroupID(p.generation, shard)]
	return isKnown && attempt.Key.Sequence >= committed.Sequences[attempt.Key.Coordinator]
}

// findSoleWriter returns the re-formed shard whose vote is the only sign that attempt has committed, or 0.
// That can be a direct write at the end of a deposed leader's log, which the old group never committed.
func (p *redoPlan) findSoleWriter(attempt *redoAttempt) (writer base.ShardID) {
	if attempt.WriteSet == nil || attempt.findState(attempt.home).Outcome == record.OutcomeCommitted {
		return 0
	}
	for _, state := range attempt.states {
		if state.IsApplied {
			if writer != 0 || !p.isPending[state.shard] || !state.HasVote {
				return 0
			}
			writer = state.shard
		}
	}
	return writer
}

// isAborted reports whether a shard has acted on the abort of attempt.
func (p *redoPlan) isAborted(attempt *redoAttempt) bool {
	home := attempt.findState(attempt.home)
	return home.HasLaterAttempt || home.Outcome == record.OutcomeFailed || !p.isPending[attempt.home] && home.Outcome != record.OutcomeStaged ||
		slices.ContainsFunc(attempt.participants, func(shard base.ShardID) bool {
			state := attempt.findState(shard)
			return !state.hasGrant() && (state.HasWriteSet || state.IsBelowWatermark || !p.isPending[shard])
		})
}

// isCommitted applies the recovery rule. If hasLaterCommit, another attempt of the id has committed since, so a
// staged record of this one is from the log of a deposed leader.
func (p *redoPlan) isCommitted(attempt *redoAttempt, hasLaterCommit bool) bool {
	outcome := attempt.findState(attempt.home).Outcome
	return outcome == record.OutcomeCommitted || slices.ContainsFunc(attempt.states, func(state shardState) bool { return state.IsApplied }) ||
		outcome == record.OutcomeStaged && !hasLaterCommit && !slices.ContainsFunc(attempt.participants, func(shard base.ShardID) bool { return !attempt.findState(shard).hasGrant() })
}

func (p *redoPlan) addAbort(attempt *redoAttempt) {
	for _, state := range attempt.states {
		if p.isPending[state.shard] && state.IsPending {
			p.addStep(state.shard, kv.RedoAbort, attempt)
		}
		if state.HasSkippedWrites {
			p.addPartial(attempt, state.shard, attempt.home, false)
		}
	}
}

// addCommit adds all steps of attempt but those for its missingShards, which it sets.
func (p *redoPlan) addCommit(attempt *redoAttempt) {
	outcome := attempt.findState(attempt.home).Outcome
	wasRecorded := outcome == record.OutcomeCommitted || attempt.findState(attempt.home).IsRetired
	needsRecord := attempt.WriteSet != nil && p.isPending[attempt.home] && !wasRecorded
	if needsRecord {
		p.addStep(attempt.home, kv.RedoRecord, attempt)
	} else if outcome == 0 && attempt.findState(attempt.home).HasWriteSet {
		p.addPartial(attempt, attempt.findWitness(attempt.home), attempt.home, false)
	}
	for _, shard := range attempt.participants {
		state := attempt.findState(shard)
		isMissing := !state.hasGrant() && (!state.IsBelowWatermark || p.isAboveCommittedWatermark(attempt, shard))
		if attempt.WriteSet != nil && (state.HasSkippedWrites || isMissing && !p.isPending[shard]) {
			p.addPartial(attempt, attempt.findWitness(shard), shard, true)
		}
		if !p.isPending[shard] {
			continue
		}
		p.uncertainKeys = append(p.uncertainKeys, state.UncertainKeys...)
		if sequence := p.findGrantSequence(attempt, shard); state.IsPending && sequence != 0 && sequence != state.Sequence {
			// The old group replaced the entry of this intent, and granted the attempt elsewhere in its log.
			isMissing = true
			p.addStep(shard, kv.RedoAbort, attempt)
		} else if state.IsPending {
			p.addStep(shard, kv.RedoCommit, attempt)
		}
		if attempt.WriteSet != nil && isMissing {
			attempt.missingShards = append(attempt.missingShards, shard)
		}
		if attempt.WriteSet != nil && (needsRecord || outcome != record.OutcomeStaged) {
			p.releases[shard] = append(p.releases[shard], kv.RedoStep{Kind: kv.RedoRelease, Key: attempt.Key})
		}
	}
	if len(attempt.missingShards) > 0 || needsRecord && outcome != record.OutcomeStaged {
		p.completedIDs = append(p.completedIDs, attempt.ID)
	}
}

// addUndo reverts the part of the findSoleWriter of attempt. A later write in the same log may have replaced its keys.
func (p *redoPlan) addUndo(attempt *redoAttempt) error {
	shard := p.findSoleWriter(attempt)
	part := attempt.set.FindPart(shard)
	if !p.hasAllEvidence || part == nil {
		p.addPartial(attempt, shard, attempt.home, false)
		return nil
	}
	p.addStep(shard, kv.RedoUndo, attempt)
	operations, err := kv.DecodeWrites(part.Writes)
	for _, operation := range operations {
		p.uncertainKeys = append(p.uncertainKeys, operation.Key)
	}
	return err
}
