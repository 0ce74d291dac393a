//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

const (
	// tickInterval is the resolution of stalls and of the CPU limit.
	tickInterval = time.Millisecond
	// Stalls are log-uniform from minStall to a bound that is proportional to the stolen share, and is maxStall at maxStallShare.
	minStall, maxStall, maxStallShare = 5 * time.Millisecond, 100 * time.Millisecond, 0.75
	// A server can save its allowance for burstInterval. One that has spent it resumes with that of resumeInterval.
	burstInterval, resumeInterval = 20 * time.Millisecond, 3 * time.Millisecond
)

// machine limits one server with a token bucket of CPU time, which is not refilled during a stall.
type machine struct {
	node                         *devcluster.Node
	random                       *rand.Rand
	stolenShare                  float64
	isStopped, isThrottled       bool
	tokens, cpuTime, tickTime    time.Duration
	stallStartTime, stallEndTime time.Duration
	// spentTime sums the CPU time of the server, and the allowance that its stalls have cost.
	spentTime time.Duration
}

// limitMachines returns after the measured period, with every server running. idleShare is the part of the allowances that went unused.
func limitMachines(ctx context.Context, nodes []*devcluster.Node, shares *schedule, scheduleLog io.Writer) (idleShare float64) {
	machines := make([]*machine, len(nodes))
	for index, node := range nodes {
		machines[index] = &machine{node: node, random: rand.New(rand.NewPCG(*seed, uint64(index+1)))}
		machines[index].cpuTime = machines[index].readCPUTime()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime, interval := time.Now(), unix.NsecToTimespec(int64(tickInterval))
	for now := time.Duration(0); now < *duration-onsetDelay+time.Second && ctx.Err() == nil; now = time.Since(startTime) {
		if now >= shares.epochEndTime {
			_, _ = fmt.Fprintf(scheduleLog, "%.1f s: stolen %% by node:", now.Seconds())
			for index, share := range shares.startEpoch() {
				machines[index].stolenShare = share
				machines[index].scheduleStall(now)
				_, _ = fmt.Fprintf(scheduleLog, " %d:%.0f", nodes[index].ID(), 100*share)
			}
			_, _ = fmt.Fprintln(scheduleLog)
		}
		for _, m := range machines {
			m.enforceLimit(now)
		}
		_ = unix.Nanosleep(&interval, nil)
	}
	var spentTime time.Duration
	for _, m := range machines {
		m.setStopped(false)
		spentTime += m.spentTime
	}
	return 1 - *networkShare - spentTime.Seconds()/computeAllowance(time.Since(startTime)).Seconds()/float64(len(machines))
}

// readCPUTime returns 0 if the process has exited.
func (m *machine) readCPUTime() time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var value unix.Timespec
	_ = unix.ClockGettime(int32(^m.node.ProcessID()<<3|schedulerClock), &value)
	return time.Duration(value.Nano())
}

// scheduleStall draws the next stall, after an exponential gap whose mean gives the stolen share.
func (m *machine) scheduleStall(after time.Duration) {
	longestStall := float64(minStall) + float64(maxStall-minStall)*min(m.stolenShare/maxStallShare, 1)
	stall := float64(minStall) * math.Pow(longestStall/float64(minStall), m.random.Float64())
	m.stallStartTime = after + time.Duration(m.random.ExpFloat64()*stall*(1-m.stolenShare)/m.stolenShare)
	m.stallEndTime = m.stallStartTime + time.Duration(stall)
}

func (m *machine) enforceLimit(now time.Duration) {
	var stalledTime time.Duration
	for {
		stalledTime += max(min(now, m.stallEndTime)-max(m.tickTime, m.stallStartTime), 0)
		if now < m.stallEndTime {
			break
		}
		m.scheduleStall(m.stallEndTime)
	}
	runnableTime, cpuTime := now-m.tickTime-stalledTime, max(m.readCPUTime(), m.cpuTime)
	m.spentTime += cpuTime - m.cpuTime + computeAllowance(stalledTime)
	// The network stack runs only between the stalls, so that is when its cost is charged.
	serverTime := time.Duration(float64(runnableTime) * (1 - *networkShare/(1-m.stolenShare)))
	m.tokens = min(m.tokens+computeAllowance(serverTime)-(cpuTime-m.cpuTime), computeAllowance(burstInterval))
	m.tickTime, m.cpuTime = now, cpuTime
	m.isThrottled = m.tokens < 0 || m.isThrottled && m.tokens < computeAllowance(resumeInterval)
	m.setStopped(m.isThrottled || now >= m.stallStartTime)
}

func computeAllowance(interval time.Duration) time.Duration {
	return time.Duration(*cores * float64(interval))
}

func (m *machine) setStopped(isStopped bool) {
	switch {
	case isStopped == m.isStopped:
	case isStopped:
		m.node.Pause()
	default:
		m.node.Resume()
	}
	m.isStopped = isStopped
}
