package snapshot

import (
	"testing"
	"time"
)

func TestBatchTimeoutCoversTheRequestsOfSmallPieces(t *testing.T) {
	// A piece can need two requests, and a damaged one needs them twice.
	const requestLatency, requestCount = time.Second, 4 * scrubBatchLength
	if timeout, duration := computeBatchTimeout(scrubBatchLength, scrubBatchLength), requestCount*requestLatency/scrubParallelism; timeout <= duration {
		t.Errorf("timeout = %v, expected more than the %v that the requests take", timeout, duration)
	}
}
