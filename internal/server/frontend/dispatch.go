package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxNameBytes exceeds the length of every command name and option.
	maxNameBytes = 24
	// maxQuotedBytes limits the client input that an error reply repeats.
	maxQuotedBytes = 128
)

// nameBuffer lets a command name or an option be compared in lower case without an allocation.
type nameBuffer [maxNameBytes]byte

// toLower returns name in lower case, truncated to maxNameBytes.
func (b *nameBuffer) toLower(name []byte) []byte {
	lower := b[:copy(b[:], name)]
	for index, character := range lower {
		if 'A' <= character && character <= 'Z' {
			lower[index] += 'a' - 'A'
		}
	}
	return lower
}

// truncate returns the part of argument that an error reply quotes. As in Valkey, a NUL byte ends it.
func truncate(argument []byte) []byte {
	quoted, _, _ := bytes.Cut(argument[:min(len(argument), maxQuotedBytes)], []byte{0})
	return quoted
}

// findCommand returns the command or subcommand that arguments name. It also returns the command
// with an error about the number of arguments.
func findCommand(arguments [][]byte) (*command, error) {
	var buffer nameBuffer
	command := commandsByName[string(buffer.toLower(arguments[0]))]
	if command == nil || strings.Contains(command.name, "|") {
		var quoted strings.Builder
		for _, argument := range arguments[1:] {
			if quoted.Len() < maxQuotedBytes {
				fmt.Fprintf(&quoted, "'%s' ", truncate(argument[:min(len(argument), maxQuotedBytes-quoted.Len())]))
			}
		}
		return nil, newReplyError("ERR unknown command '%s', with args beginning with: %s", truncate(arguments[0]), quoted.String())
	}
	if command.subcommands != nil && len(arguments) > 1 {
		parent := command
		command = commandsByName[parent.name+"|"+string(buffer.toLower(arguments[1]))]
		if command == nil {
			return nil, newUnknownSubcommandError(parent, arguments[1])
		}
	}
	if command.arity > 0 && len(arguments) != command.arity || len(arguments) < -command.arity {
		return command, newArityError(command.name)
	}
	return command, nil
}

func newUnknownSubcommandError(parent *command, name []byte) error {
	var names []string
	for _, subcommand := range parent.subcommands {
		names = append(names, strings.ToUpper(strings.TrimPrefix(subcommand.name, parent.name+"|")))
	}
	return newReplyError("ERR unknown subcommand '%s'. %s supports %s.", truncate(name), strings.ToUpper(parent.name), strings.Join(names, ", "))
}

// dispatch enqueues exactly one reply for a request.
func (c *connection) dispatch(arguments [][]byte) {
	command, err := findCommand(arguments)
	isWellFormed := err == nil
	if isWellFormed {
		c.lastCommand, c.commandCount = command, c.commandCount+1
		err = c.authorize(command, arguments)
	}
	if err == nil && c.tryRefuseInBacklog(command, arguments) {
		return
	}
	call := c.newCall()
	if isWellFormed {
		call.summary.set(command, arguments)
	}
	switch {
	case command == nil && isHTTPRequest(arguments[0]):
		// A web page can make a browser post text to this port. The body must not run as commands.
		countDisconnect(reasonProtocolError)
		c.isClosing = true
		call.setError(replyError("ERR Protocol error: this port serves RESP; HTTP is on the admin port"))
	case err != nil && command != nil && command.name == "exec" && c.multi.isOpen:
		c.resetMulti()
		call.setError(newReplyError("EXECABORT Transaction discarded because of: %s", strings.TrimPrefix(err.Error(), "ERR ")))
	case err != nil:
		c.reject(call, err)
	case c.multi.isOpen && command.inMulti != multiImmediate:
		if err := c.queueCommand(call, command, arguments); err != nil {
			c.reject(call, err)
		}
	default:
		if err := c.execute(call, command, arguments); err != nil {
			if findRedirect(err) != nil {
				call.collectKeyUses()
			}
			c.pipeline.recordLocalRefusal(call, err, true)
			call.setError(err)
		}
	}
	if c.user != nil {
		c.server.load.sampleCommand(call, c.getUserName())
	}
	c.enqueue(call)
}

