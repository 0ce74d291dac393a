package frontend

import (
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The size of a value is unknown until it is read. A read that exceeds the memory available to its
// connection is repeated with a reservation, which grows from minReadReservation by readReservationFactor.
const (
	minReadReservation    = 256 << 10
	readReservationFactor = 16
)

// submitter passes calls to the services in the order in which they are added, and reserves the
// memory of their replies first. It belongs to one goroutine.
type submitter struct {
	connection *connection
	batch      []*kv.Request
	// readReservation is what the latest plain reads needed, or 0 if they were small.
	readReservation int
	// hasUnflushedTransactions is set from a Transactions.Begin until the next flush.
	hasUnflushedTransactions bool
	scanDebt                 scanDebt
}

// add submits call, at the latest in the next flush.
func (s *submitter) add(call *call) {
	if err := s.connection.pipeline.checkFailedKeys(call); err != nil {
		s.refuseCall(call, err)
		return
	}
	if call.kind == callTransaction {
		s.beginTransaction(call)
		return
	}
	if call.statusID != nil {
		s.connection.server.store.SubmitTransactionStatus(&call.request, call.statusID)
		return
	}
	if scan := call.prefixScan; scan != nil {
		s.flush()
		s.submitReads(call, func(maxReadBytes int) (count, readBytes int) {
			count, readBytes = s.connection.server.store.SubmitPrefixScan(maxReadBytes, &call.request, *scan)
			s.scanDebt.byteCount += readBytes
			return count, readBytes
		})
		return
	}
	if call.valueCount > 0 && !call.isPlainRead() {
		if err := s.reserveLoggedReply(call); err != nil {
			s.connection.failCall(call, err)
			return
		}
	}
	s.batch = append(s.batch, &call.request)
}

// refuseCall finishes a call that has been ordered, in place of its submission.
func (s *submitter) refuseCall(call *call, err error) {
	s.flush() // A dependent of call may be submitted as soon as it has failed.
	call.permit.Cancel()
	if len(call.predecessors) > 0 {
		s.connection.pipeline.resolvePredecessors(call)
	}
	s.connection.failCall(call, err)
}

func (s *submitter) beginTransaction(call *call) {
	// Earlier reads take their values when they are submitted.
	if len(s.batch) > 0 {
		s.flush()
	}
	pipeline, sequence := &s.connection.pipeline, call.sequence
	if len(call.predecessors) > 0 {
		pipeline.resolvePredecessors(call)
	}
	s.hasUnflushedTransactions, call.transaction.Permit = true, &call.permit
	call.transaction.LastValueBytes = &s.connection.lastValueBytes
	pipeline.recordStarted(sequence, s.connection.server.transactions.Begin(&call.transaction))
}

// reserveLoggedReply reserves the present size of the values that call returns from the log.
func (s *submitter) reserveLoggedReply(call *call) error {
	c := s.connection
	byteCount := min(c.server.store.MeasureValues(&call.request)+call.valueCount*call.pendingValueBytes, kv.MaxReplyBytes)
	byteCount += len(call.request.Operations) * replyOverheadBytes
	if !c.tryReserveMemory(byteCount) {
		s.flush()
		if err := c.reserveMemory(byteCount); err != nil {
			return err
		}
	}
	c.pipeline.replaceReservation(byteCount, byteCount, call.sequence)
	return nil
}

// flush submits the added calls, and wakes the writer if a reply is ready.
func (s *submitter) flush() {
	if s.hasUnflushedTransactions {
		s.hasUnflushedTransactions = false
		s.connection.server.transactions.Flush()
	}
	for pending := s.batch; len(pending) > 0; {
		count := s.submitReads(pending[0].Done.(*call), func(maxReadBytes int) (count, readBytes int) {
			return s.connection.server.store.SubmitWithin(maxReadBytes, pending...)
		})
		clear(pending[:count]) // The batch must not keep their replies alive.
		pending = pending[count:]
	}
	s.batch = s.batch[:0]
	s.connection.pipeline.flush()
}

// submitReads calls submit, which is like Store.SubmitWithin, with ever more memory until it has
// started first. It returns the number of calls that were submitted or have failed.
func (s *submitter) submitReads(first *call, submit func(maxReadBytes int) (count, readBytes int)) int {
	c, reservedBytes, firstSequence := s.connection, 0, first.sequence
	if s.readReservation > 0 && !c.isAborted.Load() && c.tryReserveMemory(s.readReservation) {
		reservedBytes = s.readReservation
	}
	for {
		maxReadBytes := max(reservedBytes, c.getFreeShare(), 1)
		count, readBytes := submit(maxReadBytes)
		if count > 0 {
			if readBytes > 0 || reservedBytes > 0 {
				c.pipeline.replaceReservation(reservedBytes, readBytes, firstSequence+uint64(count)-1)
			}
			if readBytes < s.readReservation/readReservationFactor {
				s.readReservation = 0
			}
			return count
		}
		c.addMemory(-reservedBytes)
		reservedBytes = minReadReservation
		for reservedBytes <= maxReadBytes {
			reservedBytes *= readReservationFactor
		}
		s.readReservation = reservedBytes
		if err := c.reserveMemory(reservedBytes); err != nil {
			s.readReservation = 0
			c.failCall(first, err)
			return 1
		}
	}
}

// failCall finishes a call that was not submitted.
func (c *connection) failCall(call *call, err error) {
	call.setFailure(err)
	call.Complete()
}
