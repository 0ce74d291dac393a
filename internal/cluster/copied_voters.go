package cluster

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

// isUnregisteredCopy reports whether this node's files were copied to a new directory since it last reached a coordinator.
func (b *addressBook) isUnregisteredCopy() bool { return b.hasNewDirectory && !b.isRegistered.Load() }

// areVotersCopies reports whether isUnregisteredCopy holds for a majority of the voters, and for each that answers.
func (c *Coordinator) areVotersCopies() bool {
	m := c.member
	if !m.addresses.isUnregisteredCopy() {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	var answerCount, copyCount atomic.Int64
	var calls sync.WaitGroup
	voters := c.GetTopology().GetShard(topology.SystemShard).ListNodes()
	for _, voter := range voters {
		calls.Go(func() {
			if answer, err := instanceMethod.Call(ctx, m.transport, voter, instanceRequest{}); err == nil {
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
func (c *Coordinator) forkAtFormerAddresses() error {
	if !c.areVotersCopies() {
		return nil
	}
	relocation := GetRelocation(c.GetTopology())
	relocation.MoveTime = relocation.chooseNextForkTime()
	update := relocation.buildUpdate()
	c.member.logger.Warn("the cluster has started from copied files, and so starts a new backup series")
	return c.commit(&systemCommand{Puts: update.Puts}, func(editor *topology.Editor) error {
		recordFork(editor, relocation)
		return update.EditTopology(editor)
	})
}
