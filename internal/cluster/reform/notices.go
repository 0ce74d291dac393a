package reform

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// `shard recover` can re-form the system group from any node that has been a voter. So a change that it must not
// undo is acknowledged only once the repository has it, or every such node.
const (
	// NoticeKey names the document with the newest witness.Notice.
	NoticeKey = "recovery/notice"
	// UnwrittenNoticePrefix starts the keys of the notices that their repository may still lack.
	UnwrittenNoticePrefix = "recovery/unwritten-notices/"

	recordTimeout = 6 * time.Second
	// nodeCheckInterval is long enough that a working repository usually makes the check of the nodes unnecessary.
	nodeCheckInterval = 200 * time.Millisecond
)

// FormatUnwrittenNoticeKey returns the key of the notice for series in the repository at location.
func FormatUnwrittenNoticeKey(series, location string) string {
	return UnwrittenNoticePrefix + series + "/" + location
}

// LoadNotice returns the document NoticeKey, or the zero value.
func (r *Records) LoadNotice() (notice witness.Notice, err error) {
	document, isFound, err := r.Get(NoticeKey)
	if isFound && err == nil {
		err = json.Unmarshal(document.Value, &notice)
	}
	return notice, err
}

// IsPauseRecorded reports whether the repository has the current pause of writes.
func (r *Records) IsPauseRecorded() bool {
	notice, noticeErr := r.LoadNotice()
	_, isUnwritten, err := r.Get(FormatUnwrittenNoticeKey(notice.ClusterID, notice.Repository))
	return noticeErr == nil && err == nil && !isUnwritten && notice.WritePause == string(r.GetTopology().Documents[system.WritePauseKey])
}

// IsMoveRecorded reports whether every former repository that a node may still use says that the cluster has left it.
func (r *Records) IsMoveRecorded() bool {
	notice, noticeErr := r.LoadNotice()
	unwritten, err := r.List(UnwrittenNoticePrefix)
	return noticeErr == nil && err == nil && notice.Repository == r.GetTopology().RepositoryURL && !slices.ContainsFunc(unwritten, func(document system.Document) bool {
		return document.Key != FormatUnwrittenNoticeKey(notice.ClusterID, notice.Repository)
	})
}

// WaitForNotice returns once isDone is true, or after the time that one write of a notice may take.
func (r *Records) WaitForNotice(ctx context.Context, isDone func() bool) {
	ctx, cancel := context.WithTimeout(ctx, witness.Timeout)
	defer cancel()
	for !isDone() && r.Context().Err() == nil && syncutil.Sleep(ctx, system.MinRetryDelay) == nil {
	}
}

// ListOutdatedVoters returns the nodes that may have a replica of the system group without all changes that
// were committed before the call. A node that is down counts, because it may not know that it has lost its vote.
func (r *Records) ListOutdatedVoters(ctx context.Context) []base.NodeID {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	own, _ := r.Node.Host.DescribeLog(base.SystemGroup)
	hasChanges := func(log ReplicaLog) bool {
		return log.Group == base.SystemGroup && log.LastTerm >= own.LastTerm && log.LastIndex >= own.CommitIndex
	}
	current := r.GetTopology()
	outdated := make([]base.NodeID, len(current.Nodes))
	var calls sync.WaitGroup
	for index, node := range current.Nodes {
		switch {
		case node.Mode == topology.ModeLost || node.ID == r.Node.GetID():
		case node.IsDown:
			outdated[index] = node.ID
		case current.GetShard(topology.SystemShard).FindReplica(node.ID) != 0:
			calls.Go(func() {
				if result, err := inventoryMethod.Call(ctx, r.Node.Transport, node.ID, current.Version); err != nil || !slices.ContainsFunc(result.Logs, hasChanges) {
					outdated[index] = node.ID
				}
			})
		}
	}
	calls.Wait()
	return slices.DeleteFunc(outdated, func(id base.NodeID) bool { return id == 0 })
}

// WaitUntilRecoverable returns once `shard recover` cannot miss a committed change. isRecorded reports whether
// the repository has it.
func (r *Records) WaitUntilRecoverable(ctx context.Context, isRecorded func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan []base.NodeID, 1)
	go func() {
		for deadline := time.Now().Add(recordTimeout); syncutil.Sleep(ctx, nodeCheckInterval) == nil; {
			if outdated := r.ListOutdatedVoters(ctx); len(outdated) == 0 || time.Now().After(deadline) {
				results <- outdated
				return
			}
		}
	}()
	for !isRecorded() {
		select {
		case outdated := <-results:
			if len(outdated) == 0 {
				return nil
			}
			return admin.Errorf(admin.ErrConflict, "the change applies in the cluster, but neither the repository nor nodes %v have recorded it, so `shard recover` from those nodes would undo it; "+
				"the coordinator keeps retrying, so repeat this command once the repository works (after a move, the former one), or those nodes run or are removed", outdated)
		case <-time.After(system.MinRetryDelay):
		case <-r.Context().Done():
			return system.ErrNotCoordinator
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
