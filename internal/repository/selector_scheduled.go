package repository

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// scheduledPrefix precedes the time in the selector of a scheduled snapshot.
const scheduledPrefix = "scheduled@"

// maxReplacementDistance is the number of scheduled snapshots after a FAILED one that are searched for its replacement.
const maxReplacementDistance = 16

// IsScheduledSelector reports whether selector has the form scheduled@TIME.
func IsScheduledSelector(selector string) bool { return strings.HasPrefix(selector, scheduledPrefix) }

// IsTimeSelector reports whether selector has the form @TIME or scheduled@TIME.
func IsTimeSelector(selector string) bool {
	return strings.HasPrefix(selector, "@") || IsScheduledSelector(selector)
}

// resolveScheduled returns the snapshot that a valid selector of the form scheduled@TIME stands for.
func (s Selector) resolveScheduled(ctx context.Context, selector, sourceCluster string) (Manifest, error) {
	scheduledTime, _ := ParseTime(strings.TrimPrefix(selector, scheduledPrefix))
	manifest, err := selectCluster(ctx, s.repository, nil, sourceCluster, func(ctx context.Context, clusterID string) (*Manifest, error) {
		return s.findScheduled(ctx, clusterID, scheduledTime)
	}, func(manifest *Manifest) string { return manifest.ID })
	if err == nil && manifest == nil {
		err = fmt.Errorf("no snapshot was scheduled for exactly that time, or it was missed; see `stillpoint snapshot list`: %w", ErrNoCandidate)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("resolve %s: %w", selector, err)
	}
	return *manifest, nil
}

// findScheduled returns the snapshot of one series that was scheduled for scheduledTime, or nil.
func (s Selector) findScheduled(ctx context.Context, clusterID string, scheduledTime time.Time) (*Manifest, error) {
	history, err := s.repository.ReadHistory(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	scheduled := slices.DeleteFunc(slices.Clone(history.Events[:len(history.Events)-history.unpublishedCount]), func(event Event) bool {
		return event.Kind != EventSnapshot || event.SnapshotKind != KindScheduled
	})
	slices.SortStableFunc(scheduled, func(a, b Event) int { return a.CutTime.Compare(b.CutTime) })
	// One scheduled request runs at a time, so the snapshot is the first from scheduledTime on. It is the last
	// before that time if a coordinator with a slower clock has taken the request over. The replacements of a FAILED one follow it.
	next, _ := slices.BinarySearchFunc(scheduled, scheduledTime, func(event Event, limit time.Time) int { return event.CutTime.Compare(limit) })
	var failedErr error
	for index := max(next-1, 0); index < len(scheduled) && (index <= next || failedErr != nil && index <= next+maxReplacementDistance); index++ {
		event := scheduled[index]
		manifest, err := s.repository.ReadManifest(ctx, event.Snapshot.ID)
		if errors.Is(err, ErrFailed) {
			manifest, _ = s.repository.ReadFailedManifest(ctx, event.Snapshot.ID) // Without it, the time is inferred.
		}
		actualTime := manifest.ScheduledTime
		if actualTime.IsZero() {
			actualTime = inferScheduledTime(history.Events, event.CutTime)
		}
		isUnusable := IsDamage(err) || isUnverified(err) || errors.Is(err, ErrFailed)
		switch {
		case !actualTime.Equal(scheduledTime) && (err == nil || isUnusable):
		case errors.Is(err, ErrFailed):
			failedErr = err
		case err != nil:
			return nil, err
		case !history.Head.canSelect(manifest):
			return nil, fmt.Errorf("snapshot %s has data that a restore was replacing, so only its id selects it: %w", manifest.ID, ErrNoCandidate)
		default:
			return &manifest, event.Snapshot.checkManifest(manifest)
		}
	}
	return nil, cmp.Or(failedErr, errors.Join(history.Problems...))
}

// inferScheduledTime stands in for an absent Manifest.ScheduledTime. It returns the last time up to cutTime at which
// a policy among events made a snapshot due, or zero.
func inferScheduledTime(events []Event, cutTime time.Time) (dueTime time.Time) {
	endTime := cutTime
	for _, event := range slices.Backward(events) {
		if event.Kind != EventPolicy || event.Time.After(endTime) {
			continue
		}
		if interval := parsePolicyDuration(event.Policy, "interval"); interval > 0 {
			dueTime = roundDown(endTime, interval)
			if !dueTime.Before(event.Time) {
				break
			}
		}
		endTime = event.Time
	}
	return dueTime
}

// parsePolicyDuration returns a field of an Event.Policy, or 0 if that is not a duration.
func parsePolicyDuration(policy json.RawMessage, field string) time.Duration {
	var fields map[string]any
	_ = json.Unmarshal(policy, &fields) // An invalid policy has no fields.
	text, _ := fields[field].(string)
	duration, _ := time.ParseDuration(text)
	return duration
}
