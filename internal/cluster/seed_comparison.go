package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// seedsMethod takes the caller's result of resolveSeeds. Nodes with equal seeds belong to the same instance of the cluster.
var seedsMethod = transport.Method[[]string, seedComparison]{Name: "cluster.compare_seeds"}

type seedComparison struct {
	IsEqual, IsRelocating bool
	ForkTime              time.Time
}

func (b *addressBook) resolveSeeds(ctx context.Context) (aliases []string) {
	for _, seed := range b.config.listSeeds() {
		aliases = append(aliases, resolveAliases(ctx, seed)...)
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func (b *addressBook) handleSeeds(ctx context.Context, from base.NodeID, seeds []string) (seedComparison, error) {
	current := b.GetTopology()
	if from == 0 || current == nil {
		return seedComparison{}, errCallerNotMember
	}
	return seedComparison{slices.Equal(seeds, b.resolveSeeds(ctx)), b.isRelocating(), GetRelocation(current).GetForkTime()}, nil
}

// findEqualSeeds returns, by address, the answers of the servers at addresses that have this node's seeds.
func (b *addressBook) findEqualSeeds(addresses []string) map[string]seedComparison {
	ctx, cancel := context.WithTimeout(b.ctx, callTimeout/2)
	defer cancel()
	seeds, answers := b.resolveSeeds(ctx), make(map[string]seedComparison)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if answer, _ := seedsMethod.CallAddress(ctx, b.transport, address, seeds); answer.IsEqual {
				mutex.Lock()
				defer mutex.Unlock()
				answers[address] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// hasRelocatedSeed reports whether the cluster to which this node's --join list leads relocates without it.
func (b *addressBook) hasRelocatedSeed() bool {
	for _, answer := range b.findEqualSeeds(b.config.JoinAddresses) {
		if answer.IsRelocating || !answer.ForkTime.Equal(GetRelocation(b.GetTopology()).GetForkTime()) {
			return true
		}
	}
	return false
}

// findFormerPeers returns the result of findEqualSeeds for the former addresses of a relocating node's peers.
func (b *addressBook) findFormerPeers() map[string]seedComparison {
	if !b.isRelocating() {
		return nil
	}
	var addresses []string
	for id, isNeeded := range findNeededNodes(b.formerTopology, b.GetID()) {
		if node := b.formerTopology.GetNode(id); isNeeded && node != nil && node.PeerAddress != "" {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return b.findEqualSeeds(addresses)
}
