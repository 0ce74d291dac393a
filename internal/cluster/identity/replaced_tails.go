package identity

import (
	"context"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

// replacedTailSet holds the results of multiraft.Host.ListReplacedTails. It is safe for concurrent use.
type replacedTailSet struct {
	mutex  sync.Mutex
	groups []base.GroupID
}

// compareTails records the local log tails that the rolled-back witness id has replaced since firstTermAfterLoss.
func (c *checker) compareTails(ctx context.Context, id base.NodeID, firstTermAfterLoss uint64) error {
	request := checkRequest{KnownVersion: c.GetTopology().Version, LastCommitted: c.Host.ListTailEnds()}
	if len(request.LastCommitted) == 0 {
		return nil
	}
	response, err := checkMethod.Call(ctx, c.Transport, id, request)
	if err == nil && !response.IsOpen {
		err = errLogNotOpen
	}
	groups := c.Host.ListReplacedTails(response.NearestCommitted, firstTermAfterLoss)
	c.replacedTails.mutex.Lock()
	defer c.replacedTails.mutex.Unlock()
	c.replacedTails.groups = slices.Compact(slices.Sorted(slices.Values(append(groups, c.replacedTails.groups...))))
	return err
}

// ListReplacedTails returns the groups whose entries after the logged commit index a rolled-back majority has replaced. It must
// follow CheckDisk. Nothing tells whether they were acknowledged, so they are no divergence.
func (g *Guard) ListReplacedTails() []base.GroupID { return g.checker.replacedTails.groups }
