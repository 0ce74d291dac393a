package promises

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// rebuildDelay is the value of server --rebuild-after.
const rebuildDelay = 30 * time.Second

const wrongClockOffset = 365 * 24 * time.Hour

// A fault starts on a healthy cluster, and returns with all servers running. faulted node and other differ.
type fault func(c *cluster, faultedNode, other *server)

var faults = map[string]fault{
	"none":              func(*cluster, *server, *server) { time.Sleep(5 * time.Second) },
	"kill":              func(_ *cluster, faultedNode, _ *server) { restartServers(syscall.SIGKILL, faultedNode) },
	"kill-coordinators": killCoordinators,
	"kill-two":          func(_ *cluster, faultedNode, other *server) { restartServers(syscall.SIGKILL, faultedNode, other) },
	"kill-all":          func(c *cluster, _, _ *server) { restartServers(syscall.SIGKILL, c.servers...) },
	"terminate":         func(_ *cluster, faultedNode, _ *server) { restartServers(syscall.SIGTERM, faultedNode) },
	"freeze":            func(_ *cluster, faultedNode, _ *server) { freezeServers(faultedNode) },
	"freeze-two":        func(_ *cluster, faultedNode, other *server) { freezeServers(faultedNode, other) },
	"stutter": func(_ *cluster, faultedNode, _ *server) {
		for range 30 {
			faultedNode.sendSignal(syscall.SIGSTOP)
			time.Sleep(rand.N(150 * time.Millisecond))
			faultedNode.sendSignal(syscall.SIGCONT)
			time.Sleep(rand.N(50 * time.Millisecond))
		}
	},
	"stutter-two": slowDownFollowers,
	"slow-syncs":  slowDownSyncs,
	"wipe":        wipeDisk,
	"rollback":    func(c *cluster, faultedNode, _ *server) { rollBackDisk(c, faultedNode, func() {}) },
	"rollback-and-kill": func(c *cluster, faultedNode, other *server) {
		rollBackDisk(c, faultedNode, func() { other.stopProcess(syscall.SIGKILL) }, other)
	},
	"rollback-and-kill-all": func(c *cluster, faultedNode, _ *server) {
		others := c.listOtherServers(faultedNode)
		rollBackDisk(c, faultedNode, func() { killServers(others) }, others...)
	},
	"rollback-without-witnesses": func(c *cluster, faultedNode, lagging *server) {
		rollBackWithoutWitnesses(c, faultedNode, lagging, false)
	},
	"volume-rollback-without-witnesses": func(c *cluster, faultedNode, lagging *server) {
		rollBackWithoutWitnesses(c, faultedNode, lagging, true)
	},
	"lose-witness":               loseWitness,
	"lose-log-tail-and-kill-all": loseLogTail,
	"long-kill": func(_ *cluster, faultedNode, _ *server) {
		faultedNode.stopProcess(syscall.SIGKILL)
		time.Sleep(rebuildDelay + rand.N(4*time.Second))
		faultedNode.startProcess()
	},
	"interrupt-catch-up": interruptCatchUp,
	"long-freeze": func(_ *cluster, faultedNode, _ *server) {
		faultedNode.sendSignal(syscall.SIGSTOP)
		time.Sleep(rebuildDelay + rand.N(4*time.Second))
		faultedNode.sendSignal(syscall.SIGCONT)
	},
	"corrupt-log":     func(c *cluster, faultedNode, other *server) { corruptFiles(c, faultedNode, other, "log/*.log") },
	"corrupt-engine":  func(c *cluster, faultedNode, other *server) { corruptFiles(c, faultedNode, other, "engine/*.sst") },
	"damage-any-file": damageAnyFile,
	"empty-engine":    emptyEngine,
	"torn-tail":       tearLogTail,
	"full-disk":       func(c *cluster, faultedNode, _ *server) { fillDisks(c, faultedNode) },
	"full-disks":      func(c *cluster, _, _ *server) { fillDisks(c, c.servers...) },
	"partition": func(c *cluster, faultedNode, _ *server) {
		partitionServers([]*server{faultedNode}, c.listOtherServers(faultedNode))
	},
	"partition-halves": partitionHalves,
	"partition-link": func(_ *cluster, faultedNode, other *server) {
		partitionServers([]*server{faultedNode}, []*server{other})
	},
	"congested-link":    congestLink,
	"partition-one-way": partitionOneWay,
	"partition-random":  partitionRandomly,
	"power-loss":        func(_ *cluster, faultedNode, _ *server) { cutPower(faultedNode) },
	"power-loss-two":    func(_ *cluster, faultedNode, other *server) { cutPower(faultedNode, other) },
	"power-loss-all":    func(c *cluster, _, _ *server) { cutPower(c.servers...) },
	"disk-error":        func(_ *cluster, faultedNode, _ *server) { failDisks(faultedNode) },
	"disk-error-all":    func(c *cluster, _, _ *server) { failDisks(c.servers...) },
	"disk-sync-error":   failSync,
	"bare-majority":     restartBareMajority,
	"overlapping":       overlapFaults,
	"disk-read-error":   failReads,
	"disk-stall":        stallDisk,
	"rotate-key":        rotateEncryptionKey,
	"remove-node":       removeNode,
	"cancel-snapshots":  func(c *cluster, _, _ *server) { repeatAdminCommand(c, "snapshot", "cancel") },
	"prune-and-kill": func(c *cluster, faultedNode, _ *server) {
		var commands sync.WaitGroup
		commands.Go(func() { repeatAdminCommand(c, "snapshot", "prune") })
		defer commands.Wait()
		time.Sleep(rand.N(2 * time.Second))
		restartServers(syscall.SIGKILL, faultedNode)
	},
	"cancel-restore": func(c *cluster, _, _ *server) { c.isRestoreCanceled = c.tryAdmin("restore", "cancel") },
	"wrong-clock":    offsetClock,
	"drain": func(c *cluster, faultedNode, _ *server) {
		id := strconv.Itoa(c.waitUntilHealthy().getNodeID(faultedNode.clientAddress))
		for _, verb := range []string{"drain", "undrain"} {
			if result := c.runAdmin("node", verb, id); result.exitCode != 0 {
				c.t.Errorf("node %s %s: %+v", verb, id, result)
			}
		}
	},
}

