package identity

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// handedOverName is a file in the data directory of a removed node whose groups all continue without it.
const handedOverName = "handed-over"

// removalVersionPrefix precedes, in an error code, the topology version of the node that reports a removal.
const removalVersionPrefix = "removed_in_version_"

// newHandOverError lets a removed node of release 0.3.0 erase its replicas of generation. Later ones use ConfirmHandOver.
func newHandOverError(generation base.Generation) error {
	return base.NewError(fmt.Sprint("handed_over_", generation), fmt.Sprintf("its replicas of generation %d are handed over", generation))
}

func newRemovalVersionError(version uint64) error {
	return base.NewError(fmt.Sprint(removalVersionPrefix, version), fmt.Sprintf("in topology version %d", version))
}

func newRemovalError(current *topology.Topology, node base.NodeID) error {
	return fmt.Errorf("%w %w, and %w: %w", newExclusionError(node), newRemovalVersionError(current.Version), newHandOverError(current.Generation), system.ErrRemoved)
}

// findRemovalVersion returns the highest topology version of a newRemovalError in callErr. Release 0.3.0 states none, which gives 0.
func findRemovalVersion(callErr error) (version uint64) {
	for _, code := range transport.ListErrorCodes(callErr) {
		if text, hasPrefix := strings.CutPrefix(code, removalVersionPrefix); hasPrefix {
			stated, _ := strconv.ParseUint(text, 10, 64)
			version = max(version, stated)
		}
	}
	return version
}

// isAbandonedRemoval reports whether a removal in topology version, unless that is 0, belongs to a history that a start from
// copies has replaced. Within one history, a removal follows each topology that lists the node.
func isAbandonedRemoval(current *topology.Topology, version uint64) bool {
	return version != 0 && version < current.Version
}

// HasAbandonedHistory reports whether an operator has given up a later state of this disk.
func (g *Guard) HasAbandonedHistory() bool {
	claims := g.checker.claims.stored.Load()
	return claims != nil && (claims.AbandonedSequence != 0 || claims.CopiedSequence != 0)
}

// isRemovalIgnored reports whether a removal in topology version may belong to another history than that of this node.
// Only release 0.3.0 states no version, and it is no member from base.FeatureCallerChecks on.
func (g *Guard) isRemovalIgnored(version uint64) bool {
	current := g.GetTopology()
	if version == 0 {
		return current.ClusterVersion.Supports(base.FeatureCallerChecks) || g.HasAbandonedHistory()
	}
	return isAbandonedRemoval(current, version)
}

// CheckMembership returns an error unless current lists this node.
func (g *Guard) CheckMembership(current *topology.Topology) error {
	switch self := current.GetNode(g.GetID()); {
	case self == nil:
		return g.recordRemoval(current)
	case self.Token != g.Identity.Token:
		return system.ErrLost // Only a re-formed system group can have assigned the id again.
	}
	return nil
}

// recordRemoval returns why current no longer lists this node.
func (g *Guard) recordRemoval(current *topology.Topology) error {
	switch {
	case slices.Contains(current.LostNodes, g.GetID()):
		return system.ErrLost
	case slices.Contains(current.RemovedNodes, g.GetID()):
		return g.markAsRemoved(current.Version)
	}
	return system.ErrNotMember
}

// CheckRefusal returns ErrLost or ErrRemoved if callErr shows that the cluster has excluded this node,
// and otherwise nil. It must follow Attach.
func (g *Guard) CheckRefusal(callErr error) error {
	if refusal := g.addresses.refusal.Load(); refusal != nil {
		callErr = errors.Join(callErr, *refusal)
	}
	if isRefusal, err := g.checker.timelines.CheckRefusal(callErr); err != nil {
		discardAcceptance(g.Config.Directory) // It must not supersede the running cluster during a later outage.
		return err
	} else if isRefusal {
		return nil
	}
	switch version := findRemovalVersion(callErr); {
	case callErr == nil || !errors.Is(callErr, newExclusionError(g.GetID())):
		return nil
	case errors.Is(callErr, system.ErrRemoved) && g.isRemovalIgnored(version):
		if !errors.Is(callErr, system.ErrLost) {
			return nil
		}
	case errors.Is(callErr, system.ErrRemoved) && version == 0:
		return g.storeRemoval() // Nothing proves that the replicas were handed over in this node's history.
	case errors.Is(callErr, system.ErrRemoved):
		return g.markAsRemoved(version)
	}
	return system.ErrLost
}

// markAsRemoved returns ErrRemoved for a removal in topology version. It lists the replicas for ConfirmHandOver, unless one must stay.
func (g *Guard) markAsRemoved(version uint64) error {
	isAmongCopies := g.isCopy || g.HasAbandonedHistory() || hasAcceptance(g.Config.Directory) || system.SpansStartFromCopies(g.GetTopology().Version, version)
	request := HandOverRequest{RemovalVersion: version, Replicas: map[base.GroupID]base.ReplicaID{}, LastCommitted: g.Host.ListLastCommitted()}
	for _, replica := range g.Host.ListReplicas() {
		// Such a replica may have writes that the leader of its group lacks, unless this process saw the move.
		hasMissedMove := len(replica.Voters) > 0 && (replica.IsCatchingUp || !g.IsRegistered.Load()) && (isAmongCopies || len(replica.Voters) == 1)
		if hasMissedMove && replica.Group != base.SystemGroup {
			return g.storeRemoval()
		}
		request.Replicas[replica.Group] = replica.Replica
	}
	// After the stored removal, no start opens the log to list the replicas again.
	return errors.Join(g.storePendingHandOver(request), g.storeRemoval())
}

// storeRemoval returns ErrRemoved, and keeps the node's data.
func (g *Guard) storeRemoval() error {
	return errors.Join(system.ErrRemoved, g.UpdateIdentity(func(identity *datadir.Identity) { identity.IsRemoved = true }))
}

// IsHandedOver reports whether the removed node of directory has handed over all of its replicas.
func IsHandedOver(directory *datadir.Directory) bool {
	_, err := directory.GetFileSystem().Stat(directory.GetPath(handedOverName))
	return err == nil
}

// EraseHandedOverData erases the keys and values in directory if its node was removed after handing over
// all of its replicas. Quarantined states stay. The log and the engine must be closed.
func EraseHandedOverData(directory *datadir.Directory) error {
	if !IsHandedOver(directory) {
		return nil
	}
	identity, err := directory.LoadIdentity()
	if err != nil || !identity.IsRemoved {
		return err
	}
	fileSystem := directory.GetFileSystem()
	// The directories stay, because their absence counts as damage.
	for _, path := range [...]string{directory.GetLogPath(), directory.GetEnginePath()} {
		entries, readErr := fileSystem.List(path)
		err = errors.Join(err, readErr)
		for _, entry := range entries {
			err = errors.Join(err, fileSystem.RemoveAll(filepath.Join(path, entry)))
		}
		err = errors.Join(err, durable.SyncAndClose(fileSystem.OpenDir(path)))
	}
	return err
}
