package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	namespaceVariable = "PROMISES_IN_PRIVATE_NAMESPACES"
	// unusedLinkAddress belongs to no interface, so packets that are sent to it are dropped without an error.
	unusedLinkAddress = "02:00:00:00:00:ff"
	// ext4Shutdown is EXT4_IOC_SHUTDOWN, and noLogFlush its argument EXT4_GOING_FLAGS_NOLOGFLUSH.
	ext4Shutdown, noLogFlush = 0x8004587d, 2
	bridgeHost               = "192.0.2.254"
	volumeSize               = "4G"
)

// enterPrivateNamespaces runs this program again in its own network and mount namespaces, so that
// its bridge and its mounts are invisible to the machine and end with the process.
func enterPrivateNamespaces() {
	if os.Getenv(namespaceVariable) != "" {
		return
	}
	const script = `set -e
		mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns
		ip link set lo up; ip link add name servers type bridge; ip address add ` + bridgeHost + `/24 dev servers; ip link set servers up
		exec "$@"`
	path, err := exec.LookPath("unshare")
	if err == nil {
		err = syscall.Exec(path, append([]string{path, "--net", "--mount", "sh", "-c", script, "sh"}, os.Args...), append(os.Environ(), namespaceVariable+"=1"))
	}
	panic(err)
}

// createNamespace connects a new network namespace to the bridge.
func (s *server) createNamespace(index int) {
	s.namespace, s.host = fmt.Sprint("server", index), fmt.Sprint("192.0.2.", index+1)
	for _, arguments := range []string{"netns add NAME", "link add name NAME type veth peer name eth0 netns NAME", "link set NAME master servers up",
		"-n NAME address add " + s.host + "/24 dev eth0", "-n NAME link set eth0 up", "-n NAME link set lo up"} {
		requireProgram(s.t, "ip", strings.Fields(strings.ReplaceAll(arguments, "NAME", s.namespace))...)
	}
}

// createFileSystem mounts a new ext4 image on the volume.
func (s *server) createFileSystem() {
	requireProgram(s.t, "mkfs.ext4", "-q", s.volume+".img", volumeSize)
	s.mountVolume()
	s.t.Cleanup(s.unmountVolume)
}

func (s *server) mountVolume() {
	requireProgram(s.t, "mount", "-o", "loop,discard", s.volume+".img", s.volume)
}
func (s *server) unmountVolume() { requireProgram(s.t, "umount", s.volume) }

// requireIsolation keeps a fault from reaching a file system or an interface that the test did not create.
func (s *server) requireIsolation() {
	var volume, parent syscall.Stat_t
	requireNoError(s.t, syscall.Stat(s.volume, &volume))
	requireNoError(s.t, syscall.Stat(filepath.Dir(s.volume), &parent))
	if s.namespace == "" || volume.Dev == parent.Dev {
		s.t.Fatalf("%s is not isolated; this fault needs -isolate", s.volume)
	}
}

// dropCounts has, by sender and receiver, the number of faults that drop their packets.
var (
	dropCounts = map[[2]*server]int{}
	dropMutex  sync.Mutex
)

// dropPackets drops what senders send to receivers, until the returned function is called. Clients still reach both.
func dropPackets(senders, receivers []*server) (heal func()) {
	changeNeighbors := func(delta int, verb string, arguments ...string) {
		dropMutex.Lock()
		defer dropMutex.Unlock()
		for _, sender := range senders {
			if sender.namespace == "" {
				sender.t.Fatalf("%s has no network namespace; this fault needs -isolate", sender.volume)
			}
			for _, receiver := range receivers {
				link := [2]*server{sender, receiver}
				dropCounts[link] += delta
				if delta < 0 && dropCounts[link] > 0 {
					continue
				}
				requireProgram(sender.t, "ip", append([]string{"-n", sender.namespace, "neighbor", verb, receiver.host, "dev", "eth0"}, arguments...)...)
			}
		}
	}
	changeNeighbors(1, "replace", "lladdr", unusedLinkAddress, "nud", "permanent")
	return func() { changeNeighbors(-1, "delete") }
}

