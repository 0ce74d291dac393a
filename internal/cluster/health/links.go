package health

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// A link counts as dead after deadLinkProbeCount failed probes in a row, and is then probed until
	// healedLinkProbeCount have succeeded in a row.
	deadLinkProbeCount   = 2
	healedLinkProbeCount = 3
	linkProbeTimeout     = time.Second
	// relayedProbeTimeout is shorter, so that an overloaded peer, which is slow on all links, fails both probes.
	relayedProbeTimeout = linkProbeTimeout / 2
	linkCheckInterval   = 500 * time.Millisecond
	// intermediaryCount is the number of nodes that probe a silent node on this one's behalf.
	intermediaryCount = 2
	// DirectPingTimeout bounds ReachesNodes.
	DirectPingTimeout = 500 * time.Millisecond
)

var pingMethod = transport.Method[struct{}, struct{}]{Name: "cluster.ping", IsProbe: true}

// linkState counts the latest consecutive results of probing one peer.
type linkState struct {
	failureCount, successCount int
	isDead                     bool
}

// Prober finds the peers that answer other nodes, but not this one. It probes only peers with
// which an exchange has failed.
type Prober struct {
	*system.Node
	mutex sync.Mutex
	links map[base.NodeID]linkState
	// lastIntermediary has relayed the latest probe that failed directly. If two zones are disconnected, only nodes of a third can do so.
	lastIntermediary atomic.Pointer[base.NodeID]
}

// NewProber returns a Prober that knows of no dead link.
func NewProber(node *system.Node) *Prober {
	return &Prober{Node: node, links: make(map[base.NodeID]linkState)}
}

// FindRelay returns a node through which to call peer if the link to it is dead, else 0.
func (p *Prober) FindRelay(peer base.NodeID) base.NodeID {
	if slices.Contains(p.listUnreachableNodes(), peer) {
		if chosen := p.chooseRelays(peer, 1); len(chosen) > 0 {
			return chosen[0]
		}
	}
	return 0
}

// TrackLink has peer probed from the next round on, without waiting for a sample that includes it.
func (p *Prober) TrackLink(peer base.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isTracked := p.links[peer]; !isTracked && peer != p.GetID() {
		p.links[peer] = linkState{}
	}
}

func (p *Prober) listUnreachableNodes() (nodes []base.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for peer, link := range p.links {
		if link.isDead {
			nodes = append(nodes, peer)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// chooseIntermediaries returns up to count random nodes through which peer may be reachable.
func (p *Prober) chooseIntermediaries(peer base.NodeID, count int) (chosen []base.NodeID) {
	nodes, unreachable := p.GetTopology().Nodes, p.listUnreachableNodes()
	for _, index := range rand.Perm(len(nodes)) {
		node := nodes[index]
		isThirdNode := node.ID != peer && node.ID != p.GetID()
		isReachable := !node.IsDown && !slices.Contains(unreachable, node.ID)
		if len(chosen) < count && isThirdNode && isReachable {
			chosen = append(chosen, node.ID)
		}
	}
	return chosen
}

// chooseRelays is chooseIntermediaries with lastIntermediary first.
func (p *Prober) chooseRelays(peer base.NodeID, count int) []base.NodeID {
	candidates := p.chooseIntermediaries(peer, math.MaxInt)
	if last := p.lastIntermediary.Load(); last != nil {
		if index := slices.Index(candidates, *last); index > 0 {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
	}
	return candidates[:min(count, len(candidates))]
}

// ProbeNode reports whether peer answers this node within timeout and, if not, whether it answers
// another within relayTimeout.
func (p *Prober) ProbeNode(ctx context.Context, peer base.NodeID, timeout, relayTimeout time.Duration) (isDirect, isIndirect bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	relayDelay, endRelayDelay := context.WithTimeout(ctx, timeout/8)
	var relay atomic.Pointer[base.NodeID]
	var calls sync.WaitGroup
	for _, intermediary := range p.chooseRelays(peer, intermediaryCount) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, relayTimeout)
			defer cancel()
			<-relayDelay.Done()
			if ctx.Err() != nil {
				return
			}
			if _, err := system.CallThrough(ctx, p.Transport, intermediary, peer, pingMethod, struct{}{}); err == nil {
				relay.Store(&intermediary)
			}
		})
	}
	_, err := pingMethod.Call(ctx, p.Transport, peer, struct{}{})
	if err == nil {
		cancel()
	}
	endRelayDelay()
	calls.Wait()
	if err != nil && relay.Load() != nil {
		p.lastIntermediary.Store(relay.Load())
	}
	return err == nil, relay.Load() != nil
}

