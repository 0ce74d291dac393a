package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	accountCount   = 24
	openingBalance = 200 // low, so that guards fail often
	pairCount      = 4
	staticKeyCount = 64
	drainedBalance = 40
	probeInterval  = 20 * time.Millisecond
	probeCount     = 32
	// outageThreshold is the shortest logged interval between two successful writes of a probe.
	outageThreshold = 100 * time.Millisecond
)

// workload runs clients that append to one record.
type workload struct {
	*record
	cluster       *cluster
	sequence      atomic.Int64
	clients       sync.WaitGroup
	snapshotPause time.Duration
}

func (c *cluster) createWorkload() *workload {
	return &workload{record: newRecord(fmt.Sprintf("%x:", rand.Uint32())), cluster: c, snapshotPause: *snapshotPause}
}

func (w *workload) createToken() string { return strconv.FormatInt(w.sequence.Add(1), 36) }

func (w *workload) formatKey(kind string, index int) string {
	return fmt.Sprintf("%s%s:%d", w.Prefix, kind, index)
}

// chooseKey returns one of keyCount keys. The set changes every period, which keeps each history short.
func (w *workload) chooseKey(kind string, keyCount int, period time.Duration) string {
	return w.formatKey(kind, int(getTime()/period)*keyCount+rand.N(keyCount))
}

// startClients runs step in a loop. Odd clients time out before a failover ends; even ones wait for UNKNOWN.
func (w *workload) startClients(ctx context.Context, clientCount int, interval time.Duration, step func(*client)) {
	for index := range clientCount {
		c := w.cluster.createClient([]time.Duration{4 * time.Second, *shortTimeout}[index%2])
		w.clients.Go(func() {
			defer c.closeConnections()
			for ctx.Err() == nil {
				step(c)
				time.Sleep(rand.N(2 * interval))
			}
		})
	}
}

func (w *workload) startAll(ctx context.Context) {
	w.startClients(ctx, 2**clientScale, 8*time.Millisecond, w.stepRegister)
	w.startClients(ctx, 4**clientScale, 4*time.Millisecond, w.stepList)
	w.startClients(ctx, 2**clientScale, 8*time.Millisecond, w.stepTransfer)
	w.startClients(ctx, *clientScale, 8*time.Millisecond, w.stepPair)
	w.startClients(ctx, *clientScale, 30*time.Millisecond, w.stepMixedPipeline)
	w.startClients(ctx, *clientScale, 40*time.Millisecond, w.stepTransferPipeline)
	w.startClients(ctx, 2**clientScale, 40*time.Millisecond, w.stepDrain)
	w.startClients(ctx, *clientScale, 20*time.Millisecond, w.stepLastingRegister)
	w.startClients(ctx, 2**clientScale, 20*time.Millisecond, w.stepPayment)
	w.startClients(ctx, *clientScale, 100*time.Millisecond, w.stepLedgerRead)
	w.startClients(ctx, 2**clientScale, 8*time.Millisecond, w.stepIncrement)
	w.startClients(ctx, 2**clientScale, 8*time.Millisecond, w.stepBitmaskRead)
	w.startClients(ctx, *bulkWriterCount, 10*time.Millisecond, writeBulkValue)
	w.startClients(ctx, 1, 200*time.Millisecond, w.stepScan)
	w.startClients(ctx, 2, 300*time.Millisecond, w.stepClusterScan)
	w.startClients(ctx, 1, time.Second, func(c *client) { sumKeyCounts(c) })
	w.UsesNoDueKeys = *checksOverdueKeys
	if w.UsesNoDueKeys {
		w.startClients(ctx, 2**clientScale, 20*time.Millisecond, w.stepUnreadExpiry)
	} else {
		w.startClients(ctx, *clientScale, 8*time.Millisecond, w.stepExpiry)
		w.startClients(ctx, min(6, 3**clientScale), 8*time.Millisecond, w.stepTuple)
		w.startClients(ctx, *clientScale, 40*time.Millisecond, w.stepTuplePipeline)
		w.startClients(ctx, *clientScale, 20*time.Millisecond, w.stepExpiringIncrements)
		w.startClients(ctx, 12**clientScale, 8*time.Millisecond, w.stepExtension)
	}
	if *hasHeavyLoad {
		w.startClients(ctx, 1, 30*time.Millisecond, writeHotKey)
	}
	// Consecutive names have related slots, so each probe searches for one in its own range of slots.
	for index, startedCount := 0, 0; startedCount < probeCount; index++ {
		if key := w.formatKey("probe", index); computeSlot(key)*probeCount/16384 == startedCount {
			w.startProbe(ctx, key)
			startedCount++
		}
	}
}