// injectFault picks the coordinator as the faulted node in about half of the calls.
func (c *cluster) injectFault(name string, status clusterStatus) {
	servers := c.shuffleServers()
	index := slices.IndexFunc(servers, func(s *server) bool { return status.getNodeID(s.clientAddress) == status.Coordinator })
	if index > 0 && rand.N(3) == 0 {
		servers[0], servers[index] = servers[index], servers[0]
	}
	c.t.Logf("%s fault %s: %s (node %d), other %s, coordinator %d", formatTime(getTime()), name, filepath.Base(servers[0].volume),
		status.getNodeID(servers[0].clientAddress), filepath.Base(servers[1].volume), status.Coordinator)
	start := getTime()
	faults[name](c, servers[0], servers[1])
	c.statistics.recordEvent("fault "+name, getTime()-start)
	if isRecoverable := strings.HasPrefix(name, "power-loss") || strings.HasPrefix(name, "disk-") || name == "bare-majority" || name == "overlapping"; isRecoverable {
		recovered := c.waitUntilHealthy()
		for _, address := range c.clientAddresses {
			if id, oldID := recovered.getNodeID(address), status.getNodeID(address); id != oldID {
				c.t.Errorf("%s was rebuilt after the fault %s: node id %d, expected %d", address, name, id, oldID)
			}
		}
	}
}

