package frontend

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// saturateShard takes all admissions of shard 1, which has the key b, and returns one of them.
func (f *fixture) saturateShard() (last pace.Admission) {
	for {
		admission, isAdmitted := f.pacer.TryAdmitWrite(base.NewGroupID(1, 1))
		if !isAdmitted {
			return last
		}
		last = admission
	}
}

func TestOverloadedShardRefusesOnlyItsWritesWithin100Milliseconds(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		admission, client, startTime := f.saturateShard(), f.connect(), time.Now()
		client.send("TXN b SET c 1", "SET b 1", "SET b 2", "SET a 1", "GET b", "GET c").expect("-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "+OK", `""`, `""`)
		if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
			t.Errorf("the refusals took %v, expected at most 100 ms", elapsed)
		}
		// One free admission serves any number of writes in turn.
		time.AfterFunc(10*time.Millisecond, admission.Cancel)
		client.send("TXN {b}1 SET c 1", "TXN {b}2 SET c 2", "SET b 1", "TXN {b}3 SET d 3").expect("+OK", "+OK", "+OK", "+OK")
	})
}

func TestWriteLimitDoesNotApplyToFewTransactions(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		f.saturateShard()
		f.store.hasFewTransactions.Store(true)
		f.connect().send("TXN b SET c 1", "SET b 1").expect("+OK", "-TRYAGAIN")
	})
}

func TestPauseRefusesNewAndDeferredWrites(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		setPause := func(document []byte) {
			editor := f.cluster.GetTopology().Edit()
			editor.SetDocument(writePauseKey, document)
			f.cluster.topology.Store(editor.Topology)
		}
		f.store.hold()
		client := f.connect().send("TXN 1 SET a 1", "TXN 2 SET a 2", "SET a 3")
		f.expectHeld(1)
		setPause([]byte(`{"paused":true}`))
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", "-TRYAGAIN")
		client.send("DEL a", "MULTI", "SET a 4", "EXEC", "GET a").expect("-TRYAGAIN", "+OK", "+QUEUED", "-TRYAGAIN", `"1"`)
		setPause([]byte(`{"paused":true,"exempt_users":["anonymous"]}`))
		client.send("SET a 5").expect("+OK")
	})
}
