package main

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

const (
	// streamStartDelay lets the streams connect before their first request is due.
	streamStartDelay = 300 * time.Millisecond
	sendInterval     = time.Millisecond
	maxSendBytes     = 256 << 10
	// maxUnansweredCount exceeds what the socket buffers of one connection hold.
	maxUnansweredCount = 1 << 17
	// A request that is maxSendDelay behind its schedule is dropped, so that a run ends on time.
	maxSendDelay = 2 * time.Second
)

type outcome uint8

const (
	outcomeSucceeded outcome = iota
	outcomeRefused
	outcomeUnknown
	outcomeRedirected
	outcomeDropped
	outcomeCount
)

// exchange is one send of a request, and its reply. Times count from the start of the run.
type exchange struct {
	dueTime, replyTime time.Duration
	requestIndex       int32
	// isExcluded marks a request that summarizeExchanges ignores.
	isExcluded bool
	isResend   bool
	outcome    outcome
}

// loadPhase is a part of an open loop. The requests of a paused phase are due at its end.
type loadPhase struct {
	duration time.Duration
	rate     float64
	isPaused bool
}

// stream is an open loop on one connection. Unlike clusterclient, it records each refusal with its delay.
type stream struct {
	address string
	// rateFraction is its share of the rate of each phase.
	rateFraction float64
	// appendRequest must give the same request for the same index.
	appendRequest func(buffer []byte, index int32) (_ []byte, isExcluded bool)
	// A request that gets TRYAGAIN or UNKNOWN is repeated after resendBackoff, until resendTimeout after it was first due.
	resendBackoff, resendTimeout time.Duration

	answered, dropped []exchange
	sent, resends     chan exchange
	unfinishedCount   atomic.Int64
}

// runStreams returns when all phases, which begin at startTime, have ended and every request has its reply.
func runStreams(ctx context.Context, startTime time.Time, phases []loadPhase, streams []*stream) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range streams {
		group.Go(func() error {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", s.address)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			dueTimes := s.listDueTimes(phases)
			s.answered, s.sent = make([]exchange, 0, len(dueTimes)), make(chan exchange, min(len(dueTimes), maxUnansweredCount))
			if s.resendTimeout > 0 {
				s.resends = make(chan exchange, len(dueTimes))
			}
			group.Go(func() error { return s.readReplies(ctx, socket, startTime, dueTimes) })
			defer close(s.sent)
			return s.writeRequests(ctx, socket, startTime, dueTimes)
		})
	}
	return group.Wait()
}

func (s *stream) listDueTimes(phases []loadPhase) (dueTimes []time.Duration) {
	var phaseStart time.Duration
	for _, phase := range phases {
		rate := phase.rate * s.rateFraction
		for position := rand.Float64(); position < rate*phase.duration.Seconds(); position++ {
			offset := time.Duration(position / rate * float64(time.Second))
			if phase.isPaused {
				offset = phase.duration
			}
			dueTimes = append(dueTimes, phaseStart+offset)
		}
		phaseStart += phase.duration
	}
	return dueTimes
}

func (s *stream) writeRequests(ctx context.Context, socket net.Conn, startTime time.Time, dueTimes []time.Duration) error {
	var buffer []byte
	var resends []exchange
	addRequest := func(request exchange) {
		buffer, request.isExcluded = s.appendRequest(buffer, request.requestIndex)
		select {
		case s.sent <- request:
		case <-ctx.Done():
		}
	}
	for index := 0; ctx.Err() == nil && (index < len(dueTimes) || s.unfinishedCount.Load() > 0); buffer = buffer[:0] {
		now := time.Since(startTime)
		for len(s.resends) > 0 {
			resends = append(resends, <-s.resends)
		}
		for ; len(resends) > 0 && resends[0].dueTime <= now && len(buffer) < maxSendBytes; resends = resends[1:] {
			addRequest(resends[0])
		}
		for ; index < len(dueTimes) && dueTimes[index] <= now && len(buffer) < maxSendBytes; index++ {
			if now-dueTimes[index] > maxSendDelay {
				s.dropped = append(s.dropped, exchange{dueTime: dueTimes[index], replyTime: now, outcome: outcomeDropped})
				continue
			}
			s.unfinishedCount.Add(1)
			addRequest(exchange{dueTime: dueTimes[index], requestIndex: int32(index)})
		}
		if _, err := socket.Write(buffer); err != nil {
			return err
		}
		delay := sendInterval
		if index < len(dueTimes) && s.resendTimeout == 0 {
			delay = min(max(delay, dueTimes[index]-time.Since(startTime)), time.Second)
		}
		if len(buffer) < maxSendBytes {
			workload.SleepPrecisely(delay)
		}
	}
	return ctx.Err()
}

