package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

// An accepted disk votes only in the system group, which has no client's write, and whose coordinator decides about the
// branch. Its shards resume once each of their other replicas has reported its log, or can never connect again.

const warningInterval = 10 * time.Second

// acceptance lasts from the admission of an accepted disk until its shards resume.
type acceptance struct {
	// Timeline is that of the disk when it was accepted.
	Timeline string `json:"timeline"`
	// GivenUpNodes were silent when the operator accepted the disk of a waiting server.
	GivenUpNodes []base.NodeID `json:"given_up_nodes,omitempty"`
	// IgnoresRepository is set if the operator has accepted the disk although a repository was unavailable.
	IgnoresRepository bool `json:"ignores_repository,omitempty"`
	// IsRevoked is set once the head's coordinator has been seen running. A copy must not supersede it during a later outage.
	IsRevoked bool `json:"is_revoked,omitempty"`
}

func (a acceptance) isPending() bool { return a.Timeline != "" }

// obstacle is why a coordinator cannot start a timeline without another acceptance.
type obstacle struct {
	// RepositoryError is empty if the head's coordinator runs.
	RepositoryError string
}

// needsBranch reports whether the disk is accepted, and has not entered another timeline since.
func (k *Keeper) needsBranch(current *topology.Topology) bool {
	return k.stored.Load().Acceptance.Timeline == current.GetTimeline()
}

// StoreAcceptance must precede the admission of an accepted disk. It suspends the disk's shards until FinishAcceptance.
func (k *Keeper) StoreAcceptance(givenUpNodes []base.NodeID, ignoresRepository bool) error {
	k.AreShardsSuspended.Store(true)
	return k.updateState(func(stored *storedState) {
		stored.SupersededBy, stored.Acceptance = "", acceptance{Timeline: k.GetTopology().GetTimeline(), GivenUpNodes: givenUpNodes, IgnoresRepository: ignoresRepository}
	})
}

// RenewAcceptance overrules the last obstacle of a pending acceptance.
func (k *Keeper) RenewAcceptance() error {
	if !k.stored.Load().Acceptance.isPending() {
		return nil
	}
	last := k.obstacle.Swap(nil)
	return k.updateState(func(stored *storedState) {
		if pending := &stored.Acceptance; pending.isPending() {
			pending.IsRevoked, pending.IgnoresRepository = false, pending.IgnoresRepository || last != nil && last.RepositoryError != ""
		}
	})
}

func (k *Keeper) handleObstacle(_ context.Context, reported obstacle) (struct{}, error) {
	if !k.stored.Load().Acceptance.isPending() {
		return struct{}{}, nil
	}
	if k.obstacle.Store(&reported); reported.RepositoryError != "" {
		return struct{}{}, nil
	}
	return struct{}{}, k.updateState(func(stored *storedState) { stored.Acceptance.IsRevoked = stored.Acceptance.isPending() })
}

// CheckAcceptanceFinished returns what a pending acceptance waits for, and what an operator can do about it.
func (k *Keeper) CheckAcceptanceFinished() error {
	pending, last := k.stored.Load().Acceptance, k.obstacle.Load()
	switch {
	case !pending.isPending():
		return nil
	case !k.needsBranch(k.GetTopology()):
	case pending.IsRevoked:
		return errors.New("a node that is silent, or that joined after the state of this disk, runs as the coordinator, so the node waits for an operator; " +
			"if this is a copy of the cluster, stop the server and run `stillpoint node fork`; otherwise stop those nodes, and run `stillpoint node accept-disk` again")
	case last != nil && last.RepositoryError != "":
		return fmt.Errorf("other nodes may use a repository that is unavailable (%s), so the node waits for that repository; "+
			"mount or repair it, or, only if it is lost, keep those nodes stopped and run `stillpoint node accept-disk` again", last.RepositoryError)
	}
	return errors.New("the disk is accepted, so its shards wait until a coordinator has excluded the silent nodes; " +
		"start and accept the other nodes now, or, if the system group has lost its majority, run `stillpoint shard recover`")
}

