package frontend

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxWatchCount limits the WATCH commands before one EXEC.
	maxWatchCount = 1000
	// queuedCommandOverheadBytes covers the operation and the reply that EXEC creates for a command.
	queuedCommandOverheadBytes = 160
)

type queuedCommand struct {
	command   *command
	arguments [][]byte
}

// multiState holds a connection's watches and the commands between MULTI and EXEC.
type multiState struct {
	isOpen bool
	// hasError is set once a command was rejected instead of queued.
	hasError bool
	// refusal is the reply to EXEC if the queue was discarded.
	refusal error
	// routeErr is the last refusal of a queued command's slot. That command stays in queue, so that EXEC knows all keys.
	routeErr      error
	queue         []queuedCommand
	queuedSlots   slotSet
	queuedBytes   int
	argumentCount int
	watches       []kv.Watch
	watchedKeys   [][]byte
	watchedSlots  slotSet // the first slot of each watched shard
	watchedBytes  int
	// refusedWatch is the last WATCH that was refused. It fails an EXEC that was pipelined behind it.
	refusedWatch *failure
}

func (m *multiState) getMemoryBytes() int {
	return m.queuedBytes + len(m.queue)*queuedCommandOverheadBytes + m.watchedBytes
}

func (m *multiState) isWatched() bool { return len(m.watches) > 0 || m.refusedWatch != nil }

func (m *multiState) recordRefusedWatch(watch *call) {
	watch.failure = newFailure()
	m.refusedWatch = watch.failure
}

// discardQueue makes an open MULTI fail with refusal.
func (m *multiState) discardQueue(refusal error) {
	if m.isOpen {
		m.queue, m.queuedBytes, m.refusal = nil, 0, refusal
	}
}

// slotSet tells apart no slot, one slot and several slots.
type slotSet struct {
	slot            base.Slot
	hasSlot, isMany bool
}

func (s *slotSet) add(other slotSet) {
	if other.hasSlot {
		*s = slotSet{slot: other.slot, hasSlot: true, isMany: s.isMany || other.isMany || s.hasSlot && s.slot != other.slot}
	}
}

// selectShard returns the set of the first slot in the shard of slot, which has been routed before.
func (c *connection) selectShard(slot base.Slot) slotSet {
	shardCount := c.server.Membership.GetTopology().GetShardCount()
	firstSlot, _ := base.GetSlotRange(base.FindShard(slot, shardCount), shardCount)
	return slotSet{slot: firstSlot, hasSlot: true}
}

func (c *connection) releaseWatches() {
	c.multi.refusedWatch = nil
	if len(c.multi.watches) > 0 {
		c.server.store.Unwatch(c.multi.watches)
	}
	c.multi.watches, c.multi.watchedKeys, c.multi.watchedSlots, c.multi.watchedBytes = nil, nil, slotSet{}, 0
}

func (c *connection) resetMulti() {
	c.releaseWatches()
	c.multi = multiState{}
}

func handleMulti(c *connection, call *call, _ [][]byte) error {
	c.releaseExecWatches()
	c.multi.isOpen = true
	if !c.multi.refusedWatch.coversRead(call.readNumber) {
		c.multi.refusedWatch = nil
	}
	call.setOK()
	return nil
}

func handleDiscard(c *connection, call *call, _ [][]byte) error {
	if !c.multi.isOpen {
		return replyError("ERR DISCARD without MULTI")
	}
	c.resetMulti()
	call.setOK()
	return nil
}

