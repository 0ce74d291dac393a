package batchclient

import (
	"fmt"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// getSlotTags returns a hash tag for each slot.
var getSlotTags = sync.OnceValue(func() []string {
	tags := make([]string, base.SlotCount)
	for number, missingCount := 0, len(tags); missingCount > 0; number++ {
		tag := fmt.Sprintf("{%d}", number)
		if slot := base.ComputeSlot([]byte(tag)); tags[slot] == "" {
			tags[slot], missingCount = tag, missingCount-1
		}
	}
	return tags
})

// FormatKeyTransactionID returns an id that ends in name, and is the same for every user and shard count. It starts with
// key, as the id of a confined user must. It is in the slot of key, unless that has a "{" that starts no hash tag.
func FormatKeyTransactionID(key []byte, name string) string {
	suffix := getSlotTags()[base.ComputeSlot(key)] + name
	return string(key[:min(len(key), kv.MaxKeyBytes-len(suffix))]) + suffix
}

// NewTransaction returns a TXN without operations, whose new id belongs to the shard of firstKey.
func (c *Client) NewTransaction(firstKey []byte, description string) *Request {
	id := fmt.Sprint(c.idPrefixes[c.FindShard(firstKey)], c.name, ":", c.transactionCount.Add(1))
	// The id of a confined user must have one of its key prefixes, as firstKey does.
	request := &Request{Arguments: []any{"txn", id}, Description: description, idPrefix: firstKey[:min(len(firstKey), kv.MaxKeyBytes-len(id))]}
	if c.isConfined.Load() {
		request.addKeyToID()
	}
	return request
}

// addKeyToID reports whether the request has an id that it has changed.
func (r *Request) addKeyToID() bool {
	if len(r.idPrefix) == 0 {
		return false
	}
	r.Arguments[1], r.idPrefix = fmt.Sprintf("%s%s", r.idPrefix, r.Arguments[1]), nil
	return true
}
