package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// maxWriteDelay is the bound of P4.
	maxWriteDelay = 100 * time.Millisecond
	// freezeDuration exceeds maxWriteDelay, and is too short to cause a failover.
	freezeDuration = 300 * time.Millisecond
	// trialWarmUp precedes the request, and minTrialDuration keeps two barriers over a second apart.
	trialWarmUp, minTrialDuration = 100 * time.Millisecond, 600 * time.Millisecond
	// stalledHold is the shortest hold that counts as a stalled barrier.
	stalledHold    = 30 * time.Millisecond
	stalledSuffix  = ", stalled barrier"
	probedKeyCount = 512
	// maxProbeConnections bounds the outstanding requests to one node.
	maxProbeConnections = 256
	// pipelinedRead follows a write of its key, so a barrier must delay it. It shows that the probe detects a blocked read.
	pipelinedRead = "SET+GET"
)

var (
	delayRoundCount = flag.Int("delay-rounds", 1, "rounds of trials of the delay probe")
	delayInterval   = flag.Duration("delay-interval", 20*time.Millisecond, "interval between the delay probe's requests of one kind to one node")
	assertsDelays   = flag.Bool("assert-delays", false, "fail if the delay probe finds a violation; needs a machine with idle cores")
	holdTimeout     = flag.String("hold-timeout", "", "set the cluster's hold timeout before the delay probe")
	backgroundRate  = flag.Int("background-rate", 0, "writes per second that stillpoint bench sends during the delay probe")
	impairedAddress = flag.String("impaired-address", "", "client address of a remote node whose faults come from outside; the delay probe omits its shards")
)

// trial is one period of the delay probe. latencies has the times from the intended send to the reply, by kind of request.
type trial struct {
	name         string
	start        time.Duration
	mutex        sync.Mutex
	latencies    map[string][]time.Duration
	errorReplies []string
	// maxLateness is the longest time by which the probe itself sent a request late.
	maxLateness time.Duration
}

// delayProbe sends open-loop requests, each on a connection that has no other request outstanding.
type delayProbe struct {
	*cluster
	prefix  string
	clients map[string]chan *client
	// freezeOffsets has, for each kind of faulted node, the time from the request to SIGSTOP. It converges on the barrier.
	freezeOffsets map[string]time.Duration
}

// TestSnapshotsDelayWritesBrieflyAndNoReads measures P4 and P10. Each trial with a snapshot has a control without one.
func TestSnapshotsDelayWritesBrieflyAndNoReads(t *testing.T) {
	t.Parallel()
	c := openCluster(t)
	c.waitUntilHealthy()
	if *holdTimeout != "" {
		requireOutput[document](t, c.runAdmin("snapshot", "settings", "--hold-timeout", *holdTimeout))
	}
	if *backgroundRate > 0 {
		c.startBackgroundLoad()
	}
	p := &delayProbe{cluster: c, prefix: fmt.Sprintf("%x:", rand.Uint32()), clients: map[string]chan *client{}, freezeOffsets: map[string]time.Duration{}}
	for _, address := range c.clientAddresses {
		p.clients[address] = make(chan *client, maxProbeConnections)
		for range maxProbeConnections {
			sender := c.createClient(10 * time.Second)
			t.Cleanup(sender.closeConnections)
			p.clients[address] <- sender
		}
	}
	faultedKinds := []string{"nothing"}
	if len(c.servers) > 0 {
		faultedKinds = append(faultedKinds, "member", "coordinator")
	}
	p.runTrial("nothing", false) // It opens the connections.
	var trials []*trial
	for range *delayRoundCount {
		for _, faultedKind := range faultedKinds {
			trials = append(trials, p.runTrial(faultedKind, false), p.runTrial(faultedKind, true))
		}
	}
	t.Log(formatTrials(trials))
	r := newRecord("")
	r.checkDelays(trials)
	if *assertsDelays {
		c.reportViolations(r)
	} else if len(r.Violations) > 0 {
		t.Logf("not asserted: %.1500s", r.Violations)
	}
}