func restartServers(signal syscall.Signal, servers ...*server) {
	for _, s := range servers {
		s.stopProcess(signal)
	}
	time.Sleep(rand.N(2 * time.Second))
	for _, s := range servers {
		s.startProcess()
	}
}

// repeatAdminCommand accepts any outcome: the checks of the snapshots show what a command damaged.
func repeatAdminCommand(c *cluster, arguments ...string) {
	for start := getTime(); getTime()-start < 5*time.Second; time.Sleep(rand.N(400 * time.Millisecond)) {
		c.statistics.recordEvent(fmt.Sprint(arguments, ", exit status ", c.runAdmin(arguments...).exitCode), 0)
	}
}

// killCoordinators kills several coordinators in a row. With -secure, it first makes the cluster start a full copy.
func killCoordinators(c *cluster, faultedNode, _ *server) {
	if c.secrets != nil {
		rotateEncryptionKey(c, faultedNode, nil)
	}
	for range 4 {
		coordinator := c.findCoordinator()
		time.Sleep(rand.N(2 * time.Second))
		restartServers(syscall.SIGKILL, coordinator)
	}
}

// interruptCatchUp keeps faulted node down while its peers truncate their logs, and then crashes it, or a peer, while it catches up.
func interruptCatchUp(_ *cluster, faultedNode, other *server) {
	faultedNode.stopProcess(syscall.SIGKILL)
	time.Sleep(5*time.Second + rand.N(15*time.Second))
	faultedNode.startProcess()
	for range 4 {
		time.Sleep(300*time.Millisecond + rand.N(1500*time.Millisecond))
		if s := []*server{faultedNode, faultedNode, other}[rand.N(3)]; s.namespace != "" {
			cutPower(s)
		} else {
			restartServers(syscall.SIGKILL, s)
		}
	}
}

// offsetClock makes the wall clock of one process wrong by a year. It needs a -binary that was built with "-tags faults".
func offsetClock(c *cluster, faultedNode, _ *server) {
	setOffset := func(offset time.Duration) {
		code, body, err := sendHTTP(c.getCredentials("admin"), http.MethodPost, faultedNode.adminAddress+"/debug/faults", fmt.Sprintf(`{"clock_offset": %d}`, offset))
		if code != http.StatusOK {
			c.t.Fatalf("POST /debug/faults: status %d: %s, %v", code, body, err)
		}
	}
	start := getTime()
	c.wrongClockPeriod.Store(&[2]time.Duration{start, infiniteTime})
	setOffset([]time.Duration{wrongClockOffset, -wrongClockOffset}[rand.N(2)])
	waitDuringFault()
	setOffset(0)
	c.wrongClockPeriod.Store(&[2]time.Duration{start, getTime()})
}

// removeNode removes faulted node for good, and lets it join as a new node. It needs more nodes than replicas.
func removeNode(c *cluster, faultedNode, _ *server) {
	faultedNode.isStopped = true
	requireOutput[document](c.t, c.runAdmin("node", "remove", strconv.Itoa(c.waitUntilHealthy().getNodeID(faultedNode.clientAddress))))
	select {
	case <-faultedNode.exited:
	case <-time.After(settleTimeout):
		c.t.Fatalf("server %s still runs after its removal", faultedNode.volume)
	}
	// The removal has revoked a certificate that no other server shares.
	if c.secrets != nil && faultedNode.namespace != "" {
		path := c.secrets.getPath("certs/" + faultedNode.host)
		requireNoError(c.t, errors.Join(os.Remove(path+".crt"), os.Remove(path+".key")))
		expectExitCode(c.t, 0, "certs", runCommand("certs", "--dir", c.secrets.getPath("certs"), faultedNode.host))
	}
	requireNoError(c.t, os.RemoveAll(faultedNode.getDataDirectory()))
	faultedNode.startProcess()
}

