package batchclient

import (
	"context"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// ReadTransactionRetention returns the --transaction-retention of one node, or the default if its release does not report that.
func (c *Client) ReadTransactionRetention(ctx context.Context) (time.Duration, error) {
	var sections map[string]map[string]string
	err := c.retryAttempts(ctx, func(ctx context.Context) (err error) {
		sections, err = c.client.InfoMap(ctx, "server").Result()
		return err
	})
	text, isReported := sections["Server"]["transaction_retention_millis"]
	if err != nil || !isReported {
		return txn.DefaultRetention, err
	}
	millis, err := strconv.ParseInt(text, 10, 64)
	return time.Duration(millis) * time.Millisecond, err
}