func (c *cluster) startBackgroundLoad() {
	load := exec.CommandContext(c.t.Context(), *binaryPath, slices.Concat([]string{"bench", "--admin", strings.Join(c.adminAddresses, ","),
		"--rate", strconv.Itoa(*backgroundRate), "--keys", "100000", "--duration", "1h"}, c.secrets.listConnectionFlags("admin"))...)
	requireNoError(c.t, load.Start())
	c.t.Cleanup(func() {
		_ = load.Wait()
		if load.ProcessState.Exited() { // The end of the test's context kills it.
			c.t.Errorf("the background load ended early: %v", load.ProcessState)
		}
	})
	time.Sleep(5 * time.Second)
}

// runTrial probes all nodes but the faulted node, whose own shards wait for the freeze with or without a snapshot.
func (p *delayProbe) runTrial(faultedKind string, hasSnapshot bool) *trial {
	omittedAddress, coordinatorIndex := *impairedAddress, 0
	var faultedNode *server
	if len(p.servers) > 0 {
		coordinator := p.findCoordinator()
		coordinatorIndex = slices.Index(p.servers, coordinator)
		faultedNode = map[string]*server{"coordinator": coordinator, "member": p.listOtherServers(coordinator)[rand.N(len(p.servers)-1)]}[faultedKind]
	}
	if faultedNode != nil {
		omittedAddress = faultedNode.clientAddress
	}
	keys := p.listKeysByLeader(omittedAddress)
	current := &trial{name: faultedKind + " frozen, no snapshot", start: getTime(), latencies: map[string][]time.Duration{}}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for address := range keys {
		workers.Go(func() { p.sendRequests(ctx, current, address, keys) })
	}
	holdsBefore := p.readHoldSeconds(keys)
	time.Sleep(trialWarmUp)
	offset := cmp.Or(p.freezeOffsets[faultedKind], 3*time.Millisecond)
	if faultedNode != nil {
		workers.Go(func() {
			time.Sleep(offset)
			faultedNode.sendSignal(syscall.SIGSTOP)
			time.Sleep(freezeDuration)
			faultedNode.sendSignal(syscall.SIGCONT)
		})
	}
	if hasSnapshot {
		requestTime := time.Now()
		outcome := p.requestOneAttempt(p.adminAddresses[coordinatorIndex])
		current.name = faultedKind + " frozen, snapshot"
		var longestHold time.Duration
		time.Sleep(maxWriteDelay) // A member can still hold when the attempt has failed.
		for address, seconds := range p.readHoldSeconds(keys) {
			longestHold = max(longestHold, time.Duration((seconds-holdsBefore[address])*1e9))
		}
		switch {
		case longestHold >= stalledHold:
			current.name += stalledSuffix
		case !outcome.BarrierTime.IsZero() && outcome.BarrierTime.Sub(requestTime) < freezeDuration:
			p.freezeOffsets[faultedKind] = offset * 14 / 15
		default:
			p.freezeOffsets[faultedKind] = offset * 15 / 14
		}
		p.statistics.recordEvent(fmt.Sprintf("%s: %s %s, and its hold", current.name, outcome.State, outcome.Cause), longestHold)
	}
	time.Sleep(minTrialDuration - (getTime() - current.start))
	return current
}

// readHoldSeconds returns the total time for which each probed node reports to have held writes. It only classifies trials.
func (p *delayProbe) readHoldSeconds(keys map[string][]string) map[string]float64 {
	totals := map[string]float64{}
	for address := range keys {
		p.waitUntil(address+" reports its holds", func() (err error) {
			totals[address], err = p.readMetric(p.adminAddresses[slices.Index(p.clientAddresses, address)], "stillpoint_snapshot_hold_seconds_sum")
			return err
		})
	}
	return totals
}

