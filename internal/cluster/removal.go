package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// handedOverName is a file in the data directory of a removed node whose groups all continue without it.
const handedOverName = "handed-over"

// newHandOverError tells a removed node that no group of generation needs its replicas.
func newHandOverError(generation base.Generation) error {
	return base.NewError(fmt.Sprint("handed_over_", generation), fmt.Sprintf("its replicas of generation %d are handed over", generation))
}

// errRemovedInMissedFork stops a node, but leaves its data directory unchanged.
var errRemovedInMissedFork = fmt.Errorf("%w after that had started at new addresses without it; such a cluster may be a copy, so the node keeps its data directory unchanged", ErrRemoved)

// newExitForkError tells a removed node the result of findExitFork.
func newExitForkError(forkID uint64) error {
	return base.NewError(fmt.Sprint("left_in_fork_", forkID), fmt.Sprintf("it has left in fork %d", forkID))
}

func newRemovalError(current *topology.Topology, node base.NodeID) error {
	return fmt.Errorf("%w, %w, and %w: %w", newExclusionError(node), newExitForkError(findExitFork(current, node)), newHandOverError(current.Generation), ErrRemoved)
}

// checkMembership returns an error unless current lists this node.
func (n *localNode) checkMembership(current *topology.Topology) error {
	switch self := current.GetNode(n.GetID()); {
	case self == nil:
		return n.recordRemoval(current)
	case self.Token != n.identity.Token:
		return ErrLost // Only a re-formed system group can have assigned the id again.
	}
	return nil
}

// recordRemoval returns why current no longer lists this node.
func (n *localNode) recordRemoval(current *topology.Topology) error {
	switch {
	case slices.Contains(current.LostNodes, n.GetID()):
		return ErrLost
	case slices.Contains(current.RemovedNodes, n.GetID()):
		return n.markAsRemoved(func(generation base.Generation) bool { return generation == current.Generation })
	}
	return ErrNotMember
}

// checkRefusal returns ErrLost or ErrRemoved if callErr shows that the cluster has excluded this node,
// and otherwise nil. It must follow Attach.
func (n *localNode) checkRefusal(callErr error) error {
	if refusal := n.seedRefusal.Load(); refusal != nil {
		callErr = errors.Join(callErr, *refusal)
	}
	switch {
	case errors.Is(callErr, errRemovedInMissedFork):
		n.logger.Warn(errRemovedInMissedFork.Error())
		return errRemovedInMissedFork
	case callErr == nil || !errors.Is(callErr, newExclusionError(n.GetID())):
		return nil
	case errors.Is(callErr, ErrRemoved):
		return n.markAsRemoved(func(generation base.Generation) bool { return errors.Is(callErr, newHandOverError(generation)) })
	}
	return ErrLost
}

// markAsRemoved returns ErrRemoved. isHandedOver holds for the cluster's generation. A restore replaced
// the groups of the others, possibly without a copy of their last writes.
func (n *localNode) markAsRemoved(isHandedOver func(base.Generation) bool) error {
	hasLastCopy := slices.ContainsFunc(n.host.ListReplicas(), func(replica multiraft.ReplicaStatus) bool {
		return replica.Group != base.SystemGroup && !isHandedOver(replica.Group.Generation())
	})
	var markerErr error
	if !hasLastCopy {
		markerErr = n.config.Directory.WriteFile(handedOverName, nil)
	}
	return errors.Join(ErrRemoved, markerErr, n.updateIdentity(func(identity *datadir.Identity) { identity.IsRemoved = true }))
}

// IsHandedOver reports whether the removed node of directory has handed over all of its replicas.
func IsHandedOver(directory *datadir.Directory) bool {
	_, err := os.Stat(directory.GetPath(handedOverName))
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
	// The directories stay, because their absence counts as damage.
	for _, path := range [...]string{directory.GetLogPath(), directory.GetEnginePath()} {
		entries, readErr := os.ReadDir(path)
		err = errors.Join(err, readErr)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
		err = errors.Join(err, durable.SyncAndClose(os.Open(path)))
	}
	return err
}
