//go:build nodesim

package nodesim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	runningHeadMessage = "runs as the coordinator, so the node waits for an operator"
	secondRepository   = "/dev/null/second"
	thirdRepository    = "/dev/null/third"
)

// recoverAndStopFirstNode kills the other two nodes, and leaves all stopped. Only the first has the value "recovered".
func (s *script) recoverAndStopFirstNode() (survivor *machine, excluded []*machine) {
	survivor, excluded = s.nodes[0], s.nodes[1:]
	killServers(excluded)
	s.recoverOn(survivor)
	s.write("recovered", survivor)
	survivor.kill()
	return survivor, excluded
}

func TestTimelineOfASecondRecoverySupersedesTheFirstSurvivor(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		first, second := s.nodes[0], s.nodes[1]
		killServers(s.nodes[1:])
		s.recoverOn(first)
		s.write("recovered", first)
		// Its last fence in the first repository then has the form of an acceptance of release 0.3.1.
		s.moveRepository(secondRepository, first)
		s.moveRepository(repositoryPath, first)
		time.Sleep(recordDelay)
		first.kill()
		s.accept(second)
		s.require(retryUntil(time.Minute, func() error { return s.tryRecovery(recovery.Options{IgnoresRepository: true}, second) }))
		s.expectValue("first", second)
		s.separate(first)
		first.start()
		s.expectSupersession(first)
		s.write("second", second)
	})
}

func TestTimelineOfAnAcceptanceSupersedesTheSurvivorOfARecentRecovery(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		t.Run(fmt.Sprint("connected=", isConnected), func(t *testing.T) {
			runScript(t, scriptOptions{}, func(s *script) {
				rollBack := s.copyDisks(s.nodes[1:]...)
				survivor, accepted := s.recoverAndStopFirstNode()
				rollBack()
				s.accept(accepted...)
				s.expectValue("first", accepted...)
				if !isConnected {
					s.separate(survivor)
				}
				survivor.start()
				s.expectSupersession(survivor)
				s.write("accepted", accepted...)
			})
		})
	}
}

func TestTimelinesOfTwoAcceptedSidesNeverServeTogether(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		survivor, excluded := s.recoverAndStopFirstNode()
		s.accept(excluded...)
		s.write("accepted", excluded...)
		s.separate(survivor)
		s.accept(survivor)
		s.expectRefusal(survivor)
		s.expectReadiness(survivor, runningHeadMessage)
		// The revocation outlasts a restart, and an outage of the other side.
		killServers(s.nodes)
		survivor.start()
		s.expectRefusal(survivor)
		s.accept(survivor)
		s.expectValue("recovered", survivor)
		startServers(excluded...)
		s.expectExclusion(excluded...)
		s.expectCauses(s.openStore(survivor), witness.CauseInit, witness.CauseRecovery, witness.CauseAcceptance, witness.CauseAcceptance)
	})
}

func TestTimelineStaysSupersededAfterARestartWithoutTheRepository(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		survivor, excluded := s.nodes[0], s.nodes[1:]
		s.separate(survivor)
		s.recoverOn(survivor)
		s.expectSupersession(excluded...)
		s.failRepository(excluded...)
		startServers(excluded...)
		s.expectSupersession(excluded...)
		for _, m := range excluded {
			m.replaceDisk(m.getDisk().CopyFiles())
			m.start()
		}
		s.expectSupersession(excluded...)
	})
}

// With five nodes, the system group keeps its majority, and only the shard is recovered.
func TestTimelineOfAnAcceptanceSupersedesASurvivorThatIgnoredTheRepository(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runScript(t, scriptOptions{nodeCount: nodeCount}, func(s *script) {
				survivor, accepted := s.nodes[0], s.nodes[1:]
				rollBack := s.copyDisks(accepted...)
				time.Sleep(recordDelay)
				repair := s.failRepository(s.nodes...)
				killServers(s.nodes[1:3])
				s.require(s.tryRecovery(recovery.Options{IgnoresRepository: true}, survivor))
				s.write("recovered", s.nodes...)
				killServers(s.nodes)
				repair()
				rollBack()
				s.accept(accepted...)
				s.expectValue("first", accepted...)
				s.separate(survivor)
				survivor.start()
				s.expectRefusal(survivor)
			})
		})
	}
}

func TestTimelineThatIgnoredTheRepositoryIsAppendedLater(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		survivor, lost, store := s.nodes[0], s.nodes[1:], s.openStore(s.nodes[0])
		repair := s.failRepository(s.nodes...)
		killServers(lost)
		s.require(s.tryRecovery(recovery.Options{IgnoresRepository: true}, survivor))
		s.write("recovered", survivor)
		repair()
		s.expectCauses(store, witness.CauseInit, witness.CauseRecovery)
		s.separate(survivor)
		startServers(lost...)
		s.expectExclusion(lost...)
		s.expectValue("recovered", survivor)
	})
}

