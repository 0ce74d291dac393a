package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// An activity is something that an operator, the network or the repository does while a fault lasts.
// Its commands may fail. The checkers hold the cluster to those that succeed.
type activity func(c *cluster, w *workload)

var activities = map[string]activity{
	"hold":   repeatActivity(holdRecoveryPoint),
	"delete": repeatActivity(deleteSnapshot),
	"prune":  func(c *cluster, _ *workload) { repeatAdminCommand(c, "snapshot", "prune", "--keep-last", "2") },
	"scrub":  func(c *cluster, _ *workload) { repeatAdminCommand(c, "snapshot", "scrub") },
	"cancel": func(c *cluster, _ *workload) { repeatAdminCommand(c, "snapshot", "cancel") },
	"dry-run": repeatActivity(func(c *cluster, _ *workload) {
		c.tryAdmin("restore", "@now", "--replace", "--dry-run")
		c.tryAdmin("shard", "recover", "--dry-run")
	}),
	"mistakes":     repeatActivity(runMistakenCommand),
	"pause-writes": pauseWrites,
	"overload":     overloadNode,
	"drain-leaders": func(c *cluster, _ *workload) {
		if status, err := c.getStatus(); err == nil {
			id := strconv.Itoa(status.Nodes[rand.N(len(status.Nodes))].ID)
			c.tryAdmin("node", "drain", id, "--leaders-only")
			time.Sleep(rand.N(2 * time.Second))
			c.waitUntil("node "+id+" is not drained", func() error {
				c.tryAdmin("node", "undrain", id)
				if result := c.runAdmin("status"); result.exitCode != 0 || strings.Contains(result.stdout, "LEADERS_DRAINED") {
					return fmt.Errorf("status is %+v", result)
				}
				return nil
			})
		}
	},
	"schedule": func(c *cluster, _ *workload) {
		c.tryAdmin("snapshot", "schedule", "--interval", []string{"0", "2s"}[rand.N(2)], "--recovery-interval", "0")
		waitDuringFault()
		c.retryAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "1s")
	},
	"s3-unreliable":     func(c *cluster, _ *workload) { setDuringFault(&c.s3.isUnreliable) },
	"s3-frozen":         func(c *cluster, _ *workload) { setDuringFault(&c.s3.isFrozen) },
	"s3-deny-deletions": func(c *cluster, _ *workload) { setDuringFault(&c.s3.deniesDeletions) },
	"move-repository":   func(c *cluster, _ *workload) { useMountPoint(c, waitDuringFault) },
	"unmount-repository": func(c *cluster, _ *workload) {
		useMountPoint(c, func() {
			time.Sleep(rand.N(time.Second))
			c.setMountTarget(c.t.TempDir())
			defer c.setMountTarget(c.repository)
			waitDuringFault()
		})
	},
	"dead-link": func(c *cluster, _ *workload) {
		servers := c.shuffleServers()
		partitionServers(servers[:1], servers[1:2])
	},
}

// tryAdmin runs a command that a fault may make fail, and reports whether it succeeded.
func (c *cluster) tryAdmin(arguments ...string) bool {
	start := getTime()
	result := c.runAdmin(arguments...)
	c.statistics.recordEvent(fmt.Sprint(arguments[:min(2, len(arguments))], ", exit status ", result.exitCode), getTime()-start)
	if result.exitCode != 0 && result.exitCode != 1 {
		c.t.Errorf("%v at %s: %+v, expected exit status 0 or 1", arguments, formatTime(start), result)
	}
	return result.exitCode == 0
}

func (c *cluster) retryAdmin(arguments ...string) (result commandResult) {
	c.waitUntil(fmt.Sprint(arguments, " succeeds"), func() error {
		result = c.runAdmin(arguments...)
		if result.exitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	return result
}

func repeatActivity(step activity) activity {
	return func(c *cluster, w *workload) {
		for start := getTime(); getTime()-start < 3*time.Second; time.Sleep(rand.N(400 * time.Millisecond)) {
			step(c, w)
		}
	}
}

func setDuringFault(setting *atomic.Bool) {
	setting.Store(true)
	defer setting.Store(false)
	waitDuringFault()
}

func holdRecoveryPoint(c *cluster, w *workload) {
	w.mutex.Lock()
	points := w.Points
	w.mutex.Unlock()
	if len(points) == 0 {
		return
	}
	// The oldest candidates are about to expire. For one that has, the time selects an earlier snapshot.
	point := points[len(points)-1-rand.N(min(len(points), int(recoveryWindow/time.Second)))]
	if c.tryAdmin("snapshot", "hold", point.buildSelector(0)[0], "--reason", w.Prefix) && !c.isExpired(point) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.HeldIDs = append(w.HeldIDs, point.ID)
	}
}

// deleteSnapshot also tries to delete held snapshots.
func deleteSnapshot(c *cluster, w *workload) {
	ids := c.listSnapshotIDs()
	if len(ids) == 0 {
		return
	}
	if id := ids[len(ids)-1-rand.N(min(len(ids), 6))]; c.tryAdmin("snapshot", "delete", id) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.DeletedIDs = append(w.DeletedIDs, id)
	}
}

// runMistakenCommand runs a command that must be refused.
func runMistakenCommand(c *cluster, w *workload) {
	commands := []string{"restore @now", "restore latest", "restore @2001-01-01T00:00:00Z --replace", "restore @now --replace --cluster another",
		"restore latest --replace --repository " + c.t.TempDir(), "pause-writes --cluster another", "snapshot delete latest --cluster another",
		"snapshot settings --repository " + *binaryPath + "/below-a-file", "init --shards 3 --repository " + c.t.TempDir(), "node remove 9999"}
	command := commands[rand.N(len(commands))]
	w.assertCheckResult(command, c.runAdmin(strings.Fields(command)...), false)
}

func pauseWrites(c *cluster, w *workload) {
	defer c.retryAdmin("resume-writes")
	if c.tryAdmin("pause-writes") {
		start := getTime()
		time.Sleep(rand.N(4 * time.Second))
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.Pauses = append(w.Pauses, [2]time.Duration{start, getTime()})
	}
}

// checkPauses checks that no append succeeded within a pause.
func (r *record) checkPauses() {
	for _, operations := range r.Lists {
		for _, write := range operations {
			for _, pause := range r.Pauses {
				if write.Command[0] == "APPEND" && write.Reply.Error == "" && write.Start > pause[0] && write.End < pause[1] {
					r.addViolation("write-pause", "%v at %s succeeded in the pause from %s to %s", write.Command, formatTime(write.Start), formatTime(pause[0]), formatTime(pause[1]))
				}
			}
		}
	}
}

// getMountPoint returns a symbolic link that stands for the mount point of a network file system.
func (c *cluster) getMountPoint() string { return c.repository + ".mount" }

func (c *cluster) setMountTarget(directory string) {
	temporaryPath := c.getMountPoint() + ".tmp"
	requireNoError(c.t, errors.Join(os.Symlink(directory, temporaryPath), os.Rename(temporaryPath, c.getMountPoint())))
}

// useMountPoint lets the cluster reach its repository as a directory while run runs, and then through S3 again.
func useMountPoint(c *cluster, run func()) {
	c.mountMutex.Lock()
	defer c.mountMutex.Unlock()
	c.setMountTarget(c.repository)
	c.tryAdmin("snapshot", "settings", "--repository", c.getMountPoint())
	run()
	c.retryAdmin("snapshot", "settings", "--repository", c.s3.location)
}
