package frontend

import (
	"encoding/base64"
	"regexp"
	"strconv"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const errInvalidClusterCursor = replyError("ERR Invalid cursor")

// clusterCursorPattern matches a CLUSTERSCAN cursor other than "0". Its hash tag routes it to its
// slot, and its last part is the key at which to resume, so any leader of the slot can continue.
var clusterCursorPattern = regexp.MustCompile(`^0-\{[^}]+\}-0([\w-]*)$`)

// getSlotTags returns one hash tag for each slot.
var getSlotTags = sync.OnceValue(func() *[base.SlotCount]string {
	var tags [base.SlotCount]string
	var tag []byte
	for number, missingCount := int64(0), len(tags); missingCount > 0; number++ {
		tag = strconv.AppendInt(tag[:0], number, 36)
		if slot := base.ComputeSlot(tag); tags[slot] == "" {
			tags[slot] = string(tag)
			missingCount--
		}
	}
	return &tags
})

// formatClusterCursor returns "0" if position is at or after endSlot.
func formatClusterCursor(position kv.ScanPosition, endSlot base.Slot) string {
	if position.Slot >= endSlot {
		return "0"
	}
	return "0-{" + getSlotTags()[position.Slot] + "}-0" + base64.RawURLEncoding.EncodeToString(position.Key)
}

func parseClusterCursor(cursor []byte) (kv.ScanPosition, error) {
	match := clusterCursorPattern.FindSubmatch(cursor)
	if match == nil {
		return kv.ScanPosition{}, errInvalidClusterCursor
	}
	key, err := base64.RawURLEncoding.AppendDecode(nil, match[1])
	if err != nil {
		return kv.ScanPosition{}, errInvalidClusterCursor
	}
	return kv.ScanPosition{Slot: base.ComputeSlot(cursor), Key: key}, nil
}

func handleClusterScan(c *connection, call *call, arguments [][]byte) error {
	options, err := parseScanOptions(arguments[2:], true)
	if err != nil {
		return err
	}
	if string(arguments[1]) == "0" { // Any node answers the first call.
		scan := options.newScan(kv.ScanPosition{})
		call.setScanReply(formatClusterCursor(scan.Start, scan.EndSlot), nil)
		return nil
	}
	if len(arguments[1]) > 2*kv.MaxKeyBytes {
		return errInvalidClusterCursor
	}
	start, err := parseClusterCursor(arguments[1])
	if err != nil {
		return err
	}
	if options.hasSlot && options.slot != start.Slot {
		return replyError("ERR Cursor slot mismatch with SLOT argument")
	}
	scan := options.newScan(start)
	page := kv.KeyPage{Next: scan.Start}
	if scan.Start.Slot == start.Slot { // Otherwise the client must route the next cursor first.
		page, err = c.scanLedShards(scan)
	}
	call.setScanReply(formatClusterCursor(page.Next, scan.EndSlot), page.Keys)
	return err
}

// scanLedShards reads one page from the shard at the start of scan, and from the adjacent shards
// that this node leads too.
func (c *connection) scanLedShards(scan kv.KeyScan) (kv.KeyPage, error) {
	current, err := c.beginKeyspaceRead()
	if err != nil {
		return kv.KeyPage{}, err
	}
	if _, err := c.route(scan.Start.Slot); err != nil {
		return kv.KeyPage{}, err
	}
	return c.scanPage(current, scan, func(shard base.ShardID) (base.NodeID, error) {
		firstSlot, _ := base.GetSlotRange(shard, current.GetShardCount())
		_, err := c.server.router.findRoute(max(firstSlot, scan.Start.Slot))
		return c.server.router.self, err
	})
}
