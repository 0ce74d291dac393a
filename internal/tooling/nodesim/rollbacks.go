package nodesim

import (
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// rollBackDisk returns one server to an old volume. The peers that saw its later writes are down then, and one that missed them is up.
func rollBackDisk(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines := r.site.shuffleMachines(random)
	rolledBack, lagging, witnesses := machines[0], machines[1], machines[2:]
	volume := rolledBack.getDisk().CloneAfterPowerLoss(random)
	reconnect := r.isolateHosts(lagging.host)
	time.Sleep(drawDuration(random, 6*time.Second, 12*time.Second))
	for _, m := range witnesses {
		m.cutPower(random)
	}
	rolledBack.replaceDisk(drawElement(random, volume, volume.CopyFiles()))
	r.network.ResetConnections(selectBoundary(lagging.host))
	reconnect()
	rolledBack.start()
	time.Sleep(drawDuration(random, 5*time.Second, 25*time.Second))
	for _, m := range witnesses {
		m.start()
	}
	return nil
}

// rollBackPair starts two servers on old volumes while all others are down, and then gives them their disks back.
func rollBackPair(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines := r.site.shuffleMachines(random)
	pair := machines[:2]
	oldVolumes := r.copyVolumes(random, pair, 0)
	for _, m := range machines[2:] {
		m.cutPower(random)
	}
	time.Sleep(drawDuration(random, 6*time.Second, 12*time.Second))
	killServers(pair)
	currentVolumes := []*device.Disk{pair[0].getDisk(), pair[1].getDisk()}
	startOnVolumes(pair, oldVolumes)
	time.Sleep(drawDuration(random, 5*time.Second, 40*time.Second))
	startOnVolumes(pair, currentVolumes)
	r.site.startMachines()
	return nil
}

// rollBackAll returns all servers to volumes or copied files, which discards the later writes.
func rollBackAll(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines, copyTime, maxSkew := r.site.shuffleMachines(random), r.readClock(), drawSkew(random)
	volumes := r.copyVolumes(random, machines, maxSkew)
	if maxSkew > 0 {
		time.Sleep(15 * time.Second) // The repository then shows that every copy is outdated, so none is rebuilt from the others.
	}
	time.Sleep(drawDuration(random, 100*time.Millisecond, 15*time.Second))
	if random.IntN(2) == 0 {
		for index, volume := range volumes {
			volumes[index] = volume.CopyFiles()
		}
	}
	startTime := r.readClock()
	r.site.hasLostWitness.Store(true)
	startOnVolumes(machines, volumes)
	r.endRewind(rewind{start: startTime, isLost: func(_ base.Slot, endTime time.Duration) bool { return endTime >= copyTime }})
	return nil
}

func drawSkew(random *rand.Rand) time.Duration {
	return drawElement(random, 0, 0, time.Millisecond, time.Second)
}

// copyVolumes takes volume snapshots during many transfers, each at most maxSkew after the previous one.
func (r *round) copyVolumes(random *rand.Rand, machines []*machine, maxSkew time.Duration) (volumes []*device.Disk) {
	r.startBurst(30 * time.Millisecond)
	time.Sleep(10 * time.Millisecond)
	for _, m := range machines {
		time.Sleep(time.Duration(random.Float64() * float64(maxSkew)))
		volumes = append(volumes, m.getDisk().CloneAfterPowerLoss(random))
	}
	return volumes
}

func startOnVolumes(machines []*machine, volumes []*device.Disk) {
	for index, m := range machines {
		m.replaceDisk(volumes[index])
		m.start()
	}
}
