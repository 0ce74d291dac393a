package batchclient

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// NewTransaction returns a TXN without operations, whose new id belongs to the shard of firstKey.
func (c *Client) NewTransaction(firstKey []byte, description string) *Request {
	return c.NewRequestWithID("txn", firstKey, fmt.Sprint(c.name, ":", c.transactionCount.Add(1)), description)
}

// NewRequestWithID returns a command whose only argument so far is the transaction id for firstKey and name.
func (c *Client) NewRequestWithID(commandName string, firstKey []byte, name, description string) *Request {
	id := c.idPrefixes[c.FindShard(firstKey)] + name
	// The id of a confined user must have one of its key prefixes, as firstKey does.
	request := &Request{Arguments: []any{commandName, id}, Description: description, idPrefix: firstKey[:min(len(firstKey), kv.MaxKeyBytes-len(id))]}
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