func (w *workload) writeInitialKeys() error {
	c := w.cluster.createClient(time.Minute)
	defer c.closeConnections()
	var commands [][]string
	for index := range accountCount {
		commands = append(commands, []string{"SET", w.formatKey("account", index), strconv.Itoa(openingBalance)})
	}
	for index := range staticKeyCount {
		commands = append(commands, []string{"SET", w.formatKey("static", index), "static", "EX", "36000000"})
	}
	for _, command := range commands {
		// A TXN id cannot carry an expiry, and a resent SET could land after the first transfer.
		if len(command) == 3 {
			command = append([]string{"TXN", command[1]}, command...)
		}
		if result := c.sendUntilFinal(command...); result.Text != "OK" {
			return fmt.Errorf("%v: %+v", command, result)
		}
	}
	return nil
}

// sendPipeline sends commands on key and returns their operations.
func (w *workload) sendPipeline(c *client, key string, commands ...[]string) []operation {
	start := getTime()
	replies := c.send(key, commands...)
	end := getTime()
	operations := make([]operation, len(commands))
	for index, result := range replies {
		operations[index] = operation{commands[index], start, end, result, index}
		if !isExpectedReply(result) {
			w.addViolation("error-reply", "%v at %s: %s", commands[index], formatTime(end), result.Error)
		}
	}
	return operations
}

func isExpectedReply(result reply) bool {
	code := result.getErrorCode()
	return code == "" || code == "GUARDFAILED" || code == "EXECABORT" || result.Error == "ERR no such key" || result.isRefused() || result.isUnknown()
}

func (w *workload) stepRegister(c *client) {
	w.updateRegister(c, w.chooseKey("register", *clientScale, 500*time.Millisecond))
}

// stepLastingRegister uses the same keys for the whole round, so their writes and deletions span flushes, pieces and state transfers.
func (w *workload) stepLastingRegister(c *client) {
	key, unknownCount := w.formatKey("lasting", rand.N(1<<rand.N(10))), 0
	w.mutex.Lock()
	for _, sent := range w.Registers[key] {
		if sent.Reply.isUnknown() && sent.Command[0] != "GET" {
			unknownCount++
		}
	}
	w.mutex.Unlock()
	if unknownCount < maxUnknownCount {
		w.updateRegister(c, key)
	}
}

// updateRegister reads key and then writes it, often on the condition that it is unchanged.
func (w *workload) updateRegister(c *client, key string) {
	value := w.createToken()
	read := w.sendPipeline(c, key, []string{"GET", key})
	previous, id := read[0].Reply.Text, w.Prefix+"id:"+value
	choices := [][]string{
		{"SET", key, value}, {"SET", key, value, "NX"}, {"SET", key, value, "XX"}, {"SET", key, value, "IFEQ", previous},
		{"GETSET", key, value}, {"GETDEL", key}, {"DELIFEQ", key, previous},
		{"TXN", id, "IFEQ", key, previous, "SET", key, value}, {"TXN", id, "IFABSENT", key, "SET", key, value},
	}
	command := choices[rand.N(len(choices))]
	w.addOperations(w.Registers, key, append(read, w.sendPipeline(c, command[1], command)...)...)
}

