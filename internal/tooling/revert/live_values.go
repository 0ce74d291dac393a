package revert

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// clockToleranceMillis is how far the clock of a shard may be from the median clock of the leaders. PTTL gives only a
// relative time, so a live expiry time is known no better.
const clockToleranceMillis = 500

const (
	ttlOfAbsentKey = -2
	// After maxBadRefusalCount failed guards, a key that looks like that of Options.To has been written.
	maxBadRefusalCount = 3
)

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
func (p *pass) classifyKeys(ctx context.Context, keys []*changedKey) error {
	if err := p.readStates(ctx, keys); err != nil {
		return err
	}
	// Another run may have reverted a key between the reads of its value and of its ids.
	return p.readStates(ctx, slices.DeleteFunc(slices.Clone(keys), func(key *changedKey) bool { return !key.wasReverted || key.state == stateGood }))
}

// readStates reads the values and the ids of keys once, and sets their states.
func (p *pass) readStates(ctx context.Context, keys []*changedKey) error {
	requests := make([]*batchclient.Request, 0, 2*len(keys))
	for _, key := range keys {
		for _, commandName := range []string{"get", "pttl"} {
			requests = append(requests, &batchclient.Request{Arguments: []any{commandName, key.name}, Description: "read the keys"})
		}
	}
	startTime := time.Now()
	if err := p.client.SendRequests(ctx, requests); err != nil {
		return err
	}
	readTimes, nowMillis := p.clock.estimateTimeSince(startTime), p.clock.estimateMillis()
	// The ids are read after the values, so that they show every revert that preceded a value.
	if err := p.readTries(ctx, keys); err != nil {
		return err
	}
	for index, key := range keys {
		key.live = nil
		ttlMillis, _ := requests[2*index+1].Reply.(int64)
		if data, exists := requests[2*index].Reply.(string); exists && ttlMillis != ttlOfAbsentKey {
			key.live = &record.Value{Data: []byte(data)}
			if ttlMillis >= 0 {
				key.live.ExpiresAtMillis = nowMillis + ttlMillis
			}
		}
		hasState := func(value *record.Value) bool {
			if key.live == nil {
				return value == nil || value.IsExpired(nowMillis)
			}
			return value != nil && bytes.Equal(key.live.Data, value.Data) && readTimes.matchesExpiry(value, ttlMillis)
		}
		key.isFromExpired = key.from != nil && key.from.IsExpired(nowMillis)
		// Two expiry times within the tolerance both match. The guard on the exact time then decides.
		isBad := hasState(key.to) && key.refusalCount < maxBadRefusalCount
		switch {
		case hasState(key.from) && (key.live == nil || !isBad || key.wasReverted):
			key.state = stateGood
		case key.wasReverted && p.Overwrites:
			key.state = stateConflict // Even the state of Options.To is a client's write, which the conflicts file must have.
		case key.wasReverted:
			key.state = stateRevertedEarlier
		case isBad && !key.mayHaveRandomID():
			key.state = stateBad
		default:
			key.state = stateConflict
		}
	}
	return nil
}
