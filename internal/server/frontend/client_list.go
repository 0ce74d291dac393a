package frontend

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

// appendClientInfo appends the line of CLIENT INFO and CLIENT LIST. Any goroutine may call it.
func (c *connection) appendClientInfo(text []byte) []byte {
	session, commandName := c.getPublishedSession(), "NULL"
	if session.lastCommand != nil {
		commandName = session.lastCommand.name
	}
	return fmt.Appendf(text, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=N db=0 tot-mem=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
		session.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), session.name, int(time.Since(session.startTime).Seconds()),
		int(time.Since(session.arrivalTime).Seconds()), c.memoryBytes.Load(), commandName, session.getUserName(), session.version,
		session.libraryName, session.libraryVersion, session.commandCount)
}

func handleClientInfo(c *connection, call *call, _ [][]byte) error {
	c.publishSession()
	call.reply = resp.AppendVerbatimString(call.reply, c.version, c.appendClientInfo(nil))
	return nil
}

// clientFilter is one condition of CLIENT LIST or CLIENT KILL.
type clientFilter func(*connection, session) bool

// clientAttributes holds the filters that compare one attribute with their argument.
var clientAttributes = map[string]func(*connection, session) string{
	"addr":     func(c *connection, _ session) string { return c.socket.RemoteAddr().String() },
	"laddr":    func(c *connection, _ session) string { return c.socket.LocalAddr().String() },
	"user":     func(_ *connection, s session) string { return s.getUserName() },
	"name":     func(_ *connection, s session) string { return s.name },
	"lib-name": func(_ *connection, s session) string { return s.libraryName },
	"lib-ver":  func(_ *connection, s session) string { return s.libraryVersion },
}

// parseClientFilter parses the filter at the start of arguments, and returns the arguments after it.
func parseClientFilter(name string, arguments [][]byte) (filter clientFilter, rest [][]byte, err error) {
	var buffer nameBuffer
	argument, rest := arguments[1], arguments[2:]
	switch name {
	case "id":
		return parseIDFilter(arguments[1:])
	case "type":
		clientType := string(buffer.toLower(argument))
		if !slices.Contains([]string{"normal", "primary", "master", "replica", "slave", "pubsub"}, clientType) {
			return nil, nil, newReplyError("ERR Unknown client type '%s'", truncate(argument))
		}
		return func(*connection, session) bool { return clientType == "normal" }, rest, nil
	case "maxage", "idle":
		seconds, ok := base.ParseInteger(argument)
		if !ok || seconds <= 0 {
			return nil, nil, newReplyError("ERR %s is not an integer or out of range", name)
		}
		return func(_ *connection, s session) bool {
			if name == "idle" {
				return time.Since(s.arrivalTime).Seconds() >= float64(seconds)
			}
			return time.Since(s.startTime).Seconds() >= float64(seconds)
		}, rest, nil
	}
	getAttribute := clientAttributes[name]
	if strings.HasPrefix(name, "not-") || slices.Contains([]string{"db", "flags", "capa", "ip"}, name) {
		return nil, nil, newReplyError("ERR syntax error: the filter '%s' is not supported", truncate(arguments[0]))
	}
	if getAttribute == nil {
		return nil, nil, errSyntax
	}
	return func(c *connection, s session) bool { return getAttribute(c, s) == string(argument) }, rest, nil
}

func parseIDFilter(arguments [][]byte) (filter clientFilter, rest [][]byte, err error) {
	ids := map[int64]bool{}
	for ; len(arguments) > 0; arguments = arguments[1:] {
		id, ok := base.ParseInteger(arguments[0])
		if !ok {
			break
		}
		if id <= 0 {
			return nil, nil, replyError("ERR client-id should be greater than 0")
		}
		ids[id] = true
	}
	if len(ids) == 0 {
		return nil, nil, errSyntax
	}
	return func(_ *connection, s session) bool { return ids[s.id] }, arguments, nil
}

// selectConnections returns the connections that pass all filters in arguments. skipsSelf is the
// default of SKIPME.
func (c *connection) selectConnections(arguments [][]byte, skipsSelf bool) ([]*connection, error) {
	c.publishSession()
	selected, usedNames := c.server.listConnections(), map[string]bool{}
	for len(arguments) > 0 {
		var buffer nameBuffer
		name := string(buffer.toLower(arguments[0]))
		if len(arguments) < 2 || usedNames[name] {
			return nil, errSyntax
		}
		usedNames[name] = true
		if choice := string(buffer.toLower(arguments[1])); name == "skipme" && (choice == "yes" || choice == "no") {
			skipsSelf, arguments = choice == "yes", arguments[2:]
			continue
		}
		filter, rest, err := parseClientFilter(name, arguments)
		if err != nil {
			return nil, err
		}
		selected = slices.DeleteFunc(selected, func(other *connection) bool { return !filter(other, other.getPublishedSession()) })
		arguments = rest
	}
	return slices.DeleteFunc(selected, func(other *connection) bool { return other.isAborted.Load() || skipsSelf && other == c }), nil
}

func handleClientList(c *connection, call *call, arguments [][]byte) error {
	selected, err := c.selectConnections(arguments[2:], false)
	var text []byte
	for _, listed := range selected {
		text = listed.appendClientInfo(text)
	}
	call.reply = resp.AppendVerbatimString(call.reply, c.version, text)
	return err
}

func handleClientKill(c *connection, call *call, arguments [][]byte) error {
	filters, hasOnlyAddress := arguments[2:], len(arguments) == 3
	if hasOnlyAddress {
		filters = [][]byte{[]byte("addr"), arguments[2]}
	}
	selected, err := c.selectConnections(filters, !hasOnlyAddress)
	if err != nil {
		return err
	}
	for _, killed := range selected {
		countDisconnect(reasonKilled)
		if killed == c {
			c.isClosing = true
		} else {
			killed.abort()
		}
	}
	c.server.Logger.Info("audit", "user", c.getUserName(), "command", "CLIENT KILL", "remote", c.socket.RemoteAddr(), "closed_count", len(selected))
	switch {
	case !hasOnlyAddress:
		call.reply = resp.AppendInteger(call.reply, int64(len(selected)))
	case len(selected) == 0:
		return replyError("ERR No such client")
	default:
		call.setOK()
	}
	return nil
}
