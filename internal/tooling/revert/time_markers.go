package revert

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// No run finds the random id with which Options.Overwrites writes a key whose ids are all used. Those ids keep plain runs off
// the key only until the first expires. So such a run also writes time markers: one id for each timeInterval that contains the
// current second. An earlier run may have used one of them, but not before its interval began. A reader covers the retention
// with intervals that begin inside it, so none of the markers that it reads has expired.

const (
	// maxIntervalLevel gives intervals of 194 days.
	maxIntervalLevel = 24
	// timeMarkerDelay after its start, a run's second is in the retention of every reader that must remember the run. The
	// writer and the reader each round by a second, and each has a clock error and a tolerance.
	timeMarkerDelay = 2 * (time.Second + 2*clockToleranceMillis*time.Millisecond)
)

// timeInterval is the Unix seconds s for which s>>level equals index.
type timeInterval struct{ level, index int }

// listContainingIntervals returns the interval of each level that contains second.
func listContainingIntervals(second int) (intervals []timeInterval) {
	for level := range maxIntervalLevel + 1 {
		intervals = append(intervals, timeInterval{level, second >> level})
	}
	return intervals
}

// listCoveringIntervals returns intervals that contain firstSecond to lastSecond, and no earlier second.
func listCoveringIntervals(firstSecond, lastSecond int) (intervals []timeInterval) {
	for second := firstSecond; second <= lastSecond; {
		level := min(bits.TrailingZeros(uint(second)), maxIntervalLevel) //nolint:gosec // Only the low bits matter.
		intervals = append(intervals, timeInterval{level, second >> level})
		second += 1 << level
	}
	return intervals
}

func (i timeInterval) formatPrefix() string { return fmt.Sprintf("t%d.", i.level) }

// readTimeMarkers sets hasTimeMarker of keys. It reads nothing within the retention of the later cut, because no id has expired then.
func (p *pass) readTimeMarkers(ctx context.Context, keys []*changedKey) error {
	nowMillis := p.clock.estimateTimeSince(time.Now()).latestMillis
	firstSecond := int((nowMillis-p.retention.Milliseconds())/1000) + 1
	if max(p.From.Manifest.CutTime.Unix(), p.To.Manifest.CutTime.Unix()) > int64(firstSecond) {
		return nil
	}
	intervals := listCoveringIntervals(firstSecond, int(nowMillis/1000))
	var requests []*batchclient.Request
	for _, key := range keys {
		for _, interval := range intervals {
			requests = append(requests, p.newStatusRequests(key, interval.formatPrefix(), interval.index, interval.index+1)...)
		}
	}
	err := p.client.SendRequests(ctx, requests)
	for index, key := range keys {
		key.hasTimeMarker = slices.ContainsFunc(requests[index*len(intervals):][:len(intervals)], func(request *batchclient.Request) bool { return request.Reply != nil })
	}
	return err
}

// writeTimeMarkers writes the time markers of each of keys that has no unused id, once in a run.
func (p *pass) writeTimeMarkers(ctx context.Context, keys []*changedKey) error {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key *changedKey) bool { return key.hasUnusedIDs() || key.hasOwnTimeMarkers })
	if len(keys) == 0 {
		return nil
	}
	if err := syncutil.Sleep(ctx, timeMarkerDelay-time.Since(p.clock.endTime)); err != nil {
		return err
	}
	intervals := listContainingIntervals(int(p.clock.estimateTimeSince(time.Now()).earliestMillis / 1000))
	var markers []*batchclient.Request
	for _, key := range keys {
		for _, interval := range intervals {
			markers = append(markers, p.newMarker(key, interval.formatPrefix(), interval.index))
		}
		key.hasOwnTimeMarkers = true
	}
	return p.client.SendRequests(ctx, markers)
}