func handleWatch(c *connection, call *call, arguments [][]byte) (err error) {
	defer func() {
		if err != nil && isRefusal(err, false) {
			c.multi.recordRefusedWatch(call)
		}
	}()
	slot, err := c.findRoutingSlot(commandsByName["watch"], arguments)
	if err != nil {
		return err
	}
	watchedBytes := c.multi.watchedBytes + measureArguments(arguments)
	if len(c.multi.watches) == maxWatchCount || watchedBytes > resp.MaxRequestBytes {
		return newReplyError("ERR watches exceed the limit of %d WATCH commands or %s", maxWatchCount, resp.FormatSize(resp.MaxRequestBytes))
	}
	c.waitForAllCalls()
	c.releaseExecWatches()
	if watchedBytes > c.server.getShareBytes() && c.server.Memory.IsFull() {
		return errNoMemory
	}
	group, err := c.route(slot)
	if err != nil {
		return err
	}
	watch, err := c.server.store.AddWatch(group, arguments[1:], c.newWatchOwner())
	if err != nil {
		return err
	}
	c.multi.watches, c.multi.watchedBytes = append(c.multi.watches, watch), watchedBytes
	c.multi.watchedSlots.add(c.selectShard(slot))
	for _, key := range arguments[1:] {
		c.multi.watchedKeys = append(c.multi.watchedKeys, bytes.Clone(key))
	}
	call.setOK()
	return nil
}

// handleUnwatch has no effect inside EXEC, which consumes the watches itself.
func handleUnwatch(c *connection, call *call, _ [][]byte) error {
	if !c.multi.isOpen {
		c.releaseExecWatches()
		c.releaseWatches()
	}
	call.setOK()
	return nil
}

func (c *connection) queueCommand(call *call, command *command, arguments [][]byte) error {
	if err := c.appendToQueue(command, arguments); err != nil {
		// After a WATCH only EXEC fails, for the reason that call.isWatchFailure gives.
		if !isRefusal(err, false) || !c.multi.isWatched() {
			if redirect := findRedirect(err); redirect != nil {
				// A client resends the whole MULTI, whose other keys are not known yet.
				_ = call.addOperation(command, arguments) // An invalid command uses no key.
				call.collectKeyUses()
				call.keyUses = append(call.keyUses, keyUse{hash: hashSlot(redirect.slot)})
			}
			return err
		}
	}
	call.reply = resp.AppendSimpleString(call.reply, "QUEUED")
	return nil
}

// recordRefusedCommands records the keys of commands as those of the refused call.
func (c *connection) recordRefusedCommands(refused *call, err error, commands ...queuedCommand) {
	for _, queued := range commands {
		// An invalid command writes no key.
		if queued.command.code != 0 && refused.addOperation(queued.command, queued.arguments) == nil {
			refused.slot, _ = queued.command.findSlot(queued.arguments) // appendToQueue has checked the keys.
		}
	}
	c.pipeline.recordLocalRefusal(refused, err, true)
}

func (c *connection) appendToQueue(command *command, arguments [][]byte) error {
	if c.multi.refusal != nil {
		return c.multi.refusal
	}
	if command.inMulti == multiForbidden {
		return newReplyError("ERR Command '%s' not allowed inside a transaction", command.name)
	}
	var routeErr error
	if command.code != 0 && command.keys.getLastKeyIndex(arguments) > 0 {
		slot, err := c.findRoutingSlot(command, arguments)
		if err != nil {
			return err
		}
		// At EXEC, this error would fail only its own command. Valkey has no such error there.
		for _, argument := range arguments {
			if err := checkValue(argument); err != nil {
				return err
			}
		}
		// For a key outside the watched shard, EXEC gives CROSSSLOT wherever that key is.
		if watched := c.multi.watchedSlots; !watched.hasSlot || watched == c.selectShard(slot) {
			_, routeErr = c.route(slot)
		}
		// selectShard needs a topology, which only a routed slot or a watch proves.
		c.multi.queuedSlots.add(slotSet{slot: slot, hasSlot: routeErr == nil})
	}
	queuedBytes := c.multi.queuedBytes + measureArguments(arguments)
	argumentCount := c.multi.argumentCount + len(arguments)
	if queuedBytes-argumentCount*int(unsafe.Sizeof(arguments[0])) > resp.MaxRequestBytes || argumentCount > resp.MaxArgumentCount {
		return newReplyError("ERR the commands of a MULTI exceed the request limit of %s or %d arguments", resp.FormatSize(resp.MaxRequestBytes), resp.MaxArgumentCount)
	}
	queued := queuedCommand{command: command, arguments: make([][]byte, len(arguments))}
	for index, argument := range arguments {
		queued.arguments[index] = bytes.Clone(argument)
	}
	c.multi.queue, c.multi.queuedBytes, c.multi.argumentCount = append(c.multi.queue, queued), queuedBytes, argumentCount
	c.multi.routeErr = cmp.Or(routeErr, c.multi.routeErr)
	return routeErr
}

