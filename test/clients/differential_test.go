//go:build external

package clients

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// commandTemplates generates requests. A lower-case word is replaced with a random element of its
// vocabulary, and one that ends in "*" with up to three elements.
var commandTemplates = []string{
	"GET key", "GET key", "MGET key key*", "EXISTS key key*", "STRLEN key", "GETRANGE key offset offset", "TYPE key", "TTL key", "PTTL key",
	"SET key value", "SET key integer", "SET key value option*", "SET key value option*", "SETNX key value", "SETEX key duration value",
	"PSETEX key millis value", "GETSET key value", "GETDEL key", "MSET key value pair*", "MSETNX key value pair*", "APPEND key value",
	"DEL key key*", "UNLINK key", "DELIFEQ key value", "INCR key", "DECR key", "INCRBY key integer", "DECRBY key integer",
	"EXPIRE key duration condition*", "PEXPIRE key millis", "EXPIREAT key time condition*", "PEXPIREAT key timemillis", "PERSIST key",
	"GETEX key", "GETEX key option*", "GETEX key PERSIST", "COPY key key copyoption*", "RENAME key key", "RENAMENX key key",
	"MULTI", "MULTI", "EXEC", "EXEC", "EXEC", "EXEC", "DISCARD", "WATCH key key*", "WATCH key", "UNWATCH",
	"PING", "PING value", "ECHO value", "SELECT integer", "NOSUCHCOMMAND value*",
}

// topLevelTemplates holds the commands that only Valkey allows inside MULTI.
var topLevelTemplates = []string{
	"DBSIZE", "SCAN 0 COUNT 10000", "SCAN 0 COUNT 10000 MATCH pattern", "SCAN 0 COUNT 10000 TYPE type", "SCAN x", "SCAN 0 COUNT 0", "SCAN 0 MATCH",
	"CLUSTERSCAN name", "CLUSTERSCAN 0-{a}-0 COUNT 10000 SLOT 15495 MATCH pattern", "CLUSTERSCAN 0-{a}-0 SLOT integer", "CLUSTERSCAN 0-{b}-0 COUNT 10000 TYPE type",
	"CLIENT KILL ID 99999", "CLIENT KILL value", "CLIENT LIST TYPE type", "SLOWLOG GET -2", "COMMAND GETKEYS MSETEX integer key value pair*",
	// Valkey 9.1.0 does not check the slots of MSETEX.
	"MSETEX 1 key value option*", "MSETEX 2 {a}1 value {a}2 value option*", "MSETEX 2 {a}3 value {a}3 value option*", "MSETEX integer key value",
	"CLUSTER KEYSLOT value", "CLIENT SETNAME name", "CLIENT GETNAME", "CLIENT SETINFO LIB-NAME name", "CLIENT SETINFO X value",
	"READONLY", "READWRITE", "ASKING", "AUTH value", "HELLO 4", "HELLO X", "HELLO 2 X", "COMMAND GETKEYS MSET key value pair*",
}

