package frontend

import (
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// Like the metrics, the counters of INFO belong to the process.
var inputBytes, outputBytes, keyHitCount, keyMissCount atomic.Int64

// commandStatistics counts the answered calls of one command. totalMicros runs from each request to its reply.
type commandStatistics struct{ callCount, failedCount, totalMicros atomic.Int64 }

// pendingStatistics collects the counts of the calls of one socket read, so that they share the atomic updates.
type pendingStatistics struct {
	commands            []pendingCommand
	hitCount, missCount int64
}

type pendingCommand struct {
	command                *command
	callCount, failedCount int64
}

func (p *pendingStatistics) addCall(call *call) {
	command := call.summary.command
	if command == nil {
		return
	}
	index := 0
	for index < len(p.commands) && p.commands[index].command != command {
		index++
	}
	if index == len(p.commands) {
		p.commands = append(p.commands, pendingCommand{command: command})
	}
	p.commands[index].callCount++
	switch {
	case call.hasFailed():
		p.commands[index].failedCount++
	case call.kind != callOperation:
	case command.code == kv.CodeGet:
		p.countLookups(call.request.Replies)
	case command.code == kv.CodeMultiGet:
		p.countLookups(call.request.Replies[0].Elements)
	}
}

func (c *call) hasFailed() bool {
	switch c.kind {
	case callLocal:
		return len(c.reply) > 0 && c.reply[0] == '-'
	case callTransaction:
		return c.transaction.Err != nil || c.transaction.Reply.Kind == kv.ReplyError
	case callOperation:
		return c.request.Err != nil || len(c.request.Replies) == 0 || c.request.Replies[0].Kind == kv.ReplyError
	default:
		return c.request.Err != nil
	}
}

func (p *pendingStatistics) countLookups(replies []kv.Reply) {
	for index := range replies {
		if replies[index].Kind == kv.ReplyNull {
			p.missCount++
		} else {
			p.hitCount++
		}
	}
}

func (p *pendingStatistics) publish(arrivalTime time.Time) {
	if len(p.commands) == 0 {
		return
	}
	micros := time.Since(arrivalTime).Microseconds()
	for _, pending := range p.commands {
		totals := &pending.command.statistics
		totals.callCount.Add(pending.callCount)
		totals.totalMicros.Add(pending.callCount * micros)
		addUnlessZero(&totals.failedCount, pending.failedCount)
	}
	addUnlessZero(&keyHitCount, p.hitCount)
	addUnlessZero(&keyMissCount, p.missCount)
	*p = pendingStatistics{commands: p.commands[:0]}
}

func addUnlessZero(counter *atomic.Int64, count int64) {
	if count != 0 {
		counter.Add(count)
	}
}
