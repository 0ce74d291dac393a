package faults_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

const (
	registerCount       = 32
	registerClientCount = 6
	transferClientCount = 6
	// burstDuration is how long after each snapshot request one client writes without pauses, so
	// that the history is dense around the barrier.
	burstDuration = 100 * time.Millisecond
	replyTimeout  = 3 * time.Second
)

// One client rewrites a few large values, so that the logs are truncated and the engines flush.
const bulkKeyCount = 8

var bulkValue = strings.Repeat("bulk", 32<<10)

func (r *round) getBulkKey(index int) string { return fmt.Sprintf("bulk:%s:%d", r.name, index) }

// commandSender is a cluster client or the client of one node.
type commandSender interface {
	Do(ctx context.Context, arguments ...any) *redis.Cmd
}

// newClient returns a client that sends each command once, so that the history holds every send.
func (s *suite) newClient() *redis.ClusterClient {
	return s.cluster.NewClient(func(options *redis.ClusterOptions) {
		options.MaxRedirects, options.MaxRetries, options.ReadTimeout, options.DialTimeout = -1, -1, replyTimeout, time.Second
	})
}

func (r *round) startClients(ctx context.Context, clients *sync.WaitGroup) {
	repeat := func(client interface{ Close() error }, step func()) {
		clients.Go(func() {
			for ctx.Err() == nil {
				step()
			}
			_ = client.Close()
		})
	}
	pause := func() { time.Sleep(rand.N(2 * *operationDelay)) }
	startRegisterClient := func(client redis.UniversalClient) {
		lastValues := make([]string, registerCount)
		repeat(client, func() {
			r.accessRegister(client, lastValues)
			pause()
		})
	}
	for range registerClientCount {
		startRegisterClient(r.newClient())
	}
	// These clients ignore the slot map, so they keep asking a leader that was deposed.
	for _, node := range r.cluster.Nodes() {
		if node.IsRunning() {
			options := r.newClient().Options()
			startRegisterClient(redis.NewClient(&redis.Options{
				Addr: node.ClientAddress, TLSConfig: options.TLSConfig, Username: options.Username, Password: options.Password,
				MaxRetries: -1, DialerRetries: 1, ReadTimeout: replyTimeout, MaintNotificationsConfig: options.MaintNotificationsConfig,
			}))
		}
	}
	burstClient := r.newClient()
	repeat(burstClient, func() {
		if r.getTime()-time.Duration(r.lastRequestTime.Load()) > burstDuration || !r.writeRegister(burstClient, rand.Uint32N(registerCount), "", false) {
			time.Sleep(2 * time.Millisecond)
		}
	})
	bulkClient := r.newClient()
	repeat(bulkClient, func() {
		if err := bulkClient.Set(context.Background(), r.getBulkKey(rand.IntN(bulkKeyCount)), bulkValue, 0).Err(); err != nil {
			r.classifyError(err)
		}
		pause()
	})
	for range transferClientCount {
		client := r.newClient()
		repeat(client, func() {
			r.sendTransfer(client)
			pause()
		})
	}
}

