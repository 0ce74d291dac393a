package membership

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// operationWait is how long an operator's request waits for completion before it returns progress.
const operationWait = 5 * time.Second

const (
	// requestsKey holds the ids of the last maxRequestCount requests that changed the placement.
	requestsKey       = "cluster/requests"
	maxRequestCount   = 1024
	maxRequestIDBytes = 64
)

// Progress is the state of an operator's request. Requests are idempotent, and the caller repeats
// one until IsDone, which also carries it across a change of coordinator.
type Progress struct {
	IsDone bool `json:"is_done"`
	// LeaderCount and ReplicaCount are what the source node still has of the affected groups.
	LeaderCount  int `json:"leader_count"`
	ReplicaCount int `json:"replica_count"`
	// UnavailableCount is how many of those groups cannot move because they have no majority.
	UnavailableCount int `json:"unavailable_count"`
}

// IsRunning implements admin.ProgressReporter.
func (p *Progress) IsRunning() bool { return !p.IsDone }

// addGroup counts one group on the source node.
func (p *Progress) addGroup(shard *topology.Shard, leader, source base.NodeID) {
	if shard.FindReplica(source) == 0 {
		return
	}
	p.ReplicaCount++
	switch leader {
	case source:
		p.LeaderCount++
	case 0:
		p.UnavailableCount++
	}
}

// waitForProgress calls step after each change until it is done or fails, or operationWait passes.
func (c *Controller) waitForProgress(ctx context.Context, step func() (Progress, error)) (Progress, error) {
	timeout := time.After(operationWait)
	for {
		topologyChanged, reportsChanged := c.Node.Changes(), c.monitor.ReportChanges()
		progress, err := step()
		if err != nil || progress.IsDone {
			return progress, err
		}
		select {
		case <-topologyChanged:
		case <-reportsChanged:
		case <-timeout:
			return progress, nil
		case <-ctx.Done():
			return progress, ctx.Err()
		case <-c.Context().Done():
			return progress, system.ErrNotCoordinator
		}
		_ = syncutil.Sleep(ctx, system.ScaleInterval(0, planIntervalPerNode, len(c.GetTopology().Nodes)))
	}
}

// editOnce commits the changes of edit together with requestID, unless a request with that id has been
// committed before. So a resent request does not undo a later one. If edit reports that it cannot act
// yet, the id is not recorded.
func (c *Controller) editOnce(requestID string, edit func(*topology.Editor) (isApplied bool, err error)) (isApplied bool, err error) {
	if len(requestID) > maxRequestIDBytes {
		return false, system.NewInvalidRequestError("request_id has %d bytes, expected at most %d", len(requestID), maxRequestIDBytes)
	}
	var writes system.Writes
	err = c.Commit(&writes, func(editor *topology.Editor) error {
		var requestIDs []string
		document, isFound, err := c.Get(requestsKey)
		if isFound && err == nil {
			err = json.Unmarshal(document.Value, &requestIDs)
		}
		isApplied = slices.Contains(requestIDs, requestID)
		if err != nil || isApplied {
			return err
		}
		isApplied, err = edit(editor)
		if err != nil || !isApplied || requestID == "" {
			return err
		}
		value, err := json.Marshal(append(requestIDs[max(0, len(requestIDs)+1-maxRequestCount):], requestID))
		writes.Puts = []system.Put{{Key: requestsKey, Value: value}}
		return cmp.Or(err, fault.Inject("cluster.operation.commit"))
	})
	if err == nil && len(writes.Puts) > 0 {
		err = fault.Inject("cluster.operation.committed")
	}
	return isApplied, err
}
