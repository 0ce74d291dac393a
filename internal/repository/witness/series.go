package witness

import (
	"context"
	"strconv"
	"strings"
	"time"
)

// GetReaderStore returns a store of the cluster clusterID for a process that is none of its nodes.
func (c *Client) GetReaderStore(location, clusterID string) Store {
	return Store{client: c, location: location, clusterID: clusterID, timeout: Timeout}
}

// HasLeftSeries reports whether the cluster that started a series at startTime has also written the next one, at nextWriteTime,
// or else claims no incarnations any more. A copy writes only in a scope of its own, and its first series is a fork.
func (s Store) HasLeftSeries(ctx context.Context, startTime, nextWriteTime time.Time, isNextAFork bool) (bool, error) {
	prefix := s.getPrefix() + "registers/incarnation-"
	var scopeNumber, nextScopeNumber int64
	err := s.runSession(ctx, func(s session) error {
		return s.driver.List(s.ctx, prefix, func(name string, _ int64) error {
			digits, _, _ := strings.Cut(strings.TrimPrefix(name, prefix), "/")
			number, _ := strconv.ParseInt(digits, 10, 64) // Any other name counts as scope 0.
			if number <= startTime.UnixMicro() {
				scopeNumber = max(scopeNumber, number)
			}
			if number <= nextWriteTime.UnixMicro() {
				nextScopeNumber = max(nextScopeNumber, number)
			}
			return nil
		})
	})
	if err != nil || scopeNumber == nextScopeNumber && !isNextAFork {
		return err == nil, err
	}
	s.scope = Scope{CopyTime: time.UnixMicro(scopeNumber)}
	return s.ObserveIncarnation(ctx)
}