// requestOneAttempt uses the admin API, because the start of a process varies by more than a barrier lasts.
func (p *delayProbe) requestOneAttempt(address string) (outcome attempt) {
	request := fmt.Sprintf(`{"request_id": "%s%d", "max_attempts": 1}`, p.prefix, getTime())
	p.waitUntil("the attempt has ended", func() error {
		code, body, err := sendHTTP(p.getCredentials("admin"), http.MethodPost, address+"/v1/snapshots/create", request)
		if code != http.StatusOK || json.Unmarshal([]byte(body), &outcome) != nil || outcome.State != "COMPLETE" && outcome.State != "FAILED" {
			return fmt.Errorf("status %d: %s: %w", code, body, err)
		}
		return nil
	})
	if len(outcome.Attempts) > 0 {
		return outcome.Attempts[0]
	}
	return outcome
}

// listKeysByLeader returns probedKeyCount keys for each node that leads a shard.
func (p *delayProbe) listKeysByLeader(omittedAddress string) map[string][]string {
	reader := p.createClient(time.Minute)
	defer reader.closeConnections()
	var leaders [16384]string
	keys, missingCount := map[string][]string{}, 0
	for _, slots := range reader.sendTo(p.clientAddresses[0], "", []string{"CLUSTER", "SLOTS"})[0].Elements {
		first, _ := strconv.Atoi(slots.Elements[0].Text)
		last, _ := strconv.Atoi(slots.Elements[1].Text)
		address := net.JoinHostPort(slots.Elements[2].Elements[0].Text, slots.Elements[2].Elements[1].Text)
		for slot := first; slot <= last && address != omittedAddress; slot++ {
			leaders[slot] = address
		}
		if address != omittedAddress && keys[address] == nil {
			keys[address], missingCount = []string{}, missingCount+probedKeyCount
		}
	}
	for index := 0; missingCount > 0; index++ {
		key := p.prefix + strconv.Itoa(index)
		if address := leaders[computeSlot(key)]; address != "" && len(keys[address]) < probedKeyCount {
			keys[address], missingCount = append(keys[address], key), missingCount-1
		}
	}
	return keys
}

// sendRequests sends one request of each kind to address in every delayInterval. The reads are of keys with a
// write or a transaction in flight. Transactions only increment, so no request waits for a conflict.
func (p *delayProbe) sendRequests(ctx context.Context, current *trial, address string, keys map[string][]string) {
	var requests sync.WaitGroup
	defer requests.Wait()
	addresses := slices.Collect(maps.Keys(keys))
	for index, intended := 0, getTime()+rand.N(*delayInterval); ctx.Err() == nil; index, intended = index+1, intended+*delayInterval {
		time.Sleep(intended - getTime())
		key, readKey := keys[address][index%probedKeyCount], keys[address][max(index-1, 0)%probedKeyCount]
		remoteKey := keys[addresses[rand.N(len(addresses))]][0]
		for kind, commands := range map[string][][]string{
			"SET":         {{"SET", key, "probe"}},
			"TXN":         {{"TXN", fmt.Sprintf("{%s}%d", key, intended), "INCRBY", "{" + keys[address][0] + "}count", "1", "INCRBY", "{" + remoteKey + "}count", "1"}},
			"GET":         {{"GET", []string{readKey, "{" + keys[address][0] + "}count"}[index%2]}},
			pipelinedRead: {{"SET", "{" + key + "}pipelined", "probe"}, {"GET", "{" + key + "}pipelined"}},
		} {
			requests.Go(func() {
				sender := <-p.clients[address]
				lateness := getTime() - intended
				replies := sender.sendTo(address, key, commands...)
				latency := getTime() - intended
				p.clients[address] <- sender
				current.mutex.Lock()
				defer current.mutex.Unlock()
				current.latencies[kind], current.maxLateness = append(current.latencies[kind], latency), max(current.maxLateness, lateness)
				if replies[0].Error != "" {
					current.errorReplies = append(current.errorReplies, replies[0].getErrorCode())
				}
			})
		}
	}
}

