package batchclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

var errNoLeader = errors.New("the slot map names no leader")

// ClockReading says that a node's clock showed NodeTime at some moment between the local times StartTime and EndTime.
type ClockReading struct{ NodeTime, StartTime, EndTime time.Time }

func (r ClockReading) getOffset() time.Duration { return r.NodeTime.Sub(r.EndTime) }

// ReadMedianClock returns the median clock of the leaders that answer, so that a minority of wrong clocks has no effect.
// Of two medians it returns the earlier, by which fewer keys have expired.
func (c *Client) ReadMedianClock(ctx context.Context) (ClockReading, error) {
	var mutex sync.Mutex
	var readings []ClockReading
	err := c.retryAttempts(ctx, func(ctx context.Context) error {
		err := c.client.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
			startTime := time.Now()
			nodeTime, err := node.Time(ctx).Result()
			if reading := (ClockReading{nodeTime, startTime, time.Now()}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				readings = append(readings, reading)
			}
			return err
		})
		if len(readings) > 0 {
			return nil
		}
		return cmp.Or(err, errNoLeader)
	})
	if err != nil {
		return ClockReading{}, err
	}
	slices.SortFunc(readings, func(first, second ClockReading) int { return cmp.Compare(first.getOffset(), second.getOffset()) })
	return readings[(len(readings)-1)/2], nil
}