// classifyError says whether a failed write may still be applied, and reports replies that no fault explains.
func (r *round) classifyError(err error) (isAmbiguous bool) {
	code := "connection"
	if dialErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork && dialErr.Op == "dial" {
		code = "dial"
	} else if _, isReply := errors.AsType[redis.Error](err); isReply {
		code, _, _ = strings.Cut(err.Error(), " ")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.errorCount[code]++
	isRefusal := slices.Contains([]string{"dial", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING"}, code)
	if !isRefusal && code != "connection" && code != "UNKNOWN" && r.errorCount[code] == 1 {
		r.t.Errorf("at %v a valid command got the permanent error %q", r.getTime(), err)
	}
	return !isRefusal
}

func (r *round) getRegisterKey(register uint32) string {
	return fmt.Sprintf("register:%s:%d", r.name, register)
}

func formatRegisterValue(register uint32, sequence history.Sequence) string {
	return fmt.Sprintf("%d:%d", register, sequence)
}

// accessRegister performs a read, a blind write, a swap, or a compare-and-set against the last value read.
func (r *round) accessRegister(client commandSender, lastValues []string) {
	register := rand.Uint32N(registerCount)
	switch rand.IntN(6) {
	case 0:
		r.writeRegister(client, register, "", false)
	case 1:
		r.writeRegister(client, register, "", true)
	case 2:
		r.writeRegister(client, register, r.readRegister(client, register, lastValues), true)
	default:
		r.readRegister(client, register, lastValues)
	}
}

func (r *round) readRegister(client commandSender, register uint32, lastValues []string) string {
	operation := history.RegisterOperation{Key: r.getRegisterKey(register), SendTime: r.getTime(), HasObserved: true}
	value, err := client.Do(context.Background(), "GET", operation.Key).Text()
	if err != nil && !errors.Is(err, redis.Nil) {
		r.classifyError(err)
		return lastValues[register]
	}
	operation.EndTime, operation.Observed, lastValues[register] = r.getTime(), value, value
	r.recordRegister(operation)
	read := history.Read{Command: "GET", Key: register, SendTime: operation.SendTime, EndTime: operation.EndTime}
	_, err = fmt.Sscanf(value, "%d:%d", new(int), &read.Write) // checkRegisters reports a malformed value.
	read.IsFound = err == nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = append(r.reads, read)
	return value
}

// writeRegister reports whether the write was answered.
func (r *round) writeRegister(client commandSender, register uint32, expected string, returnsOldValue bool) bool {
	sequence, write := r.log.Append()
	operation := history.RegisterOperation{Key: r.getRegisterKey(register), Written: formatRegisterValue(register, sequence), Expected: expected}
	command := []any{"SET", operation.Key, operation.Written}
	if expected != "" {
		command = append(command, "IFEQ", expected)
	}
	if returnsOldValue {
		command = append(command, "GET")
	}
	*write = history.Operation{Key: register, IsWrite: true, Class: workload.ClassSet, SendTime: r.getTime(), Outcome: history.OutcomeSucceeded}
	reply, err := client.Do(context.Background(), command...).Text()
	write.EndTime = r.getTime()
	if err != nil && (!returnsOldValue || !errors.Is(err, redis.Nil)) {
		write.Outcome, write.IsAmbiguous = history.OutcomeFailed, r.classifyError(err)
	} else if returnsOldValue {
		operation.Observed, operation.HasObserved = reply, true
		if expected != "" && reply != expected {
			write.Outcome = history.OutcomeRejected
		}
	}
	// A refused write is left out, so Porcupine rejects any read of its value.
	if write.Outcome != history.OutcomeFailed || write.IsAmbiguous {
		operation.SendTime, operation.EndTime, operation.IsAmbiguous = write.SendTime, write.EndTime, write.IsAmbiguous
		r.recordRegister(operation)
	}
	return write.Outcome != history.OutcomeFailed
}

func (r *round) recordRegister(operation history.RegisterOperation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.registers = append(r.registers, operation)
}

// sendTransaction resends a TXN until its outcome is final.
func (r *round) sendTransaction(client commandSender, command []string) (outcome history.Outcome, resendCount int) {
	arguments := make([]any, len(command))
	for index, argument := range command {
		arguments[index] = argument
	}
	for start := time.Now(); ; resendCount++ {
		err := client.Do(context.Background(), arguments...).Err()
		if err == nil {
			return history.OutcomeSucceeded, resendCount
		}
		if strings.HasPrefix(err.Error(), "GUARDFAILED") {
			return history.OutcomeRejected, resendCount
		}
		r.classifyError(err)
		if time.Since(start) > clustertest.Timeout {
			r.t.Errorf("%q has no outcome after %v: %v", command, clustertest.Timeout, err)
		}
		if r.t.Failed() {
			return history.OutcomePending, resendCount
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (r *round) openAccounts() {
	for account := range uint32(r.ledger.AccountCount) {
		if outcome, _ := r.sendTransaction(r.setupClient, r.ledger.GetOpenCommand(account)); outcome != history.OutcomeSucceeded {
			r.t.Fatalf("opening account %d has outcome %d", account, outcome)
		}
	}
}

// sendTransfer sends one transfer. Sometimes it then sends the transfer again, or reads its journal entry.
func (r *round) sendTransfer(client commandSender) {
	sequence, transfer := r.log.Append()
	command := r.ledger.GetTransferCommand(sequence)
	*transfer = history.Operation{Key: registerCount + uint32(sequence), IsWrite: true, Class: workload.ClassTransfer, SendTime: r.getTime()}
	outcome, resendCount := r.sendTransaction(client, command)
	transfer.Outcome, transfer.EndTime = outcome, r.getTime()
	r.mutex.Lock()
	r.totals.resendCount += resendCount
	r.mutex.Unlock()
	switch rand.IntN(8) {
	case 0:
		if repeated, _ := r.sendTransaction(client, command); repeated != outcome && repeated != history.OutcomePending {
			r.t.Errorf("P7: %q had outcome %d at %v, and outcome %d when sent again", command, outcome, transfer.EndTime, repeated)
		}
	case 1:
		err := client.Do(context.Background(), "GET", r.ledger.GetJournalKey(sequence)).Err()
		if errors.Is(err, redis.Nil) && outcome == history.OutcomeSucceeded || err == nil && outcome == history.OutcomeRejected {
			r.t.Errorf("P7: %q had outcome %d at %v, but a read of its journal key gave error %v", command, outcome, transfer.EndTime, err)
		}
	case 2:
		key := r.ledger.GetAccountKey(r.ledger.GetTransfer(sequence).From)
		if balance, err := client.Do(context.Background(), "GET", key).Int64(); balance < 0 || errors.Is(err, redis.Nil) {
			r.t.Errorf("P7: at %v a read of %s gave %d, error %v", r.getTime(), key, balance, err)
		}
	}
}
