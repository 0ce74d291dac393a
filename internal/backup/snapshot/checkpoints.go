package snapshot

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// checkpointWindowKey gives every node Settings.CheckpointWindow. It is absent until that first differs from the default.
	checkpointWindowKey = system.SharedPrefix + "checkpoint-window"
	// chainStartKey gives every node the last time at which a large shard began a new chain, or the series or the recipients changed.
	chainStartKey = system.SharedPrefix + "chain-start"
	// A node delays each checkpoint by up to checkpointDelayPerNode times the node count, at most maxCheckpointDelay.
	checkpointDelayPerNode = 300 * time.Millisecond
	maxCheckpointDelay     = 2 * time.Minute
)

// checkpointsMethod returns the number of the catalog's last attempt.
var checkpointsMethod = transport.Method[checkpointReport, uint64]{Name: "snapshot.checkpoints"}

// checkpointReport is what a node tells the coordinator whenever it changes.
type checkpointReport struct {
	Node            base.NodeID
	CoordinatorTerm uint64
	HasShards       bool
	// EarliestMillis is the Unix time of the node's storage.Engine.FindEarliestCheckpoint, rounded up, or 0.
	EarliestMillis int64
}

func readCheckpointWindow(current *topology.Topology) (window catalog.Duration) {
	if value := current.Documents[checkpointWindowKey]; value == nil || window.UnmarshalText(value) != nil {
		return catalog.DefaultCheckpointWindow
	}
	return window
}

func publishCheckpointWindow(update *system.Update, current *topology.Topology, window catalog.Duration) {
	if window != readCheckpointWindow(current) {
		update.Puts = append(update.Puts, system.Put{Key: checkpointWindowKey, Value: []byte(window.String())})
	}
}

// publishChainStart records the time if the cuts or checkpoints up to now no longer give a fast restore. A cut of another
// series uses no checkpoint, and one with other recipients is uploaded again.
func publishChainStart(update *system.Update, current *topology.Topology, previous, next *catalog.Catalog) {
	leavesCuts := previous.Head.Cut.ID != "" && (previous.Series != next.Series || !slices.Equal(previous.Settings.Recipients, next.Settings.Recipients))
	if current.ClusterVersion.Supports(base.FeatureRestoreChecks) && (leavesCuts || startsLargeChain(previous, next)) {
		update.Puts = append(update.Puts, system.Put{Key: chainStartKey, Value: time.Now().UTC().AppendFormat(nil, time.RFC3339Nano)})
	}
}

// startsLargeChain reports whether next has a large base that no increment leads to. A base has no tombstones,
// so earlier checkpoints cannot serve the cuts that build on it.
func startsLargeChain(previous, next *catalog.Catalog) bool {
	if isSameList(previous.Chains, next.Chains) {
		return false
	}
	isSameGeneration := previous.Generation == next.Generation && len(previous.Chains) == len(next.Chains)
	for index, chain := range next.Chains {
		isStaged := chain.InheritsBase || chain.MergeIndex <= repository.StagedIndex
		if !isStaged && chain.Bytes >= contents.MinSkippedBaseBytes && (!isSameGeneration || !continuesChain(previous, index, chain)) {
			return true
		}
	}
	return false
}

// continuesChain reports whether increments lead from previous.Chains[index] to chain, as contents.Snapshot.FindDelta needs.
// With a new base, they do only if a background merge wrote it, and a recovery point has the chain that it replaces.
func continuesChain(previous *catalog.Catalog, index int, chain catalog.Chain) bool {
	replaced, decidedIndex := previous.Chains[index], previous.DecidedIndexes[index]
	if hasSameBase := chain.MergeCount > 0 || chain.BaseTime == replaced.BaseTime && chain.Bytes == replaced.Bytes; hasSameBase {
		return decidedIndex != 0
	}
	// The attempt has replaced the merge's base by its own if the chain no longer overlaps the previous cut.
	return previous.Settings.RecoveryInterval != 0 && chain.MergeIndex <= decidedIndex && slices.ContainsFunc(previous.Merges, func(merge *catalog.FinishedMerge) bool {
		return !merge.IsUrgent && slices.ContainsFunc(merge.Results, func(result export.Result) bool { return int(result.ID) == index+1 && result.AfterIndex == 0 })
	})
}