// The absent node has one write more than the copies, and has not learned of its commit.
func TestTimelineLeavesAnAbsentNodeItsLastWrite(t *testing.T) {
	for _, absence := range []string{"cut-off", "killed", "accepted"} {
		t.Run(absence, func(t *testing.T) {
			runScript(t, scriptOptions{}, func(s *script) {
				leader := s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { _, err := s.call([]*machine{m}, "GET", scriptKey); return err == nil })]
				followers := slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool { return m == leader })
				absent, accepted := followers[0], []*machine{leader, followers[1]}
				rollBack := s.copyDisks(accepted...)
				followers[1].kill()
				s.write("last", leader)
				reconnect := s.separate(absent)
				if rollBack(); absence != "cut-off" {
					absent.kill()
				}
				s.failRepository(absent) // Only the handshake can stop it.
				s.accept(accepted...)
				s.expectValue("first", accepted...)
				s.write("accepted", accepted...)
				if absence == "accepted" {
					s.accept(absent)
					s.expectRefusal(absent)
				}
				absent.start()
				reconnect()
				s.expectSupersession(absent)
				killServers(accepted)
				s.accept(absent)
				s.require(retryUntil(time.Minute, func() error { return s.tryRecovery(recovery.Options{IgnoresRepository: true}, absent) }))
				s.expectValue("last", absent)
			})
		})
	}
}

// One copy has a write whose commit no copy knows.
func TestTimelineContinuesFromTheMostRecentLogOfItsMembers(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		leader := s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { _, err := s.call([]*machine{m}, "GET", scriptKey); return err == nil })]
		followers := slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool { return m == leader })
		latest, earlier := followers[0], []*machine{leader, followers[1]}
		rollBackEarlier := s.copyDisks(earlier...)
		followers[1].kill()
		s.write("last", leader)
		rollBackLatest := s.copyDisks(latest)
		followers[1].start()
		time.Sleep(recordDelay)
		rollBackEarlier()
		rollBackLatest()
		startServers(s.nodes...)
		s.expectReadiness(latest, "rolled back")
		s.accept(earlier...)
		s.expectRefusal(s.nodes...)
		s.accept(latest)
		s.expectValue("last", s.nodes...)
	})
}

func TestTimelineServesOnlyAfterTheLeasesOfItsPredecessor(t *testing.T) {
	runScript(t, scriptOptions{nodeCount: 5}, func(s *script) {
		// The shard moves to two nodes that the copies list, and that keep running with leases from the repository.
		accepted, later := s.nodes[:3], s.nodes[3:]
		rollBack := s.copyDisks(accepted...)
		status, err := s.site.getStatus()
		s.require(err)
		findID := func(m *machine) base.NodeID {
			return status.Nodes[slices.IndexFunc(status.Nodes, func(listed health.NodeStatus) bool { return listed.PeerAddress == m.host+peerPort })].ID
		}
		for index, receiver := range later {
			_, err := callRoute(s.site, membership.MoveShardRoute, membership.MoveRequest{Shard: 1, From: findID(accepted[index]), To: findID(receiver)})
			s.require(errors.Join(err, s.site.repair()))
		}
		s.separate(later...)
		rollBack()
		s.write("later", later...)
		// They cannot read the new head, so only the end of their leases stops them.
		var once sync.Once
		var repair func()
		s.store.AddFault(device.StoreFault{Selects: func(string) bool { return true }, OnCommit: func(_, name string) {
			if strings.Contains(name, "/timelines/") {
				once.Do(func() { repair = s.failRepository(later...) })
			}
		}})
		s.accept(accepted...)
		s.expectValue("first", accepted...)
		s.expectRefusal(later...)
		repair()
		s.expectSupersession(later...)
	})
}

func TestTimelineIsUnchangedByAnAcceptanceBesideAnIntactCoordinator(t *testing.T) {
	runScript(t, scriptOptions{nodeCount: 5}, func(s *script) {
		accepted, silent, store := s.nodes[0], s.nodes[1], s.openStore(s.nodes[0])
		killServers(s.nodes[:2])
		accepted.replaceDisk(accepted.getDisk().CopyFiles())
		accepted.start()
		s.expectReadiness(accepted, "the data directory is a copy")
		s.accept(accepted)
		s.expectValue("first", s.nodes...)
		s.expectCauses(store, witness.CauseInit)
		silent.start()
		s.expectSupersession(silent)
	})
}

