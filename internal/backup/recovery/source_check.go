package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

// sourceCheckDuration is the time after which a node checks no further shard.
const sourceCheckDuration = 2 * time.Second

var sourceCheckMethod = transport.Method[sourceCheckRequest, admin.Empty]{Name: "recovery.check_source"}

// sourceCheckRequest names the shards that one node is to load from the cut SourceID.
type sourceCheckRequest struct {
	Repository, SourceID string
	Shards               []base.ShardID
}

// checkSources fails unless each node of plan can start to read the shards that it is to load. Once the plan is
// committed, a node that cannot would retry for ever.
func (s *Service) checkSources(ctx context.Context, plan reform.RecoveryPlan) error {
	current := s.Member.GetTopology()
	type reader struct {
		node     base.NodeID
		sourceID string
	}
	shards := map[reader][]base.ShardID{}
	for _, shard := range plan.Shards {
		if shard.Source != "" {
			key := reader{shard.Node, shard.Source}
			shards[key] = append(shards[key], shard.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	var calls errgroup.Group
	for key, ids := range shards {
		node, request := key.node, sourceCheckRequest{current.RepositoryURL, key.sourceID, ids}
		calls.Go(func() error {
			if _, err := system.CallWithLinkCheck(ctx, s.Member.Node, node, sourceCheckMethod, request); err != nil {
				return admin.Errorf(admin.ErrConflict, "node %d cannot load the newest cut (`stillpoint snapshot scrub` rules out a damaged one, and --ignore-repository uses only surviving replicas): %v", node, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *Service) handleSourceCheck(ctx context.Context, request sourceCheckRequest) (admin.Empty, error) {
	source, err := repository.Open(ctx, request.Repository, s.Keys)
	if err != nil {
		return admin.Empty{}, err
	}
	defer func() { _ = source.Close() }()
	cut, err := openCut(ctx, source, request.SourceID)
	for index, startTime := 0, time.Now(); index < len(request.Shards) && err == nil && time.Since(startTime) < sourceCheckDuration; index++ {
		start, end := base.GetSlotRange(request.Shards[index], cut.Manifest.ShardCount)
		_, err = cut.GetHeader(ctx, start, end)
	}
	if errors.Is(err, repository.ErrWrongKey) {
		err = fmt.Errorf("%w; restart the node with the key in its --identity-file", err)
	}
	return admin.Empty{}, err
}
