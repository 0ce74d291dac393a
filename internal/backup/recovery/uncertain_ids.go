package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A survivor cannot know what became of the entries after its commit index. The lost majority may have acknowledged them, so
// they are kept. It may also have replaced them and declined a resend, so the report names their transactions.

// uncommittedIDsMethod takes an index for each local replica, and returns the transactions that it has logged after that.
var uncommittedIDsMethod = transport.Method[map[base.GroupID]uint64, uncommittedIDs]{Name: "recovery.list_uncommitted_ids"}

type uncommittedIDs struct {
	IDs          []TransactionID
	OmittedCount int
}

func (s *Service) handleUncommittedIDsRequest(_ context.Context, afterIndexes map[base.GroupID]uint64) (found uncommittedIDs, err error) {
	for group, afterIndex := range afterIndexes {
		var decodeErr error
		err := s.Host.VisitUncommittedCommands(group, afterIndex, func(command []byte) bool {
			decodeErr = kv.VisitTransactionIDs(command, func(id []byte) { found.IDs = append(found.IDs, bytes.Clone(id)) })
			return decodeErr == nil
		})
		if err := cmp.Or(err, decodeErr); err != nil {
			return found, fmt.Errorf("read the log of %s after index %d: %w", group, afterIndex, err)
		}
	}
	found.IDs, found.OmittedCount = compactNames(found.IDs)
	return found, nil
}

// listUncertainIDs sets report.UncertainIDs. It precedes the recovery, which commits those entries.
func (s *Service) listUncertainIDs(ctx context.Context, current *topology.Topology, report *Report) error {
	requests := make(map[base.NodeID]map[base.GroupID]uint64)
	for _, shard := range report.Shards {
		node := current.GetNode(shard.Node)
		hasUncertainEntries := shard.ID != topology.SystemShard && !shard.IsComplete && shard.Source == "" && shard.LastIndex > shard.CompleteIndex
		if !hasUncertainEntries || node == nil || !node.MaxClusterVersion.Supports(base.FeatureUncommittedIDs) {
			continue
		}
		if requests[shard.Node] == nil {
			requests[shard.Node] = make(map[base.GroupID]uint64)
		}
		requests[shard.Node][current.GetGroupID(shard.ID)] = shard.CompleteIndex
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	results, errs := syncutil.CallConcurrently(slices.Collect(maps.Keys(requests)), func(node base.NodeID) (uncommittedIDs, error) {
		return system.CallWithLinkCheck(ctx, s.Member.Node, node, uncommittedIDsMethod, requests[node])
	})
	for _, result := range results {
		report.addUncertainIDs(result)
	}
	return cmp.Or(errs...)
}

func (r *Report) addUncertainIDs(found uncommittedIDs) {
	kept, omittedCount := compactNames(slices.Concat(r.UncertainIDs, found.IDs))
	r.UncertainIDs, r.OmittedUncertainIDCount = kept, r.OmittedUncertainIDCount+found.OmittedCount+omittedCount
}