// reject sets the reply of call to err, which also makes a following EXEC fail.
func (c *connection) reject(call *call, err error) *call {
	c.multi.hasError = c.multi.isOpen
	call.setError(err)
	return call
}

func isHTTPRequest(name []byte) bool {
	return strings.EqualFold(string(truncate(name)), "post") || strings.EqualFold(string(truncate(name)), "host:")
}

func (c *connection) execute(call *call, command *command, arguments [][]byte) (err error) {
	if command.handle != nil {
		return command.handle(c, call, arguments)
	}
	call.slot, err = c.findRoutingSlot(command, arguments)
	if err != nil {
		return err
	}
	if err := call.addOperation(command, arguments); err != nil {
		return err
	}
	if call.request.Group, err = c.route(call.slot); err != nil {
		return err
	}
	call.kind = callOperation
	return nil
}

// getLastKeyIndex returns the position of the last key among arguments, or 0 if their key count is invalid.
func (l keyLayout) getLastKeyIndex(arguments [][]byte) int {
	switch {
	case l == countedKeysAndValues:
		count, ok := base.ParseInteger(arguments[1])
		if !ok || count < 1 || count > int64(len(arguments)-2)/2 {
			return 0
		}
		return 2 * int(count)
	case l.last < 0:
		return len(arguments) - 1
	default:
		return l.last
	}
}

// findSlot checks the keys among arguments and returns their common slot.
func (c *command) findSlot(arguments [][]byte) (slot base.Slot, err error) {
	for index, lastIndex := c.keys.first, c.keys.getLastKeyIndex(arguments); index <= lastIndex; index += c.keys.step {
		if err := checkKey(arguments[index]); err != nil {
			return 0, err
		}
		keySlot := base.ComputeSlot(arguments[index])
		if index > c.keys.first && keySlot != slot {
			return 0, errCrossSlot
		}
		slot = keySlot
	}
	return slot, nil
}

// findRoutingSlot is command.findSlot, except that a read-only server, which has one shard, has all keys in slot 0.
func (c *connection) findRoutingSlot(command *command, arguments [][]byte) (base.Slot, error) {
	slot, err := command.findSlot(arguments)
	if c.server.IsReadOnly && (err == nil || errors.Is(err, errCrossSlot)) {
		return 0, nil
	}
	return slot, err
}

func checkKey(key []byte) error     { return checkSize("key", key, kv.MaxKeyBytes) }
func checkValue(value []byte) error { return checkSize("value", value, kv.MaxValueBytes) }

func checkSize(name string, argument []byte, maxBytes int) error {
	if len(argument) > maxBytes {
		return newReplyError("ERR %s of %d bytes exceeds the %s limit of %s", name, len(argument), name, resp.FormatSize(maxBytes))
	}
	return nil
}

// addOperation parses a command that has a code, and appends its operation to the call's request.
func (c *call) addOperation(command *command, arguments [][]byte) error {
	operations := append(c.request.Operations, kv.Operation{Code: command.code})
	operation := &operations[len(operations)-1]
	if command.keys == oneKey {
		operation.Key = arguments[1]
	} else {
		// The reader reuses the outer slice for the next request of the batch.
		operation.Keys = slices.Clone(arguments[1:])
	}
	if command.parse != nil {
		if err := command.parse(operation, arguments); err != nil {
			*operation = kv.Operation{}
			return err
		}
	}
	c.request.Operations = operations
	argumentBytes := measureArguments(arguments)
	c.byteCount += argumentBytes
	if operation.Code.IsWrite() {
		c.isWrite, c.pendingValueBytes = true, max(c.pendingValueBytes, min(argumentBytes, kv.MaxValueBytes))
	}
	if operation.ReturnsValues() {
		c.valueCount += max(len(operation.Keys), 1)
	}
	return nil
}