// restartBareMajority checks P8: a snapshot completes while faulted node stays down after a restart of all others.
func restartBareMajority(c *cluster, faultedNode, _ *server) {
	faultedNode.stopProcess(syscall.SIGKILL)
	restartServers(syscall.SIGKILL, c.listOtherServers(faultedNode)...)
	c.waitUntilAvailable("every shard serves without " + faultedNode.volume)
	expectExitCode(c.t, 0, "snapshot create with a bare majority", c.runAdmin("snapshot", "create"))
	faultedNode.startProcess()
}

func (c *cluster) waitUntilAvailable(description string) {
	c.waitUntil(description, func() error {
		status, err := c.getStatus()
		if err == nil && status.UnavailableCount > 0 {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// overlapFaults starts and ends faults that keep the disks intact, on any number of servers and without waiting for recovery.
func overlapFaults(c *cluster, _, _ *server) {
	undos := map[*server]func(){}
	for range 6 * len(c.servers) {
		time.Sleep(rand.N(4 * time.Second / time.Duration(len(c.servers))))
		s, kindCount := c.servers[rand.N(len(c.servers))], 3
		if undo := undos[s]; undo != nil {
			undo()
			delete(undos, s)
			continue
		}
		if s.namespace != "" {
			kindCount = 6
		}
		switch rand.N(kindCount) {
		case 0, 1:
			s.stopProcess(syscall.SIGKILL)
			undos[s] = s.startProcess
		case 2:
			s.sendSignal(syscall.SIGSTOP)
			undos[s] = func() { s.sendSignal(syscall.SIGCONT) }
		case 3:
			powerOff(s)
			undos[s] = s.remountAndStart
		default:
			undos[s] = dropPackets([]*server{s}, c.listOtherServers(s)[rand.N(2):])
		}
	}
	for _, undo := range undos {
		undo()
	}
}

func killServers(servers []*server) {
	for _, s := range servers {
		s.stopProcess(syscall.SIGKILL)
	}
}

func (c *cluster) listOtherServers(faultedNode *server) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s == faultedNode })
}

func freezeServers(servers ...*server) {
	for _, s := range servers {
		s.sendSignal(syscall.SIGSTOP)
	}
	time.Sleep(time.Second + rand.N(2*time.Second))
	for _, s := range servers {
		s.sendSignal(syscall.SIGCONT)
	}
}

// replaceDisk kills faulted node, calls changeDisk, restarts it with others, and expects it to get a new node id.
func replaceDisk(c *cluster, faultedNode *server, changeDisk func(), others ...*server) {
	oldID := c.waitUntilHealthy().getNodeID(faultedNode.clientAddress)
	faultedNode.stopProcess(syscall.SIGKILL)
	changeDisk()
	faultedNode.startProcess()
	for _, other := range others {
		time.Sleep(rand.N(3 * time.Second / time.Duration(len(others))))
		other.startProcess()
	}
	c.waitUntil(faultedNode.volume+" has a new node id", func() error {
		status, err := c.getStatus()
		if id := status.getNodeID(faultedNode.clientAddress); err == nil && (id == 0 || id == oldID) {
			return fmt.Errorf("its id is %d and was %d", id, oldID)
		}
		return err
	})
}

func wipeDisk(c *cluster, faultedNode, _ *server) {
	replaceDisk(c, faultedNode, func() { requireNoError(c.t, os.RemoveAll(faultedNode.getDataDirectory())) })
}

// backUpDisk restarts faulted node, and returns a function that puts its earlier data directory back.
func backUpDisk(c *cluster, faultedNode *server) (restoreBackup func()) {
	backup := filepath.Join(c.t.TempDir(), "backup")
	faultedNode.stopProcess(syscall.SIGKILL)
	requireProgram(c.t, "cp", "-a", faultedNode.getDataDirectory(), backup)
	faultedNode.startProcess()
	return func() {
		requireNoError(c.t, os.RemoveAll(faultedNode.getDataDirectory()))
		requireProgram(c.t, "mv", backup, faultedNode.getDataDirectory())
	}
}

// rollBackWithoutWitnesses starts a copied disk and a lagging one while all servers that saw the later writes are down.
func rollBackWithoutWitnesses(c *cluster, faultedNode, lagging *server, isVolume bool) {
	witnesses := slices.DeleteFunc(c.listOtherServers(faultedNode), func(s *server) bool { return s == lagging })
	lagging.stopProcess(syscall.SIGKILL)
	restoreBackup := backUpDisk(c, faultedNode)
	time.Sleep(3*time.Second + rand.N(time.Second))
	killServers(append(witnesses, faultedNode))
	restoreBackup()
	if isVolume {
		requireNoError(c.t, os.Remove(filepath.Join(faultedNode.getDataDirectory(), "current", "origin")))
	}
	faultedNode.startProcess()
	lagging.startProcess()
	time.Sleep(4*time.Second + rand.N(2*time.Second))
	for _, s := range witnesses {
		s.startProcess()
	}
}

// loseWitness wipes the only server that saw the last writes of faultedNode, which must then wait for "node accept-disk".
func loseWitness(c *cluster, faultedNode, witness *server) {
	killServers(slices.DeleteFunc(c.listOtherServers(faultedNode), func(s *server) bool { return s == witness }))
	time.Sleep(3 * time.Second)
	writer, hasWritten := c.createClient(time.Second), false
	defer writer.closeConnections()
	for index := 0; index < 32 && !hasWritten; index++ {
		key := "mixed:" + createHashTag()
		hasWritten = writer.sendTo([]*server{faultedNode, witness}[index%2].clientAddress, key, []string{"SET", key, "1"})[0].Text == "OK"
	}
	killServers([]*server{faultedNode, witness})
	requireNoError(c.t, os.RemoveAll(witness.getDataDirectory()))
	for _, s := range c.servers {
		s.startProcess()
	}
	time.Sleep(4 * time.Second)
	var code int
	c.waitUntil(faultedNode.volume+" responds", func() (err error) {
		code, _, err = sendHTTP(c.getCredentials(""), http.MethodGet, faultedNode.adminAddress+"/readyz", "")
		return err
	})
	c.statistics.recordEvent(fmt.Sprintf("node without a witness, has written: %t, /readyz: %d", hasWritten, code), 0)
	if code != http.StatusOK {
		expectExitCode(c.t, 0, "node accept-disk", runCommand("node", "accept-disk", "--data-dir", faultedNode.getDataDirectory()))
	} else if hasWritten {
		c.t.Errorf("%s is ready at %s, although its only witness was wiped", faultedNode.volume, formatTime(getTime()))
	}
}

// slowDownFollowers freezes two servers for less than the peer timeout each time, so that their shards commit slowly under the same leaders.
func slowDownFollowers(_ *cluster, faultedNode, other *server) {
	for range 12 {
		faultedNode.sendSignal(syscall.SIGSTOP)
		other.sendSignal(syscall.SIGSTOP)
		time.Sleep(250*time.Millisecond + rand.N(400*time.Millisecond))
		faultedNode.sendSignal(syscall.SIGCONT)
		other.sendSignal(syscall.SIGCONT)
		time.Sleep(rand.N(150 * time.Millisecond))
	}
}

// slowDownSyncs delays every fdatasync of two servers. Their shards commit slowly, while barriers succeed.
func slowDownSyncs(c *cluster, faultedNode, other *server) {
	for _, s := range []*server{faultedNode, other} {
		tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=400ms", "-p", strconv.Itoa(s.process.Process.Pid))
		requireNoError(c.t, tracer.Start())
		defer func() {
			requireNoError(c.t, tracer.Process.Signal(syscall.SIGTERM))
			_ = tracer.Wait() // It reports the signal.
		}()
	}
	time.Sleep(6 * time.Second)
}

// rollBackDisk removes the file by which a server recognizes a copy, so the rollback looks like that of a block device.
func rollBackDisk(c *cluster, faultedNode *server, beforeRestart func(), others ...*server) {
	restoreBackup := backUpDisk(c, faultedNode)
	c.waitUntilHealthy()
	time.Sleep(time.Second + rand.N(time.Second))
	replaceDisk(c, faultedNode, func() {
		beforeRestart()
		restoreBackup()
		requireNoError(c.t, os.Remove(filepath.Join(faultedNode.getDataDirectory(), "current", "origin")))
	}, others...)
}

// editFiles calls edit with the contents of each matching file, and the length without trailing zeros.
func (s *server) editFiles(pattern string, edit func(contents []byte, usedLength int)) {
	paths, err := filepath.Glob(filepath.Join(s.getDataDirectory(), "current", pattern))
	requireNoError(s.t, err)
	if len(paths) == 0 {
		s.t.Logf("%s has no file that matches %s", s.volume, pattern)
	}
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(s.t, err)
		edit(contents, len(bytes.TrimRight(contents, "\x00")))
		requireNoError(s.t, os.WriteFile(path, contents, 0o600))
	}
}

