package recovery

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// verdict is what the coordinator knows about the checksum rounds since the start of a node.
type verdict uint8

const (
	verdictUnknown verdict = iota
	verdictRunning
	// verdictMatch means that the total shows no new loss. verdictMismatch precedes a late redo.
	verdictMatch
	verdictMismatch
)

// verdictWaitTimeout is how long the coordinator holds a request that it cannot answer with verdictMatch.
const verdictWaitTimeout = 500 * time.Millisecond

// verdictMethod needs base.FeatureStartCheck. Its cost does not depend on the size of the cluster.
var verdictMethod = transport.Method[verdictRequest, verdictResponse]{Name: "recovery.get_verdict"}

type verdictRequest struct {
	// MaxAge is the time since the start of the sender. An earlier round says nothing about its disk.
	MaxAge time.Duration
	// NeedsRound asks for a round if there is none.
	NeedsRound bool
}

type verdictResponse struct {
	Verdict verdict
	// TopologyVersion has the recorded total of Verdict, and the shards that refuse clients because of it.
	TopologyVersion uint64
}

// roundResult describes a successful checksum round.
type roundResult struct {
	startTime  time.Time
	generation base.Generation
	total      record.Checksum
}

// getVerdict ignores r if it is nil, or has started before minStartTime.
func (r *roundResult) getVerdict(current *topology.Topology, minStartTime time.Time) verdict {
	if r == nil || r.startTime.Before(minStartTime) || r.generation != current.Generation {
		return verdictUnknown
	}
	if recorded, _ := getRecordedTotal(current); r.total != recorded && r.total != 0 {
		return verdictMismatch
	}
	return verdictMatch
}

func (s *Service) handleVerdictRequest(ctx context.Context, request verdictRequest) (verdictResponse, error) {
	minStartTime, timeout := time.Now().Add(-request.MaxAge), time.After(verdictWaitTimeout)
	for {
		roundEnded, coordinator := s.roundEnds.Changes(), s.Member.GetCoordinator()
		if coordinator == nil {
			return verdictResponse{}, system.ErrNotCoordinator
		}
		isRunning, current := s.isRoundRunning.Load(), coordinator.GetTopology()
		response := verdictResponse{s.lastRound.Load().getVerdict(current, minStartTime), current.Version}
		switch {
		case response.Verdict == verdictMatch:
			return response, nil
		case isRunning && response.Verdict == verdictUnknown:
			response.Verdict = verdictRunning
		case !isRunning && request.NeedsRound:
			s.requestCheck()
		}
		select {
		case <-roundEnded:
		case <-timeout:
			if response.Verdict == verdictUnknown && s.isRoundRunning.Load() {
				response.Verdict = verdictRunning
			}
			return response, nil
		case <-ctx.Done():
			return response, ctx.Err()
		}
	}
}

// pollVerdict asks the coordinator about the rounds since startTime. It returns verdictUnknown if none answers.
func (s *Service) pollVerdict(ctx context.Context, startTime time.Time, needsRound bool) (response verdictResponse) {
	ctx, cancel := context.WithTimeout(ctx, roundStartTimeout)
	defer cancel()
	err := s.Member.CallCoordinator(ctx, func(ctx context.Context, node base.NodeID) (err error) {
		response, err = verdictMethod.Call(ctx, s.Transport, node, verdictRequest{time.Since(startTime), needsRound})
		return err
	})
	for err == nil && response.Verdict == verdictMatch && s.Member.GetTopology().Version < response.TopologyVersion {
		err = syncutil.Sleep(ctx, pollInterval/10)
	}
	if err != nil {
		<-ctx.Done()
		return verdictResponse{}
	}
	return response
}
