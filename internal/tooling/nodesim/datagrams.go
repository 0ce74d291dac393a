package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// usesDatagrams reports whether the servers of a run send datagrams although they are few. That is so in two thirds
// of the runs that can draw the fault "bad-datagrams".
func usesDatagrams(seed uint64, table []action) bool {
	return seed%3 != 0 && slices.ContainsFunc(table, func(a action) bool { return a.name == "bad-datagrams" })
}

func (r *round) addDatagramFault(random *rand.Rand) (remove func()) {
	selects := drawElement(random, selectBoundary(r.drawMachine(random).host), func(device.Link) bool { return true })
	fault := device.DatagramFault{
		LostFraction: drawElement(random, 0, 0.02, 0.3, 1), DuplicatedFraction: drawElement(random, 0, 0.1, 1),
		DamagedFraction: drawElement(random, 0, 0.1), MaxDelay: drawDuration(random, 100*time.Microsecond, 3*time.Second),
	}
	r.Trace.Info("disturbing datagrams", "fault", fault, "sent_count", r.network.CountDatagrams())
	return r.network.AddFault(device.LinkFault{Selects: selects, Datagrams: fault})
}

func disturbDatagrams(r *round, random *rand.Rand) error {
	defer r.addDatagramFault(random)()
	r.startBurst(20 * time.Millisecond)
	time.Sleep(drawFaultDuration(random))
	return nil
}

// probeDatagramRepair checks that datagrams resume after faults, and that their faults alone make no transfer fail, even if it is sent only once.
func probeDatagramRepair(r *round, random *rand.Rand) error {
	const probeDuration = 3 * time.Second
	if r.minDatagramNodeCount == 0 {
		return nil
	}
	if err := r.finishUpgrade(random); err != nil {
		return err
	}
	time.Sleep(2 * requestTimeout) // The clients learn the leaders.
	if err := r.waitForDatagrams(); err != nil {
		return err
	}
	startTime, removeFault := r.readClock(), r.addDatagramFault(random)
	time.Sleep(probeDuration)
	endTime := r.readClock()
	time.Sleep(2 * requestTimeout)
	removeFault()
	return r.checkTransfersDecided(history.Interval{Start: startTime, End: endTime})
}

// waitForDatagrams outlasts the longest interval between two probes of a path.
func (r *round) waitForDatagrams() error {
	const timeout, minCount = time.Minute, 10
	return retryUntil(timeout, func() error {
		earlierCount := r.network.CountDatagrams()
		time.Sleep(time.Second)
		if count := r.network.CountDatagrams() - earlierCount; count < minCount {
			return fmt.Errorf("the servers send %d datagrams a second %v after the last fault, expected at least %d", count, timeout, minCount)
		}
		return nil
	})
}

// checkTransfersDecided fails if a transfer that was sent within interval has no outcome, or has got the reply UNKNOWN.
func (r *record) checkTransfersDecided(interval history.Interval) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for sequence, write := range r.writes {
		isSelected := write.Class == classTransfer && interval.Start <= write.SendTime && write.SendTime <= interval.End
		if isSelected && (write.IsAmbiguous || statusByOutcome[write.Outcome] == "") {
			return fmt.Errorf("transfer %d of %v was not decided in time, although only datagrams were disturbed", sequence, write.SendTime)
		}
	}
	return nil
}
