package frontend

import (
	"cmp"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const defaultPrefixScanCount = 100

func parsePrefixScan(arguments [][]byte) (scan *kv.PrefixScan, err error) {
	scan = &kv.PrefixScan{Prefix: arguments[1]}
	err = checkKey(scan.Prefix)
	var buffer nameBuffer
	for options := arguments[2:]; len(options) > 0 && err == nil; {
		switch name := string(buffer.toLower(options[0])); {
		case name == "rev":
			scan.IsReverse, options = true, options[1:]
		case name == "after" && len(options) > 1 && scan.After == nil:
			scan.After, options = options[1], options[2:]
			err = checkKey(scan.After)
		case name == "before" && len(options) > 1 && scan.Before == nil:
			scan.Before, options = options[1], options[2:]
			err = checkKey(scan.Before)
		case name == "count" && len(options) > 1 && scan.Count == 0:
			scan.Count, err = parseCount(options[1])
			options = options[2:]
		default:
			err = errSyntax
		}
	}
	scan.Count = cmp.Or(scan.Count, defaultPrefixScanCount)
	return scan, err
}

// findLastPendingUse returns the sequence number of the last unfinished call that may use a key in slot after a read that
// is submitted now, or 0. That excludes only plain reads that are not deferred, which take their values at their submission.
func (p *pipeline) findLastPendingUse(slot base.Slot) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for sequence := p.lastSequence; sequence > p.finishedSequence.Load(); sequence-- {
		call := p.findUnfinished(sequence)
		if call == nil || call.isPlainRead() && !call.isDeferred {
			continue
		}
		// The slots of watched keys are not recorded.
		if call.usesSlot(slot) || call.isWatched {
			return sequence
		}
	}
	return 0
}

func handlePrefixScan(c *connection, call *call, arguments [][]byte) error {
	scan, err := parsePrefixScan(arguments)
	if err != nil {
		return err
	}
	slot, hasTag := kv.FindPrefixSlot(scan.Prefix)
	if !hasTag {
		return newReplyError("ERR the prefix '%s' has no complete hash tag, such as {acct:1}", truncate(scan.Prefix))
	}
	if err := c.waitForScanTurn(); err != nil {
		return err
	}
	c.waitForCalls(c.pipeline.findLastPendingUse(slot))
	call.request.Group, err = c.route(slot)
	if err != nil {
		call.keyUses = append(call.keyUses, keyUse{hash: untrackedKeysHash})
		return err
	}
	call.kind, call.slot, call.prefixScan = callOperation, slot, scan
	return nil
}
