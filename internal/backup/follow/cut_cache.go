package follow

import (
	"context"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// maxOpenCutCount is the number of cuts in two legs.
const maxOpenCutCount = 4

// cutCache has the cuts that this node has read last, so that a step reads only what is new.
type cutCache struct {
	Config
	openings syncutil.Notifier

	mutex        sync.Mutex
	repositories map[string]*repository.Repository
	// cuts has the last used one at its end.
	cuts []*sharedCut
}

func newCutCache(config Config) *cutCache {
	c := &cutCache{Config: config, repositories: map[string]*repository.Repository{}}
	system.HandleFromMember(config.Transport, recordQueryMethod, c.answerRecordQuery)
	system.HandleFromMember(config.Transport, grantQueryMethod, c.answerGrantQuery)
	return c
}

func (c *cutCache) openCut(ctx context.Context, reference cutReference) (*contents.Snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var previous *contents.Snapshot
	for index, cut := range c.cuts {
		if cut.link == reference.Link {
			c.cuts = append(slices.Delete(c.cuts, index, index+1), cut)
			return cut.snapshot, nil
		}
		if cut.location == reference.Repository && (previous == nil || previous.Manifest.Precedes(cut.snapshot.Manifest)) {
			previous = cut.snapshot
		}
	}
	if c.repositories[reference.Repository] == nil {
		opened, err := repository.Open(ctx, reference.Repository, c.Keys)
		if err != nil {
			return nil, err
		}
		c.repositories[reference.Repository] = opened.WithReaderCaches(c.MemoryBytes / 2)
	}
	snapshot, err := contents.OpenManifest(ctx, c.repositories[reference.Repository], reference.Manifest)
	if err != nil {
		return nil, err
	}
	cut := &sharedCut{cache: c, location: reference.Repository, link: reference.Link, snapshot: snapshot}
	snapshot.SetScanBufferBytes(shardBufferBytes / 2)
	snapshot.FollowCut(previous)
	snapshot.DelegateQueries(cut.queryRecords)
	snapshot.DelegateGrantedIDs(cut.listGrantedIDs)
	c.cuts = append(slices.Delete(c.cuts, 0, max(0, len(c.cuts)+1-maxOpenCutCount)), cut)
	c.openings.Notify()
	return snapshot, nil
}

// waitForCut returns the cut with hash once a round has opened it.
func (c *cutCache) waitForCut(ctx context.Context, hash repository.Hash) (*contents.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	for {
		opened := c.openings.Changes()
		if snapshot := c.findCut(hash); snapshot != nil {
			return snapshot, nil
		}
		select {
		case <-opened:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *cutCache) findCut(hash repository.Hash) *contents.Snapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cut := range c.cuts {
		if cut.link.Hash == hash {
			return cut.snapshot
		}
	}
	return nil
}

func (c *cutCache) closeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, opened := range c.repositories {
		_ = opened.Close()
	}
	clear(c.repositories)
	c.cuts = nil
}