// FinishAcceptance returns once the shards of a pending acceptance have resumed, or the node stops. Before that, it passes the most
// recent log entry of each shard to requireEntries, by the peer that has it.
func (k *Keeper) FinishAcceptance(requireEntries func(map[base.NodeID][]rollback.EntryID) error) {
	peers := survey{Keeper: k}
	var warning string
	var warningTime time.Time
	for k.stored.Load().Acceptance.isPending() && syncutil.Sleep(k.Context, max(surveyInterval, system.ComputeSpread(k.GetTopology()))) == nil {
		k.Transport.RecheckPeers() // Later nodes may have connected before there was a coordinator.
		entries, err := k.surveyPeers(&peers)
		if err == nil {
			err = requireEntries(entries)
		}
		if err == nil {
			err = k.updateState(func(stored *storedState) { stored.Acceptance = acceptance{} })
		}
		if waitErr := k.CheckAcceptanceFinished(); waitErr != nil && (waitErr.Error() != warning || time.Since(warningTime) >= warningInterval) {
			warning, warningTime = waitErr.Error(), time.Now()
			k.Logger.Warn(warning, "cause", err)
		}
	}
	k.AreShardsSuspended.Store(k.stored.Load().Acceptance.isPending())
	k.NotifyWatchers()
}

// surveyPeers is one attempt of FinishAcceptance.
func (k *Keeper) surveyPeers(peers *survey) (map[base.NodeID][]rollback.EntryID, error) {
	asked := k.GetTopology()
	nodes, request := k.planSurvey(asked)
	silentNodes, isFinal := peers.askNodes(k.Context, nodes, request)
	if !isFinal {
		return nil, fmt.Errorf("nodes %v do not answer", silentNodes)
	}
	for id, response := range peers.responses {
		if response.IsIncomplete {
			return nil, fmt.Errorf("node %d has not opened its log, or does not list all of the nodes %v as lost", id, request.LostNodes)
		}
	}
	ctx, cancel := context.WithTimeout(k.Context, system.CallTimeout)
	defer cancel()
	delta, err := system.CallCoordinator(ctx, k.Node, exclusionMethod, silentNodes)
	if k.isEarlierRelease(err) {
		k.Logger.Warn("the coordinator runs release 0.3.1, so no timeline starts; keep the silent nodes stopped", "nodes", silentNodes)
		return nil, nil
	}
	if err = cmp.Or(err, k.MergeTopology(delta, nil)); err != nil {
		return nil, err
	}
	laterNodes, later := k.planSurvey(k.GetTopology())
	if len(silentNodes) > 0 || !slices.Equal(nodes, laterNodes) || !slices.Equal(request.LostNodes, later.LostNodes) || !slices.Equal(request.Groups, later.Groups) {
		return nil, errors.New("the peers have changed during the survey")
	}
	return selectLatestEntries(k.listLastEntries(asked, request.Groups), peers.responses), nil
}

// planSurvey returns the nodes that share a group with this one, and the request for them.
func (k *Keeper) planSurvey(current *topology.Topology) (peers []base.NodeID, request surveyRequest) {
	request.LostNodes = listNodes(current, true)
	for _, id := range current.ListNodeGroups(k.GetID()) {
		shard := current.GetShard(id)
		peers = append(peers, system.ListNodes(slices.Concat(shard.Replicas, shard.Departing))...)
		if id != topology.SystemShard {
			request.Groups = append(request.Groups, current.GetGroupID(id))
		}
	}
	peers = slices.DeleteFunc(peers, func(id base.NodeID) bool { return id == k.GetID() || slices.Contains(request.LostNodes, id) })
	return slices.Compact(slices.Sorted(slices.Values(peers))), request
}

// selectLatestEntries returns, for each group in which a peer has a more recent log than own, the last entry of the most recent one.
// After a rollback, no commit index shows which of its entries were acknowledged.
func selectLatestEntries(own []rollback.EntryID, responses map[base.NodeID]surveyResponse) map[base.NodeID][]rollback.EntryID {
	latest, holders := map[base.GroupID]rollback.EntryID{}, map[base.GroupID]base.NodeID{}
	for _, entry := range own {
		latest[entry.Group] = entry
	}
	for _, node := range slices.Sorted(maps.Keys(responses)) {
		for _, entry := range responses[node].LastEntries {
			if known := latest[entry.Group]; cmp.Or(cmp.Compare(entry.Term, known.Term), cmp.Compare(entry.Index, known.Index)) > 0 {
				latest[entry.Group], holders[entry.Group] = entry, node
			}
		}
	}
	entries := map[base.NodeID][]rollback.EntryID{}
	for group, node := range holders {
		entries[node] = append(entries[node], latest[group])
	}
	return entries
}
