package kv

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

type batchRecordingHost struct {
	Host
	batchSizes chan int
}

func (h batchRecordingHost) Propose(proposals ...*multiraft.Proposal) { h.batchSizes <- len(proposals) }

func TestWritesThatTimeOutTogetherAreCancelledTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		host := batchRecordingHost{batchSizes: make(chan int, requestCount)}
		service, startTime := &Service{host: host}, time.Now()
		for sequence := range uint64(requestCount) {
			request := &Request{}
			request.submitTime = startTime
			service.addWaitingRequest(request, sequence)
		}
		// The host loses the first cancellations, so they are repeated.
		for _, expectedDelay := range []time.Duration{conflictTimeout, 3 * conflictTimeout} {
			if batchSize := <-host.batchSizes; batchSize != requestCount || time.Since(startTime) != expectedDelay {
				t.Fatalf("%d cancellations after %v, expected %d after %v", batchSize, time.Since(startTime), requestCount, expectedDelay)
			}
		}
	})
}
