package nodesim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

func drawFaultDuration(random *rand.Rand) time.Duration {
	return drawDuration(random, 50*time.Millisecond, 12*time.Second)
}

func (r *round) drawMachine(random *rand.Rand) *machine {
	return drawElement(random, r.site.listMachines()...)
}

// interruptServer ends the server with end, and starts it after downtime, unless another action is doing so.
func (m *machine) interruptServer(downtime time.Duration, end func()) (wasInterrupted bool) {
	if !m.isClaimed.CompareAndSwap(false, true) {
		return false
	}
	defer m.isClaimed.Store(false)
	if p, _ := m.getProcess(); p != nil {
		end()
		time.Sleep(downtime)
		m.start()
	}
	return true
}

func killServer(r *round, random *rand.Rand) error {
	m := r.drawMachine(random)
	m.interruptServer(drawFaultDuration(random), m.kill)
	return nil
}

func restartServer(r *round, random *rand.Rand) error {
	m := r.drawMachine(random)
	m.interruptServer(drawFaultDuration(random), m.stop)
	return nil
}

func cutPowerOfOne(r *round, random *rand.Rand) error {
	interruptPower(random, r.drawMachine(random))
	return nil
}

func cutPowerOfAll(r *round, random *rand.Rand) error {
	r.startBurst(20 * time.Millisecond)
	time.Sleep(20 * time.Millisecond)
	interruptPower(random, r.site.listMachines()...)
	return nil
}

func interruptPower(random *rand.Rand, machines ...*machine) {
	var restarts sync.WaitGroup
	for _, m := range machines {
		ownRandom := splitRandom(random)
		restarts.Go(func() { m.interruptServer(drawFaultDuration(ownRandom), func() { m.cutPower(ownRandom) }) })
	}
	restarts.Wait()
}

// cutPowerAtUpload hits a server that has just stored an object, and so is between two steps of a backup.
func cutPowerAtUpload(r *round, random *rand.Rand) error {
	hosts := make(chan string, 1)
	var remainingCount atomic.Int64
	remainingCount.Store(1 + random.Int64N(12))
	defer r.store.AddFault(device.StoreFault{Selects: func(string) bool { return true }, OnCommit: func(host, _ string) {
		if remainingCount.Add(-1) == 0 {
			hosts <- host
			time.Sleep(time.Microsecond)
		}
	}})()
	select {
	case host := <-hosts:
		interruptPower(random, slices.DeleteFunc(r.site.listMachines(), func(m *machine) bool { return m.host != host })...)
	case <-time.After(3 * time.Second):
	}
	return nil
}

// selectBoundary selects the links between hosts and all others.
func selectBoundary(hosts ...string) func(device.Link) bool {
	return func(link device.Link) bool {
		return slices.Contains(hosts, link.From) != slices.Contains(hosts, link.To)
	}
}

func (r *round) isolateHosts(hosts ...string) (reconnect func()) {
	r.Trace.Info("isolating hosts", "hosts", hosts)
	return r.network.AddFault(device.LinkFault{Selects: selectBoundary(hosts...), IsBlocked: true})
}

func (r *round) blockLinksBetween(first, second []string) (reconnect func()) {
	r.Trace.Info("blocking links", "between", first, "and", second)
	selectsFirst, selectsSecond := selectBoundary(first...), selectBoundary(second...)
	return r.network.AddFault(device.LinkFault{Selects: func(link device.Link) bool { return selectsFirst(link) && selectsSecond(link) }, IsBlocked: true})
}

// holdFault calls remove after a random duration.
func holdFault(random *rand.Rand, remove func()) error {
	time.Sleep(drawFaultDuration(random))
	remove()
	return nil
}

// partitionNetwork cuts one or two servers off, together with a client.
func partitionNetwork(r *round, random *rand.Rand) error {
	hosts := listAddresses(r.site.shuffleMachines(random)[:1+random.IntN(2)], "")
	return holdFault(random, r.isolateHosts(append(hosts, drawElement(random, clientHosts...))...))
}