func handleExec(c *connection, call *call, _ [][]byte) (err error) {
	if !c.multi.isOpen {
		return replyError("ERR EXEC without MULTI")
	}
	defer func() { c.finishMulti(call, err) }()
	call.isWatched = c.multi.isWatched()
	// As in Valkey, the queued keys share a slot, and watched keys need only be replicated with it.
	slots, shards := c.multi.queuedSlots, c.multi.watchedSlots
	if slots.hasSlot {
		shards.add(c.selectShard(slots.slot))
	} else {
		slots = shards
	}
	if c.multi.refusal != nil {
		c.pipeline.recordUntrackedRefusal(call, c.multi.refusal)
		return c.multi.refusal
	}
	if c.multi.routeErr != nil {
		c.recordRefusedCommands(call, c.multi.routeErr, c.multi.queue...)
	}
	switch {
	case c.multi.routeErr != nil && call.isWatched:
		return c.multi.routeErr
	case c.multi.hasError:
		return replyError("EXECABORT Transaction discarded because of previous errors.")
	case c.multi.refusedWatch != nil:
		return kv.ErrWatchFailed
	case slots.isMany && c.multi.watchedSlots.hasSlot && !c.multi.watchedSlots.isMany:
		// As in Valkey, a failed watch takes precedence, so only the watches are executed.
		call.slot, call.reply, c.multi.queue = c.multi.watchedSlots.slot, appendErrorReply(call.reply, errCrossSlot), nil
		if call.request.Group, err = c.route(call.slot); err != nil {
			return err
		}
	case slots.isMany || shards.isMany:
		return errCrossSlot
	case slots.hasSlot:
		call.slot = slots.slot
		if call.request.Group, err = c.route(call.slot); err != nil {
			c.recordRefusedCommands(call, err, c.multi.queue...)
			return err
		}
	}
	for _, queued := range c.multi.queue {
		// The user's roles can have changed since the command was queued.
		if err := c.authorize(queued.command, queued.arguments); err != nil {
			return err
		}
	}
	for _, queued := range c.multi.queue {
		call.execReplies = append(call.execReplies, c.prepareQueuedCommand(call, queued))
	}
	if len(call.request.Operations) == 0 && len(c.multi.watches) == 0 {
		call.reply, call.execReplies = append(resp.AppendArrayHeader(call.reply, len(call.execReplies)), slices.Concat(call.execReplies...)...), nil
		return nil
	}
	call.kind, call.byteCount = callExec, callOverheadBytes+c.multi.getMemoryBytes()
	call.request.Watches, call.watchedKeys = c.multi.watches, c.multi.watchedKeys
	call.request.Sender = c.newExecSender()
	return nil
}

// prepareQueuedCommand adds the operation of queued to exec and returns nil, or returns the reply
// of a command that needs no shard. As in Valkey, an invalid option fails only its own command.
func (c *connection) prepareQueuedCommand(exec *call, queued queuedCommand) (reply []byte) {
	local := call{version: exec.version}
	var err error
	if queued.command.code != 0 {
		err = exec.addOperation(queued.command, queued.arguments)
	} else {
		err = queued.command.handle(c, &local, queued.arguments)
	}
	if err != nil {
		local.setError(err)
	}
	return local.reply
}
