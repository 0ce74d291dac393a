package main

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	probeKey      = "probe:time"
	probeInterval = 10 * time.Millisecond
)

// probe writes the time into probeKey on one site, in a transaction across shards.
type probe struct {
	// These are the Unix times in nanoseconds of the first and the last acknowledgement, or 0.
	firstReplyTime, lastReplyTime atomic.Int64
	stop                          context.CancelFunc
}

func startProbe(ctx context.Context, target *site) *probe {
	ctx, cancel := context.WithCancel(ctx)
	p, client := &probe{stop: cancel}, redis.NewClusterClient(&redis.ClusterOptions{Addrs: target.ListClientAddresses(), MaxRedirects: 2})
	go func() {
		defer func() { _ = client.Close() }()
		for syncutil.Sleep(ctx, probeInterval) == nil {
			id := rand.Text()
			if client.Do(ctx, "TXN", id, "SET", probeKey, time.Now().UnixNano(), "SET", "probe:"+id, 1).Err() == nil {
				p.lastReplyTime.Store(time.Now().UnixNano())
				p.firstReplyTime.CompareAndSwap(0, p.lastReplyTime.Load())
			}
		}
	}()
	return p
}

func (p *probe) waitForFirstReply(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for p.firstReplyTime.Load() == 0 {
		if err := syncutil.Sleep(ctx, probeInterval); err != nil {
			return time.Time{}, err
		}
	}
	return time.Unix(0, p.firstReplyTime.Load()), nil
}