// stepList pipelines reads and appends of unique tokens, so a value names every write that it contains.
func (w *workload) stepList(c *client) {
	key := w.chooseKey("list", 32, 4*time.Second)
	commands := make([][]string, 1+rand.N(2)*rand.N(6))
	for index := range commands {
		commands[index] = []string{"GET", key}
		if rand.N(3) > 0 {
			commands[index] = []string{"APPEND", key, w.createToken() + ","}
		}
	}
	w.addOperations(w.Lists, key, w.sendPipeline(c, key, commands...)...)
}

func (t *transfer) getJournalKey() string { return t.ID + ":journal" }

func (t *transfer) buildCommand() []string {
	amount := strconv.Itoa(t.Amount)
	command := []string{"TXN", t.ID, "IFGE", t.From, amount, "INCRBY", t.From, "-" + amount, "INCRBY", t.To, strconv.Itoa(t.Amount - t.Fee),
		"INCRBY", t.getJournalKey(), "1"}
	if t.Fee > 0 {
		command = append(command, "INCRBY", t.FeeAccount, strconv.Itoa(t.Fee))
	}
	return command
}

// canResend reports whether the id is retained at now, with a margin for a request that waits in a frozen server.
func (t *transfer) canResend(now time.Duration) bool {
	return len(t.Sends) == 0 || now-t.Sends[0].Start < *transactionRetention/8
}

