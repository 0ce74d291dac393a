package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// pauseCheckInterval is also the shortest pause that is recorded, and the largest error of a duration.
	pauseCheckInterval = 200 * time.Millisecond
	maxPauseCount      = 256
)

// A node without these methods returns an error, which only leaves its pauses out of the chart.
var (
	listPausesMethod = transport.Method[struct{}, []Pause]{Name: "console.pauses"}
	addPauseMethod   = transport.Method[Pause, struct{}]{Name: "console.add_pause"}
)

// Pause is a period in which the process of a node did not run. Requests then wait in its sockets,
// which the write latency does not include.
type Pause struct {
	Node            base.NodeID `json:"node"`
	StartUnixMillis int64       `json:"start_unix_ms"`
	DurationMillis  int64       `json:"duration_ms"`
}

// PauseLog keeps the recent pauses of this node, and those that its peers have reported.
type PauseLog struct {
	peers *transport.Transport

	mutex  sync.Mutex
	pauses []Pause
}

// NewPauseLog returns an empty log, and serves it to this node's peers.
func NewPauseLog(peers *transport.Transport) *PauseLog {
	log := &PauseLog{peers: peers}
	listPausesMethod.Handle(peers, func(_ context.Context, from base.NodeID, _ struct{}) ([]Pause, error) {
		if from == 0 {
			return nil, errNotMember
		}
		return log.listPauses(), nil
	})
	addPauseMethod.Handle(peers, func(_ context.Context, from base.NodeID, pause Pause) (struct{}, error) {
		if from == 0 {
			return struct{}{}, errNotMember
		}
		pause.Node = from
		log.addPause(pause)
		return struct{}{}, nil
	})
	return log
}

// DetectPauses runs until ctx ends. It reports each pause of this process to the first node of the latency sample.
func (l *PauseLog) DetectPauses(ctx context.Context, getTopology func() *topology.Topology) {
	var reports sync.WaitGroup
	defer reports.Wait()
	for checkTime := time.Now(); syncutil.Sleep(ctx, pauseCheckInterval) == nil; {
		dueTime := checkTime.Add(pauseCheckInterval)
		checkTime = time.Now()
		duration := checkTime.Sub(dueTime)
		if duration < pauseCheckInterval {
			continue
		}
		reports.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 5*sampleTimeout)
			defer cancel()
			pause := Pause{StartUnixMillis: checkTime.Add(-duration).UnixMilli(), DurationMillis: duration.Milliseconds()}
			// The peers may have closed their connections during the pause.
			for l.reportPause(ctx, getTopology(), pause) != nil && syncutil.Sleep(ctx, sampleTimeout) == nil {
			}
		})
	}
}

func (l *PauseLog) reportPause(ctx context.Context, current *topology.Topology, pause Pause) (err error) {
	if nodes := selectNodes(current.Nodes); len(nodes) > 0 {
		_, err = addPauseMethod.Call(ctx, l.peers, nodes[0].ID, pause)
	}
	return err
}

func (l *PauseLog) addPause(pause Pause) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.pauses, pause) {
		l.pauses = append(l.pauses[max(0, len(l.pauses)+1-maxPauseCount):], pause)
	}
}

func (l *PauseLog) listPauses() []Pause {
	startMillis := time.Now().Add(-window.HistorySeconds * time.Second).UnixMilli()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.pauses), func(pause Pause) bool { return pause.StartUnixMillis+pause.DurationMillis < startMillis })
}
