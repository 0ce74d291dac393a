package frontend

import (
	"context"
	"errors"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	defaultScanCount = 10
	// maxScanCount caps COUNT, which is only a hint.
	maxScanCount = 10_000
	// maxScanShardCount bounds the shards that one call visits.
	maxScanShardCount = 1024
	// maxPageBytes exceeds the memory of any kv.KeyPage.
	maxPageBytes = 1 << 20
)

// scanKeysMethod reads a page of keys from the leader of shards that the caller led before.
var scanKeysMethod = transport.Method[kv.KeyScan, kv.KeyPage]{Name: "frontend.scan_keys"}

// beginKeyspaceRead waits for the connection's earlier calls, and returns the current topology.
func (c *connection) beginKeyspaceRead() (*topology.Topology, error) {
	c.waitForAllCalls()
	c.submitBatch()
	return c.server.router.getTopology()
}

func handleDatabaseSize(c *connection, call *call, _ [][]byte) error {
	current, err := c.beginKeyspaceRead()
	if err != nil {
		return err
	}
	var count int64
	if c.user.GetPermissions().KeyPrefixes == nil {
		count, err = c.server.store.CountKeys(c.ctx, current.Generation)
	} else {
		count, err = c.countPermittedKeys(current)
	}
	call.reply = resp.AppendInteger(call.reply, count)
	return err
}

// scanOptions holds the options of SCAN and CLUSTERSCAN.
type scanOptions struct {
	pattern []byte // nil matches every key
	count   int64
	// excludesStrings is set by a TYPE that no key has.
	excludesStrings bool
	slot            base.Slot
	hasSlot         bool
}

func parseScanOptions(arguments [][]byte, allowsSlot bool) (scanOptions, error) {
	options := scanOptions{count: defaultScanCount}
	var buffer nameBuffer
	for ; len(arguments) > 0; arguments = arguments[2:] {
		name := string(buffer.toLower(arguments[0]))
		if name == "novalues" {
			return options, replyError("ERR NOVALUES option can only be used in HSCAN")
		}
		if name == "noscores" {
			return options, replyError("ERR NOSCORES option can only be used in ZSCAN")
		}
		if len(arguments) == 1 || name == "slot" && !allowsSlot {
			return options, errSyntax
		}
		if err := options.set(name, arguments[1]); err != nil {
			return options, err
		}
	}
	return options, nil
}

func (o *scanOptions) set(name string, argument []byte) (err error) {
	var buffer nameBuffer
	switch name {
	case "match":
		o.pattern = argument
		return checkKey(argument)
	case "count":
		o.count, err = parseCount(argument)
		return err
	case "type":
		switch string(buffer.toLower(argument)) {
		case "string":
			o.excludesStrings = false
		case "list", "set", "zset", "hash", "stream":
			o.excludesStrings = true
		default:
			return newReplyError("ERR unknown type name '%s'", truncate(argument))
		}
		return nil
	case "slot":
		if o.hasSlot {
			return replyError("ERR SLOT option can only be specified once")
		}
		slot, ok := base.ParseInteger(argument)
		if !ok || slot < 0 || slot >= base.SlotCount {
			return replyError("ERR Invalid or out of range slot")
		}
		o.slot, o.hasSlot = base.Slot(slot), true
		return nil
	default:
		return errSyntax
	}
}

func parseCount(argument []byte) (int64, error) {
	count, err := parseInteger(argument)
	if err == nil && count < 1 {
		return 0, errSyntax
	}
	return count, err
}

// newScan returns the scan, without groups, of the positions from start on that can match the options.
func (o *scanOptions) newScan(start kv.ScanPosition) kv.KeyScan {
	scan := kv.KeyScan{Start: start, EndSlot: base.SlotCount, Pattern: o.pattern, Count: int(min(o.count, maxScanCount))}
	selectSlot := func(slot base.Slot) {
		scan.EndSlot = min(scan.EndSlot, slot+1)
		if scan.Start.Slot < slot {
			scan.Start = kv.ScanPosition{Slot: slot}
		}
	}
	if slot, isFound := kv.FindPrefixSlot(kv.FindLiteralPrefix(o.pattern)); isFound {
		selectSlot(slot)
	}
	if o.hasSlot {
		selectSlot(o.slot)
	}
	if o.excludesStrings {
		scan.EndSlot = 0
	}
	return scan
}

