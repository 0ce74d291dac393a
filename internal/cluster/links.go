package cluster

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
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
)

var pingMethod = transport.Method[struct{}, struct{}]{Name: "cluster.ping", IsProbe: true}

// relayedRequest asks a node to make a call for one that cannot reach To.
type relayedRequest[Request any] struct {
	To      base.NodeID
	Request Request
}

func getRelayMethod[Request, Response any](method transport.Method[Request, Response]) transport.Method[relayedRequest[Request], Response] {
	return transport.Method[relayedRequest[Request], Response]{Name: method.Name + ".relay", IsProbe: method.IsProbe}
}

// serveRelay lets members call method on other nodes through this one.
func serveRelay[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response]) {
	HandleFromMember(peers, getRelayMethod(method), func(ctx context.Context, relayed relayedRequest[Request]) (Response, error) {
		return method.Call(ctx, peers, relayed.To, relayed.Request)
	})
}

// linkState counts the latest consecutive results of probing one peer.
type linkState struct {
	failureCount, successCount int
	isDead                     bool
}

// linkMonitor finds the peers that answer other nodes, but not this one. It probes only peers with
// which an exchange has failed.
type linkMonitor struct {
	node  *localNode
	mutex sync.Mutex
	links map[base.NodeID]linkState
	// lastIntermediary has relayed the latest probe that failed directly. If two zones are disconnected, only nodes of a third can do so.
	lastIntermediary atomic.Pointer[base.NodeID]
}

func (l *linkMonitor) listUnreachableNodes() (nodes []base.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for peer, link := range l.links {
		if link.isDead {
			nodes = append(nodes, peer)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// chooseIntermediaries returns up to count random nodes through which peer may be reachable.
func (l *linkMonitor) chooseIntermediaries(peer base.NodeID, count int) (chosen []base.NodeID) {
	nodes, unreachable := l.node.GetTopology().Nodes, l.listUnreachableNodes()
	for _, index := range rand.Perm(len(nodes)) {
		if node := nodes[index]; len(chosen) < count && !node.IsDown && node.ID != peer && node.ID != l.node.GetID() && !slices.Contains(unreachable, node.ID) {
			chosen = append(chosen, node.ID)
		}
	}
	return chosen
}

// chooseRelays is chooseIntermediaries with lastIntermediary first.
func (l *linkMonitor) chooseRelays(peer base.NodeID, count int) []base.NodeID {
	candidates := l.chooseIntermediaries(peer, math.MaxInt)
	if last := l.lastIntermediary.Load(); last != nil {
		if index := slices.Index(candidates, *last); index > 0 {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
	}
	return candidates[:min(count, len(candidates))]
}

// probeNode reports whether peer answers this node within timeout and, if not, whether it answers
// another within relayTimeout.
func (l *linkMonitor) probeNode(ctx context.Context, peer base.NodeID, timeout, relayTimeout time.Duration) (isDirect, isIndirect bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, timeout/8)
	var relay atomic.Pointer[base.NodeID]
	var calls sync.WaitGroup
	for _, intermediary := range l.chooseRelays(peer, intermediaryCount) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, relayTimeout)
			defer cancel()
			<-headStart.Done()
			if ctx.Err() != nil {
				return
			}
			if _, err := getRelayMethod(pingMethod).Call(ctx, l.node.transport, intermediary, relayedRequest[struct{}]{To: peer}); err == nil {
				relay.Store(&intermediary)
			}
		})
	}
	_, err := pingMethod.Call(ctx, l.node.transport, peer, struct{}{})
	if err == nil {
		cancel()
	}
	endHeadStart()
	calls.Wait()
	if err != nil && relay.Load() != nil {
		l.lastIntermediary.Store(relay.Load())
	}
	return err == nil, relay.Load() != nil
}

func (l *linkMonitor) watchLinks() {
	var sampler suspectSampler
	for syncutil.Sleep(l.node.ctx, linkCheckInterval) == nil {
		l.mutex.Lock()
		tracked := slices.Collect(maps.Keys(l.links))
		l.mutex.Unlock()
		sampler.deadLinkCount = len(l.listUnreachableNodes())
		sample := sampler.chooseDueSample(l.takeSuspects(tracked), len(l.node.GetTopology().Nodes), time.Now())
		var probes sync.WaitGroup
		var hasSilentPeer atomic.Bool
		for _, peer := range slices.Concat(tracked, sample) {
			probes.Go(func() {
				if hasAnswered := l.checkLink(peer); !hasAnswered {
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
func (l *linkMonitor) takeSuspects(tracked []base.NodeID) []base.NodeID {
	peers, current := l.node.transport.TakeSuspects(), l.node.GetTopology()
	for _, replica := range l.node.host.ListReplicas() {
		for _, voter := range replica.LaggingVoters {
			if voter != replica.Replica && !l.node.host.IsPeerUp(voter.Node()) {
				peers = append(peers, voter.Node())
			}
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer base.NodeID) bool { return !current.IsUp(peer) || slices.Contains(tracked, peer) })
}

// checkLink updates the state of the link to peer, and reports whether peer answered any node.
func (l *linkMonitor) checkLink(peer base.NodeID) (hasAnswered bool) {
	var isDirect, isIndirect bool
	if l.node.GetTopology().IsUp(peer) {
		isDirect, isIndirect = l.probeNode(l.node.ctx, peer, linkProbeTimeout, relayedProbeTimeout)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	link := l.links[peer]
	switch {
	case isDirect && link.isDead && link.successCount+1 < healedLinkProbeCount:
		l.links[peer] = linkState{successCount: link.successCount + 1, isDead: true}
	case !isDirect && isIndirect:
		l.links[peer] = linkState{failureCount: link.failureCount + 1, isDead: link.isDead || link.failureCount+1 >= deadLinkProbeCount}
		if !link.isDead && l.links[peer].isDead {
			l.node.logger.Warn("a node answers others, but not this one", "node", peer)
		}
	case isDirect || !link.isDead || !l.node.GetTopology().IsUp(peer):
		delete(l.links, peer)
	}
	return isDirect || isIndirect
}
