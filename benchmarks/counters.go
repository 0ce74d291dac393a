package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// counterLoad returns commands on uniformly chosen counters of a seed. Each of them reads before it writes.
type counterLoad struct{ seed *workload.Seed }

func (l counterLoad) selectCounter() string {
	return string(l.seed.AppendCounterName(nil, rand.IntN(l.seed.CountCounters())))
}

func (l counterLoad) newIncrement() []string { return []string{"INCRBY", l.selectCounter(), "1"} }

func (l counterLoad) newTransfer() []string {
	id, payer := "pay:"+strconv.FormatUint(rand.Uint64(), 36), l.selectCounter()
	return []string{"TXN", id, "IFGE", payer, "1", "INCRBY", payer, "-1", "INCRBY", l.selectCounter(), "1"}
}

// runCommands sends rate commands a second in an open loop, and fails if one of them does.
func (t *trial) runCommands(s system, rate float64, duration time.Duration, newCommand func() []string) (workload.Latency, error) {
	var (
		batch     clusterclient.Batch
		pending   sync.WaitGroup
		mutex     sync.Mutex
		histogram workload.Histogram
		lastError error
	)
	startTime := time.Now()
	for index := range int(rate * duration.Seconds()) {
		intendedTime := time.Duration(float64(index) / rate * float64(time.Second))
		for t.ctx.Err() == nil && time.Since(startTime) < intendedTime {
			workload.SleepPrecisely(intendedTime - time.Since(startTime))
		}
		command := newCommand()
		request := &clusterclient.Request{
			Command: resp.AppendCommand(nil, command...), Slot: base.ComputeSlot([]byte(command[1])),
			Affinity: uint32(index), Deadline: time.Now().Add(30 * time.Second),
		}
		request.OnDone = func(_ *clusterclient.Batch, reply resp.Reply, err error) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			histogram.Record(&history.Operation{IntendedTime: intendedTime, EndTime: time.Since(startTime), Outcome: history.OutcomeSucceeded})
			if err != nil {
				lastError = fmt.Errorf("%q: %w", command, err)
			} else if reply.Kind == resp.KindError || reply.Kind == resp.KindInteger && reply.Integer < workload.SeedCounterValue/2 {
				lastError = fmt.Errorf("%q returned %.100s", command, reply)
			}
		}
		pending.Add(1)
		s.target.Send(&batch, request)
		batch.Flush()
	}
	pending.Wait()
	return histogram.Summarize(), lastError
}
