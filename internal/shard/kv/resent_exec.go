package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// After a broken connection or a change of leader, client libraries send MULTI and EXEC again on another
// connection, without the WATCH. That looks like any other MULTI. So an EXEC is refused while a watch that
// it may belong to would have failed it: one of the same user, on one of its keys, whose client has not
// received the reply to its own EXEC (journal/exec-without-its-watch.md).

// A new EXEC waits up to otherWatchTimeout for the owners of such watches to finish them, which proves that it is no resend.
const otherWatchTimeout, otherWatchPollInterval = 50 * time.Millisecond, time.Millisecond

// No action has these statuses, so no peer gets them.
const (
	statusUnfinishedWatch = statusReadTooLarge - 1
	statusRepeatedExec    = statusReadTooLarge - 2
)

var (
	// ErrUnfinishedWatch means that an EXEC was not applied, because it may have lost a watch that has failed.
	ErrUnfinishedWatch = errors.New("this user has an unfinished WATCH of one of these keys on another connection; repeat the transaction, starting with a WATCH of its keys")
	// ErrRepeatedExec means that an EXEC was not applied, because it may be the resend of one that was.
	ErrRepeatedExec = fmt.Errorf("the same commands were executed after a WATCH on a lost connection: %w", multiraft.ErrUnknown)
)

// ExecSender is the connection of an EXEC.
type ExecSender struct {
	User string
	// SelectionTime is the latest time at which the client can have selected the connection to replace another one.
	SelectionTime time.Time
}

// mayReplace reports whether s may have taken over from owner. That is nil for a watch that no client has.
func (s *ExecSender) mayReplace(owner *WatchOwner) bool {
	return owner != nil && !s.SelectionTime.Before(owner.WatchTime)
}

// resendCheck is the part of an EXEC that needs base.FeatureWatchOwners.
type resendCheck struct {
	// digest identifies the operations.
	digest uint64
	// otherWatches has the sequences of the watches that the EXEC may have lost.
	otherWatches []uint64
}

func (c resendCheck) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, c.digest), uint64(len(c.otherWatches)))
	return base.AppendUvarints(buffer, c.otherWatches...)
}

func readResendCheck(decoder *base.Decoder) resendCheck {
	check := resendCheck{digest: decoder.ReadUint64()}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		check.otherWatches = append(check.otherWatches, decoder.ReadUvarint())
	}
	return check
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

// computeExecDigest is a stored format.
func computeExecDigest(operations []Operation) uint64 {
	var encoded []byte
	digest := fnv.New64a()
	for index := range operations {
		encoded = appendOperation(encoded[:0], &operations[index])
		_, _ = digest.Write(encoded) // never fails
	}
	return digest.Sum64()
}

// listUnwatchedKeys returns the distinct keys of r.Operations that are in none of r.Watches.
func (r *Request) listUnwatchedKeys() (keys [][]byte) {
	isExcluded := map[string]bool{}
	for _, own := range r.Watches {
		for _, key := range own.keys {
			isExcluded[string(key)] = true
		}
	}
	for index := range r.Operations {
		r.Operations[index].VisitKeys(func(key []byte) {
			if !isExcluded[string(key)] {
				keys, isExcluded[string(key)] = append(keys, key), true
			}
		})
	}
	return keys
}

// prepareResendCheck returns nil if request needs no check. It blocks for up to otherWatchTimeout.
func (s *Service) prepareResendCheck(request *Request, batch *submission) (*resendCheck, error) {
	if request.Sender == nil || !hasWrite(request.Operations) {
		return nil, nil
	}
	// Only a serving leader has all acknowledged watches.
	local, term, err := s.getServingShard(request.Group)
	if err != nil || local.watches.isEmpty() {
		return nil, err
	}
	check, isWatched := &resendCheck{digest: computeExecDigest(request.Operations)}, len(request.Watches) > 0
	for sequence := range local.watches.listRelated(request.Sender.User, request.listUnwatchedKeys(), check.digest) {
		isSuspect := func() bool {
			other := local.watches.find(sequence)
			return check.mayBelongTo(other, isWatched) && (other.term != term || request.Sender.mayReplace(local.watchOwners.find(sequence)))
		}
		for isSuspect() && !local.isWatchLost(sequence, term) && time.Since(request.submitTime) < otherWatchTimeout {
			s.flushSubmission(batch)
			time.Sleep(otherWatchPollInterval)
		}
		switch {
		case !isSuspect():
		case local.watchOwners.hasExecReply(sequence):
			s.proposeUnwatch(request.Group, sequence)
		default:
			check.otherWatches = append(check.otherWatches, sequence)
		}
	}
	return check, nil
}
