package revert

import (
	"bytes"
	"context"
	"math/big"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// liveState says which cut a key of the live cluster agrees with.
type liveState int

const (
	stateConflict liveState = iota
	// stateGood is the value and the expiry time of Options.From.
	stateGood
	// stateBad is the value of Options.To.
	stateBad
)

// changedKey is a key that differs between the two cuts. A nil value means that the key is absent.
type changedKey struct {
	name     []byte
	from, to *record.Value
	// classifyKeys sets live, without its expiry time, state, and isFromExpired.
	live          *record.Value
	state         liveState
	isFromExpired bool
}

func newChangedKey(change *contents.Change) *changedKey {
	return &changedKey{name: bytes.Clone(change.Name), from: cloneValue(change.Before), to: cloneValue(change.After)}
}

func cloneValue(state contents.RecordState) *record.Value {
	if !state.Exists() {
		return nil
	}
	return &record.Value{Data: bytes.Clone(state.Value.Data), ExpiresAtMillis: state.Value.ExpiresAtMillis}
}

func haveSameData(first, second *record.Value) bool {
	if first == nil || second == nil {
		return first == second
	}
	return bytes.Equal(first.Data, second.Data)
}

func (k *changedKey) addNetChange(total *big.Int) {
	var term big.Int
	if k.from != nil && !k.isFromExpired && contents.ParseInteger(&term, k.from.Data) {
		total.Add(total, &term)
	}
	if k.live != nil && contents.ParseInteger(&term, k.live.Data) {
		total.Sub(total, &term)
	}
}

// appendOperations appends the TXN operations that revert the key. A conflict has no guard, which a busy key would never pass.
func (k *changedKey) appendOperations(arguments []any) []any {
	if k.state == stateBad && k.to == nil {
		arguments = append(arguments, "ifabsent", k.name)
	} else if k.state == stateBad {
		arguments = append(arguments, "ifeq", k.name, k.to.Data)
	}
	if k.from == nil {
		return append(arguments, "del", k.name)
	}
	arguments = append(arguments, "set", k.name, k.from.Data)
	if k.from.ExpiresAtMillis != 0 {
		arguments = append(arguments, "pexpireat", k.name, k.from.ExpiresAtMillis)
	}
	return arguments
}

// writeKeys reverts keys of one shard in transactions of up to transactionKeyCount. refused has the keys of those whose guard failed.
func writeKeys(ctx context.Context, client *batchclient.Client, keys []*changedKey, transactionKeyCount int) (written, refused []*changedKey, err error) {
	var groups [][]*changedKey
	// A conflict shares no TXN with a guard, so that it is classified and reported once.
	for _, state := range []liveState{stateBad, stateConflict} {
		selected := slices.DeleteFunc(slices.Clone(keys), func(key *changedKey) bool { return key.state != state })
		groups = slices.AppendSeq(groups, slices.Chunk(selected, transactionKeyCount))
	}
	transactions := make([]*batchclient.Request, len(groups))
	for index, group := range groups {
		transactions[index] = client.NewTransaction(client.FindShard(group[0].name), "write the keys")
		for _, key := range group {
			transactions[index].Arguments = key.appendOperations(transactions[index].Arguments)
		}
	}
	err = client.SendRequests(ctx, transactions)
	for index, transaction := range transactions {
		if transaction.HasFailedGuard {
			refused = append(refused, groups[index]...)
		} else if transaction.Reply != nil {
			written = append(written, groups[index]...)
		}
	}
	return written, refused, err
}
