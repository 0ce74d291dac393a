package importer

import (
	"context"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

const maxTransactionRecordCount = kv.MaxStepCount / 2

// Writer writes records to a cluster.
type Writer struct{ client *batchclient.Client }

// NewWriter connects with the addresses and credentials of options to a cluster of shardCount shards.
func NewWriter(options redis.ClusterOptions, shardCount int) *Writer {
	return &Writer{batchclient.New(options, shardCount, "import")}
}

// Close closes the connections.
func (w *Writer) Close() error { return w.client.Close() }

// openTransaction is a TXN that may take further records.
type openTransaction struct {
	*batchclient.Request
	recordCount, byteCount int
}

// writeBatch first ends current before its first record whose key the user may not write, as the reader does at a bad record.
func (w *Writer) writeBatch(ctx context.Context, current *batch) error {
	keys := make([]string, len(current.records))
	for index, record := range current.records {
		keys[index] = record.Key
	}
	index, denial, err := w.client.FindDeniedKey(ctx, keys)
	if err != nil {
		return err
	}
	if denial != nil {
		current.records, current.err = current.records[:index], fmt.Errorf("%v: %w", current.records[index].Position, denial)
	}
	// Only the last record of each key is sent, so that retries cannot reorder the writes of one key.
	lastRecords := make(map[string]Record, len(current.records))
	for _, record := range current.records {
		lastRecords[record.Key] = record
	}
	return w.writeRecords(ctx, lastRecords)
}

// writeRecords writes records, whose keys are distinct.
func (w *Writer) writeRecords(ctx context.Context, records map[string]Record) error {
	var transactions []*batchclient.Request
	openTransactions := map[base.ShardID]*openTransaction{}
	for key, record := range records {
		shard := w.client.FindShard([]byte(key))
		open := openTransactions[shard]
		if open == nil || open.recordCount == maxTransactionRecordCount || open.byteCount >= batchclient.MaxTransactionBytes {
			open = &openTransaction{Request: w.client.NewTransaction([]byte(key), fmt.Sprint(record.Position, ": write the key"))}
			openTransactions[shard], transactions = open, append(transactions, open.Request)
		}
		open.Arguments = append(open.Arguments, "set", key, record.Value)
		open.recordCount, open.byteCount = open.recordCount+1, open.byteCount+len(key)+len(record.Value)
		if record.ExpiresAtMillis != 0 {
			open.Arguments = append(open.Arguments, "pexpireat", key, record.ExpiresAtMillis)
		}
	}
	return w.client.SendRequests(ctx, transactions)
}
