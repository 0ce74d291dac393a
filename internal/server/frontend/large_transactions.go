package frontend

import (
	"context"
)

// Every replica of a participant holds the values of a TXN several times until it is resolved: in messages, the log,
// an intent and the memtable. So the large TXNs in progress get only 1/largeTransactionDivisor of Config.Memory.
const (
	largeTransactionBytes   = 256 << 10
	largeTransactionDivisor = 4
)

// reserveLargeTransaction blocks until call may start, if it is a large TXN. It returns errNoMemory after memoryTimeout.
func (c *connection) reserveLargeTransaction(call *call) error {
	if call.kind != callTransaction || call.byteCount < largeTransactionBytes {
		return nil
	}
	account, byteCount := c.server.largeTransactions, int64(call.byteCount)
	if !account.TryReserveBytes(byteCount) {
		c.submitBatch()
		err := c.waitForMemory(func(ctx context.Context) error { return account.ReserveBytes(ctx, byteCount) })
		c.admission.resume()
		if err != nil {
			return err
		}
	}
	call.largeTransactionBytes = byteCount
	return nil
}

func (s *Server) releaseLargeTransaction(call *call) {
	if call.largeTransactionBytes > 0 {
		s.largeTransactions.ReleaseBytes(call.largeTransactionBytes)
		call.largeTransactionBytes = 0
	}
}
