package frontend

import (
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	defaultScanCount = 10
	// maxScanCount caps COUNT, which is only a hint.
	maxScanCount = 10_000
)

// beginKeyspaceRead waits for the connection's earlier calls, and returns the current generation.
func (c *connection) beginKeyspaceRead() (base.Generation, error) {
	c.waitForAllCalls()
	c.submitBatch()
	current, err := c.server.router.getTopology()
	if err != nil {
		return 0, err
	}
	return current.Generation, nil
}

func handleDatabaseSize(c *connection, call *call, _ [][]byte) error {
	generation, err := c.beginKeyspaceRead()
	if err != nil {
		return err
	}
	count, err := c.server.store.CountKeys(c.server.ctx, generation)
	call.reply = resp.AppendInteger(call.reply, count)
	return err
}

type scanOptions struct {
	pattern []byte // nil matches every key
	count   int64
	// excludesStrings is set by a TYPE that no key has.
	excludesStrings bool
}

func parseScanOptions(arguments [][]byte) (options scanOptions, err error) {
	options.count = defaultScanCount
	var buffer nameBuffer
	for ; len(arguments) >= 2; arguments = arguments[2:] {
		switch string(buffer.toLower(arguments[0])) {
		case "match":
			options.pattern = arguments[1]
			err = checkKey(options.pattern)
		case "count":
			if options.count, err = parseInteger(arguments[1]); err == nil && options.count < 1 {
				err = errSyntax
			}
		case "type":
			switch string(buffer.toLower(arguments[1])) {
			case "string":
				options.excludesStrings = false
			case "list", "set", "zset", "hash", "stream":
				options.excludesStrings = true
			default:
				err = newReplyError("ERR unknown type name '%s'", truncate(arguments[1]))
			}
		default:
			err = errSyntax
		}
		if err != nil {
			return options, err
		}
	}
	if len(arguments) > 0 {
		return options, errSyntax
	}
	return options, nil
}

func handleScan(c *connection, call *call, arguments [][]byte) error {
	cursor, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		return replyError("ERR invalid cursor")
	}
	options, err := parseScanOptions(arguments[2:])
	if err != nil {
		return err
	}
	generation, err := c.beginKeyspaceRead()
	if err != nil {
		return err
	}
	var next uint64
	var keys [][]byte
	if !options.excludesStrings {
		if next, keys, err = c.server.store.Scan(generation, cursor, options.pattern, int(min(options.count, maxScanCount))); err != nil {
			return err
		}
	}
	call.reply = resp.AppendBulkString(resp.AppendArrayHeader(call.reply, 2), strconv.FormatUint(next, 10))
	call.reply = resp.AppendCommand(call.reply, keys...)
	return nil
}
