package frontend

import (
	"testing"
	"testing/synctest"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestExecThatWaitsForAWatchDelaysOnlyItsKeys(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.cluster.GetTopology().ClusterVersion = base.MaxClusterVersion
		f.store.otherWatchEnded = make(chan struct{})
		client := f.connect().send("MULTI", "SET a first", "EXEC", "GET a", "SET a second", "SET b independent")
		synctest.Wait()
		f.connect().send("GET a", "GET b").expect(`""`, `"independent"`)
		close(f.store.otherWatchEnded)
		client.expect("+OK", "+QUEUED", "*[+OK]", `"first"`, "+OK", "+OK")
		client.send("GET a").expect(`"second"`)
	})
}

func TestEachWatchedExecEndsItsWatchesOnce(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"success":       func(*fixture) {},
		"refusal":       func(f *fixture) { f.store.update(func() { f.store.err = multiraft.ErrNotProposed }) },
		"former leader": func(f *fixture) { f.cluster.setLeader(4, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				f.cluster.GetTopology().ClusterVersion = base.MaxClusterVersion
				client := f.connect()
				client.send("WATCH a").expect("+OK")
				injectFault(f)
				client.send("MULTI", "SET a 1", "PING", "SET a 2", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "")
				if execCount, operationCount := f.store.endedExecCount.Load(), f.store.endedOperationCount.Load(); execCount != 1 || operationCount != 2 {
					t.Errorf("EndExec has had %d calls with %d operations, expected 1 with 2", execCount, operationCount)
				}
			})
		})
	}
}
