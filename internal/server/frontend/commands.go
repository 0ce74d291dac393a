package frontend

import (
	"golang.org/x/sys/cpu"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// multiBehavior says what a command without an operation does between MULTI and EXEC.
type multiBehavior uint8

const (
	multiForbidden multiBehavior = iota
	multiQueued
	multiImmediate
)

// keyLayout gives the positions of the keys among the arguments, as COMMAND reports them. A last
// position of -1 is the last argument. The zero value means no keys.
type keyLayout struct{ first, last, step int }

var (
	oneKey        = keyLayout{1, 1, 1}
	allKeys       = keyLayout{1, -1, 1}
	keysAndValues = keyLayout{1, -1, 2}
	twoKeys       = keyLayout{1, 2, 1}
	// countedKeysAndValues has the number of keys in its first argument. Clients need only the first key to route it.
	countedKeysAndValues = keyLayout{2, 2, 2}
)

// parseFunc validates arguments, the first of which is the command name, and completes operation.
type parseFunc func(operation *kv.Operation, arguments [][]byte) error

// handleFunc sets the reply of call, or prepares it for a service.
type handleFunc func(c *connection, call *call, arguments [][]byte) error

// command is one entry of the command table. It has either a code, a handler or subcommands.
type command struct {
	name string // lower case; "parent|name" for a subcommand
	// arity counts the name too. A negative arity is a minimum.
	arity int
	keys  keyLayout
	scope keyScope
	// role is 0 for a command that precedes authentication.
	role auth.Role

	code  kv.Code
	parse parseFunc // nil if the keys are the only arguments

	handle      handleFunc
	inMulti     multiBehavior
	subcommands []*command

	// The padding keeps the updates of statistics off the cache lines that each request reads.
	_          cpu.CacheLinePad
	statistics commandStatistics
	_          cpu.CacheLinePad
}

func newKeyCommand(name string, arity int, keys keyLayout, code kv.Code, parse parseFunc) *command {
	role := auth.RoleRead
	if code.IsWrite() {
		role = auth.RoleWrite
	}
	return &command{name: name, arity: arity, keys: keys, role: role, code: code, parse: parse, inMulti: multiQueued}
}

func newLocalCommand(name string, arity int, handle handleFunc) *command {
	return &command{name: name, arity: arity, role: auth.RoleAny, handle: handle}
}

func newAdminCommand(name string, arity int, handle handleFunc) *command {
	return &command{name: name, arity: arity, role: auth.RoleAdmin, handle: handle}
}

var (
	commands       []*command
	commandsByName = map[string]*command{}
)

// The table is built in init because the handler of COMMAND refers to it.
func init() {
	commands = []*command{
		newKeyCommand("get", 2, oneKey, kv.CodeGet, nil),
		newKeyCommand("mget", -2, allKeys, kv.CodeMultiGet, nil),
		newKeyCommand("exists", -2, allKeys, kv.CodeExists, nil),
		newKeyCommand("strlen", 2, oneKey, kv.CodeLength, nil),
		newKeyCommand("getrange", 4, oneKey, kv.CodeGetRange, parseGetRange),
		newKeyCommand("type", 2, oneKey, kv.CodeType, nil),
		newKeyCommand("ttl", 2, oneKey, kv.CodeTTL, nil),
		newKeyCommand("pttl", 2, oneKey, kv.CodeTTLMillis, nil),
		{name: "scan", arity: -2, scope: scopeListing, role: auth.RoleRead, handle: handleScan},
		{name: "clusterscan", arity: -2, keys: oneKey, scope: scopeListing, role: auth.RoleRead, handle: handleClusterScan},
		{name: "prefixscan", arity: -2, keys: oneKey, role: auth.RoleRead, handle: handlePrefixScan},
		{name: "dbsize", arity: 1, scope: scopeListing, role: auth.RoleRead, handle: handleDatabaseSize},

		newKeyCommand("set", -3, oneKey, kv.CodeSet, parseSet),
		newKeyCommand("setnx", 3, oneKey, kv.CodeSetIfAbsent, parseValue),
		newKeyCommand("setex", 4, oneKey, kv.CodeSet, afterSeconds.parseSetWithExpiry),
		newKeyCommand("psetex", 4, oneKey, kv.CodeSet, afterMillis.parseSetWithExpiry),
		newKeyCommand("getset", 3, oneKey, kv.CodeSet, parseGetSet),
		newKeyCommand("getdel", 2, oneKey, kv.CodeGetDelete, nil),
		newKeyCommand("mset", -3, keysAndValues, kv.CodeMultiSet, parsePairs),
		newKeyCommand("msetnx", -3, keysAndValues, kv.CodeMultiSetIfAbsent, parsePairs),
		newKeyCommand("msetex", -4, countedKeysAndValues, kv.CodeMultiSetExpire, parseMultiSetExpire),
		newKeyCommand("getex", -2, oneKey, kv.CodeGetExpire, parseGetExpire),
		newKeyCommand("copy", -3, twoKeys, kv.CodeCopy, parseCopy),
		newKeyCommand("rename", 3, twoKeys, kv.CodeRename, nil),
		newKeyCommand("renamenx", 3, twoKeys, kv.CodeRename, parseIfAbsent),
		newKeyCommand("append", 3, oneKey, kv.CodeAppend, parseValue),
		newKeyCommand("del", -2, allKeys, kv.CodeDelete, nil),
		newKeyCommand("unlink", -2, allKeys, kv.CodeDelete, nil),
		newKeyCommand("delifeq", 3, oneKey, kv.CodeDeleteIf, parseDeleteIfEqual),
		newKeyCommand("delex", -2, oneKey, kv.CodeDeleteIf, parseDeleteExtended),
		newKeyCommand("incr", 2, oneKey, kv.CodeIncrement, parseIncrement),
		newKeyCommand("incrby", 3, oneKey, kv.CodeIncrement, parseIncrement),
		newKeyCommand("decr", 2, oneKey, kv.CodeIncrement, parseDecrement),
		newKeyCommand("decrby", 3, oneKey, kv.CodeIncrement, parseDecrement),
		newKeyCommand("expire", -3, oneKey, kv.CodeExpire, afterSeconds.parseExpire),
		newKeyCommand("pexpire", -3, oneKey, kv.CodeExpire, afterMillis.parseExpire),
		newKeyCommand("expireat", -3, oneKey, kv.CodeExpire, atSeconds.parseExpire),
		newKeyCommand("pexpireat", -3, oneKey, kv.CodeExpire, atMillis.parseExpire),
		newKeyCommand("persist", 2, oneKey, kv.CodePersist, nil),

		{name: "txn", arity: -4, keys: oneKey, scope: scopeTransaction, role: auth.RoleWrite, handle: handleTransaction},
		{name: "txnstatus", arity: 2, keys: oneKey, role: auth.RoleRead, handle: handleTransactionStatus},
		{name: "multi", arity: 1, role: auth.RoleAny, handle: handleMulti},
		{name: "exec", arity: 1, role: auth.RoleAny, handle: handleExec, inMulti: multiImmediate},
		{name: "discard", arity: 1, role: auth.RoleAny, handle: handleDiscard, inMulti: multiImmediate},
		{name: "watch", arity: -2, keys: allKeys, role: auth.RoleRead, handle: handleWatch},
		{name: "unwatch", arity: 1, role: auth.RoleAny, handle: handleUnwatch, inMulti: multiQueued},

		{name: "hello", arity: -1, handle: handleHello},
		{name: "auth", arity: -2, handle: handleAuth},
		{name: "quit", arity: -1, handle: handleQuit, inMulti: multiImmediate},
		{name: "ping", arity: -1, role: auth.RoleAny, handle: handlePing, inMulti: multiQueued},
		{name: "echo", arity: 2, role: auth.RoleAny, handle: handleEcho, inMulti: multiQueued},
		{name: "select", arity: 2, role: auth.RoleAny, handle: handleSelect, inMulti: multiQueued},
		{name: "time", arity: 1, role: auth.RoleAny, handle: handleTime, inMulti: multiQueued},
		newLocalCommand("info", -1, handleInfo),
		// Every node is a primary and no slot ever migrates, so these three have no effect.
		newLocalCommand("readonly", 1, handleNoEffect),
		newLocalCommand("readwrite", 1, handleNoEffect),
		newLocalCommand("asking", 1, handleNoEffect),
		{name: "client", arity: -2, role: auth.RoleAny, subcommands: []*command{
			newLocalCommand("client|id", 2, handleClientID),
			newLocalCommand("client|getname", 2, handleClientGetName),
			newLocalCommand("client|setname", 3, handleClientSetName),
			newLocalCommand("client|setinfo", 4, handleClientSetInfo),
			newLocalCommand("client|info", 2, handleClientInfo),
			newAdminCommand("client|list", -2, handleClientList),
			newAdminCommand("client|kill", -3, handleClientKill),
		}},
		{name: "slowlog", arity: -2, role: auth.RoleAdmin, subcommands: []*command{
			newAdminCommand("slowlog|get", -2, handleSlowLogGet),
			newAdminCommand("slowlog|len", 2, handleSlowLogLength),
			newAdminCommand("slowlog|reset", 2, handleSlowLogReset),
		}},
		{name: "command", arity: -1, role: auth.RoleAny, handle: handleCommand, subcommands: []*command{
			newLocalCommand("command|count", 2, handleCommandCount),
			newLocalCommand("command|info", -2, handleCommand),
			newLocalCommand("command|list", 2, handleCommandList),
			newLocalCommand("command|getkeys", -3, handleCommandGetKeys),
		}},
		{name: "cluster", arity: -2, role: auth.RoleAny, subcommands: []*command{
			newLocalCommand("cluster|slots", 2, newSlotMapHandler(formatSlots)),
			newLocalCommand("cluster|shards", 2, newSlotMapHandler(formatShards)),
			newLocalCommand("cluster|nodes", 2, newSlotMapHandler(formatNodes)),
			newLocalCommand("cluster|info", 2, handleClusterInfo),
			newLocalCommand("cluster|myid", 2, handleClusterID),
			newLocalCommand("cluster|keyslot", 3, handleClusterKeySlot),
		}},
	}
	for _, command := range commands {
		commandsByName[command.name] = command
		for _, subcommand := range command.subcommands {
			commandsByName[subcommand.name] = subcommand
		}
	}
}