func TestTimelineSupersedesRunningNodesThatJoinedAfterTheCopies(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		rollBack := s.copyDisks(s.nodes...)
		later := []*machine{s.site.addMachine(device.NewDisk()), s.site.addMachine(device.NewDisk())}
		startServers(later...)
		s.require(s.site.repair())
		time.Sleep(recordDelay)
		rollBack()
		for _, m := range s.nodes {
			m.editConfig(func(config *node.Config) { config.JoinAddresses = listAddresses(s.nodes, peerPort) })
			m.start()
		}
		time.Sleep(recordDelay) // The later nodes connect to the waiting ones.
		s.accept(s.nodes...)
		time.Sleep(witness.ObservationDuration / 2)
		for _, m := range later {
			if p, _ := m.getProcess(); p != nil {
				s.require(fmt.Errorf("%s runs, expected it to exit before the timeline starts", m.host))
			}
		}
		s.expectSupersession(later...)
		s.expectValue("first", s.nodes...)
	})
}

func TestTimelineSupersedesAClusterThatHasMovedItsRepository(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		rollBack := s.copyDisks(s.nodes...)
		s.moveRepository(secondRepository, s.nodes...)
		s.moveRepository(thirdRepository, s.nodes...)
		s.write("moved", s.nodes...)
		time.Sleep(recordDelay)
		rollForward := s.copyDisks(s.nodes...)
		rollBack()
		s.accept(s.nodes...)
		s.expectValue("first", s.nodes...)
		rollForward()
		startServers(s.nodes...)
		s.expectExclusion(s.nodes...)
	})
}

func TestTimelineThatIsAppendedLateFollowsAMoveOfTheRepository(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		store, rollBack := s.openStore(s.nodes[0]), s.copyDisks(s.nodes[:2]...)
		s.moveRepository(secondRepository, s.nodes...)
		time.Sleep(recordDelay)
		killServers(s.nodes)
		rollBack()
		repair := s.failRepository(s.nodes...)
		s.accept(s.nodes[:2]...)
		s.expectValue("first", s.nodes[:2]...)
		repair()
		s.expectCauses(store.WithLocation(secondRepository), witness.CauseInit, witness.CauseAcceptance)
		s.expectCauses(store, witness.CauseInit, witness.CauseAcceptance)
		s.write("accepted", s.nodes[:2]...)
	})
}

// startCopies accepts copies of machines at other addresses, which reach the repository and no original.
func (s *script) startCopies(machines ...*machine) []*machine {
	copied := &site{simulation: s.simulation, subnet: copySubnet, config: s.site.config}
	for _, m := range machines {
		copied.addMachine(m.getDisk().Clone())
	}
	s.blockLinksBetween(listAddresses(copied.machines, ""), listAddresses(s.nodes, ""))
	time.Sleep(recordDelay)
	s.accept(copied.machines...)
	return copied.machines
}

func TestTimelineOfACopyLeavesItsRunningOriginalAlone(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		store, copies := s.openStore(s.nodes[0]), s.startCopies(s.nodes...)
		s.write("copy", copies...)
		// A recovery of the copy during an outage of the original uses the register of the copy.
		killServers(slices.Concat(s.nodes, copies[1:]))
		s.recoverOn(copies[0])
		startServers(s.nodes...)
		s.expectValue("first", s.nodes...)
		s.expectCauses(store, witness.CauseInit)
	})
}

// The copy cannot tell the original's coordinator from a later node of its own cluster.
func TestKnownIssueAcceptedPartialCloneWaitsBesideItsRunningOriginal(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		status, err := s.site.getStatus()
		s.require(err)
		coordinator := s.site.findMachine(status, status.Coordinator)
		copies := s.startCopies(slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool { return m == coordinator })...)
		for range 2 {
			s.expectRefusal(copies...)
			s.expectReadiness(copies[0], runningHeadMessage)
			s.accept(copies...)
		}
		s.expectRefusal(copies...)
		killServers(s.nodes)
		s.expectRefusal(copies...)
		startServers(s.nodes...)
		s.expectValue("first", s.nodes...)
	})
}

func TestTimelineStartsAlthoughItsProposerFailsAfterTheAppend(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		store, rollBack := s.openStore(s.nodes[0]), s.copyDisks(s.nodes...)
		time.Sleep(recordDelay)
		rollBack()
		var once sync.Once
		s.store.AddFault(device.StoreFault{Selects: func(string) bool { return true }, OnCommit: func(host, name string) {
			if strings.Contains(name, "/timelines/") {
				once.Do(func() {
					proposer := s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { return m.host == host })]
					go func() {
						proposer.kill()
						proposer.start()
					}()
					time.Sleep(time.Second)
				})
			}
		}})
		s.accept(s.nodes...)
		s.expectValue("first", s.nodes...)
		s.expectCauses(store, witness.CauseInit, witness.CauseAcceptance, witness.CauseAcceptance)
		s.require(s.site.repair())
	})
}

