package kv

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// After a broken connection or a change of leader, client libraries send MULTI and EXEC again on another
// connection, without the WATCH. That looks like any other MULTI, and nothing proves that a client has
// received a reply. So these rules apply to every EXEC that writes. models/watch checks them.
//
//  1. It is refused while an earlier watch that it may have lost is open, or if one of a former leader was open when
//     it arrived (other_watches.go). No EXEC in an unwatched slot ends a watch of a former leader (watch_end.go).
//  2. A watched EXEC replaces its watches by its digest. An unwatched one with that digest on another connection is refused.
//  3. A refusal by rule 1 fences the digest, so that the delayed original fails.
//  4. A restore keeps the effect of watches and digests (replaced_watches.go).
//
// Without base.FeatureExecDigests, rule 1 refuses only for a watch that has failed, a finished watch
// holds the digest until it is released, and rules 3 and 4 do not exist.

// No action has these statuses, so no peer gets them.
const (
	statusUnfinishedWatch = statusReadTooLarge - 1
	statusRepeatedExec    = statusReadTooLarge - 2
)

var (
	// ErrUnfinishedWatch means that an EXEC was not applied, because it may have lost its watch.
	ErrUnfinishedWatch = errors.New("this user has an unfinished WATCH in this slot on another connection, or one that failed for the same commands; repeat the transaction, starting with a WATCH of its keys")
	// ErrRepeatedExec means that an EXEC was not applied, because it may be the resend of one that was.
	ErrRepeatedExec = fmt.Errorf("the same commands may have been executed after a WATCH on another connection: %w", multiraft.ErrUnknown)
)

// resendCheck is the part of an EXEC that needs base.FeatureWatchOwners.
type resendCheck struct {
	// digest identifies the operations.
	digest uint64
	// otherWatches has the sequences of the watches that the EXEC may have lost. With an identity, they are all finished.
	otherWatches []uint64

	// The remaining fields need base.FeatureExecDigests, and are set only if identity is.
	identity *execIdentity
	// hasOpenWatch refuses the EXEC by rule 1. fenceSequence is at least the sequence of each such watch that may be intact.
	hasOpenWatch  bool
	fenceSequence uint64
}

// appendTo appends the command kind and c.
func (c resendCheck) appendTo(buffer []byte) []byte {
	if c.identity == nil {
		buffer = binary.LittleEndian.AppendUint64(appendCommandKind(buffer, commandCheckedOperations), c.digest)
	} else {
		buffer = c.identity.appendTo(appendCommandKind(buffer, commandIdentifiedOperations))
		buffer = binary.AppendUvarint(append(buffer, encodeFlag(c.hasOpenWatch)), c.fenceSequence)
	}
	return appendSequences(buffer, c.otherWatches)
}

func readResendCheck(decoder *base.Decoder, kind commandKind) (check resendCheck) {
	if kind == commandCheckedOperations {
		check.digest = decoder.ReadUint64()
	} else {
		check.identity = readExecIdentity(decoder)
		check.digest, check.hasOpenWatch, check.fenceSequence = check.identity.Digest, decoder.ReadFlags("EXEC flag", 1) != 0, decoder.ReadUvarint()
	}
	check.otherWatches = readSequences(decoder)
	return check
}

func appendSequences(buffer []byte, sequences []uint64) []byte {
	return base.AppendUvarints(binary.AppendUvarint(buffer, uint64(len(sequences))), sequences...)
}

func readSequences(decoder *base.Decoder) (sequences []uint64) {
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		sequences = append(sequences, decoder.ReadUvarint())
	}
	return sequences
}

// mayBelongTo reports whether the EXEC can be that of other, which may be nil. If that EXEC has been applied,
// a resend has the same operations, and no watch of its own.
func (c resendCheck) mayBelongTo(other *watch, isWatched bool) bool {
	if other == nil {
		return false
	}
	return other.state <= watchBroken || (!isWatched && other.execDigest == c.digest)
}

// checkResend returns StatusDone if the EXEC is correct whichever of the other watches it belongs to.
func (m *Machine) checkResend(c *command) (status Status) {
	for _, sequence := range c.resendCheck.otherWatches {
		switch other := m.watches.bySequence[sequence]; {
		case !c.resendCheck.mayBelongTo(other, len(c.watches) > 0):
		case other.state == watchExecuted:
			return statusRepeatedExec
		case !m.isWatchIntact(other):
			status = statusUnfinishedWatch
		}
	}
	return status
}

// checkExecDigest returns StatusDone unless rules 1 to 3 refuse c.
func (m *Machine) checkExecDigest(c *command) Status {
	check := &c.resendCheck
	if check.identity == nil {
		return StatusDone
	}
	stored := m.execDigests.findDigest(check.identity)
	if check.fenceSequence > stored.FenceSequence {
		m.execDigests.addDigest(check.identity, record.ExecDigest{FenceSequence: check.fenceSequence})
	}
	isRepeated := len(c.watches) == 0 && stored.IsWatched && stored.ConnectionID != check.identity.ConnectionID
	isFenced := len(c.watches) > 0 && c.watches[0].sequence <= stored.FenceSequence
	switch {
	case isRepeated && stored.IsApplied, m.checkResend(c) == statusRepeatedExec:
		return statusRepeatedExec
	case isRepeated, isFenced, check.hasOpenWatch:
		return statusUnfinishedWatch
	default:
		return StatusDone
	}
}

// finishWatches ends the watches of the EXEC c, whose outcome is state.
func (m *Machine) finishWatches(c *command, state watchState) {
	identity := c.resendCheck.identity
	if identity == nil || len(c.watches) == 0 {
		m.watches.finish(c, state)
		return
	}
	// The digest comes first, because prepareResendCheck reads the watches first.
	m.execDigests.addDigest(identity, record.ExecDigest{IsWatched: true, IsApplied: state == watchExecuted})
	for _, reference := range c.watches {
		m.watches.release(reference.sequence)
	}
}