// scanPage reads one page from the first shards of scan that one node leads. findSource returns
// the node from which to read a shard, or 0 to omit it. Its error ends the page before that shard,
// and is returned only if the page would be empty.
func (c *connection) scanPage(current *topology.Topology, scan kv.KeyScan, findSource func(base.ShardID) (base.NodeID, error)) (kv.KeyPage, error) {
	var pageSource base.NodeID
	// The groups end at groupsEnd, and the shards from there to slot are omitted.
	slot, groupsEnd := scan.Start.Slot, scan.Start.Slot
	for slot < scan.EndSlot && len(scan.Groups) < min(scan.Count, maxScanShardCount) {
		shard := base.FindShard(slot, current.GetShardCount())
		source, err := findSource(shard)
		if err != nil && pageSource == 0 {
			return kv.KeyPage{}, err
		}
		// A page that resumes within a shard will probably end in it, so it does not search further shards.
		if err != nil || pageSource != 0 && source != pageSource && (source != 0 || len(scan.Start.Key) > 0) {
			break
		}
		_, slot = base.GetSlotRange(shard, current.GetShardCount())
		if source != 0 {
			pageSource, scan.Groups, groupsEnd = source, append(scan.Groups, current.GetGroupID(shard)), slot
		}
	}
	if pageSource == 0 {
		return kv.KeyPage{Next: kv.ScanPosition{Slot: slot}}, nil
	}
	if err := c.waitForScanTurn(); err != nil {
		return kv.KeyPage{}, err
	}
	reservedBytes := 2 * min(scan.Count*kv.MaxKeyBytes, maxPageBytes) // The page and its encoding.
	if err := c.reserveMemory(reservedBytes); err != nil {
		return kv.KeyPage{}, err
	}
	defer c.addMemory(-reservedBytes)
	page, err := c.server.scanPermittedKeys(pageSource, scan, c.user.GetPermissions().KeyPrefixes)
	// The count of visited keys is unknown for a page from another node.
	visitedCount := max(page.VisitedCount, len(page.Keys))
	c.server.load.sampleScan(c.arrivalTime, c.getUserName(), scan.Pattern, false, visitedCount)
	c.submitter.scanDebt.byteCount += visitedCount * scanBytesPerKey
	if page.Next.Slot >= groupsEnd {
		page.Next.Slot = slot
	}
	return page, err
}

func (s *Server) scanNode(node base.NodeID, scan kv.KeyScan) (kv.KeyPage, error) {
	if node == s.router.self {
		return s.store.ScanKeys(scan)
	}
	ctx, cancel := context.WithTimeout(s.ctx, multiraft.DecisionTimeout)
	defer cancel()
	page, err := scanKeysMethod.Call(ctx, s.Transport, node, scan)
	if err != nil {
		return page, newReplyError("TRYAGAIN Cannot scan shard %d on its new leader, node %d: %v", scan.Groups[0].Shard(), node, err)
	}
	return page, nil
}

// findScanSource returns the leader of shard if a SCAN of this node must return its keys, and otherwise 0.
func (c *connection) findScanSource(current *topology.Topology, shard base.ShardID) (base.NodeID, error) {
	router := &c.server.router
	start, end := base.GetSlotRange(shard, current.GetShardCount())
	isCovered := router.coverage.overlaps(start, end)
	if !isCovered && current.GetShard(shard).FindReplica(router.self) == 0 {
		return 0, nil
	}
	// A replica does not omit a shard without a leader: it could be elected after it was scanned.
	_, err := c.route(start)
	redirect, isRedirect := errors.AsType[*redirectError](err)
	switch {
	case !isRedirect:
		return router.self, err
	case isCovered:
		return redirect.leader.ID, nil
	default:
		return 0, nil
	}
}

func handleScan(c *connection, call *call, arguments [][]byte) error {
	cursor, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		return replyError("ERR invalid cursor")
	}
	options, err := parseScanOptions(arguments[2:], false)
	if err != nil {
		return err
	}
	current, err := c.beginKeyspaceRead()
	if err != nil {
		return err
	}
	scan := options.newScan(c.server.cursors.take(cursor))
	page, err := c.scanPage(current, scan, func(shard base.ShardID) (base.NodeID, error) { return c.findScanSource(current, shard) })
	if err != nil {
		return err
	}
	nextCursor := uint64(0)
	if page.Next.Slot < scan.EndSlot {
		nextCursor = c.server.cursors.add(page.Next)
	}
	call.setScanReply(strconv.FormatUint(nextCursor, 10), page.Keys)
	return nil
}

func (c *call) setScanReply(cursor string, keys [][]byte) {
	c.reply = resp.AppendCommand(resp.AppendBulkString(resp.AppendArrayHeader(c.reply, 2), cursor), keys...)
}
