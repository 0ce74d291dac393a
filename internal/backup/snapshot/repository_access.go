package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

// accessCheckInterval is how often a coordinator whose statements fail compares its access to the
// repository with that of its possible successors. It also bounds each check.
const accessCheckInterval = 3 * time.Second

// accessMarkDuration is how long such a coordinator then leads nothing.
const accessMarkDuration = 10 * time.Minute

var checkAccessMethod = transport.Method[accessRequest, admin.Empty]{Name: "snapshot.check_access"}

// accessRequest asks whether a node could publish the statement after HeadNumber.
type accessRequest struct {
	catalog.Target
	HeadNumber uint64
}

func (s *Service) checkAccess(ctx context.Context, request accessRequest) (admin.Empty, error) {
	ctx, cancel := context.WithTimeout(repository.RequireCluster(ctx, request.Series), accessCheckInterval)
	defer cancel()
	return admin.Empty{}, s.runWithProbe(ctx, request.Repository, func(store *repository.Repository, _ string) error {
		return store.CheckSequence(ctx, request.Series, request.HeadNumber)
	})
}

// watchRepositoryAccess gives up the coordinator's role if this node cannot use the repository and another
// voter can. No attempt would blame it, because none starts while statements fail. It returns when the term ends.
func (c *coordinator) watchRepositoryAccess() {
	for syncutil.Sleep(c.ctx, accessCheckInterval) == nil {
		c.mutex.Lock()
		header, statementErr := c.manager.GetHeader(), c.manager.GetRepositoryError()
		c.mutex.Unlock()
		if statementErr == nil {
			continue
		}
		request := accessRequest{header.GetTarget(), header.Head.Number}
		hasAccess := func(node base.NodeID) bool {
			_, err := callNode(c.ctx, c.Service, checkAccessMethod, node, request)
			return err == nil
		}
		// The second check of this node excludes an outage that has just ended.
		others := slices.DeleteFunc(c.system.GetTopology().GetShard(base.SystemGroup.Shard()).ListNodes(), func(node base.NodeID) bool { return node == c.member.id })
		if !hasAccess(c.member.id) && slices.ContainsFunc(others, hasAccess) && !hasAccess(c.member.id) {
			c.config.Logger.Warn("this node cannot use the repository and another can, so it gives up its leaderships", "error", statementErr)
			c.logFailure("cannot mark a node that fails snapshots", c.system.MarkBlamed(c.member.id, accessMarkDuration))
		}
	}
}
