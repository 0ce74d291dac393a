package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// A call that must wait for an earlier one on its key is deferred: the reader continues with the
// next request, and a goroutine that exists only while there is work submits the call later.

// callEvent is a step of a call for which another can wait.
type callEvent uint8

const (
	eventSubmitted callEvent = iota
	eventFinished
	callEventCount
	// eventWatchesEnded belongs to no call. It is the return of waitForWatches of the dependent.
	eventWatchesEnded
)

// dependency is an event of the call with sequence.
type dependency struct {
	sequence uint64
	event    callEvent
}

// deferral is the state of a call in the graph of dependencies. pipeline.mutex guards it.
type deferral struct {
	// isDeferred is set until the submission has returned.
	isDeferred      bool
	dependencyCount int32
	dependents      *[callEventCount][]*call
}

// findPending returns the call that awaited refers to, or nil if its event has happened.
func (p *pipeline) findPending(awaited dependency) *call {
	if call := p.findUnfinished(awaited.sequence); call != nil && (awaited.event == eventFinished || call.isDeferred) {
		return call
	}
	return nil
}

func (p *pipeline) removeSatisfied(dependencies []dependency) []dependency {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(dependencies, func(awaited dependency) bool { return p.findPending(awaited) == nil })
}

// deferCall submits deferred once all dependencies are satisfied. The reader must have submitted
// all earlier calls that are not deferred.
func (p *pipeline) deferCall(deferred *call, dependencies []dependency) {
	deferred.copyArguments()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deferred.isDeferred = true
	for _, awaited := range dependencies {
		if awaited.sequence >= deferred.sequence {
			panic(fmt.Sprintf("call %d depends on call %d, which is not earlier", deferred.sequence, awaited.sequence))
		}
		if awaited.event == eventWatchesEnded {
			deferred.dependencyCount++
			go p.awaitWatches(p.connection.ctx, deferred)
		} else if pending := p.findPending(awaited); pending != nil {
			if pending.dependents == nil {
				pending.dependents = new([callEventCount][]*call)
			}
			pending.dependents[awaited.event] = append(pending.dependents[awaited.event], deferred)
			deferred.dependencyCount++
		}
	}
	if deferred.dependencyCount == 0 {
		p.addReady(deferred)
	}
}

// signalEvent satisfies the dependencies on event of source.
func (p *pipeline) signalEvent(source *call, event callEvent) {
	if source.dependents == nil {
		return
	}
	for _, dependent := range source.dependents[event] {
		p.satisfyDependency(dependent)
	}
	source.dependents[event] = nil
}

func (p *pipeline) satisfyDependency(dependent *call) {
	dependent.dependencyCount--
	if dependent.dependencyCount == 0 {
		p.addReady(dependent)
	}
}

func (p *pipeline) addReady(ready *call) {
	p.readyCalls = append(p.readyCalls, ready)
	if !p.isSubmittingDeferred {
		p.isSubmittingDeferred = true
		go p.submitDeferred()
	}
}

// submitDeferred submits the ready calls in order, until there are none.
func (p *pipeline) submitDeferred() {
	c := p.connection
	batch := submitter{connection: c}
	var sequences []uint64
	for ready := p.takeReady(nil); len(ready) > 0; ready = p.takeReady(sequences) {
		sequences = sequences[:0]
		for _, call := range ready {
			sequences = append(sequences, call.sequence)
			err := c.checkDeferred(call)
			if err == nil && call.kind == callTransaction && call.isWrite {
				err = c.admitDeferred(call, &batch)
			}
			if err != nil {
				batch.refuseCall(call, err)
			} else {
				batch.add(call)
			}
		}
		batch.flush()
	}
}

// checkDeferred returns the reason for which deferred may no longer start, or nil.
func (c *connection) checkDeferred(deferred *call) error {
	if c.ctx.Err() != nil {
		return errClosing
	}
	if _, err := c.server.router.findRoute(deferred.slot); errors.Is(err, kv.ErrLoading) {
		return err
	}
	if deferred.isWrite {
		return c.server.checkWritePause(deferred.user)
	}
	return nil
}

// takeReady records that the calls with submittedSequences were submitted, and returns the next ones.
func (p *pipeline) takeReady(submittedSequences []uint64) []*call {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, sequence := range submittedSequences {
		if submitted := p.findUnfinished(sequence); submitted != nil {
			submitted.isDeferred = false
			p.signalEvent(submitted, eventSubmitted)
		}
	}
	// A call that only awaits the submission of a ready one can follow it in the same batch.
	for index := 0; index < len(p.readyCalls); index++ {
		p.signalEvent(p.readyCalls[index], eventSubmitted)
	}
	ready := p.readyCalls
	p.readyCalls, p.isSubmittingDeferred = nil, len(ready) > 0
	if len(ready) == 0 && p.isClosed {
		p.writerWakeup.Signal()
	}
	return ready
}

// copyArguments makes the call independent of the reader's buffer.
func (c *call) copyArguments() {
	c.transaction.ID = bytes.Clone(c.transaction.ID)
	for _, operations := range [][]kv.Operation{c.request.Operations, c.transaction.Steps} {
		for index := range operations {
			operation := &operations[index]
			operation.Key, operation.Value, operation.Comparison = bytes.Clone(operation.Key), bytes.Clone(operation.Value), bytes.Clone(operation.Comparison)
			for keyIndex, key := range operation.Keys {
				operation.Keys[keyIndex] = bytes.Clone(key)
			}
		}
	}
}

// resolvePredecessors passes the predecessors of successor to its request. One that was answered early
// is included, because successor follows the earlier transactions on the key only through it. One that
// was refused before it started is replaced by its own predecessors.
func (p *pipeline) resolvePredecessors(successor *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request := &successor.transaction
	var inherited map[txn.Predecessor]bool
	for _, earlier := range successor.predecessors {
		pending := p.findInRing(earlier.sequence)
		if pending == nil {
			continue
		}
		if pending.started != nil {
			request.Predecessors = append(request.Predecessors, txn.Predecessor{Transaction: pending.started, Slot: earlier.slot, IsCommutative: earlier.isCommutative})
			continue
		}
		if inherited == nil {
			inherited = map[txn.Predecessor]bool{}
		}
		for _, indirect := range pending.transaction.Predecessors {
			indirect.IsCommutative = indirect.IsCommutative && earlier.isCommutative
			if indirect.Slot == earlier.slot && !inherited[indirect] {
				inherited[indirect], request.Predecessors = true, append(request.Predecessors, indirect)
			}
		}
	}
}

func (p *pipeline) recordStarted(sequence uint64, started *txn.Transaction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pending := p.findInRing(sequence); pending != nil {
		pending.started = started
	}
}
