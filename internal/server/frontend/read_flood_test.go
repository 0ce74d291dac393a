package frontend

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// singleCoreStore serves one call at a time, in order, at 10,000 requests a second.
type singleCoreStore struct {
	*fakeStore
	core chan struct{}
}

func (s singleCoreStore) SubmitWithin(maxReadBytes int, requests ...*kv.Request) (count, readBytes int) {
	s.core <- struct{}{}
	defer func() { <-s.core }()
	time.Sleep(time.Duration(len(requests)) * 100 * time.Microsecond)
	return s.fakeStore.SubmitWithin(maxReadBytes, requests...)
}

// No limit covers reads, so a connection with one GET waits behind a batch of each pipeline.
func TestKnownIssueFloodOfReadsDelaysALightClient(t *testing.T) {
	var violation error
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		synctest.Wait() // The goroutines of the server read what Attach replaces.
		f.server.Attach(f.cluster, singleCoreStore{f.store, make(chan struct{}, 1)}, fakeTransactions{f.store}, f.pacer)
		light := f.connect()
		measureRead := func() time.Duration {
			startTime := time.Now()
			light.send("GET a").expect(`""`)
			return time.Since(startTime)
		}
		if delay := measureRead(); delay > time.Millisecond {
			t.Fatalf("a GET took %v on the idle node, expected at most 1 ms", delay)
		}
		const readCount = 2000
		var floods []*testClient
		for range 16 {
			floods = append(floods, f.connect().send(slices.Repeat([]string{"GET b"}, readCount)...))
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if delay := measureRead(); delay > 100*time.Millisecond {
			violation = fmt.Errorf("the only GET of a connection took %d ms", delay.Milliseconds())
		}
		for _, flood := range floods {
			flood.expect(slices.Repeat([]string{`""`}, readCount)...)
		}
	})
	testkit.ExpectFailure(t, violation, `^the only GET of a connection took \d{3} ms$`)
}
