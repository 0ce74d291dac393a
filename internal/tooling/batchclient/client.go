// Package batchclient sends batches of commands to a cluster, and resends them through failovers.
package batchclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// retryTimeout is how long the requests of one batch may keep failing.
	retryTimeout = time.Minute
	retryDelay   = 200 * time.Millisecond
	dialTimeout  = 3 * time.Second
	// Retries that last for warningDelay are logged, once in each warningInterval.
	warningDelay, warningInterval = 2 * time.Second, 10 * time.Second
	// MaxTransactionBytes is where a TXN should end. It is below the size at which transactions take turns.
	MaxTransactionBytes = 128 << 10
)

// Client is safe for concurrent use. A request that has timed out can still arrive after later writes
// of its keys, so each write must be a TXN, whose resends have its id.
type Client struct {
	client *redis.ClusterClient
	// idPrefixes has, for each shard, a hash tag of that shard and the name of the tool.
	idPrefixes map[base.ShardID]string
	// name is random.
	name string
	// isConfined is set once an id or the probe of FindDeniedKey was refused with NOPERM.
	isConfined, hasProbedPrefixes atomic.Bool
	transactionCount              atomic.Int64
	// attemptDuration is a time.Duration.
	attemptDuration atomic.Int64
	warnings        rate.Sometimes
}

// New connects with the addresses and credentials of options to a cluster of shardCount shards. Its transaction ids contain toolName.
func New(options redis.ClusterOptions, shardCount int, toolName string) *Client {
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
	c := &Client{client: redis.NewClusterClient(&options), idPrefixes: map[base.ShardID]string{}, name: rand.Text()}
	c.warnings.Interval = warningInterval
	c.client.OnNewNode(func(node *redis.Client) { node.AddHook(commandTimeoutHook{}) })
	for number := 0; len(c.idPrefixes) < shardCount; number++ {
		prefix := fmt.Sprintf("{%d}%s:", number, toolName)
		c.idPrefixes[base.FindShard(base.ComputeSlot([]byte(prefix)), shardCount)] = prefix
	}
	return c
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
func (c *Client) Close() error { return c.client.Close() }

// FindShard returns the shard of key.
func (c *Client) FindShard(key []byte) base.ShardID {
	return base.FindShard(base.ComputeSlot(key), len(c.idPrefixes))
}

// Request is a command whose first argument is its key.
type Request struct {
	Arguments []any
	// Description starts the message of an error.
	Description string
	// HasSharedID is set for a TXN whose id another client may use first. IDCONFLICT then counts as a failed guard.
	HasSharedID bool
	// SendRequests sets Reply, which is nil for a null, and HasFailedGuard.
	Reply          any
	HasFailedGuard bool
	// idPrefix is what a confined user must still add to the transaction id in Arguments.
	idPrefix []byte
	// acceptsDenial makes NOPERM a final reply, which is stored in denial.
	acceptsDenial bool
	denial        error
}

// SendRequests sends each of pending until it has a final reply.
func (c *Client) SendRequests(ctx context.Context, pending []*Request) error {
	for maxCount := len(pending); len(pending) > 0; {
		err := c.retryAttempts(ctx, func(ctx context.Context) error {
			count := min(maxCount, len(pending))
			failed, err := c.sendPipeline(ctx, pending[:count])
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

// sendPipeline returns the requests without a final reply, and one of their errors, a final one if there is any.
func (c *Client) sendPipeline(ctx context.Context, requests []*Request) (failed []*Request, err error) {
	pipeline, commands := c.client.Pipeline(), make([]*redis.Cmd, len(requests))
	for index, sent := range requests {
		commands[index] = pipeline.Do(ctx, sent.Arguments...)
		commands[index].SetFirstKeyPos(1)
	}
	_, pipelineErr := pipeline.Exec(ctx)
	for index, command := range commands {
		request := requests[index]
		hasLostID := request.HasSharedID && redis.HasErrorPrefix(command.Err(), "IDCONFLICT")
		request.Reply, request.HasFailedGuard = nil, hasLostID || redis.HasErrorPrefix(command.Err(), "GUARDFAILED")
		if command.Err() == nil { // A truncated reply has both an error and a value.
			request.Reply = command.Val()
		}
		if request.Reply != nil || request.HasFailedGuard || errors.Is(command.Err(), redis.Nil) {
			continue
		}
		if request.acceptsDenial && redis.HasErrorPrefix(command.Err(), "NOPERM") {
			request.denial = command.Err()
			continue
		}
		failed = append(failed, request)
		if redis.HasErrorPrefix(command.Err(), "NOPERM") && request.addKeyToID() {
			c.isConfined.Store(true)
			continue
		}
		if err == nil || isRetryable(err) {
			err = fmt.Errorf("%s: %w", request.Description, cmp.Or(command.Err(), pipelineErr))
		}
	}
	return failed, err
}

// retryAttempts gives each attempt twice the time that the previous one took, and at least dialTimeout.
func (c *Client) retryAttempts(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		startTime := time.Now()
		attemptContext, cancel := context.WithTimeout(ctx, min(max(2*time.Duration(c.attemptDuration.Load()), dialTimeout), retryTimeout))
		err := attempt(attemptContext)
		cancel()
		c.attemptDuration.Store(int64(time.Since(startTime)))
		if err == nil || !isRetryable(err) || time.Now().After(deadline) {
			return err
		}
		if remaining := time.Until(deadline); retryTimeout-remaining >= warningDelay && ctx.Err() == nil {
			c.warnings.Do(func() {
				slog.Warn("waiting for the cluster", "error", err.Error(), "remaining_time", remaining.Round(time.Second))
			})
		}
		c.client.ReloadState(ctx)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func isRetryable(err error) bool {
	if errors.Is(err, errOtherCluster) {
		return false
	}
	reply, isReply := errors.AsType[redis.Error](err)
	return !isReply || redis.IsMaxClientsError(reply) || slices.ContainsFunc([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWN"},
		func(code string) bool { return redis.HasErrorPrefix(reply, code) })
}
