package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// retryTimeout is how long the requests of one batch may keep failing.
	retryTimeout = time.Minute
	retryDelay   = 200 * time.Millisecond
	dialTimeout  = 3 * time.Second
	// A TXN ends at maxTransactionBytes, which is below the size at which transactions take turns.
	maxTransactionBytes       = 128 << 10
	maxTransactionRecordCount = kv.MaxStepCount / 2
)

// Writer writes records to a cluster. A request that has timed out can still arrive after later
// writes of its keys, so each is a TXN whose resends have its id.
type Writer struct {
	client *redis.ClusterClient
	// idPrefixes has, for each shard, a hash tag of that shard and the random name of this import.
	idPrefixes       map[base.ShardID]string
	transactionCount int
	attemptDuration  time.Duration
}

// NewWriter connects with the addresses and credentials of options to a cluster of shardCount shards.
func NewWriter(options redis.ClusterOptions, shardCount int) *Writer {
	dial := redis.NewDialer(&redis.Options{DialTimeout: dialTimeout, TLSConfig: options.TLSConfig})
	if options.Dialer != nil {
		dial = options.Dialer
	}
	options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err == nil {
			disableLinger(connection)
		}
		return connection, err
	}
	// The retries of go-redis would redial a dead node without reloading the slot map.
	options.MaxRedirects, options.DialerRetries, options.DialTimeout = -1, 1, dialTimeout
	options.ContextTimeoutEnabled, options.ReadTimeout = true, retryTimeout
	writer, name := &Writer{client: redis.NewClusterClient(&options), idPrefixes: map[base.ShardID]string{}}, rand.Text()
	writer.client.OnNewNode(func(node *redis.Client) { node.AddHook(commandTimeoutHook{}) })
	for number := 0; len(writer.idPrefixes) < shardCount; number++ {
		prefix := fmt.Sprintf("{%d}import:%s:", number, name)
		writer.idPrefixes[base.FindShard(base.ComputeSlot([]byte(prefix)), shardCount)] = prefix
	}
	return writer
}

// commandTimeoutHook keeps a frozen node from delaying a reload of the slot map for retryTimeout.
type commandTimeoutHook struct{}

func (commandTimeoutHook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (commandTimeoutHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (commandTimeoutHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return next(ctx, command)
	}
}

// disableLinger keeps the kernel from retransmitting the requests of a closed connection.
func disableLinger(connection net.Conn) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0) // It fails only on a closed socket.
	}
}

// Close closes the connections.
func (w *Writer) Close() error { return w.client.Close() }

// request is a command that may be resent. position is that of its first record.
type request struct {
	position               Position
	arguments              []any
	recordCount, byteCount int
}

// writeRecords writes records, whose keys are distinct.
func (w *Writer) writeRecords(ctx context.Context, records map[string]Record) error {
	var transactions []*request
	openTransactions := map[base.ShardID]*request{}
	for key, record := range records {
		shard := base.FindShard(base.ComputeSlot([]byte(key)), len(w.idPrefixes))
		open := openTransactions[shard]
		if open == nil || open.recordCount == maxTransactionRecordCount || open.byteCount >= maxTransactionBytes {
			w.transactionCount++
			open = &request{position: record.Position, arguments: []any{"txn", fmt.Sprint(w.idPrefixes[shard], w.transactionCount)}}
			openTransactions[shard], transactions = open, append(transactions, open)
		}
		open.arguments = append(open.arguments, "set", key, record.Value)
		open.recordCount, open.byteCount = open.recordCount+1, open.byteCount+len(key)+len(record.Value)
		if record.ExpiresAtMillis != 0 {
			open.arguments = append(open.arguments, "pexpireat", key, record.ExpiresAtMillis)
		}
	}
	return w.sendRequests(ctx, transactions)
}

// sendRequests sends each of pending until it is acknowledged.
func (w *Writer) sendRequests(ctx context.Context, pending []*request) error {
	for maxCount := len(pending); len(pending) > 0; {
		err := w.retryAttempts(ctx, func(ctx context.Context) error {
			count := min(maxCount, len(pending))
			failed, err := w.sendPipeline(ctx, pending[:count])
			pending = append(pending[count:], failed...)
			if errors.Is(err, os.ErrDeadlineExceeded) { // The link may be too narrow for count requests.
				maxCount = (count + 1) / 2
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sendPipeline returns the requests that were not acknowledged, and one of their errors, a final one if there is any.
func (w *Writer) sendPipeline(ctx context.Context, requests []*request) (failed []*request, err error) {
	pipeline, commands := w.client.Pipeline(), make([]*redis.Cmd, len(requests))
	for index, sent := range requests {
		commands[index] = pipeline.Do(ctx, sent.arguments...)
		commands[index].SetFirstKeyPos(1)
	}
	_, pipelineErr := pipeline.Exec(ctx)
	for index, command := range commands {
		if command.Val() == "OK" {
			continue
		}
		failed = append(failed, requests[index])
		if err == nil || isRetryable(err) {
			err = fmt.Errorf("%v: write the key: %w", requests[index].position, cmp.Or(command.Err(), pipelineErr))
		}
	}
	return failed, err
}

// retryAttempts gives each attempt twice the time that the previous one took, and at least dialTimeout.
func (w *Writer) retryAttempts(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		startTime := time.Now()
		attemptContext, cancel := context.WithTimeout(ctx, min(max(2*w.attemptDuration, dialTimeout), retryTimeout))
		err := attempt(attemptContext)
		cancel()
		w.attemptDuration = time.Since(startTime)
		if err == nil || !isRetryable(err) || time.Now().After(deadline) {
			return err
		}
		w.client.ReloadState(ctx)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func isRetryable(err error) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return !isReply || redis.IsMaxClientsError(reply) || slices.ContainsFunc([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWN"},
		func(code string) bool { return redis.HasErrorPrefix(reply, code) })
}
