package simulator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	productionrepository "github.com/lirawell/stillpoint/internal/repository"
)

// restoreTimeout bounds how long a restore may take to end after the last fault.
const restoreTimeout = 2 * time.Minute

// restoreCommand is one `stillpoint restore`.
type restoreCommand struct {
	request restore.Request
	// operationID is 0 until the restore has started, and refusal is set if it never does.
	operationID uint64
	refusal     error
	// server handles the request that is in flight, if any.
	server *coordinator
}

func (w *restoreWorkload) runRestores() {
	draw := w.random.IntN(13)
	if draw == 0 {
		w.runRestoreIntoEmptyCluster()
		return
	}
	w.runFor(time.Second)
	w.requestSnapshot()
	w.runUntil(recoveryTimeout, "the snapshot request to end", w.requests.isIdle)
	w.runFor(w.drawDuration(0, time.Second))
	if lostNodes := w.findLosableMajority(); draw < 5 && lostNodes != nil {
		w.runRestoreOverLostMajority(lostNodes)
	} else if draw > 10 {
		w.runShardRecovery()
		if w.drawChance(50) {
			w.restoreNewSnapshot()
		}
	} else if draw == 10 {
		w.runRestoreWithoutStagingNode()
	} else if draw%2 == 0 {
		w.runRestoreWithSingleFault()
	} else {
		w.runRestoreChaos()
	}
}

// drawRequest names a snapshot that is listed now.
func (w *restoreWorkload) drawRequest() restore.Request {
	ids := []string{foreignSnapshotID}
	for _, number := range w.repository.listComplete() {
		ids = append(ids, formatSnapshotID(number), formatSnapshotID(number))
	}
	return restore.Request{SnapshotID: ids[w.random.IntN(len(ids))], Replace: true}
}

func (w *restoreWorkload) startRestore(request restore.Request) *restoreCommand {
	w.requestCount++
	request.RequestID = fmt.Sprint("restore-", w.requestCount)
	command := &restoreCommand{request: request}
	w.sendStartRequest(command)
	return command
}

// sendStartRequest repeats the request as the admin client does.
func (w *restoreWorkload) sendStartRequest(command *restoreCommand) {
	if command.operationID != 0 || command.refusal != nil {
		return
	}
	w.schedule(200*time.Millisecond, func() { w.sendStartRequest(command) })
	w.runOnCoordinator(func(c *coordinator) {
		if command.server == c {
			return
		}
		command.server = c
		c.process.Go(func() {
			w.openStartCount++
			defer func() { w.openStartCount-- }()
			operation, err := c.process.restoreCore.GetCoordinator(c).HandleStart(context.Background(), command.request)
			w.log(func() string { return fmt.Sprintf("%+v starts restore %d: %v", command.request, operation.ID, err) })
			if command.server == c {
				command.server = nil
			}
			if err == nil {
				command.operationID = operation.ID
			} else if !errors.Is(err, system.ErrNotCoordinator) && !errors.Is(err, admin.ErrUnavailable) {
				command.refusal = err
			}
		})
	})
}

// getOutcome returns the operation of command. A refused command has a FAILED one.
func (w *restoreWorkload) getOutcome(command *restoreCommand) restore.Operation {
	if index := slices.IndexFunc(w.operations, func(operation restore.Operation) bool { return operation.ID == command.operationID }); index >= 0 {
		return w.operations[index]
	}
	if command.refusal != nil {
		return restore.Operation{State: restore.StateFailed, Reason: command.refusal.Error()}
	}
	return restore.Operation{}
}

func (w *restoreWorkload) waitForOutcome(command *restoreCommand) restore.Operation {
	w.runUntil(restoreTimeout, "the restore to end", func() bool {
		return w.getOutcome(command).State.IsFinal() && w.getRunningOperation() == nil && w.openStartCount == 0
	})
	return w.getOutcome(command)
}

// requireCompletion excuses only a cancellation, and a deletion that preceded the restore's hold.
func (w *restoreWorkload) requireCompletion(command *restoreCommand, lostShardCount int) {
	operation, id := w.waitForOutcome(command), command.request.SnapshotID
	if !w.isRestorable(id) || w.getCatalog().IsBeingDeleted(id) || slices.Contains(w.cancelledIDs, operation.ID) {
		return
	}
	if err := operation.GetError(); err != nil {
		w.fail(fmt.Errorf("P8: a restore that its faults permit did not succeed: %w", err))
	} else if operation.UnavailableShardCount != lostShardCount {
		w.fail(fmt.Errorf("restore %d treats %d shards as lost, expected %d", operation.ID, operation.UnavailableShardCount, lostShardCount))
	}
}

