package revert

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// A key that was reverted and then written can look like one that was never reverted. So each key is written by a TXN of
// its own, whose id follows only from the two cuts, the key and the number of the try. Any run finds those ids again. Each
// try takes the lowest unused number, so of two runs that have read the same state only one writes.

// minReadTryCount is how many ids of a key are read even behind an unused one. The ids of earlier runs expire first.
const minReadTryCount = 4

// newTryRequest returns a command with the id of a try of key.
func (p *pass) newTryRequest(commandName string, key *changedKey, tryNumber int, description string) *batchclient.Request {
	hash := sha256.Sum256(append([]byte(p.From.Manifest.ID+" "+p.To.Manifest.ID+" "), key.name...))
	return &batchclient.Request{
		Arguments: []any{commandName, batchclient.FormatKeyTransactionID(key.name, fmt.Sprintf("revert:%.16x:%d", hash, tryNumber))}, Description: description,
	}
}

// readTries sets wasReverted and tryNumber of keys.
func (p *pass) readTries(ctx context.Context, keys []*changedKey) error {
	if !p.ClusterVersion.Supports(base.FeatureTransactionStatus) {
		return nil
	}
	for startNumber := 0; len(keys) > 0; startNumber += minReadTryCount {
		requests := make([]*batchclient.Request, 0, len(keys)*minReadTryCount)
		for _, key := range keys {
			for offset := range minReadTryCount {
				requests = append(requests, p.newTryRequest("txnstatus", key, startNumber+offset, "read the status of an earlier run"))
			}
		}
		if err := p.client.SendRequests(ctx, requests); err != nil {
			return err
		}
		var remaining []*changedKey
		for index, key := range keys {
			key.tryNumber = startNumber
			for offset, request := range requests[index*minReadTryCount:][:minReadTryCount] {
				key.wasReverted = key.wasReverted || request.Reply == "COMMITTED"
				if request.Reply != nil && key.tryNumber == startNumber+offset {
					key.tryNumber++
				}
			}
			if key.tryNumber == startNumber+minReadTryCount {
				remaining = append(remaining, key)
			}
		}
		keys = remaining
	}
	return nil
}

// writeKeys reverts keys, and finishes those whose guards hold. The ids are random in a cluster that cannot look them up.
func (p *pass) writeKeys(ctx context.Context, keys []*changedKey) error {
	const description = "write the keys"
	transactions := make([]*batchclient.Request, len(keys))
	for index, key := range keys {
		if p.ClusterVersion.Supports(base.FeatureTransactionStatus) {
			transactions[index] = p.newTryRequest("txn", key, key.tryNumber, description)
			// This guard always holds. It makes the operations differ from those of other runs, whose OK the id would otherwise replay.
			transactions[index].Arguments = append(transactions[index].Arguments, "ifne", key.name, p.nonce)
			transactions[index].HasSharedID = true
		} else {
			transactions[index] = p.client.NewTransaction(key.name, description)
		}
		transactions[index].Arguments = key.appendOperations(transactions[index].Arguments, p.ClusterVersion.Supports(base.FeatureExpiryGuards))
	}
	err := p.client.SendRequests(ctx, transactions)
	for index, transaction := range transactions {
		if transaction.HasFailedGuard {
			keys[index].refusalCount++
		}
		keys[index].isFinished = transaction.Reply != nil
	}
	return err
}
