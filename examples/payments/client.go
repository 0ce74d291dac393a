package main

import (
	"cmp"
	"context"
	"time"

	"github.com/redis/go-redis/v9"
)

// newClient has the settings of docs/clients.md, with which go-redis leaves a frozen node.
func newClient(addresses []string) *redis.ClusterClient {
	var seeds []*redis.Client
	for _, address := range addresses {
		seeds = append(seeds, redis.NewClient(&redis.Options{Addr: address, ContextTimeoutEnabled: true}))
	}
	loadSlots := func(ctx context.Context) (slots []redis.ClusterSlot, err error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		replies := make(chan *redis.ClusterSlotsCmd, len(seeds))
		for _, seed := range seeds {
			go func() { replies <- seed.ClusterSlots(ctx) }() //nolint:staticcheck // ClusterOptions needs this form.
		}
		for range seeds {
			if slots, err = (<-replies).Result(); err == nil {
				break
			}
		}
		return slots, err
	}
	return redis.NewClusterClient(&redis.ClusterOptions{
		ContextTimeoutEnabled: true, ClusterStateReloadInterval: 2 * time.Second, ClusterSlots: loadSlots,
		NewClient: func(node *redis.Options) *redis.Client {
			// With ClusterSlots, go-redis drops the host of a loopback address. A node from MOVED has no NodeAddress.
			node.Addr = cmp.Or(node.NodeAddress, node.Addr)
			return redis.NewClient(node)
		},
	})
}