func (w *restoreWorkload) cancelRestore() {
	w.runOnCoordinator(func(c *coordinator) {
		c.process.Go(func() {
			if operation, err := c.process.restoreCore.GetCoordinator(c).HandleCancel(context.Background(), restore.Selector{}); err == nil {
				w.cancelledIDs = append(w.cancelledIDs, operation.ID)
			}
		})
	})
}

// runRestoreWithSingleFault injects one fault, in some phase, that the restore must survive.
func (w *restoreWorkload) runRestoreWithSingleFault() {
	const duration = 2 * time.Second
	triggers := []point{
		pointRestorePlan, pointRestoreInstall, pointRestoreFence, pointRestoreSnapshot, point(barrier.KindCut), pointPublish, pointRestoreSwitch, pointRestoreEnd,
	}
	trigger := triggers[w.random.IntN(len(triggers))]
	w.faults.onPoint = func(reached point, p *process) {
		if reached != trigger {
			return
		}
		w.faults.onPoint = nil
		faultedNode := []*node{p.node, w.nodes[w.random.IntN(len(w.nodes))]}[w.random.IntN(2)]
		running := w.getRunningOperation()
		switch kind := w.random.IntN(7); {
		case kind == 0:
			w.freezeNode(faultedNode, duration)
		case kind == 1:
			w.degradeLinks(faultedNode, w.random.IntN(3), duration, linkState{lossPercent: 100})
		case kind == 2:
			w.crashAllNodes(duration)
		case kind == 3:
			w.cancelRestore()
		case kind < 6 && running != nil && running.State != restore.StateStaging:
			// A hung repository delays the switch until the cluster has removed the node.
			w.repository.hungUntil = w.now + w.drawDuration(0, 2*duration)
			w.wipeNode(faultedNode)
		default:
			w.crashNode(faultedNode, w.drawChance(50), duration)
		}
	}
	w.requireCompletion(w.startRestore(w.drawRequest()), 0)
}

// runRestoreIntoEmptyCluster starts the clients at about the time of the fence. Without --replace,
// the restore must fail rather than discard one of their writes.
func (w *restoreWorkload) runRestoreIntoEmptyCluster() {
	w.loadStartTime = w.now + w.drawDuration(0, 2*time.Second)
	w.startRestoreFaults()
	w.waitForOutcome(w.startRestore(restore.Request{SnapshotID: foreignSnapshotID, Replace: w.drawChance(30)}))
}

// startRestoreFaults injects faults at random points, more often at those of a restore.
func (w *restoreWorkload) startRestoreFaults() {
	w.faults.isChaotic = true
	percent, endTime := w.random.IntN(40), w.now+15*time.Second
	w.faults.onPoint = func(reached point, p *process) {
		if w.now < endTime && w.drawChance(percent) && (reached >= pointRestorePlan || w.drawChance(10)) {
			w.injectRestoreFault([]*node{p.node, w.nodes[w.random.IntN(len(w.nodes))]}[w.random.IntN(2)])
		}
	}
}

// injectRestoreFault adds outages that exceed the timeouts of a restore, and operator commands.
func (w *restoreWorkload) injectRestoreFault(n *node) {
	switch duration := w.drawDuration(5*time.Second, 20*time.Second); w.random.IntN(30) {
	case 0:
		w.crashNode(n, w.drawChance(50), duration)
	case 1:
		w.freezeNode(n, duration)
	case 2:
		w.degradeLinks(n, w.random.IntN(3), duration, linkState{lossPercent: 100})
	case 3, 4:
		w.cancelRestore()
	case 5, 6:
		if running := w.getRunningOperation(); running != nil && running.SnapshotID != foreignSnapshotID {
			w.deleteSnapshot(running.SnapshotID)
		}
	case 7, 8, 9, 10:
		// The node restarts between two calls of the coordinator, which therefore sees no error, and
		// still replays its log at the second.
		if p := w.findLeader(base.SystemGroup); p != nil {
			w.freezeNode(p.node, 50*time.Millisecond)
		}
		w.crashNode(n, true, w.drawDuration(0, 10*time.Millisecond))
		n.applyDelay = w.drawDuration(0, 200*time.Millisecond)
		w.scheduleUndo(100*time.Millisecond, func() { n.applyDelay = 0 })
	default:
		w.injectFault(n)
	}
}

