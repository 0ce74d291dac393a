package frontend

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// The reader waits this long for a shard to admit a write, which slows its client down. After that
// it refuses all writes that it has read for such shards. The requests behind them wait in the
// socket meanwhile, so the timeout of TXN, whose clients resend safely, is under half of the 100 ms
// within which a write is refused.
const (
	writeAdmissionTimeout       = 90 * time.Millisecond
	transactionAdmissionTimeout = 40 * time.Millisecond
)

// admitWrite decides whether call may start. Nothing refuses it for load after that, so overload
// wastes no work. One admission covers a TXN, or the plain writes of one batch to one shard.
func (c *connection) admitWrite(call *call) (admission pace.Admission, err error) {
	if err := c.server.checkWritePause(c.user); err != nil {
		return admission, err
	}
	group, timeout := call.request.Group, writeAdmissionTimeout
	if call.kind == callTransaction {
		group, timeout = call.transaction.Group, transactionAdmissionTimeout
	} else if slices.Contains(c.admittedGroups, group) {
		return admission, nil
	}
	admission, isAdmitted := c.server.pacer.TryAdmitWrite(group)
	if !isAdmitted && (call.kind != callTransaction || c.server.transactions.IsBusy()) {
		c.submitBatch()
		admission, err = c.server.pacer.AdmitWrite(group, timeout-time.Since(c.resumeTime))
	}
	if err == nil && call.kind != callTransaction {
		c.admittedGroups = append(c.admittedGroups, group)
	}
	return admission, err
}