func (s *stream) readReplies(ctx context.Context, socket net.Conn, startTime time.Time, dueTimes []time.Duration) error {
	reader := resp.NewReplyReader(socket)
	for request := range s.sent {
		reply, err := reader.ReadReply()
		request.replyTime = time.Since(startTime)
		switch {
		case err != nil:
			return fmt.Errorf("read from %s: %w", s.address, err)
		case reply.Kind != resp.KindError:
		case reply.HasErrorCode("TRYAGAIN"):
			request.outcome = outcomeRefused
		case reply.HasErrorCode("UNKNOWN"):
			request.outcome = outcomeUnknown
		case reply.HasErrorCode("MOVED"):
			request.outcome = outcomeRedirected
		default:
			return fmt.Errorf("request %d to %s returned %v", request.requestIndex, s.address, reply)
		}
		s.answered = append(s.answered, request)
		hasTimedOut := request.replyTime-dueTimes[request.requestIndex] >= s.resendTimeout
		if hasTimedOut || request.outcome != outcomeRefused && request.outcome != outcomeUnknown {
			s.unfinishedCount.Add(-1)
			continue
		}
		select {
		case s.resends <- exchange{dueTime: request.replyTime + s.resendBackoff, requestIndex: request.requestIndex, isResend: true}:
		case <-ctx.Done():
		}
	}
	return nil
}

func listExchanges(streams []*stream) iter.Seq[exchange] {
	return func(yield func(exchange) bool) {
		for _, s := range streams {
			for _, exchanges := range [][]exchange{s.answered, s.dropped} {
				for _, next := range exchanges {
					if !next.isExcluded && !yield(next) {
						return
					}
				}
			}
		}
	}
}

func countSuccesses(streams []*stream, start, end time.Duration) (count float64) {
	for next := range listExchanges(streams) {
		if next.outcome == outcomeSucceeded && next.replyTime >= start && next.replyTime < end {
			count++
		}
	}
	return count
}

// delays is in ascending order.
type delays []time.Duration

// getQuantileMillis returns 0 if there is no delay.
func (d delays) getQuantileMillis(quantile float64) float64 {
	if len(d) == 0 {
		return 0
	}
	return d[int(quantile*float64(len(d)-1))].Seconds() * 1000
}

// exchangeSummary has the delays from due time to reply, by outcome.
type exchangeSummary [outcomeCount]delays

// summarizeExchanges covers the requests that were due from start until before end.
func summarizeExchanges(streams []*stream, start, end time.Duration) (summary exchangeSummary) {
	for next := range listExchanges(streams) {
		if next.dueTime >= start && next.dueTime < end {
			summary[next.outcome] = append(summary[next.outcome], next.replyTime-next.dueTime)
		}
	}
	for _, values := range summary {
		slices.Sort(values)
	}
	return summary
}

func (s exchangeSummary) countFailures() (count int) {
	for _, values := range s[outcomeRefused:] {
		count += len(values)
	}
	return count
}

func (s exchangeSummary) getSuccessP99Millis() float64 {
	return s[outcomeSucceeded].getQuantileMillis(0.99)
}