// corruptFiles flips one bit in about half of the files. Damage can stay unread, so the disk is wiped
// afterwards: otherwise it could add up to a majority with that of a later fault.
func corruptFiles(c *cluster, faultedNode, other *server, pattern string) {
	faultedNode.stopProcess(syscall.SIGTERM)
	isFirst := true
	faultedNode.editFiles(pattern, func(contents []byte, usedLength int) {
		if usedLength > 0 && (isFirst || rand.N(2) == 0) {
			contents[rand.N(usedLength)] ^= 1 << rand.N(8)
			isFirst = false
		}
	})
	faultedNode.startProcess()
	c.waitUntilHealthy()
	time.Sleep(4 * time.Second)
	wipeDisk(c, faultedNode, other)
}

// damageAnyFile flips a bit in, truncates or removes one file or directory. Like corruptFiles, it ends with a wipe.
func damageAnyFile(c *cluster, faultedNode, other *server) {
	faultedNode.stopProcess([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[rand.N(2)])
	patterns := []string{"*", "*", "log/*", "engine/*.sst", "engine/MANIFEST*", "engine/OPTIONS*", "engine/marker*", "engine/*.log"}
	var paths []string
	for len(paths) == 0 {
		paths, _ = filepath.Glob(filepath.Join(faultedNode.getDataDirectory(), "current", patterns[rand.N(len(patterns))]))
	}
	path, action := paths[rand.N(len(paths))], []string{"flip", "truncate", "remove"}[rand.N(3)]
	contents, _ := os.ReadFile(path) // A directory has no contents, and is removed.
	if usedLength := len(bytes.TrimRight(contents, "\x00")); usedLength == 0 || action == "remove" {
		action = "remove"
		requireNoError(c.t, os.RemoveAll(path))
	} else if action == "flip" {
		contents[rand.N(usedLength)] ^= 1 << rand.N(8)
		requireNoError(c.t, os.WriteFile(path, contents, 0o600))
	} else {
		requireNoError(c.t, os.Truncate(path, rand.Int64N(int64(usedLength))))
	}
	c.t.Logf("%s %s", action, path)
	faultedNode.startProcess()
	c.waitUntilHealthy()
	time.Sleep(3 * time.Second)
	wipeDisk(c, faultedNode, other)
}

// emptyEngine expects no new node id, because a node whose log is still complete can replay it.
func emptyEngine(c *cluster, faultedNode, _ *server) {
	faultedNode.stopProcess(syscall.SIGKILL)
	engine := filepath.Join(faultedNode.getDataDirectory(), "current", "engine")
	requireNoError(c.t, errors.Join(os.RemoveAll(engine), os.Mkdir(engine, 0o700)))
	faultedNode.startProcess()
	time.Sleep(3 * time.Second)
}

// tearLogTail writes garbage into the zeros after the last frame, as an interrupted write would.
func tearLogTail(c *cluster, faultedNode, _ *server) {
	oldID := c.waitUntilHealthy().getNodeID(faultedNode.clientAddress)
	faultedNode.stopProcess(syscall.SIGKILL)
	const blockSize = 4096
	faultedNode.editFiles("log/*.log", func(contents []byte, usedLength int) {
		start := ((usedLength+64)/blockSize + 1) * blockSize // A frame may end in a few zeros.
		for index := start; usedLength > blockSize && index < min(len(contents), start+700); index++ {
			contents[index] = byte(rand.N(256))
		}
	})
	faultedNode.startProcess()
	if id := c.waitUntilHealthy().getNodeID(faultedNode.clientAddress); id != oldID {
		c.t.Errorf("%s was rebuilt after a torn log tail: node id %d, expected %d", faultedNode.volume, id, oldID)
	}
}

// loseLogTail kills all servers, and zeroes the second half of each of faulted node's log segments.
func loseLogTail(c *cluster, faultedNode, _ *server) {
	others := c.listOtherServers(faultedNode)
	replaceDisk(c, faultedNode, func() {
		killServers(others)
		faultedNode.editFiles("log/*.log", func(contents []byte, usedLength int) { clear(contents[max(4096, usedLength/2):]) })
	}, others...)
}

// injectErrors starts strace, which fails the calls of systemCall that its expression "when" selects in each thread.
func (s *server) injectErrors(systemCall, when string) *exec.Cmd {
	tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-e", "trace="+systemCall, "-e", "inject="+systemCall+":error=EIO:when="+when,
		"-p", strconv.Itoa(s.process.Process.Pid))
	s.isStopped = true
	requireNoError(s.t, tracer.Start())
	return tracer
}

