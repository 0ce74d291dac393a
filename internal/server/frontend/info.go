package frontend

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

func handleInfo(c *connection, call *call, arguments [][]byte) error {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	server, loading := c.server, 1
	if server.router.isAttached.Load() {
		loading = 0
	}
	newFormatter := func(format string, values ...any) func() string {
		return func() string { return fmt.Sprintf(format, values...) }
	}
	isRequested := func(name string) bool {
		return slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return bytes.EqualFold(argument, []byte(name)) })
	}
	estimateTimeout := keyEstimateTimeout
	if isRequested("Keyspace") {
		estimateTimeout = namedKeyEstimateTimeout
	}
	formatKeyspaceSection := func() string { return server.formatKeyspaceSection(estimateTimeout) }
	if c.user.GetPermissions().KeyPrefixes != nil {
		formatKeyspaceSection = newFormatter("") // The estimate covers the keys of all users.
	}
	sections := []struct {
		name   string
		format func() string
	}{
		{"Server", newFormatter("redis_version:%s\nserver_name:stillpoint\nredis_mode:cluster\nprocess_id:%d\nuptime_in_seconds:%d\nnode_id:%d\ntransaction_retention_millis:%d\n",
			protocolLevel, os.Getpid(), int(time.Since(server.startTime).Seconds()), server.Membership.GetID(), server.Info.TransactionRetention.Milliseconds())},
		{"Clients", newFormatter("connected_clients:%d\nmaxclients:%d\nblocked_clients:0\n", server.CountConnections(), server.Limits.MaxConnectionCount)},
		{"Memory", server.formatMemorySection},
		{"Persistence", newFormatter("loading:%d\n", loading)},
		{"Stats", server.formatStatsSection},
		{"Replication", newFormatter("role:master\nconnected_slaves:0\n")},
		{"CPU", newFormatter("used_cpu_sys:%.6f\nused_cpu_user:%.6f\n",
			time.Duration(usage.Stime.Nano()).Seconds(), time.Duration(usage.Utime.Nano()).Seconds())},
		{"Commandstats", formatCommandSection},
		{"Cluster", newFormatter("cluster_enabled:1\n")},
		{"Keyspace", formatKeyspaceSection},
	}
	includesAll, includesDefault := isRequested("all") || isRequested("everything"), len(arguments) == 1 || isRequested("default")
	var texts []string
	for _, section := range sections {
		isIncludedByDefault := includesDefault && section.name != "Commandstats"
		if includesAll || isIncludedByDefault || isRequested(section.name) {
			texts = append(texts, "# "+section.name+"\n"+section.format())
		}
	}
	call.reply = resp.AppendVerbatimString(call.reply, c.version, strings.ReplaceAll(strings.Join(texts, "\n"), "\n", "\r\n"))
	return nil
}

// handleCommand answers COMMAND and COMMAND INFO.
func handleCommand(c *connection, call *call, arguments [][]byte) error {
	selected := commands
	if len(arguments) > 2 {
		if len(arguments) > 2+len(commandsByName) {
			return newReplyError("ERR COMMAND INFO exceeds the limit of %d names", len(commandsByName))
		}
		selected = nil
		var buffer nameBuffer
		for _, name := range arguments[2:] {
			selected = append(selected, commandsByName[string(buffer.toLower(name))])
		}
	}
	call.reply = appendCommandDescriptions(call.reply, c.version, selected)
	return nil
}

// appendCommandDescriptions uses the ten-field form of Redis 7, without tips and key specifications.
func appendCommandDescriptions(buffer []byte, version resp.Version, selected []*command) []byte {
	buffer = resp.AppendArrayHeader(buffer, len(selected))
	for _, command := range selected {
		if command == nil {
			buffer = resp.AppendNull(buffer, version)
			continue
		}
		flag, category := "fast", "@connection"
		switch command.role {
		case auth.RoleRead:
			flag, category = "readonly", "@read"
		case auth.RoleWrite:
			flag, category = "write", "@write"
		case auth.RoleAdmin:
			flag, category = "admin", "@admin"
		}
		buffer = resp.AppendBulkString(resp.AppendArrayHeader(buffer, 10), command.name)
		buffer = resp.AppendInteger(buffer, int64(command.arity))
		buffer = resp.AppendSimpleString(resp.AppendSetHeader(buffer, version, 1), flag)
		for _, position := range []int{command.keys.first, command.keys.last, command.keys.step} {
			buffer = resp.AppendInteger(buffer, int64(position))
		}
		buffer = resp.AppendSimpleString(resp.AppendSetHeader(buffer, version, 1), category)
		buffer = resp.AppendSetHeader(resp.AppendSetHeader(buffer, version, 0), version, 0)
		buffer = appendCommandDescriptions(buffer, version, command.subcommands)
	}
	return buffer
}

func handleCommandCount(_ *connection, call *call, _ [][]byte) error {
	call.reply = resp.AppendInteger(call.reply, int64(len(commands)))
	return nil
}

func handleCommandList(_ *connection, call *call, _ [][]byte) error {
	call.reply = resp.AppendArrayHeader(call.reply, len(commandsByName))
	for name := range commandsByName {
		call.reply = resp.AppendBulkString(call.reply, name)
	}
	return nil
}

func handleCommandGetKeys(_ *connection, call *call, arguments [][]byte) error {
	arguments = arguments[2:]
	command, err := findCommand(arguments)
	switch {
	case command == nil:
		return replyError("ERR Invalid command specified")
	case command.keys == keyLayout{}:
		return replyError("ERR The command has no key arguments")
	case err != nil:
		return replyError("ERR Invalid number of arguments specified for command")
	}
	var keys [][]byte
	for index, lastIndex := command.keys.first, command.keys.getLastKeyIndex(arguments); index <= lastIndex; index += command.keys.step {
		keys = append(keys, arguments[index])
	}
	if len(keys) == 0 {
		return replyError("ERR Invalid arguments specified for command")
	}
	call.reply = resp.AppendCommand(call.reply, keys...)
	return nil
}