// runRestoreChaos runs restores of all kinds, one after another and overlapping, beside snapshots.
func (w *restoreWorkload) runRestoreChaos() {
	w.startLifecycle()
	w.startRestoreFaults()
	var commands []*restoreCommand
	meanGap := w.drawDuration(300*time.Millisecond, 2*time.Second)
	for end := w.now + 6*time.Second; w.now < end && w.err == nil; {
		if len(commands) == 0 || w.getOutcome(commands[len(commands)-1]).State.IsFinal() || w.drawChance(10) {
			request := w.drawRequest()
			switch w.random.IntN(10) {
			case 0:
				request.DryRun = true
			case 1:
				request.SafetySnapshot = restore.SafetyNever
			case 2:
				request.SafetySnapshot = restore.SafetyAlways
			case 3:
				request.Replace = false
			case 4:
				request.SnapshotID = productionrepository.Latest
			}
			commands = append(commands, w.startRestore(request))
		}
		if w.requests.isIdle() && w.drawChance(30) {
			w.requestSnapshot()
		}
		w.injectRestoreFault(w.nodes[w.random.IntN(len(w.nodes))])
		w.runFor(w.drawDuration(0, 2*meanGap))
	}
	for _, command := range commands {
		w.waitForOutcome(command)
	}
}

// findLosableMajority returns two voters of a shard that are no majority of the system group, or nil.
func (w *restoreWorkload) findLosableMajority() []*node {
	system := w.placement.groups[0]
	for _, g := range w.placement.groups[1:] {
		for _, index := range w.random.Perm(replicaCount) {
			if first, second := g.target.Voters[index].Node(), g.target.Voters[(index+1)%replicaCount].Node(); !system.hasVoter(first) || !system.hasVoter(second) {
				return []*node{w.getNode(first), w.getNode(second)}
			}
		}
	}
	return nil
}

// runRestoreOverLostMajority loses lostNodes for good, or stops or isolates them until about the
// switch. Isolated, they keep serving the shards of which they are a majority.
func (w *restoreWorkload) runRestoreOverLostMajority(lostNodes []*node) {
	lostShardCount, lostGeneration := 0, w.getGeneration()
	for _, g := range w.placement.groups[1:] {
		if g.hasVoter(lostNodes[0].id) && g.hasVoter(lostNodes[1].id) {
			lostShardCount++
		}
	}
	kind, duration := w.random.IntN(3), w.drawDuration(11*time.Second, 16*time.Second)
	// Both are marked first, so that neither receives the replicas of the other.
	lostNodes[0].isRetired, lostNodes[1].isRetired = kind == 0, kind == 0
	for _, n := range lostNodes {
		switch kind {
		case 0:
			w.FaultCount++
			w.retireNode(n)
		case 1:
			w.crashNode(n, w.drawChance(50), duration)
		default:
			w.isolateNode(n, lostNodes, duration)
		}
	}
	if w.drawChance(30) {
		returnTime, command := w.now+duration, w.startRestore(w.drawRequest())
		w.runUntil(restoreTimeout, "the restore to be planned", func() bool { return command.operationID != 0 || command.refusal != nil })
		if kind != 0 && w.now >= returnTime {
			// A resent request is planned again, and by then the nodes can have returned.
			lostShardCount = min(lostShardCount, w.waitForOutcome(command).UnavailableShardCount)
		}
		w.requireCompletion(command, lostShardCount)
	} else {
		command := w.startRestore(w.drawRequest())
		w.runFor(7 * time.Second) // Planning waits this long for the lost shards.
		w.startRestoreFaults()
		w.waitForOutcome(command)
	}
	if kind == 0 && w.getGeneration() == lostGeneration {
		w.endFaults()
		w.runFor(5 * time.Second)
		command := w.startRestore(restore.Request{SnapshotID: foreignSnapshotID, Replace: true})
		w.requireCompletion(command, w.waitForOutcome(command).UnavailableShardCount)
	}
}

// runRestoreWithoutStagingNode stops a staging node for longer than a restore waits, while the coordinator changes
// more often than that. The restore must complete in time.
func (w *restoreWorkload) runRestoreWithoutStagingNode() {
	const outageDuration, termDuration = 60 * time.Second, 5 * time.Second
	w.faults.onPoint = func(reached point, p *process) {
		if reached == pointRestoreInstall {
			w.faults.onPoint = nil
			w.crashNode(p.node, true, outageDuration)
		}
	}
	request := restore.Request{SnapshotID: foreignSnapshotID, Replace: true}
	command := w.startRestore(request)
	for deadline := w.now + outageDuration - 2*termDuration; w.err == nil; w.runFor(termDuration) {
		if w.getOutcome(command).State.IsFinal() {
			break
		}
		if w.now > deadline {
			w.fail(fmt.Errorf("restore %d is still %s, although a staging node is down", command.operationID, w.getOutcome(command).State))
		}
		if p := w.findLeader(base.SystemGroup); p != nil && command.operationID != 0 {
			w.crashNode(p.node, true, 100*time.Millisecond)
		}
	}
	w.requireCompletion(command, 0)
}
