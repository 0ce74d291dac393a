package promises

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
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

// rebuildDelay is the default of server --rebuild-after.
const rebuildDelay = 30 * time.Second

// A fault starts on a healthy cluster, and returns with all servers running. victim and other differ.
type fault func(c *cluster, victim, other *server)

var faults = map[string]fault{
	"none":       func(*cluster, *server, *server) { time.Sleep(5 * time.Second) },
	"kill":       func(_ *cluster, victim, _ *server) { restartServers(syscall.SIGKILL, victim) },
	"kill-two":   func(_ *cluster, victim, other *server) { restartServers(syscall.SIGKILL, victim, other) },
	"kill-all":   func(c *cluster, _, _ *server) { restartServers(syscall.SIGKILL, c.servers...) },
	"terminate":  func(_ *cluster, victim, _ *server) { restartServers(syscall.SIGTERM, victim) },
	"freeze":     func(_ *cluster, victim, _ *server) { freezeServers(victim) },
	"freeze-two": func(_ *cluster, victim, other *server) { freezeServers(victim, other) },
	"stutter": func(_ *cluster, victim, _ *server) {
		for range 30 {
			victim.sendSignal(syscall.SIGSTOP)
			time.Sleep(rand.N(150 * time.Millisecond))
			victim.sendSignal(syscall.SIGCONT)
			time.Sleep(rand.N(50 * time.Millisecond))
		}
	},
	"wipe":     wipeDisk,
	"rollback": func(c *cluster, victim, _ *server) { rollBackDisk(c, victim, func() {}) },
	"rollback-and-kill": func(c *cluster, victim, other *server) {
		rollBackDisk(c, victim, func() { other.stopProcess(syscall.SIGKILL) }, other)
	},
	"rollback-and-kill-all": func(c *cluster, victim, _ *server) {
		others := c.listOtherServers(victim)
		rollBackDisk(c, victim, func() { killServers(others) }, others...)
	},
	"rollback-without-witnesses": rollBackWithoutWitnesses,
	"lose-log-tail-and-kill-all": loseLogTail,
	"long-kill": func(_ *cluster, victim, _ *server) {
		victim.stopProcess(syscall.SIGKILL)
		time.Sleep(rebuildDelay + rand.N(4*time.Second))
		victim.startProcess()
	},
	"long-freeze": func(_ *cluster, victim, _ *server) {
		victim.sendSignal(syscall.SIGSTOP)
		time.Sleep(rebuildDelay + rand.N(4*time.Second))
		victim.sendSignal(syscall.SIGCONT)
	},
	"corrupt-log":       func(c *cluster, victim, other *server) { corruptFiles(c, victim, other, "log/*.log") },
	"corrupt-engine":    func(c *cluster, victim, other *server) { corruptFiles(c, victim, other, "engine/*.sst") },
	"damage-any-file":   damageAnyFile,
	"empty-engine":      emptyEngine,
	"torn-tail":         tearLogTail,
	"full-disk":         func(c *cluster, victim, _ *server) { fillDisks(c, victim) },
	"full-disks":        func(c *cluster, _, _ *server) { fillDisks(c, c.servers...) },
	"partition":         func(c *cluster, victim, _ *server) { partitionServers([]*server{victim}, c.listOtherServers(victim)) },
	"partition-halves":  partitionHalves,
	"partition-link":    func(_ *cluster, victim, other *server) { partitionServers([]*server{victim}, []*server{other}) },
	"partition-one-way": partitionOneWay,
	"partition-random":  partitionRandomly,
	"power-loss":        func(_ *cluster, victim, _ *server) { cutPower(victim) },
	"power-loss-two":    func(_ *cluster, victim, other *server) { cutPower(victim, other) },
	"power-loss-all":    func(c *cluster, _, _ *server) { cutPower(c.servers...) },
	"disk-error":        func(_ *cluster, victim, _ *server) { failDisks(victim) },
	"disk-error-all":    func(c *cluster, _, _ *server) { failDisks(c.servers...) },
	"disk-sync-error":   failSync,
	"bare-majority":     restartBareMajority,
	"overlapping":       overlapFaults,
	"disk-read-error":   failReads,
	"disk-stall":        stallDisk,
	"rotate-key":        rotateEncryptionKey,
	"remove-node":       removeNode,
	"cancel-snapshots":  func(c *cluster, _, _ *server) { repeatAdminCommand(c, "snapshot", "cancel") },
	"prune-and-kill": func(c *cluster, victim, _ *server) {
		var commands sync.WaitGroup
		commands.Go(func() { repeatAdminCommand(c, "snapshot", "prune") })
		defer commands.Wait()
		time.Sleep(rand.N(2 * time.Second))
		restartServers(syscall.SIGKILL, victim)
	},
	"cancel-restore": func(c *cluster, _, _ *server) { c.runAdmin("restore", "cancel") },
	"drain": func(c *cluster, victim, _ *server) {
		id := strconv.Itoa(c.waitUntilHealthy().getNodeID(victim.clientAddress))
		for _, verb := range []string{"drain", "undrain"} {
			if result := c.runAdmin("node", verb, id); result.exitCode != 0 {
				c.t.Errorf("node %s %s: %+v", verb, id, result)
			}
		}
	},
}

