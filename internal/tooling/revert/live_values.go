package revert

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// clockToleranceMillis is how far the clock of a shard may be from the median clock of the leaders. PTTL gives only a
// relative time, so a live expiry time is known no better.
const clockToleranceMillis = 500

// clusterClock estimates the time of the cluster, which may differ from that of this machine.
type clusterClock struct {
	// The cluster's time was readMillis at some moment between startTime and endTime.
	readMillis         int64
	startTime, endTime time.Time
}

func readClusterClock(ctx context.Context, client *batchclient.Client) (clock clusterClock, err error) {
	reading, err := client.ReadMedianClock(ctx)
	return clusterClock{reading.NodeTime.UnixMilli(), reading.StartTime, reading.EndTime}, err
}

// timeRange has the bounds of a Unix time in milliseconds.
type timeRange struct{ earliestMillis, latestMillis int64 }

// estimateTimeSince returns the range of the cluster's times from startTime until now.
func (c clusterClock) estimateTimeSince(startTime time.Time) timeRange {
	return timeRange{c.readMillis + startTime.Sub(c.endTime).Milliseconds() - clockToleranceMillis, c.estimateMillis() + clockToleranceMillis}
}

func (c clusterClock) estimateMillis() int64 {
	return c.readMillis + time.Since(c.startTime).Milliseconds()
}

// matchesExpiry reports whether a key whose PTTL during t was ttlMillis can have the expiry time of value.
func (t timeRange) matchesExpiry(value *record.Value, ttlMillis int64) bool {
	if value.ExpiresAtMillis == 0 || ttlMillis < 0 {
		return value.ExpiresAtMillis == 0 && ttlMillis == -1
	}
	readMillis := value.ExpiresAtMillis - ttlMillis
	return readMillis >= t.earliestMillis && readMillis <= t.latestMillis
}

// classifyKeys reads keys from the cluster, and sets their states.
func classifyKeys(ctx context.Context, client *batchclient.Client, clock clusterClock, keys []*changedKey) error {
	values, err := readKeys(ctx, client, "get", keys)
	if err != nil {
		return err
	}
	var undecided []*changedKey
	for index, key := range keys {
		key.live, key.state = nil, stateConflict
		if data, exists := values[index].Reply.(string); exists {
			key.live = &record.Value{Data: []byte(data)}
		}
		key.isFromExpired = key.from != nil && key.from.IsExpired(clock.estimateMillis())
		if key.live == nil && (key.from == nil || key.isFromExpired) {
			key.state = stateGood
		} else if haveSameData(key.live, key.to) {
			key.state = stateBad
		}
		if key.live != nil && haveSameData(key.live, key.from) {
			undecided = append(undecided, key)
		}
	}
	return compareExpiries(ctx, client, clock, undecided)
}

// compareExpiries finds which of keys, whose values are those of Options.From, have its expiry times too.
func compareExpiries(ctx context.Context, client *batchclient.Client, clock clusterClock, keys []*changedKey) error {
	startTime := time.Now()
	ttls, err := readKeys(ctx, client, "pttl", keys)
	if err != nil {
		return err
	}
	readTimes := clock.estimateTimeSince(startTime)
	for index, key := range keys {
		ttlMillis, _ := ttls[index].Reply.(int64)
		mayBeBad := key.state == stateBad && readTimes.matchesExpiry(key.to, ttlMillis)
		if readTimes.matchesExpiry(key.from, ttlMillis) && !mayBeBad {
			key.state = stateGood
		}
	}
	return nil
}

func readKeys(ctx context.Context, client *batchclient.Client, commandName string, keys []*changedKey) ([]*batchclient.Request, error) {
	requests := make([]*batchclient.Request, len(keys))
	for index, key := range keys {
		requests[index] = &batchclient.Request{Arguments: []any{commandName, key.name}, Description: "read the keys"}
	}
	return requests, client.SendRequests(ctx, requests)
}