// ProbeThrough reports whether peer answers relay, which later probes and calls then prefer.
func (p *Prober) ProbeThrough(ctx context.Context, relay, peer base.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, relayedProbeTimeout)
	defer cancel()
	_, err := system.CallThrough(ctx, p.Transport, relay, peer, pingMethod, struct{}{})
	if err == nil {
		p.lastIntermediary.Store(&relay)
	}
	return err == nil
}

// WatchLinks probes the suspected peers until the node stops.
func (p *Prober) WatchLinks() {
	var sampler suspectSampler
	for syncutil.Sleep(p.Context, linkCheckInterval) == nil {
		p.mutex.Lock()
		tracked := slices.Collect(maps.Keys(p.links))
		p.mutex.Unlock()
		sampler.deadLinkCount = len(p.listUnreachableNodes())
		sample := sampler.chooseDueSample(p.takeSuspects(tracked), len(p.GetTopology().Nodes), time.Now())
		var probes sync.WaitGroup
		var hasSilentPeer atomic.Bool
		for _, peer := range slices.Concat(tracked, sample) {
			probes.Go(func() {
				if hasAnswered := p.checkLink(peer); !hasAnswered {
					hasSilentPeer.Store(true)
				}
			})
		}
		probes.Wait()
		if len(sample) > 0 {
			sampler.recordResult(hasSilentPeer.Load())
		}
	}
}

// takeSuspects returns the working nodes with which an exchange has failed, except those in tracked.
func (p *Prober) takeSuspects(tracked []base.NodeID) []base.NodeID {
	peers, current := p.Transport.FailureDetector.TakeSuspects(), p.GetTopology()
	for _, replica := range p.Host.ListReplicas() {
		for _, voter := range replica.LaggingVoters {
			if voter != replica.Replica && !p.Host.IsPeerUp(voter.Node()) {
				peers = append(peers, voter.Node())
			}
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer base.NodeID) bool { return !current.IsUp(peer) || slices.Contains(tracked, peer) })
}

// checkLink updates the state of the link to peer, and reports whether peer answered any node.
func (p *Prober) checkLink(peer base.NodeID) (hasAnswered bool) {
	var isDirect, isIndirect bool
	if p.GetTopology().IsUp(peer) {
		isDirect, isIndirect = p.ProbeNode(p.Context, peer, linkProbeTimeout, relayedProbeTimeout)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.links[peer]
	switch {
	case isDirect && link.isDead && link.successCount+1 < healedLinkProbeCount:
		p.links[peer] = linkState{successCount: link.successCount + 1, isDead: true}
	case !isDirect && isIndirect:
		p.links[peer] = linkState{failureCount: link.failureCount + 1, isDead: link.isDead || link.failureCount+1 >= deadLinkProbeCount}
		if !link.isDead && p.links[peer].isDead {
			p.Logger.Warn("a node answers others, but not this one", "node", peer)
		}
	case isDirect || !link.isDead || !p.GetTopology().IsUp(peer):
		delete(p.links, peer)
	}
	return isDirect || isIndirect
}

// ReachesNodes reports whether each of nodes answers a direct ping within DirectPingTimeout.
func (p *Prober) ReachesNodes(nodes ...base.NodeID) bool {
	ctx, cancel := context.WithTimeout(p.Context, DirectPingTimeout)
	defer cancel()
	var pings errgroup.Group
	for _, node := range nodes {
		pings.Go(func() error {
			_, err := pingMethod.Call(ctx, p.Transport, node, struct{}{})
			return err
		})
	}
	return pings.Wait() == nil
}
