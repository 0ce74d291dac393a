package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

const (
	meanRequestInterval = 20 * time.Millisecond
	registerCount       = 6
	burstClientCount    = 8
)

// sendRequests runs an open loop until ctx ends, and then waits for the outstanding requests.
func (r *round) sendRequests(ctx context.Context, random *rand.Rand) {
	var requests sync.WaitGroup
	for syncutil.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(meanRequestInterval))) == nil {
		sender, register, percentile := drawElement(random, r.clients...), random.IntN(registerCount), random.IntN(100)
		requests.Go(func() {
			switch {
			case percentile < 40:
				r.sendWrite(sender, classTransfer)
			case percentile < 55:
				r.sendWrite(sender, classPlain)
			case percentile < 60:
				r.sendWrite(sender, classExpiring)
			case percentile < 65:
				r.readTotal(sender)
			default:
				r.accessRegister(sender, register, percentile < 80)
			}
		})
	}
	requests.Wait()
}

// startBurst sends transfers in closed loops for duration, so that many are in flight at any instant.
func (r *round) startBurst(duration time.Duration) {
	endTime := time.Now().Add(duration)
	for index := range burstClientCount {
		r.load.Go(func() {
			for time.Now().Before(endTime) {
				r.sendWrite(r.clients[index%len(r.clients)], classTransfer)
			}
		})
	}
}

func (r *record) sendWrite(sender client, class uint8) {
	write := history.Operation{IsWrite: true, Class: class, SendTime: r.readClock()}
	r.update(func() {
		write.Key = uint32(len(r.writes))
		r.writes = append(r.writes, write)
	})
	timeout := requestTimeout
	// A resend would hide a wrong refusal, and would extend a time to live.
	if write.Key%2 == 0 || class == classExpiring {
		timeout = 0
	}
	received := sender.send(timeout, r.getCommand(history.Sequence(write.Key), class)...)
	write.EndTime, write.IsAmbiguous, write.Outcome = r.readClock(), received.isAmbiguous, history.OutcomeFailed
	if received.isSuccess() {
		write.Outcome = history.OutcomeSucceeded
	} else if received.HasErrorCode("GUARDFAILED") {
		write.Outcome = history.OutcomeRejected
	}
	r.update(func() { r.writes[write.Key] = write })
}

// accessRegister sends one GET or SET. A resend could apply the SET twice.
func (r *record) accessRegister(sender client, register int, isWrite bool) {
	r.update(func() {
		if r.rewind != nil {
			register += registerCount
		}
	})
	operation := history.RegisterOperation{Key: r.formatKey(registerPrefix, register), SendTime: r.readClock()}
	command := []string{"GET", operation.Key}
	if isWrite {
		operation.Written = fmt.Sprint(rand.Uint64())
		command = []string{"SET", operation.Key, operation.Written}
	}
	received := sender.send(0, command...)
	operation.EndTime, operation.IsAmbiguous = r.readClock(), isWrite && received.isAmbiguous
	operation.Observed, operation.HasObserved = string(received.Text), !isWrite
	if received.isSuccess() || operation.IsAmbiguous {
		r.update(func() { r.registers = append(r.registers, operation) })
	}
}

func (r *record) readTotal(sender client) {
	command := []string{"TXN", fmt.Sprint(rand.Uint32())}
	for account := range uint32(r.ledger.AccountCount) {
		command = append(command, "GET", r.ledger.GetAccountKey(account))
	}
	if sum, count := sumIntegers(sender.send(requestTimeout, command...).Reply); count > 0 {
		r.update(func() { r.totals = append(r.totals, observedTotal{r.readClock(), sum}) })
	}
}

// resendTransfers checks that decided ids get their first outcome again, and that refused ones are unused.
// final is the state of the cluster.
func (r *record) resendTransfers(send func(time.Duration, ...string) response, final state) error {
	const sampleInterval = 10
	for index, write := range r.writes {
		sequence := history.Sequence(index)
		_, isApplied := final[r.ledger.GetJournalKey(sequence)]
		isDeclined := write.Outcome == history.OutcomeRejected && (r.rewind == nil || write.SendTime > r.rewind.end)
		isRefused := write.Class == classTransfer && write.Outcome == history.OutcomeFailed && !write.IsAmbiguous && r.rewind == nil
		if id := r.getCommand(sequence, classTransfer)[1]; isRefused && send(30*time.Second, "TXN", id, "IFEXISTS", id, "DEL", id).HasErrorCode("IDCONFLICT") {
			return fmt.Errorf("transfer %d was refused, but its id has an outcome", sequence)
		}
		if isSampled := write.IsAmbiguous || index%sampleInterval == 0; !isSampled || !isApplied && !isDeclined {
			continue
		}
		received := send(30*time.Second, r.getCommand(sequence, classTransfer)...)
		if received.isSuccess() != isApplied || received.HasErrorCode("GUARDFAILED") == isApplied {
			return fmt.Errorf("the resend of transfer %d got %+v, but its journal entry is %q", sequence, received, final[r.ledger.GetJournalKey(sequence)])
		}
	}
	return nil
}
