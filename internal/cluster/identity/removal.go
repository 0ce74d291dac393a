package identity

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/cluster/system"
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

func newRemovalError(current *topology.Topology, node base.NodeID) error {
	return fmt.Errorf("%w, and %w: %w", newExclusionError(node), newHandOverError(current.Generation), system.ErrRemoved)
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
		return g.markAsRemoved(func(generation base.Generation) bool { return generation == current.Generation })
	}
	return system.ErrNotMember
}

// CheckRefusal returns ErrLost or ErrRemoved if callErr shows that the cluster has excluded this node,
// and otherwise nil. It must follow Attach.
func (g *Guard) CheckRefusal(callErr error) error {
	if refusal := g.addresses.refusal.Load(); refusal != nil {
		callErr = errors.Join(callErr, *refusal)
	}
	switch {
	case callErr == nil || !errors.Is(callErr, newExclusionError(g.GetID())):
		return nil
	case errors.Is(callErr, system.ErrRemoved):
		return g.markAsRemoved(func(generation base.Generation) bool { return errors.Is(callErr, newHandOverError(generation)) })
	}
	return system.ErrLost
}

// markAsRemoved returns ErrRemoved. isHandedOver holds for the cluster's generation. A restore replaced
// the groups of the others, possibly without a copy of their last writes.
func (g *Guard) markAsRemoved(isHandedOver func(base.Generation) bool) error {
	hasLastCopy := slices.ContainsFunc(g.Host.ListReplicas(), func(replica multiraft.ReplicaStatus) bool {
		return replica.Group != base.SystemGroup && !isHandedOver(replica.Group.Generation())
	})
	var markerErr error
	if !hasLastCopy {
		markerErr = g.Config.Directory.WriteFile(handedOverName, nil)
	}
	return errors.Join(system.ErrRemoved, markerErr, g.UpdateIdentity(func(identity *datadir.Identity) { identity.IsRemoved = true }))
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
