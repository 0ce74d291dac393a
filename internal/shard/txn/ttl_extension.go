package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// timeLagSource is an Environment whose GetTimeMillis can lag.
type timeLagSource interface {
	// GetMaxTimeLagMillis returns how far GetTimeMillis may be behind a correct clock.
	GetMaxTimeLagMillis(group base.GroupID) int64
}

// getTTLExtension returns the milliseconds to add to the TTLs of an action. Only a starting action has operations.
func (p *proposer) getTTLExtension(queue *proposalQueue, isStarting bool) int64 {
	source, isSource := p.Environment.(timeLagSource)
	if !isSource || !isStarting {
		return 0
	}
	if p.now >= queue.timeLagExpiryTime {
		queue.timeLagMillis, queue.timeLagExpiryTime = source.GetMaxTimeLagMillis(queue.group), p.now+1
	}
	return queue.timeLagMillis
}

// appendEncodedAction adds the only action of command to b, with extensionMillis added to its TTLs.
func (b *batch) appendEncodedAction(command []byte, extensionMillis int64) {
	if extensionMillis > 0 {
		command = kv.ExtendActionTTLs(command, extensionMillis)
	}
	if len(b.command) == 0 {
		b.command = append(b.command, command...)
	} else {
		b.command = kv.AppendActions(b.command, command)
	}
}
