package frontend

import (
	"slices"
	"time"
)

// writeAdmissionTimeout is how long the reader waits for a shard to admit plain writes, which slows
// its client down. After that it refuses all writes that it has read for such shards.
const writeAdmissionTimeout = 90 * time.Millisecond

// admitWrite decides whether call may start. It precedes all other work, so a refusal costs little
// more than parsing. A TXN counts toward the node's limit, and the plain writes of one batch to one
// shard count once toward that shard's.
func (c *connection) admitWrite(call *call) (err error) {
	if err := c.server.checkWritePause(c.user); err != nil {
		return err
	}
	if call.kind == callTransaction {
		call.permit, err = c.server.pacer.AdmitTransaction(call.weight, c.pipeline.countRingCalls() > 0, c.submitBatch)
		return err
	}
	group := call.request.Group
	if slices.Contains(c.admittedGroups, group) {
		return nil
	}
	admission, isAdmitted := c.server.pacer.TryAdmitWrite(group)
	if !isAdmitted {
		c.submitBatch()
		admission, err = c.server.pacer.AdmitWrite(group, writeAdmissionTimeout-time.Since(c.resumeTime))
	}
	if err == nil {
		call.admission, c.admittedGroups = admission, append(c.admittedGroups, group)
	}
	return err
}
