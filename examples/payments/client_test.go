package main

import (
	"testing"

	"github.com/redis/go-redis/v9"
)

// go-redis sets no NodeAddress for a node that it learns from MOVED. No connection is opened here.
func TestNodeFromARedirectKeepsItsAddress(t *testing.T) {
	const expected = "db4:7000"
	client := newClient(nil)
	node := client.Options().NewClient(&redis.Options{Addr: expected})
	defer func() { _, _ = node.Close(), client.Close() }()
	if address := node.Options().Addr; address != expected {
		t.Errorf("address = %s, expected %s", address, expected)
	}
}