// failSync fails one fdatasync, while writes and retries succeed.
func failSync(c *cluster, faultedNode, _ *server) {
	tracer := faultedNode.injectErrors("fdatasync", "1")
	faultedNode.waitForFailure()
	requireNoError(c.t, tracer.Wait())
	faultedNode.startProcess()
}

// failReads fails every file read for a while. A restart first empties the caches. The server may stop or continue.
func failReads(c *cluster, faultedNode, _ *server) {
	restartServers(syscall.SIGTERM, faultedNode)
	c.waitUntilHealthy()
	time.Sleep(rand.N(2 * time.Second))
	tracer := faultedNode.injectErrors("pread64", "1+")
	select {
	case <-faultedNode.exited:
		faultedNode.waitForFailure()
	case <-time.After(4 * time.Second):
		_ = faultedNode.process.Process.Kill() // It may just have exited.
		<-faultedNode.exited
	}
	_ = tracer.Wait() // strace fails if the server exits while it attaches.
	faultedNode.startProcess()
}

// fillDisks leaves each volume 8 MiB for a while, and then nothing.
func fillDisks(c *cluster, servers ...*server) {
	if *tmpfsSize == "" {
		c.t.Fatal("the full-disk faults need -tmpfs-size")
	}
	for _, freeBytes := range []int64{8 << 20, 0} {
		for _, s := range servers {
			var usage syscall.Statfs_t
			requireNoError(c.t, syscall.Statfs(s.volume, &usage))
			filler := make([]byte, max(0, int64(usage.Bavail)*usage.Bsize-freeBytes))
			_ = os.WriteFile(filepath.Join(s.volume, fmt.Sprint("filler", freeBytes)), filler, 0o600) // ENOSPC is the goal.
		}
		time.Sleep(4 * time.Second)
	}
	for _, s := range servers {
		fillers, _ := filepath.Glob(filepath.Join(s.volume, "filler*"))
		for _, path := range fillers {
			requireNoError(c.t, os.Remove(path))
		}
	}
}
