package workload

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// The values of history.Operation.Class. Latency is reported for the first three.
const (
	ClassSet uint8 = iota
	ClassTransfer
	ClassRead
	ClassChain
	ClassSetup
)

const scanPageSize = "100"

// task performs one operation at a time, and keeps its buffers between operations.
type task struct {
	request   clusterclient.Request
	runner    *runner
	operation *history.Operation
	sequence  history.Sequence
	// onReply, if set, inspects the successful reply of the current operation.
	onReply func(*task, resp.Reply)
	// onEnd is called after each operation, and may start the next.
	onEnd func(*clusterclient.Batch, *task)

	key        []byte
	verifier   valueVerifier
	credit     []string // the second write of a split transfer
	isFence    bool     // the operation reuses the id of a transfer, so a conflict is expected
	scanCursor string
	scanSlot   base.Slot
}

func newTask(runner *runner, onEnd func(*clusterclient.Batch, *task)) *task {
	t := &task{runner: runner, onEnd: onEnd}
	t.request.OnDone, t.request.Cancelled = t.finish, runner.ctx.Done()
	return t
}

// begin records a new operation. It returns false, and stops the run, if the history is full.
func (t *task) begin(intendedTime time.Duration, class uint8) bool {
	r := t.runner
	t.sequence, t.operation = r.log.Append()
	if t.operation == nil {
		r.cancel(errHistoryFull)
		return false
	}
	*t.operation = history.Operation{IntendedTime: intendedTime, SendTime: r.getTime(), Class: class}
	t.request.Deadline, t.request.IsRead, t.onReply = r.group.start.Add(intendedTime+r.config.Timeout), false, nil
	t.isFence = false
	return true
}

// prepareLoad prepares the next operation of the configured mix.
func (t *task) prepareLoad(intendedTime time.Duration) bool {
	r := t.runner
	if !t.begin(intendedTime, ClassSet) {
		return false
	}
	switch {
	case r.config.ReadFraction > 0 && rand.Float64() < r.config.ReadFraction:
		t.operation.Class = ClassRead
		t.prepareRead()
	case r.ledger != nil:
		t.operation.Class, t.operation.IsWrite, t.operation.Key = ClassTransfer, true, r.keyspace.firstInsert+uint32(t.sequence)
		command := r.ledger.GetTransferCommand(t.sequence)
		if r.config.ShouldSplitTransfers {
			command, t.credit = splitTransferCommand(command)
		}
		t.prepareCommand(command...)
	case r.config.Distribution == DistributionInsert:
		t.prepareSet(r.keyspace.firstInsert + uint32(t.sequence))
	default:
		t.prepareSet(r.keyspace.selectKey())
	}
	return true
}

// prepareCommand routes the command by its first argument.
func (t *task) prepareCommand(arguments ...string) {
	t.request.Command, t.request.Slot = resp.AppendCommand(t.request.Command[:0], arguments...), base.ComputeSlot([]byte(arguments[1]))
}

func (t *task) prepareSet(key uint32) {
	r := t.runner
	t.operation.IsWrite, t.operation.Key = true, key
	t.key = r.keyspace.AppendName(t.key[:0], key)
	byteCount := r.config.ValueSizes.selectSize()
	command := resp.AppendBulkString(append(t.request.Command[:0], "*3\r\n$3\r\nSET\r\n"...), t.key)
	command = append(strconv.AppendInt(append(command, '$'), int64(byteCount), 10), "\r\n"...)
	command = appendValue(command, t.key, writeID{r.runID, uint16(r.group.index), t.sequence}, byteCount)
	t.request.Command, t.request.Slot = append(command, "\r\n"...), base.ComputeSlot(t.key)
}