func buildCheckpointPolicy(current *topology.Topology) storage.CheckpointPolicy {
	policy := storage.CheckpointPolicy{Generation: current.Generation, MaxDelay: min(checkpointDelayPerNode*time.Duration(len(current.Nodes)), maxCheckpointDelay)}
	policy.MaxTermGap = kv.ReformedTermGap - 1                                                 // A restart of all nodes skips as many terms as `shard recover` does.
	policy.MinTime, _ = time.Parse(time.RFC3339Nano, string(current.Documents[chainStartKey])) // It is zero without the document.
	if current.RepositoryURL != "" {                                                           // Only a cut makes a checkpoint usable.
		policy.Window = time.Duration(readCheckpointWindow(current))
	}
	return policy
}

// followCheckpointPolicy passes the window and the generation to the engine, and reports its checkpoints. Their
// storage.Checkpoint.Epoch is the coordinator's first answer, so every cut with a higher number follows the start of this process.
func (s *Service) followCheckpointPolicy() {
	var epoch *uint64
	var reported checkpointReport
	for syncutil.Sleep(s.ctx, time.Second) == nil {
		current := s.config.Member.GetTopology()
		if !current.ClusterVersion.Supports(base.FeatureCheckpoints) {
			continue
		}
		coordinatorID, term := current.GetCoordinator()
		policy := buildCheckpointPolicy(current)
		if report := s.describeCheckpoints(policy, term); report != reported {
			if lastNumber, err := callNode(s.ctx, s, checkpointsMethod, coordinatorID, report); err == nil {
				reported, epoch = report, cmp.Or(epoch, &lastNumber)
			}
		}
		if epoch != nil {
			policy.Epoch = *epoch
			s.config.Engine.SetCheckpointPolicy(policy)
		}
	}
}

func (s *Service) describeCheckpoints(policy storage.CheckpointPolicy, coordinatorTerm uint64) checkpointReport {
	groups, _ := s.config.Engine.ListGroups()
	report := checkpointReport{Node: s.member.id, CoordinatorTerm: coordinatorTerm, HasShards: len(groups) > 0 && groups[len(groups)-1] != base.SystemGroup}
	if earliest := s.config.Engine.FindEarliestCheckpoint(policy); earliest != nil {
		report.EarliestMillis = earliest.Time.UnixMilli() + 1
	}
	return report
}

func (s *Service) recordCheckpoints(ctx context.Context, report checkpointReport) (uint64, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (uint64, error) {
		c.checkpointReports.Store(report.Node, report)
		return c.getHeader().LastNumber, c.system.Confirm()
	})
}

// getEarliestCheckpointTime returns the time from which every running node with a shard has a checkpoint, or zero.
func (c *coordinator) getEarliestCheckpointTime() time.Time {
	var earliestMillis int64
	current := c.system.GetTopology()
	minMillis := max(buildCheckpointPolicy(current).MinTime.UnixMilli(), 1) // A report can precede the last change of it.
	for _, node := range current.Nodes {
		stored, _ := c.checkpointReports.Load(node.ID)
		report, _ := stored.(checkpointReport)
		switch isCurrent := report.CoordinatorTerm == current.GetLeaderTerm(topology.SystemShard); {
		case node.IsDown || isCurrent && !report.HasShards:
		case !isCurrent || report.EarliestMillis < minMillis:
			return time.Time{}
		default:
			earliestMillis = max(earliestMillis, report.EarliestMillis)
		}
	}
	if earliestMillis == 0 || readCheckpointWindow(current) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(earliestMillis).UTC()
}

// IsOwnCut reports whether this cluster, in the history that its disks have now, has published manifest at location.
// It works only on the coordinator.
func (s *Service) IsOwnCut(ctx context.Context, location string, manifest repository.Manifest) (bool, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (bool, error) {
		header := c.getHeader()
		isPublished := manifest.GetSeries() == header.Series && manifest.SequenceNumber <= header.Head.Number
		return isPublished && repository.IsSameLocation(location, header.Repository), nil
	})
}