func groupTrials(trials []*trial) map[string][]*trial {
	groups := map[string][]*trial{}
	for _, current := range trials {
		groups[current.name] = append(groups[current.name], current)
	}
	return groups
}

// collectLatencies returns all latencies of kind, and the largest of each trial. Both are sorted.
func collectLatencies(trials []*trial, kind string) (all, maxima []time.Duration) {
	for _, current := range trials {
		if latencies := current.latencies[kind]; len(latencies) > 0 {
			all, maxima = append(all, latencies...), append(maxima, slices.Max(latencies))
		}
	}
	slices.Sort(all)
	slices.Sort(maxima)
	return all, maxima
}

func getQuantile(sorted []time.Duration, quantile float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(quantile*float64(len(sorted)-1))].Round(100 * time.Microsecond)
}

func formatTrials(trials []*trial) string {
	var text strings.Builder
	groups := groupTrials(trials)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		errorCounts, exceededCount := map[string]int{}, 0
		for _, current := range groups[name] {
			if current.getWriteDelay() > maxWriteDelay {
				exceededCount++
			}
			for _, code := range current.errorReplies {
				errorCounts[code]++
			}
		}
		fmt.Fprintf(&text, "\n%s: %d trials, %d with a write delay over %v, errors %v", name, len(groups[name]), exceededCount, maxWriteDelay, errorCounts)
		for _, kind := range []string{"GET", pipelinedRead, "SET", "TXN"} {
			all, maxima := collectLatencies(groups[name], kind)
			fmt.Fprintf(&text, "\n  %-7s %d requests, p50 %v, p99 %v, slowest of the median trial %v, slowest %v",
				kind, len(all), getQuantile(all, 0.5), getQuantile(all, 0.99), getQuantile(maxima, 0.5), getQuantile(all, 1))
		}
	}
	return text.String()
}

// getWriteDelay returns the largest latency of a SET or TXN above the median of its kind. It includes stalls of the machine.
func (t *trial) getWriteDelay() (delay time.Duration) {
	for _, kind := range []string{"SET", "TXN"} {
		all, _ := collectLatencies([]*trial{t}, kind)
		delay = max(delay, getQuantile(all, 1)-getQuantile(all, 0.5))
	}
	return delay
}

// checkDelays compares medians for reads: a blocked read would wait about as long as a write in every
// stalled barrier, whereas a stall of the machine hits only some trials.
func (r *record) checkDelays(trials []*trial) {
	for _, current := range trials {
		if !strings.Contains(current.name, ", snapshot") {
			continue
		}
		if delay := current.getWriteDelay(); delay > maxWriteDelay {
			r.addViolation("write-delay", "%s at %s: a write was delayed by %v; the slowest GET took %v, and the probe was up to %v late",
				current.name, formatTime(current.start), delay, slices.Max(append(current.latencies["GET"], 0)), current.maxLateness)
		}
		// Leaders move after repeated aborts, and clients follow MOVED.
		if codes := slices.DeleteFunc(slices.Clone(current.errorReplies), func(code string) bool { return code == "MOVED" }); len(codes) > 0 {
			r.addViolation("write-refusal", "%s at %s: %v", current.name, formatTime(current.start), codes)
		}
	}
	stalled := slices.DeleteFunc(slices.Clone(trials), func(current *trial) bool { return !strings.HasSuffix(current.name, stalledSuffix) })
	_, reads := collectLatencies(stalled, "GET")
	_, writes := collectLatencies(stalled, "SET")
	if read, write := getQuantile(reads, 0.5), getQuantile(writes, 0.5); read > write/2 {
		r.addViolation("blocked-read", "in the median of %d stalled barriers the slowest GET took %v, and the slowest SET %v", len(stalled), read, write)
	}
}
