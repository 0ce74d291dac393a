package frontend

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// keyScope says which arguments of a command must start with one of its user's key prefixes.
type keyScope uint8

const (
	scopeKeys        keyScope = iota // those of its keyLayout
	scopeTransaction                 // those, and the key of each operation
	scopeListing                     // none: it reads through scanPage, which omits other keys
)

// countPageSize is the number of keys that one step of countPermittedKeys examines.
const countPageSize = 1000

const errReadOnly = replyError("READONLY This server has a snapshot, which cannot be changed")

// authorize returns the error reply unless the connection's user may run command with arguments.
func (c *connection) authorize(command *command, arguments [][]byte) error {
	permissions, role := c.user.GetPermissions(), command.role
	if command.scope == scopeTransaction && isReadOnlyTransaction(arguments) {
		role = auth.RoleRead
	}
	switch {
	case role == auth.RoleWrite && c.server.IsReadOnly && permissions.HasRole(role):
		return errReadOnly
	case permissions.HasRole(role):
	case !permissions.HasRole(auth.RoleAny):
		c.auditRefusal(c.getUserName(), "unauthenticated", "command", command.name)
		return errNotAuthenticated
	default:
		c.auditRefusal(c.user.Name, "role", "command", command.name)
		return newReplyError("NOPERM User %s has no permissions to run the '%s' command", c.user.Name, command.name)
	}
	if permissions.KeyPrefixes == nil {
		return nil
	}
	key, isDenied := command.findDeniedKey(arguments, permissions.KeyPrefixes)
	if !isDenied {
		return nil
	}
	c.auditRefusal(c.user.Name, "key", "command", command.name, "key", string(truncate(key)))
	return newReplyError("NOPERM User %s has no permissions to access the '%s' key", c.user.Name, truncate(key))
}

// isReadOnlyTransaction examines the first operation only, because a TXN that has a GET can have no write.
func isReadOnlyTransaction(arguments [][]byte) bool {
	return bytes.EqualFold(arguments[2], []byte("get"))
}

// findDeniedKey returns the first key or transaction id among arguments that prefixes does not permit.
func (c *command) findDeniedKey(arguments [][]byte, prefixes auth.KeyPrefixes) (key []byte, isFound bool) {
	if c.scope == scopeListing || c.keys.first == 0 {
		return nil, false
	}
	for index, lastIndex := c.keys.first, c.keys.getLastKeyIndex(arguments); index <= lastIndex; index += c.keys.step {
		if !prefixes.Permits(arguments[index]) {
			return arguments[index], true
		}
	}
	for steps := arguments[2:]; c.scope == scopeTransaction && len(steps) > 0; {
		_, argumentCount, err := findStepSyntax(steps)
		if err != nil {
			break // parseSteps refuses the whole command.
		}
		if !prefixes.Permits(steps[1]) {
			return steps[1], true
		}
		steps = steps[argumentCount:]
	}
	return nil, false
}

// skipDeniedKeys returns the first position at or after position at which a permitted key can be. A
// cursor contains its position, so this also keeps other keys out of cursors.
func skipDeniedKeys(position kv.ScanPosition, prefixes auth.KeyPrefixes) kv.ScanPosition {
	if len(position.Key) == 0 || prefixes.Permits(position.Key) {
		return position
	}
	following := slices.DeleteFunc(slices.Clone(prefixes), func(prefix string) bool { return prefix < string(position.Key) })
	if len(following) == 0 {
		return kv.ScanPosition{Slot: position.Slot + 1}
	}
	return kv.ScanPosition{Slot: position.Slot, Key: []byte(slices.Min(following))}
}

// scanPermittedKeys is scanNode for the keys that prefixes permits.
func (s *Server) scanPermittedKeys(node base.NodeID, scan kv.KeyScan, prefixes auth.KeyPrefixes) (kv.KeyPage, error) {
	if prefixes == nil {
		return s.scanNode(node, scan)
	}
	// If a pattern or a cursor could select other keys, the next cursor would show whether they exist.
	if len(prefixes.Intersect(auth.KeyPrefixes{string(kv.FindLiteralPrefix(scan.Pattern))})) == 0 {
		return kv.KeyPage{Next: kv.ScanPosition{Slot: scan.EndSlot}}, nil
	}
	start := skipDeniedKeys(scan.Start, prefixes)
	if start.Slot != scan.Start.Slot {
		return kv.KeyPage{Next: start}, nil
	}
	pattern := scan.Pattern
	scan.Start, scan.IsPermitted = start, prefixes.Permits
	if node != s.router.self {
		scan.Pattern = nil // That node would match it with the other keys too.
	}
	page, err := s.scanNode(node, scan)
	page.VisitedCount = max(page.VisitedCount, len(page.Keys))
	page.Keys = slices.DeleteFunc(page.Keys, func(key []byte) bool {
		return !prefixes.Permits(key) || scan.Pattern == nil && pattern != nil && !kv.MatchesPattern(pattern, key)
	})
	page.Next = skipDeniedKeys(page.Next, prefixes)
	return page, err
}

// countPermittedKeys is DBSIZE for a confined user, whom the shards' cached counts cannot serve.
func (c *connection) countPermittedKeys(current *topology.Topology) (count int64, err error) {
	router := &c.server.router
	findSource := func(shard base.ShardID) (base.NodeID, error) {
		if router.findLeader(current, shard) != router.self {
			return 0, nil
		}
		return router.self, nil
	}
	scan := kv.KeyScan{EndSlot: base.SlotCount, Count: countPageSize}
	for scan.Start.Slot < scan.EndSlot && c.ctx.Err() == nil {
		page, err := c.scanPage(current, scan, findSource)
		if err != nil {
			return 0, err
		}
		count, scan.Start = count+int64(len(page.Keys)), page.Next
	}
	return count, c.ctx.Err()
}

// confine removes the keys that prefixes does not permit, and all users but userName, unless prefixes is nil.
func (l *ClientLoad) confine(userName string, prefixes auth.KeyPrefixes) {
	if prefixes == nil {
		return
	}
	l.Keys = slices.DeleteFunc(l.Keys, func(load KeyLoad) bool {
		key, err := strconv.Unquote(`"` + load.Key + `"`)
		return err != nil || !prefixes.Permits([]byte(key))
	})
	l.Users = slices.DeleteFunc(l.Users, func(load UserLoad) bool { return load.User != userName })
}
