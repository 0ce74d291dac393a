package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// checkElections runs once a schedule has healed, while moves may still be in progress. It stops one
// node, preferably the leader of a moving group, and requires a leader of every group that still has
// a running majority in each membership that one of its replicas knows.
func (s *simulation) checkElections() {
	stopped := s.nodes[s.random.IntN(len(s.nodes))]
	for _, group := range s.listShardGroups() {
		if leader := s.findLeader(group); leader != nil && !leader.replicas[group].status.IsSettled {
			stopped = leader.node
		}
	}
	s.expectElectionsWithout(stopped)
}

func (s *simulation) expectElectionsWithout(stopped *node) {
	if stopped.process != nil {
		stopped.process.kill(s.drawChance(50))
	}
	s.runUntil(10*time.Second, fmt.Sprintf("every live majority to elect a leader without node %d", stopped.id), func() bool {
		return !slices.ContainsFunc(append(s.listShardGroups(), base.SystemGroup), func(group base.GroupID) bool {
			return s.hasLiveMajority(group) && s.findLeader(group) == nil
		})
	})
	s.startProcess(stopped)
}

func (s *simulation) hasLiveMajority(group base.GroupID) (hasMembership bool) {
	for _, n := range s.nodes {
		if n.process == nil || n.process.replicas[group] == nil {
			continue
		}
		for _, voters := range n.process.replicas[group].status.VoterSets {
			liveCount := 0
			for _, id := range voters {
				if p := s.getNode(id.Node()).process; p != nil && p.replicas[group] != nil && p.replicas[group].status.Replica == id {
					liveCount++
				}
			}
			if len(voters) > 0 && 2*liveCount <= len(voters) {
				return false
			}
			hasMembership = hasMembership || len(voters) > 0
		}
	}
	return hasMembership
}