// stepPayment moves money into or out of the first account, which stays near zero. The id has the hash tag
// of the payer, of the payee or its own. Once it is decided, it is sent again with another amount.
func (w *workload) stepPayment(c *client) {
	current := w.createTransfer("", 1)
	if rand.N(2) == 0 {
		current.From, current.To = current.To, current.From
	}
	current.ID += []string{"", "{" + current.From + "}", "{" + current.To + "}"}[rand.N(3)]
	current.Fee, current.FeeAccount = rand.N(2), w.formatKey("account", rand.N(accountCount))
	current.Sends = w.sendPipeline(c, current.ID, current.buildCommand())
	if first := current.Sends[0].Reply; !first.isRefused() && !first.isUnknown() && rand.N(4) == 0 {
		changed := *current
		changed.Amount++
		w.checkConflictReply(current.ID, first, c.send(current.ID, changed.buildCommand())[0])
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.Transfers = append(w.Transfers, current)
}

// stepLedgerRead reads all accounts with one read-only TXN.
func (w *workload) stepLedgerRead(c *client) {
	command := []string{"TXN", "ledger"}
	for index := range accountCount {
		command = append(command, "GET", w.formatKey("account", index))
	}
	result := w.sendPipeline(c, command[1], command)[0].Reply
	w.cluster.statistics.recordEvent("ledger read "+result.getErrorCode(), 0)
	if result.Error == "" {
		w.checkLedgerRead(result.Elements)
	}
}

// createTransfer debits a skewed choice of the first payerCount accounts.
func (w *workload) createTransfer(tag string, payerCount int) *transfer {
	from := rand.N(1 + rand.N(payerCount))
	to := (from + 1 + rand.N(accountCount-1)) % accountCount
	return &transfer{ID: w.Prefix + "transfer:" + tag + w.createToken(), Amount: 1 + rand.N(100),
		From: w.formatKey("account", from), To: w.formatKey("account", to)}
}

// stepTransferPipeline pipelines transfers that compete with each other and with other connections.
func (w *workload) stepTransferPipeline(c *client) {
	tag := "{" + w.createToken() + "}"
	var transfers []*transfer
	var commands [][]string
	for index := range 2 + rand.N(5) {
		transfers = append(transfers, w.createTransfer(tag, 6))
		commands = append(commands, transfers[index].buildCommand())
	}
	for index, send := range w.sendPipeline(c, tag, commands...) {
		transfers[index].Sends = []operation{send}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.Transfers = append(w.Transfers, transfers...)
}

// stepDrain pipelines guarded debits of 1 from an account that all such clients empty, and that gets no credit.
func (w *workload) stepDrain(c *client) {
	key, tag := w.chooseKey("drain", 1, 400*time.Millisecond), "{"+w.createToken()+"}"
	if w.sendPipeline(c, key, []string{"TXN", key, "SET", key, strconv.Itoa(drainedBalance)})[0].Reply.Text != "OK" {
		return
	}
	commands := make([][]string, 6)
	for index := range commands {
		commands[index] = []string{"TXN", w.Prefix + tag + strconv.Itoa(index), "IFGE", key, "1", "INCRBY", key, "-1"}
	}
	w.addOperations(w.Drains, key, w.sendPipeline(c, tag, commands...)...)
}

// stepTransfer sends a new transfer, or resends an earlier one that may be running or finished.
func (w *workload) stepTransfer(c *client) {
	current := w.createTransfer("", accountCount)
	w.mutex.Lock()
	count := len(w.Transfers)
	index := count - 1 - rand.N(max(1, min(count, 1<<rand.N(14))))
	if count > 0 && rand.N(4) == 0 && w.Transfers[index].canResend(getTime()) {
		current = w.Transfers[index]
	} else {
		w.Transfers = append(w.Transfers, current)
	}
	w.mutex.Unlock()
	for range 3 {
		send := w.sendPipeline(c, current.ID, current.buildCommand())[0]
		w.mutex.Lock()
		current.Sends = append(current.Sends, send)
		w.mutex.Unlock()
		if send.Reply.Text == "OK" {
			journal, balance := current.getJournalKey(), current.From
			w.checkTransferReads(current, c.send(journal, []string{"GET", journal})[0], c.send(balance, []string{"GET", balance})[0])
		}
		if !send.Reply.isRefused() && !send.Reply.isUnknown() {
			return
		}
	}
}

// stepMixedPipeline pipelines transactions and plain commands on three keys that no other client uses.
func (w *workload) stepMixedPipeline(c *client) {
	tag := "{" + w.createToken() + "}"
	keys := []string{"mixed:" + w.Prefix + tag, "mixed:" + w.Prefix + w.createToken(), "mixed:" + w.Prefix + w.createToken()}
	commands := make([][]string, 10)
	for index := range commands {
		id, key, other, amount := w.Prefix+tag+strconv.Itoa(index), keys[rand.N(3)], keys[rand.N(3)], strconv.Itoa(1+rand.N(3))
		choices := [][]string{
			{"TXN", id, "INCRBY", key, amount}, {"TXN", id, "INCRBY", key, amount, "INCRBY", other, amount},
			{"TXN", id, "IFGE", key, amount, "INCRBY", key, "-" + amount, "INCRBY", other, amount},
			{"TXN", id, "IFGE", key, amount, "INCRBY", other, amount}, {"TXN", id, "IFGE", key, amount},
			{"TXN", id, "SET", key, amount}, {"INCRBY", keys[0], amount}, {"GET", keys[0]},
		}
		commands[index] = choices[rand.N(len(choices))]
	}
	w.checkMixedPipeline(w.sendPipeline(c, tag, commands...))
}

// stepPair increments two keys of one slot with WATCH and MULTI.
func (w *workload) stepPair(c *client) {
	key := "{" + w.formatKey("pair", rand.N(pairCount)) + "}"
	first, second := w.Prefix+key+"a", w.Prefix+key+"b"
	address := c.getAddress(key)
	replies := c.sendTo(address, key, []string{"UNWATCH"}, []string{"WATCH", first}, []string{"MGET", first, second})
	if replies[1].Error != "" || replies[2].Error != "" {
		return
	}
	values := replies[2].Elements
	w.checkPairValues(key, values[0].Text, values[1].Text)
	previous, _ := strconv.Atoi(values[0].Text)
	next := strconv.Itoa(previous + 1)
	start := getTime()
	result := c.sendTo(address, key, []string{"MULTI"}, []string{"SET", first, next}, []string{"SET", second, next}, []string{"EXEC"})[3]
	w.addOperations(w.Pairs, w.Prefix+key, operation{Command: []string{"EXEC", next}, Start: start, End: getTime(), Reply: result})
}

// stepExpiry writes a key once with a short TTL, and polls it and an earlier key.
func (w *workload) stepExpiry(c *client) {
	index := int(getTime() / (50 * time.Millisecond))
	key := w.formatKey("expiry", index)
	w.mutex.Lock()
	_, exists := w.Expiries[key]
	if !exists {
		w.Expiries[key] = nil
	}
	w.mutex.Unlock()
	if !exists {
		command := []string{"SET", key, "volatile", "PX", strconv.Itoa(100 + rand.N(1500))}
		operations := w.sendPipeline(c, key, command)
		if operations[0].Reply.getErrorCode() == "MOVED" {
			operations = w.sendPipeline(c, key, command)
		}
		w.addOperations(w.Expiries, key, operations...)
	}
	key = w.formatKey("expiry", index-1-rand.N(60))
	w.addOperations(w.Expiries, key, w.sendPipeline(c, key, []string{"GET", key})...)
}

// stepScan scans one node. A static key is expected if the node served it before and after every page.
func (w *workload) stepScan(c *client) {
	address := c.addresses[rand.N(len(c.addresses))]
	expected, returned := map[string]bool{}, map[string]bool{}
	var reads [][]string
	for index := range staticKeyCount {
		reads = append(reads, []string{"GET", w.formatKey("static", index)})
		expected[reads[index][1]] = true
	}
	for cursor, isDone := "0", false; ; {
		for index, result := range c.sendTo(address, "", reads...) {
			if result.Error != "" {
				delete(expected, reads[index][1])
			} else {
				w.checkStaticValue(reads[index][1], result.Text)
			}
		}
		if isDone {
			break
		}
		page := c.sendTo(address, "", []string{"SCAN", cursor, "MATCH", w.Prefix + "static:*", "COUNT", "500"})[0]
		if page.Error != "" {
			return
		}
		for _, element := range page.Elements[1].Elements {
			returned[element.Text] = true
		}
		cursor = page.Elements[0].Text
		isDone = cursor == "0"
	}
	w.cluster.statistics.recordEvent("full scans", 0)
	w.checkScan(address, expected, returned)
}

var bulkValue = strings.Repeat("bulk", 16<<10)

// writeBulkValue is unchecked load that causes flushes, log truncation and state transfers.
func writeBulkValue(c *client) {
	key := "bulk:" + strconv.Itoa(rand.N(*bulkKeyCount))
	c.send(key, []string{"SET", key, bulkValue})
}

// startProbe measures how long no node takes a write of key. During an outage it tries all nodes
// in parallel, so that the result does not depend on a client's timeouts and routing.
func (w *workload) startProbe(ctx context.Context, key string) {
	var lastSuccess atomic.Int64
	lastSuccess.Store(int64(getTime()))
	for _, address := range w.cluster.clientAddresses {
		w.clients.Go(func() {
			c := w.cluster.createClient(*shortTimeout)
			c.statistics = newStatistics()
			defer c.closeConnections()
			for isLeader := false; ctx.Err() == nil; time.Sleep(probeInterval) {
				if !isLeader && getTime()-time.Duration(lastSuccess.Load()) < outageThreshold/2 {
					continue
				}
				isLeader = c.sendTo(address, key, []string{"SET", key, "probe"})[0].Error == ""
				if isLeader {
					now := getTime()
					if previous := time.Duration(lastSuccess.Swap(int64(now))); now-previous > outageThreshold+probeInterval {
						w.cluster.statistics.recordOutage(previous, now)
					}
				}
			}
		})
	}
}
