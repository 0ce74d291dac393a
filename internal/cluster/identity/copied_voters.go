package identity

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// isUnregisteredCopy reports whether this node's files were copied to a new directory since it last reached a coordinator.
func (g *Guard) isUnregisteredCopy() bool { return g.hasNewDirectory && !g.IsRegistered.Load() }

// areVotersCopies reports whether isUnregisteredCopy holds for a majority of the voters, and for each that answers.
func (g *Guard) areVotersCopies(c *system.Coordinator) bool {
	if !g.isUnregisteredCopy() {
		return false
	}
	ctx, cancel := context.WithTimeout(c.Context(), system.CallTimeout)
	defer cancel()
	var answerCount, copyCount atomic.Int64
	var calls sync.WaitGroup
	voters := c.GetTopology().GetShard(topology.SystemShard).ListNodes()
	for _, voter := range voters {
		calls.Go(func() {
			if answer, err := instanceMethod.Call(ctx, g.Transport, voter, instanceRequest{}); err == nil {
				if answerCount.Add(1); answer.IsUnregisteredCopy {
					copyCount.Add(1)
				}
			}
		})
	}
	calls.Wait()
	return copyCount.Load() == answerCount.Load() && 2*int(copyCount.Load()) > len(voters)
}

// forkAtFormerAddresses leaves the backup series to the original, if the cluster has started from copied files at
// the original's addresses. It keeps the records and the fence, because the files may have replaced the original's.
func (g *Guard) forkAtFormerAddresses(c *system.Coordinator) error {
	if !g.areVotersCopies(c) {
		return nil
	}
	relocation := GetRelocation(c.GetTopology())
	relocation.MoveTime = relocation.chooseNextForkTime()
	update := relocation.buildUpdate()
	g.Logger.Warn("the cluster has started from copied files, and so starts a new backup series")
	return c.Commit(&system.Writes{Puts: update.Puts}, func(editor *topology.Editor) error {
		recordFork(editor, relocation)
		return update.EditTopology(editor)
	})
}