func TestTimelineServesDuringAnOutageOfTheRepositoryAndRepairsItsRegister(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		store, rollBack := s.openStore(s.nodes[0]), s.copyDisks(s.nodes...)
		time.Sleep(recordDelay)
		rollBack()
		s.accept(s.nodes...)
		s.expectValue("first", s.nodes...)
		s.require(s.site.repair())
		status, err := s.site.getStatus()
		s.require(err)
		expectService := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
				_, err := s.call(s.nodes, "SET", scriptKey, "served")
				s.require(err)
			}
		}
		repair := s.failRepository(s.nodes...)
		expectService(2 * lease.ReformedFenceDuration)
		s.site.findMachine(status, status.Coordinator).kill()
		time.Sleep(failureDetectionDelay)
		expectService(2 * lease.ReformedFenceDuration)
		repair()
		// The register has one object for the first timeline, one for the acceptance, and one for its scope.
		s.store.DamageObject(fmt.Sprintf("%s/witness/%s/registers/timelines/%012d", repositoryPath, status.ClusterID, 3))
		if _, err := store.ReadChain(s.ctx); !errors.Is(err, base.ErrCorrupt) {
			s.require(errors.Join(err, errors.New("the register is not damaged")))
		}
		expectService(2 * lease.ReformedFenceDuration)
		s.expectCauses(store, witness.CauseInit, witness.CauseAcceptance)
	})
}

func TestTimelineBeforeTheFinalizedUpgradeAlsoFencesTheEarlierRelease(t *testing.T) {
	runScript(t, scriptOptions{clusterVersion: base.ClusterVersion(base.FeatureTimelines) - 1}, func(s *script) {
		store := s.openStore(s.nodes[0])
		survivor, excluded := s.recoverAndStopFirstNode()
		if fence, err := store.ReadValue(s.ctx, store.GetFenceName()); !fence.AbandonsTopology(&topology.Topology{Version: 1 << 50, LastNodeID: 1}) {
			s.require(errors.Join(err, fmt.Errorf("fence = %+v, expected an abandonment of every topology", fence)))
		}
		survivor.editConfig(func(config *node.Config) { config.MaxClusterVersion = base.MaxClusterVersion })
		survivor.start()
		s.expectValue("recovered", survivor)
		_, err := callRoute(s.selectSite(survivor), membership.FinalizeRoute, membership.FinalizeRequest{ClusterVersion: base.MaxClusterVersion})
		s.require(err)
		s.separate(survivor)
		startServers(excluded...)
		s.expectExclusion(excluded...)
		s.write("finalized", survivor)
	})
}

func TestTimelineBeforeTheFinalizedUpgradeFollowsAMoveOfTheEarlierRelease(t *testing.T) {
	runScript(t, scriptOptions{clusterVersion: base.ClusterVersion(base.FeatureTimelines) - 1}, func(s *script) {
		status, err := s.site.getStatus()
		rollBack := s.copyDisks(s.nodes...)
		s.moveRepository(secondRepository, s.nodes...)
		time.Sleep(recordDelay)
		rollForward := s.copyDisks(s.nodes...)
		rollBack()
		// Release 0.3.1 would have written this entry in place of the second object of the register.
		prefix := fmt.Sprintf("witness/%s/registers/", status.ClusterID)
		entry := fmt.Appendf(nil, "stillpoint register 2\n[{\"repository\":%q,\"scope\":{\"id\":\"\"},\"topology_version\":9}]\n\n", secondRepository)
		objects, openErr := s.store.NewClient("").OpenDriver(s.ctx, repositoryPath, nil)
		s.require(errors.Join(err, openErr))
		_, err = objects.Delete(s.ctx, fmt.Sprintf("%stimelines/%012d", prefix, 2))
		s.require(errors.Join(err, driver.WriteObject(s.ctx, objects, fmt.Sprintf("%ssuccessors/%012d", prefix, 1), fmt.Appendf(entry, "%x\n", sha256.Sum256(entry)))))
		s.accept(s.nodes...)
		s.expectValue("first", s.nodes...)
		rollForward()
		startServers(s.nodes...)
		s.expectExclusion(s.nodes...)
	})
}

// The other cluster has taken over, and its coordinator has the node id of an accepted node.
func TestTimelineOfAnotherClusterRevokesAnAcceptance(t *testing.T) {
	runScript(t, scriptOptions{}, func(s *script) {
		store, source := s.openStore(s.nodes[0]), s.nodes
		killServers(source)
		other := &script{round: &round{simulation: new(*s.simulation)}}
		other.formCluster(scriptOptions{subnet: copySubnet})
		otherHead, otherErr := other.openStore(other.nodes[0]).FindHead(s.ctx)
		head, err := store.FindHead(s.ctx)
		s.require(errors.Join(otherErr, err))
		_, err = head.AppendTimeline(s.ctx, otherHead.Chain.GetHead())
		s.require(err)
		s.accept(source...)
		s.expectRefusal(source...)
		s.expectReadiness(source[0], runningHeadMessage)
	})
}
