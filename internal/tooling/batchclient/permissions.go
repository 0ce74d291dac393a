package batchclient

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// FindDeniedKey returns the index of the first of keys that is outside the user's key prefixes, and the node's reply to it.
// The index is len(keys) if there is none. It writes nothing, and costs a user without prefixes one request in all.
func (c *Client) FindDeniedKey(ctx context.Context, keys []string) (index int, denial, err error) {
	if len(keys) == 0 {
		return 0, nil, nil
	}
	newCheck := func(key string) *Request {
		return &Request{Arguments: []any{"exists", key}, Description: "check the permission for a key", acceptsDenial: true}
	}
	if !c.isConfined.Load() && !c.hasProbedPrefixes.Load() {
		// No prefix from a command line starts with a NUL byte. The tag selects a shard that the caller needs anyway.
		probe := newCheck("\x00" + getSlotTags()[base.ComputeSlot([]byte(keys[0]))])
		if err := c.SendRequests(ctx, []*Request{probe}); err != nil {
			return 0, nil, err
		}
		c.isConfined.CompareAndSwap(false, probe.denial != nil)
		c.hasProbedPrefixes.Store(true)
	}
	if !c.isConfined.Load() {
		return len(keys), nil, nil
	}
	checks := make([]*Request, len(keys))
	for index, key := range keys {
		checks[index] = newCheck(key)
	}
	if err := c.SendRequests(ctx, slices.Clone(checks)); err != nil {
		return 0, nil, err
	}
	if index := slices.IndexFunc(checks, func(check *Request) bool { return check.denial != nil }); index >= 0 {
		return index, checks[index].denial, nil
	}
	return len(keys), nil, nil
}
