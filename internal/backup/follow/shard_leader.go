package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// shardBufferBytes is about the memory of one shard while its changes are stored.
const shardBufferBytes = 2 << 20

var errRefused = errors.New("the shard still has votes of transactions, or follows a later coordinator")

// shardLeader carries out a round on one shard.
type shardLeader struct {
	*Service
	request    *roundRequest
	group      base.GroupID
	start, end base.Slot
}

func (s *Service) handleRound(ctx context.Context, request roundRequest) (response roundResponse, err error) {
	var mutex sync.Mutex
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(int(max(16, s.config.MemoryBytes/2/shardBufferBytes)))
	for _, id := range request.Shards {
		leader := shardLeader{Service: s, request: &request, group: base.NewGroupID(request.Generation, id)}
		if _, isServing := s.config.Host.GetServingTerm(leader.group); !isServing {
			continue
		}
		leader.start, leader.end = base.GetSlotRange(id, s.config.Member.GetTopology().GetShardCount())
		shards.Go(func() error {
			hasKeys, err := leader.runAction(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case endsRound(err):
				return fmt.Errorf("shard %d: %w", id, err)
			case err != nil:
				response.Refusal = fmt.Sprintf("shard %d: %v", id, err)
			default:
				response.FinishedShards, response.HasKeys = append(response.FinishedShards, id), response.HasKeys || hasKeys
			}
			return nil
		})
	}
	if err = shards.Wait(); errors.Is(err, errRead) {
		s.cuts.closeAll() // The next attempt reads the identity files again.
	}
	return response, err
}

func endsRound(err error) bool {
	return errors.Is(err, errMixedCuts) || errors.Is(err, errNeedsCopy) || errors.Is(err, errRead)
}

func (l shardLeader) runAction(ctx context.Context) (hasKeys bool, err error) {
	switch action := l.request.Action; action {
	case actionInspect:
		return l.config.Store.HasKeys(l.group)
	case kv.StandbyStore:
		return false, l.storeChanges(ctx)
	case kv.StandbyApply:
		err = fault.Inject("follow.member.apply")
		for isApplied := false; !isApplied && err == nil; {
			isApplied, err = l.executeCommand(ctx, kv.StandbyCommand{Action: action})
		}
		return false, err
	default:
		l.cuts.closeAll()
		return l.executeCommand(ctx, kv.StandbyCommand{Action: action})
	}
}

// executeCommand reports whether the Number of the result is 1.
func (l shardLeader) executeCommand(ctx context.Context, command kv.StandbyCommand) (bool, error) {
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	command.Step, command.BaseStep = l.request.Step, l.request.BaseStep
	result, err := l.config.Store.Execute(l.group, command.Encode())
	switch {
	case err != nil:
		return false, err
	case result.Status == kv.StatusOutOfOrder:
		return false, errMixedCuts
	case result.Status != kv.StatusDone:
		return false, errRefused
	default:
		return result.Number == 1, nil
	}
}