func (t *task) prepareRead() {
	r := t.runner
	t.request.IsRead = true
	switch {
	case r.config.ReadCommand == ReadScan:
		if t.scanCursor == "" || t.scanCursor == "0" {
			t.scanCursor, t.scanSlot = "0", base.Slot(rand.IntN(base.SlotCount))
		}
		t.prepareCommand("SCAN", t.scanCursor, "COUNT", scanPageSize)
		t.request.Slot, t.onReply = t.scanSlot, (*task).checkScanPage
	case r.ledger != nil:
		t.operation.Key = r.ledger.GetTransfer(t.sequence).From
		t.prepareCommand("GET", r.ledger.GetAccountKey(t.operation.Key))
		t.onReply = (*task).checkBalance
	default:
		name, key, keyCount := "GET", r.keyspace.selectKey(), uint32(1)
		if r.config.ReadCommand == ReadMGet {
			key -= key % r.keyspace.groupSize
			name, keyCount = "MGET", min(r.keyspace.groupSize, r.keyspace.keyCount-key)
		}
		command := resp.AppendBulkString(resp.AppendArrayHeader(t.request.Command[:0], 1+int(keyCount)), name)
		for offset := range keyCount {
			t.key = r.keyspace.AppendName(t.key[:0], key+offset)
			command = resp.AppendBulkString(command, t.key)
		}
		t.operation.Key, t.request.Command, t.request.Slot, t.onReply = key, command, base.ComputeSlot(t.key), (*task).checkValues
	}
}

func (t *task) checkScanPage(reply resp.Reply) {
	if len(reply.Elements) != 2 {
		t.runner.addViolation("SCAN returned %.100s", reply)
		return
	}
	t.scanCursor = string(reply.Elements[0].Text)
	t.runner.readKeyCount.Add(int64(len(reply.Elements[1].Elements)))
}

func (t *task) checkBalance(reply resp.Reply) {
	t.runner.readKeyCount.Add(1)
	if balance, isInteger := base.ParseInteger(reply.Text); !isInteger || balance < 0 {
		t.runner.addViolation("P7: a read of account %d returned %.40s", t.operation.Key, reply)
	}
}

func (t *task) checkValues(reply resp.Reply) {
	r := t.runner
	values := reply.Elements
	if reply.Kind != resp.KindArray {
		values = []resp.Reply{reply}
	}
	r.readKeyCount.Add(int64(len(values)))
	for offset, value := range values {
		if value.Kind == resp.KindNull && !r.config.ShouldPreload {
			continue
		}
		t.key = r.keyspace.AppendName(t.key[:0], t.operation.Key+uint32(offset))
		if _, isValid := t.verifier.verifyValue(t.key, value.Text); !isValid {
			r.addViolation("P1: a read of %q returned %.60s, which no write stored there", bytes.Clone(t.key), value)
		}
	}
}

func (t *task) finish(batch *clusterclient.Batch, reply resp.Reply, err error) {
	r, operation, credit := t.runner, t.operation, t.credit
	operation.IsAmbiguous, t.credit = operation.IsAmbiguous || t.request.IsAmbiguous, nil
	if t.request.RetryCount > 0 {
		r.retryCount.Add(int64(t.request.RetryCount))
	}
	switch {
	case err != nil:
		operation.Outcome = history.OutcomeFailed
		r.recordError(err.Error())
	case reply.Kind != resp.KindError && credit != nil:
		t.prepareCommand(credit...)
		r.target.Send(batch, &t.request)
		return
	case reply.Kind != resp.KindError:
		operation.Outcome = history.OutcomeSucceeded
		if t.onReply != nil {
			t.onReply(t, reply)
		}
	case reply.HasErrorCode("GUARDFAILED"), t.isFence && isIDConflict(reply):
		operation.Outcome = history.OutcomeRejected
	default:
		operation.Outcome = history.OutcomeFailed
		r.recordError(string(reply.Text))
	}
	operation.EndTime = r.getTime()
	t.onEnd(batch, t)
}

// isIDConflict also accepts the reply of release 0.1, so that releases can be compared.
func isIDConflict(reply resp.Reply) bool {
	return reply.HasErrorCode("IDCONFLICT") || bytes.Contains(reply.Text, []byte("id was already used"))
}
