package nodesim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	copySubnet = "203.0.113."
	// cloneLifetime outlasts the delays after which a server at a new address may take part.
	cloneLifetime = 50 * time.Second
)

// editDataDirectory runs an offline command on the disk of a stopped server.
func editDataDirectory(disk *device.Disk, edit func(*datadir.Directory) error) error {
	directory, err := datadir.LockOn(disk, dataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(edit(directory), directory.Close())
}

// moveServers restarts some or all servers at new addresses. Without a deployment name, that needs `node adopt`.
func moveServers(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines := r.site.shuffleMachines(random)
	for _, m := range machines[:1+random.IntN(len(machines))] {
		drawElement(random, m.stop, m.kill, func() { m.cutPower(random) })()
		r.site.removeMachine(m)
		r.site.addMachine(m.getDisk())
		if r.site.config.DeploymentName != "" {
			continue
		}
		if err := editDataDirectory(m.getDisk(), func(directory *datadir.Directory) error { return identity.Adopt(directory, "") }); err != nil {
			return err
		}
	}
	r.site.startMachines()
	return nil
}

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

// copySite returns stopped servers at other addresses, on volume snapshots of machines that are at most maxSkew apart.
func (r *round) copySite(random *rand.Rand, machines []*machine, maxSkew time.Duration) (copied *site, destroy func()) {
	copied = r.newSite(copySubnet, len(machines), r.site.config)
	for _, volume := range r.copyVolumes(random, machines, maxSkew) {
		copied.addMachine(volume)
	}
	return copied, copied.destroy
}

// startClones starts undeclared copies of some or all running servers, which reach the repository and may reach
// their originals. They must neither take a write nor store an object.
func startClones(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	machines := r.site.shuffleMachines(random)
	clones, destroy := r.copySite(random, machines[:drawElement(random, 1, 2, len(machines), len(machines))], 0)
	defer destroy()
	if random.IntN(2) == 0 {
		hosts := listAddresses(clones.listMachines(), "")
		defer r.blockLinksBetween(hosts, listAddresses(machines, ""))()
	}
	defer r.forbidUploads(clones)()
	keepsSeeds := random.IntN(2) == 0
	for _, m := range clones.listMachines() {
		if keepsSeeds {
			m.editConfig(func(config *node.Config) {
				config.JoinAddresses = append(config.JoinAddresses, listAddresses(machines, peerPort)...)
			})
		}
		m.start()
	}
	time.Sleep(cloneLifetime)
	for _, address := range listAddresses(clones.listMachines(), clientPort) {
		for number := range 16 {
			if _, err := r.clients[0].Call(r.ctx, address, "SET", r.formatKey(scratchPrefix, number), "clone"); err == nil {
				return fmt.Errorf("the undeclared copy at %s has acknowledged a write", address)
			}
		}
	}
	return nil
}

func (r *round) forbidUploads(copied *site) (permit func()) {
	return r.store.AddFault(device.StoreFault{
		Selects:  copied.hasHost,
		OnCommit: func(host, name string) { r.fail(fmt.Errorf("the copy on %s has stored %s", host, name)) },
	})
}

// forkCluster runs `node fork` on volume snapshots of all servers. The copy must serve whole transactions,
// and if the snapshots are of one instant, that instant's state.
func forkCluster(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	maxSkew, observed := drawSkew(random), observation{}
	observed.Start = r.readClock()
	fork, destroy := r.copySite(random, r.site.shuffleMachines(random), maxSkew)
	observed.End = r.readClock()
	defer destroy()
	defer r.forbidUploads(fork)()
	for _, m := range fork.listMachines() {
		if err := editDataDirectory(m.getDisk(), func(directory *datadir.Directory) error {
			_, err := identity.Fork(directory, "", r.name)
			return err
		}); err != nil {
			return err
		}
		m.start()
	}
	err := retryUntil(time.Minute, func() error {
		reader, err := fork.connectClient(operatorHost)
		if err == nil {
			defer reader.Close()
			observed.state, err = reader.readState()
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the fork does not serve: %w", err)
	}
	r.update(func() { r.forks = append(r.forks, forkedState{observed, maxSkew > 0}) })
	return nil
}