func waitDuringFault() { time.Sleep(1500*time.Millisecond + rand.N(5*time.Second)) }

func partitionServers(first, second []*server) {
	defer dropPackets(first, second)()
	defer dropPackets(second, first)()
	waitDuringFault()
}

func partitionHalves(c *cluster, _, _ *server) {
	servers := c.shuffleServers()
	partitionServers(servers[:len(servers)/2], servers[len(servers)/2:])
}

func partitionOneWay(c *cluster, faultedNode, _ *server) {
	sides := [][]*server{{faultedNode}, c.listOtherServers(faultedNode)}
	sender := rand.N(2)
	defer dropPackets(sides[sender], sides[1-sender])()
	waitDuringFault()
}

// partitionRandomly cuts another set of links about every second, which is the time that a failover takes.
func partitionRandomly(c *cluster, _, _ *server) {
	for range 8 {
		servers := c.shuffleServers()
		heal := dropPackets(servers[:1], servers[1:2+rand.N(len(servers)-1)])
		time.Sleep(500*time.Millisecond + rand.N(time.Second))
		heal()
	}
}

// congestLink limits the rate at which faultedNode sends, while other restarts and catches up.
func congestLink(c *cluster, faultedNode, other *server) {
	faultedNode.requireIsolation()
	rate := fmt.Sprint(2+rand.N(20), "mbit")
	requireProgram(c.t, "tc", "-n", faultedNode.namespace, "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", rate, "burst", "64k", "latency", "1s")
	defer requireProgram(c.t, "tc", "-n", faultedNode.namespace, "qdisc", "delete", "dev", "eth0", "root")
	restartServers(syscall.SIGKILL, other)
	waitDuringFault()
}

// shutDownVolume stops the file system without flushing its journal. What was not synced is lost, and every later write and sync fails with EIO.
func (s *server) shutDownVolume() {
	s.requireIsolation()
	directory, err := os.Open(s.volume)
	requireNoError(s.t, err)
	defer directory.Close()
	requireNoError(s.t, unix.IoctlSetPointerInt(int(directory.Fd()), ext4Shutdown, noLogFlush))
}

func (s *server) remountAndStart() {
	s.unmountVolume()
	s.mountVolume()
	s.startProcess()
}

// powerOff requires the servers to run until SIGSTOP. A thread that has not stopped yet can then meet the failed disk, and exit first.
func powerOff(servers ...*server) {
	for _, s := range servers {
		s.sendSignal(syscall.SIGSTOP)
		s.isStopped = true
	}
	for _, s := range servers {
		s.shutDownVolume()
	}
	for _, s := range servers {
		_ = s.process.Process.Kill()
		<-s.exited
	}
}

func cutPower(servers ...*server) {
	powerOff(servers...)
	time.Sleep(rand.N(2 * time.Second))
	for _, s := range servers {
		s.remountAndStart()
	}
}

// failDisks expects each server to exit with an error. A write that one acknowledged meanwhile is lost, and the checkers find it.
func failDisks(servers ...*server) {
	for _, s := range servers {
		s.isStopped = true
		s.shutDownVolume()
	}
	// A follower whose peers have all exited has nothing to write, and notices the failure only when they return.
	var idleServers []*server
	time.Sleep(2 * time.Second)
	for _, s := range servers {
		select {
		case <-s.exited:
			s.waitForFailure()
			s.remountAndStart()
		default:
			idleServers = append(idleServers, s)
		}
	}
	for _, s := range idleServers {
		s.waitForFailure()
		s.remountAndStart()
	}
}

func stallDisk(_ *cluster, faultedNode, _ *server) {
	faultedNode.requireIsolation()
	requireProgram(faultedNode.t, "fsfreeze", "--freeze", faultedNode.volume)
	waitDuringFault()
	requireProgram(faultedNode.t, "fsfreeze", "--unfreeze", faultedNode.volume)
}

func (c *cluster) shuffleServers() []*server {
	servers := slices.Clone(c.servers)
	rand.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	return servers
}