// Expiries are in the past or far ahead, and each duration differs enough from the others for GT
// and LT, so that no reply depends on timing. "|" separates the arguments of one element.
var vocabularies = map[string][]string{
	"key":        {"{a}1", "{a}1", "{a}1", "{a}2", "{a}2", "{a}2", "{a}3", "{a}3", "{a}", "{a}\x00\xff\r\n", "{a}1", "{a}2", "b", ""},
	"value":      {"", "a", "b", "0", "7", "-1", "hello world", "\x00\xff", "9223372036854775807", "{x}y", "01", "1.5"},
	"name":       {"", "a", "a b", "a\n", "\xff"},
	"pair":       {"{a}1|1", "{a}2|a", "{a}3|", "{a}4|b", "b|1", "{a}1"},
	"integer":    {"0", "1", "-1", "5", "9223372036854775807", "-9223372036854775808", "9223372036854775808", "+1", " 1", "-0", "x", ""},
	"offset":     {"0", "1", "2", "-1", "-2", "-100", "100", "9223372036854775807", "-9223372036854775808", "x"},
	"duration":   {"unique", "unique", "unique", "0", "-1", "x", "9223372036854775807", "9223372036854775", "-9223372036854775808"},
	"millis":     {"1000000000", "0", "-1", "x", "9223372036854775807", "-9223372036854775808"},
	"time":       {"7000000000", "8000000000", "1", "0", "-1", "x", "9223372036854775807"},
	"timemillis": {"7000000000000", "1", "0", "x", "9223372036854775807"},
	"copyoption": {"REPLACE", "REPLACE", "replace", "DB|0", "DB|1", "BAD"},
	"condition":  {"NX", "XX", "GT", "LT", "xx", "BAD"},
	"option": {"NX", "XX", "nx", "GET", "GET", "KEEPTTL", "IFEQ|a", "IFEQ|7", "IFEQ|", "EX|2000000", "PX|3000000000", "EXAT|7000000000",
		"PXAT|8000000000000", "EXAT|1", "PXAT|1", "EX|0", "PX|-1", "EX|x", "EX|9223372036854775807", "EX", "BAD"},
	"pattern": {"*", "", "?", "{a}*", "*[12]", "*[^1]", "{a}[3-1]", `\{a\}?`, "*[", `*\`, "**1", "[a-c]"},
	"type":    {"string", "STRING", "list", "bad"},
}

type commandGenerator struct {
	*rand.Rand
	durationCount int
	usesWatch     bool
	// usesOneSlot replaces the keys of other slots. Watched keys must be in the shard of the EXEC,
	// and Valkey's node is a single shard.
	usesOneSlot bool
}

func (g *commandGenerator) generateCommand(templates []string) (arguments []string) {
	for word := range strings.FieldsSeq(templates[g.IntN(len(templates))]) {
		name, isRepeated := strings.CutSuffix(word, "*")
		vocabulary, count := vocabularies[name], 1
		if vocabulary == nil {
			vocabulary = []string{word}
		} else if isRepeated {
			count = g.IntN(4)
		}
		for range count {
			element := vocabulary[g.IntN(len(vocabulary))]
			if g.usesOneSlot && (name == "key" || name == "pair") && !strings.HasPrefix(element, "{a}") {
				element = vocabulary[0]
			} else if element == "unique" {
				g.durationCount++
				element = strconv.Itoa(10_000_000 + g.durationCount*7919%100_003*1000)
			}
			arguments = append(arguments, strings.Split(element, "|")...)
		}
	}
	if arguments[0] == "WATCH" && !g.usesWatch {
		return []string{"UNWATCH"}
	}
	if g.usesWatch && slices.Contains(arguments, "AUTH") { // Only Stillpoint has users then.
		return []string{"PING"}
	}
	if g.IntN(60) == 0 && len(arguments) > 1 && !slices.Contains([]string{"SCAN", "HELLO", "COMMAND"}, arguments[0]) {
		arguments = arguments[:len(arguments)-1]
	}
	return arguments
}

// generatePipeline ends with EXEC, so every pipeline starts outside MULTI.
func (g *commandGenerator) generatePipeline() [][]string {
	commands := [][]string{g.generateCommand(topLevelTemplates)}
	for index := 2; commands[0][0] == "MSETEX" && index < len(commands[0]); index += 2 {
		// Valkey's DBSIZE counts a key that MSETEX set with a past expiry until it is read.
		commands = append(commands, []string{"GET", commands[0][index]})
	}
	for range g.IntN(30) {
		commands = append(commands, g.generateCommand(commandTemplates))
	}
	return append(commands, []string{"EXEC"})
}

type serverConnection struct {
	socket  net.Conn
	replies *resp.ReplyReader
}

func dialServer(t *testing.T, address string) (connection serverConnection) {
	clustertest.WaitUntil(t, func() (err error) {
		connection.socket, err = net.Dial("tcp", address)
		return err
	})
	t.Cleanup(func() { _ = connection.socket.Close() })
	connection.replies = resp.NewReplyReader(connection.socket)
	return connection
}

func (c serverConnection) runPipeline(t *testing.T, commands ...[]string) (replies []string) {
	var request []byte
	for _, arguments := range commands {
		request = resp.AppendCommand(request, arguments...)
	}
	_ = c.socket.SetDeadline(time.Now().Add(clustertest.Timeout))
	if _, err := c.socket.Write(request); err != nil {
		t.Fatal(err)
	}
	var queued []string
	for _, arguments := range commands {
		reply, err := c.replies.ReadReply()
		if err != nil {
			t.Fatalf("%q: %v", arguments, err)
		}
		switch text := reply.String(); {
		case text == "+QUEUED":
			queued = append(queued, arguments[0])
		case arguments[0] == "EXEC" || arguments[0] == "DISCARD":
			for index := range min(len(queued), len(reply.Elements)) {
				normalizeReply(queued[index], &reply.Elements[index])
			}
			queued = nil
		default:
			normalizeReply(arguments[0], &reply)
		}
		replies = append(replies, reply.String())
	}
	return replies
}

// normalizeReply removes what legitimately differs: the order of SCAN, and the clock in a TTL.
func normalizeReply(commandName string, reply *resp.Reply) {
	switch {
	case strings.HasSuffix(commandName, "SCAN") && len(reply.Elements) == 2:
		slices.SortFunc(reply.Elements[1].Elements, func(a, b resp.Reply) int { return cmp.Compare(string(a.Text), string(b.Text)) })
	case strings.HasSuffix(commandName, "TTL") && reply.Integer > 0:
		seconds := reply.Integer
		if commandName == "PTTL" {
			seconds /= 1000
		}
		if seconds > 1_000_000_000 {
			seconds += time.Now().Unix() // The expiry was absolute.
		}
		if seconds < 1e15 {
			reply.Integer = (seconds + 500) / 1000
		} else {
			reply.Integer = seconds / 1e6
		}
	}
}

func startValkey(t *testing.T) (address string) {
	port := clustertest.ReservePorts(t, 2)
	command := exec.Command("valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--cluster-port", strconv.Itoa(port+1),
		"--cluster-enabled", "yes", "--save", "", "--slowlog-log-slower-than", "-1", "--dir", t.TempDir())
	if err := devcluster.StartProcess(command); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
	address = fmt.Sprint("127.0.0.1:", port)
	connection := dialServer(t, address)
	connection.runPipeline(t, []string{"CLUSTER", "ADDSLOTSRANGE", "0", "16383"})
	clustertest.WaitUntil(t, func() error {
		return compareReply(connection.runPipeline(t, []string{"DELIFEQ", "a", "b"})[0], nil, ":0")
	})
	return address
}

// addUsers turns on authentication in options, and returns the AUTH command of each of names.
func addUsers(t *testing.T, options *devcluster.Options, names ...string) (logins [][]string) {
	const password = "password-of-the-test"
	directory := t.TempDir()
	usersPath, passwordPath := filepath.Join(directory, "users"), filepath.Join(directory, "password")
	var accounts []auth.Account
	for _, name := range names {
		account, err := auth.NewAccount(name, password, auth.RoleAdmin)
		if err != nil {
			t.Fatal(err)
		}
		accounts, logins = append(accounts, account), append(logins, []string{"AUTH", name, password})
	}
	if err := cmp.Or(auth.WriteAccounts(usersPath, accounts), os.WriteFile(passwordPath, []byte(password), 0o600)); err != nil {
		t.Fatal(err)
	}
	options.ServerArguments = func(int) []string { return []string{"--users-file", usersPath} }
	options.AdminArguments = []string{"--user", names[0], "--password-file", passwordPath}
	return logins
}

// TestRepliesMatchValkey needs Valkey 9.1. STILLPOINT_TEST_SEED selects other requests.
func TestRepliesMatchValkey(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 8} {
		t.Run(strconv.Itoa(shardCount)+" shards", func(t *testing.T) { compareWithValkey(t, shardCount, false, 1000) })
		t.Run(strconv.Itoa(shardCount)+" shards with WATCH", func(t *testing.T) { compareWithValkey(t, shardCount, true, 2000) })
	}
}

func compareWithValkey(t *testing.T, shardCount int, usesWatch bool, pipelineCount int) {
	t.Parallel()
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("STILLPOINT_TEST_SEED"), "1"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	// Both slow logs stay empty, because their entries would depend on timing.
	options := devcluster.Options{NodeCount: 1, ShardCount: shardCount, Environment: []string{"STILLPOINT_SLOWLOG_THRESHOLD=1h"}}
	var logins [][]string
	if usesWatch { // Each session has its own user, because the watches of a user refuse its other EXECs.
		logins = addUsers(t, &options, "first", "second")
	}
	addresses := []string{clustertest.Start(t, options).ListClientAddresses()[0], startValkey(t)}
	// Two sessions take turns, so that one changes the keys that the other watches.
	var sessions [2][2]serverConnection
	for session := range sessions {
		for server, address := range addresses {
			sessions[session][server] = dialServer(t, address)
			if server == 0 && usesWatch {
				sessions[session][server].runPipeline(t, logins[session])
			}
			sessions[session][server].runPipeline(t, []string{"HELLO", strconv.Itoa(2 + session)})
		}
	}
	generator, requestCount := commandGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), usesWatch: usesWatch, usesOneSlot: usesWatch && shardCount > 1}, 0
	for pipelineIndex := range pipelineCount {
		session, commands := sessions[generator.IntN(2)], generator.generatePipeline()
		actual, expected := session[0].runPipeline(t, commands...), session[1].runPipeline(t, commands...)
		for index := range commands {
			if actual[index] != expected[index] {
				t.Fatalf("seed %d, pipeline %d: reply to %q = %s, expected Valkey's %s\nearlier requests: %q\ntheir replies: %q",
					seed, pipelineIndex, commands[index], actual[index], expected[index], commands[:index], actual[:index])
			}
		}
		requestCount += len(commands)
	}
	t.Logf("%d replies match", requestCount)
}

// Without a users file all sessions have one user, and only a MULTI that watches all its keys is never refused.
func TestWatchesOfOneUserMatchValkey(t *testing.T) {
	t.Parallel()
	addresses := []string{clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1}).ListClientAddresses()[0], startValkey(t)}
	type session struct {
		connections [2]serverConnection
		watchedKey  string
	}
	var sessions [3]session
	for index := range sessions {
		sessions[index].connections = [2]serverConnection{dialServer(t, addresses[0]), dialServer(t, addresses[1])}
	}
	random, execReplies := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for step := range 1500 {
		current, key := &sessions[random.IntN(len(sessions))], "{a}"+strconv.Itoa(random.IntN(3))
		commands := [][]string{{"INCR", key}}
		switch choice := random.IntN(5); {
		case choice == 0:
		case current.watchedKey == "":
			commands, current.watchedKey = [][]string{{"WATCH", key}, {"GET", key}}, key
		case choice == 1:
			commands, current.watchedKey = [][]string{{"UNWATCH"}}, ""
		default:
			commands, current.watchedKey = [][]string{{"MULTI"}, {"INCR", current.watchedKey}, {"EXEC"}}, ""
		}
		actual, expected := current.connections[0].runPipeline(t, commands...), current.connections[1].runPipeline(t, commands...)
		if !slices.Equal(actual, expected) {
			t.Fatalf("step %d: replies to %q = %q, expected Valkey's %q", step, commands, actual, expected)
		}
		if len(commands) == 3 {
			execReplies[strings.ContainsAny(actual[2], "23456789")]++
		}
	}
	if execReplies[true] == 0 || execReplies[false] == 0 {
		t.Errorf("counts of applied and other EXECs = %v, expected some of each", execReplies)
	}
}
