package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// copyMajority restarts two servers on complete copies of their files, and a third on an empty disk. The others get
// replicas and leaderships of shards that await a redo, while many transfers are in flight.
func copyMajority(r *round, random *rand.Rand) error {
	const minNodeCount = 4
	if err := r.site.repair(); err != nil || r.site.nodeCount < minNodeCount {
		return err
	}
	status, err := r.site.getStatus()
	if err != nil {
		return err
	}
	machines := r.site.shuffleMachines(random)
	emptied, copied := machines[0], machines[1:3]
	r.site.hasLostWitness.Store(true)
	killServers(machines)
	emptied.replaceDisk(device.NewDisk())
	for _, m := range copied {
		m.replaceDisk(m.getDisk().CopyFiles())
	}
	r.site.startMachines()
	for _, member := range status.Nodes {
		if slices.Contains(copied, r.site.findMachine(status, member.ID)) {
			go func() {
				_ = tryRoute(r, membership.DrainNodeRoute, membership.NodeRequest{Node: member.ID, KeepsReplicas: true})
			}()
			break
		}
	}
	if err := retryUntil(repairTimeout, func() error {
		_, err := r.site.getStatus()
		return err
	}); err != nil {
		return err
	}
	r.startBurst(4500 * time.Millisecond)
	time.Sleep(6 * time.Second)
	return nil
}

// copyAllAndJoin starts all servers on files that were copied at different instants, beside a new server that attracts
// replicas. A dead link can keep the coordinator from reading one copy marker. No shard may serve before its redo is scheduled.
func copyAllAndJoin(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines, copyTime := r.site.shuffleMachines(random), r.readClock()
	volumes := r.copyVolumes(random, machines, time.Millisecond)
	time.Sleep(16 * time.Second) // The repository then shows that every copy is outdated.
	for index, volume := range volumes {
		volumes[index] = volume.CopyFiles()
	}
	killServers(machines)
	startTime := r.readClock()
	r.site.hasLostWitness.Store(true)
	startOnVolumes(machines, volumes)
	r.site.addMachine(device.NewDisk()).start()
	r.endRewind(rewind{start: startTime, isLost: func(_ base.Slot, endTime time.Duration) bool { return endTime >= copyTime }})
	for waiting := slices.Clone(machines); len(waiting) > 0; waiting = slices.DeleteFunc(waiting, (*machine).hasCopyMarker) {
		if r.readClock()-startTime > repairTimeout {
			return fmt.Errorf("the server on %s has no copy marker after %v", waiting[0].host, repairTimeout)
		}
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(drawDuration(random, 10*time.Millisecond, 50*time.Millisecond))
	hosts := listAddresses(machines[:2], "")
	reconnect := r.network.AddFault(device.LinkFault{IsBlocked: true, Selects: func(link device.Link) bool {
		return slices.Contains(hosts, link.From) && slices.Contains(hosts, link.To)
	}})
	time.Sleep(20 * time.Second)
	reconnect()
	if err := r.site.repair(); err != nil {
		return err
	}
	report, err := callRoute(r.site, recovery.ReportRoute, admin.Empty{})
	if err != nil {
		return err
	}
	return r.checkNoWriteSucceeded(history.Interval{Start: startTime, End: report.CopyStartTime.Sub(r.origin)})
}

func (m *machine) hasCopyMarker() bool {
	info, err := m.getDisk().Stat(datadir.GetStatePath(dataDirectory, "copy-marker"))
	return err == nil && info.Size() > 0
}

// checkNoWriteSucceeded fails if a write was sent and acknowledged within interval, which ends with the scheduling of a redo.
func (r *record) checkNoWriteSucceeded(interval history.Interval) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, write := range r.writes {
		if write.Outcome == history.OutcomeSucceeded && write.SendTime > interval.Start && write.EndTime < interval.End {
			return fmt.Errorf("write %d was acknowledged %v before the redo of the copies was scheduled", write.Key, interval.End-write.EndTime)
		}
	}
	return nil
}