// blockLink blocks one direction between two servers.
func blockLink(r *round, random *rand.Rand) error {
	machines := r.site.shuffleMachines(random)
	blocked := device.Link{From: machines[0].host, To: machines[1].host}
	r.Trace.Info("blocking a link", "link", blocked)
	return holdFault(random, r.network.AddFault(device.LinkFault{Selects: func(link device.Link) bool { return link == blocked }, IsBlocked: true}))
}

func delayLinks(r *round, random *rand.Rand) error {
	host, delay := r.drawMachine(random).host, drawDuration(random, time.Millisecond, 500*time.Millisecond)
	r.Trace.Info("delaying links", "host", host, "max_delay", delay)
	return holdFault(random, r.network.AddFault(device.LinkFault{Selects: selectBoundary(host), MaxDelay: delay}))
}

// stallDuringSnapshots withholds the input of one server for most of the time, so that its followers stand in for it.
func stallDuringSnapshots(r *round, random *rand.Rand) error {
	host := r.drawMachine(random).host
	r.Trace.Info("stalling a server during snapshots", "host", host)
	for range 5 {
		var request errgroup.Group
		requestRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		request.Go(func() error { return createSnapshot(r, requestRandom) })
		for range 12 {
			remove := r.network.AddFault(device.LinkFault{Selects: func(link device.Link) bool { return link.To == host && link.From != host }, IsBlocked: true})
			time.Sleep(drawDuration(random, 20*time.Millisecond, 90*time.Millisecond))
			remove()
			time.Sleep(drawDuration(random, time.Millisecond, 5*time.Millisecond))
		}
		if err := request.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func resetConnections(r *round, random *rand.Rand) error {
	r.startBurst(20 * time.Millisecond)
	time.Sleep(10 * time.Millisecond)
	r.network.ResetConnections(selectBoundary(r.drawMachine(random).host))
	return nil
}

func disturbDisk(r *round, random *rand.Rand, disturb func(*device.Disk, time.Duration)) error {
	m, duration := r.drawMachine(random), drawFaultDuration(random)
	r.Trace.Info("disturbing a disk", "host", m.host, "duration", duration)
	disturb(m.getDisk(), duration)
	time.Sleep(duration)
	return nil
}

func stallDisk(r *round, random *rand.Rand) error {
	return disturbDisk(r, random, (*device.Disk).Stall)
}

func fillDisk(r *round, random *rand.Rand) error {
	return disturbDisk(r, random, (*device.Disk).ReportNearlyFull)
}

func emptyDisk(r *round, random *rand.Rand) error {
	if m := r.drawMachine(random); !r.hasLostDisk.Swap(true) {
		m.interruptServer(drawFaultDuration(random), func() {
			r.site.hasLostWitness.Store(true)
			m.replaceDisk(device.NewDisk())
		})
	}
	return nil
}

func copyFiles(r *round, random *rand.Rand) error {
	m := r.drawMachine(random)
	m.interruptServer(drawFaultDuration(random), func() {
		m.stop()
		time.Sleep(time.Millisecond)
		m.replaceDisk(m.getDisk().CopyFiles())
	})
	return nil
}

func flipBit(r *round, random *rand.Rand) error {
	if m := r.drawMachine(random); !r.hasLostDisk.Swap(true) {
		r.site.hasLostWitness.Store(true) // The damage can cause a quarantine.
		r.Trace.Info("flipping a bit", "host", m.host, "path", m.getDisk().FlipBit(random, dataDirectory+"/current/engine/*.sst"))
	}
	return nil
}

// disturbRepository applies fault to one server or to all.
func disturbRepository(r *round, random *rand.Rand, fault device.StoreFault) error {
	selected := drawElement(random, "", r.drawMachine(random).host)
	r.Trace.Info("disturbing the repository", "host", selected, "failed_fraction", fault.FailedFraction, "max_delay", fault.MaxDelay)
	fault.Selects = func(host string) bool { return selected == "" || host == selected }
	return holdFault(random, r.store.AddFault(fault))
}

func failRepository(r *round, random *rand.Rand) error {
	return disturbRepository(r, random, device.StoreFault{FailedFraction: drawElement(random, 0.03, 0.2, 1)})
}

func delayRepository(r *round, random *rand.Rand) error {
	return disturbRepository(r, random, device.StoreFault{MaxDelay: drawDuration(random, 20*time.Millisecond, 6*time.Second)})
}