// injectFault picks the coordinator as the victim in about half of the calls.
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

// removeNode removes victim for good, and lets it join as a new node. It needs more nodes than replicas.
func removeNode(c *cluster, victim, _ *server) {
	victim.isStopped = true
	requireOutput[document](c.t, c.runAdmin("node", "remove", strconv.Itoa(c.waitUntilHealthy().getNodeID(victim.clientAddress))))
	select {
	case <-victim.exited:
	case <-time.After(settleTimeout):
		c.t.Fatalf("server %s still runs after its removal", victim.volume)
	}
	requireNoError(c.t, os.RemoveAll(victim.getDataDirectory()))
	victim.startProcess()
}

// restartBareMajority checks P8: a snapshot completes while victim stays down after a restart of all others.
func restartBareMajority(c *cluster, victim, _ *server) {
	victim.stopProcess(syscall.SIGKILL)
	restartServers(syscall.SIGKILL, c.listOtherServers(victim)...)
	c.waitUntil("every shard serves without "+victim.volume, func() error {
		status, err := c.getStatus()
		if err == nil && status.UnavailableCount > 0 {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
	expectExitCode(c.t, 0, "snapshot create with a bare majority", c.runAdmin("snapshot", "create"))
	victim.startProcess()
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

func (c *cluster) listOtherServers(victim *server) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s == victim })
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

// replaceDisk kills victim, calls changeDisk, restarts it with others, and expects it to get a new node id.
func replaceDisk(c *cluster, victim *server, changeDisk func(), others ...*server) {
	oldID := c.waitUntilHealthy().getNodeID(victim.clientAddress)
	victim.stopProcess(syscall.SIGKILL)
	changeDisk()
	victim.startProcess()
	for _, other := range others {
		time.Sleep(rand.N(3 * time.Second / time.Duration(len(others))))
		other.startProcess()
	}
	c.waitUntil(victim.volume+" has a new node id", func() error {
		status, err := c.getStatus()
		if id := status.getNodeID(victim.clientAddress); err == nil && (id == 0 || id == oldID) {
			return fmt.Errorf("its id is %d and was %d", id, oldID)
		}
		return err
	})
}

func wipeDisk(c *cluster, victim, _ *server) {
	replaceDisk(c, victim, func() { requireNoError(c.t, os.RemoveAll(victim.getDataDirectory())) })
}

// backUpDisk restarts victim, and returns a function that puts its earlier data directory back.
func backUpDisk(c *cluster, victim *server) (restoreBackup func()) {
	backup := filepath.Join(c.t.TempDir(), "backup")
	victim.stopProcess(syscall.SIGKILL)
	requireProgram(c.t, "cp", "-a", victim.getDataDirectory(), backup)
	victim.startProcess()
	return func() {
		requireNoError(c.t, os.RemoveAll(victim.getDataDirectory()))
		requireProgram(c.t, "mv", backup, victim.getDataDirectory())
	}
}

// rollBackWithoutWitnesses starts a copied disk and a lagging one while all servers that saw the later writes are down.
func rollBackWithoutWitnesses(c *cluster, victim, lagging *server) {
	witnesses := slices.DeleteFunc(c.listOtherServers(victim), func(s *server) bool { return s == lagging })
	lagging.stopProcess(syscall.SIGKILL)
	restoreBackup := backUpDisk(c, victim)
	time.Sleep(3*time.Second + rand.N(time.Second))
	killServers(append(witnesses, victim))
	restoreBackup()
	victim.startProcess()
	lagging.startProcess()
	time.Sleep(4*time.Second + rand.N(2*time.Second))
	for _, s := range witnesses {
		s.startProcess()
	}
}

// rollBackDisk removes the file by which a server recognizes a copy, so the rollback looks like that of a block device.
func rollBackDisk(c *cluster, victim *server, beforeRestart func(), others ...*server) {
	restoreBackup := backUpDisk(c, victim)
	c.waitUntilHealthy()
	time.Sleep(time.Second + rand.N(time.Second))
	replaceDisk(c, victim, func() {
		beforeRestart()
		restoreBackup()
		requireNoError(c.t, os.Remove(filepath.Join(victim.getDataDirectory(), "current", "origin")))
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
func corruptFiles(c *cluster, victim, other *server, pattern string) {
	victim.stopProcess(syscall.SIGTERM)
	isFirst := true
	victim.editFiles(pattern, func(contents []byte, usedLength int) {
		if usedLength > 0 && (isFirst || rand.N(2) == 0) {
			contents[rand.N(usedLength)] ^= 1 << rand.N(8)
			isFirst = false
		}
	})
	victim.startProcess()
	c.waitUntilHealthy()
	time.Sleep(4 * time.Second)
	wipeDisk(c, victim, other)
}

// damageAnyFile flips a bit in, truncates or removes one file or directory. Like corruptFiles, it ends with a wipe.
func damageAnyFile(c *cluster, victim, other *server) {
	victim.stopProcess([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[rand.N(2)])
	patterns := []string{"*", "*", "log/*", "engine/*.sst", "engine/MANIFEST*", "engine/OPTIONS*", "engine/marker*", "engine/*.log"}
	var paths []string
	for len(paths) == 0 {
		paths, _ = filepath.Glob(filepath.Join(victim.getDataDirectory(), "current", patterns[rand.N(len(patterns))]))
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
	victim.startProcess()
	c.waitUntilHealthy()
	time.Sleep(3 * time.Second)
	wipeDisk(c, victim, other)
}

// emptyEngine expects no new node id, because a node whose log is still complete can replay it.
func emptyEngine(c *cluster, victim, _ *server) {
	victim.stopProcess(syscall.SIGKILL)
	engine := filepath.Join(victim.getDataDirectory(), "current", "engine")
	requireNoError(c.t, errors.Join(os.RemoveAll(engine), os.Mkdir(engine, 0o700)))
	victim.startProcess()
	time.Sleep(3 * time.Second)
}

// tearLogTail writes garbage into the zeros after the last frame, as an interrupted write would.
func tearLogTail(c *cluster, victim, _ *server) {
	oldID := c.waitUntilHealthy().getNodeID(victim.clientAddress)
	victim.stopProcess(syscall.SIGKILL)
	const blockSize = 4096
	victim.editFiles("log/*.log", func(contents []byte, usedLength int) {
		start := ((usedLength+64)/blockSize + 1) * blockSize // A frame may end in a few zeros.
		for index := start; usedLength > blockSize && index < min(len(contents), start+700); index++ {
			contents[index] = byte(rand.N(256))
		}
	})
	victim.startProcess()
	if id := c.waitUntilHealthy().getNodeID(victim.clientAddress); id != oldID {
		c.t.Errorf("%s was rebuilt after a torn log tail: node id %d, expected %d", victim.volume, id, oldID)
	}
}

// loseLogTail kills all servers, and zeroes the second half of each of victim's log segments.
func loseLogTail(c *cluster, victim, _ *server) {
	others := c.listOtherServers(victim)
	replaceDisk(c, victim, func() {
		killServers(others)
		victim.editFiles("log/*.log", func(contents []byte, usedLength int) { clear(contents[max(4096, usedLength/2):]) })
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
func failSync(c *cluster, victim, _ *server) {
	tracer := victim.injectErrors("fdatasync", "1")
	victim.waitForFailure()
	requireNoError(c.t, tracer.Wait())
	victim.startProcess()
}

// failReads fails every file read for a while. A restart first empties the caches. The server may stop or continue.
func failReads(c *cluster, victim, _ *server) {
	restartServers(syscall.SIGTERM, victim)
	c.waitUntilHealthy()
	time.Sleep(rand.N(2 * time.Second))
	tracer := victim.injectErrors("pread64", "1+")
	select {
	case <-victim.exited:
		victim.waitForFailure()
	case <-time.After(4 * time.Second):
		_ = victim.process.Process.Kill() // It may just have exited.
		<-victim.exited
	}
	_ = tracer.Wait() // strace fails if the server exits while it attaches.
	victim.startProcess()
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
