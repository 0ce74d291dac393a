package restore

import (
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/backup/restore/packcache"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// A node's part of the pack cache takes one in packCacheDiskDivisor of the space for storage.UseHistory, up to maxPackCacheBytes.
	packCacheDiskDivisor = 8
	maxPackCacheBytes    = 8 << 30
	// Its loads and its calls each take one in packCacheMemoryDivisor of Service.MemoryBytes. Together that is the size of
	// the reader cache for small pieces, which fills only with what the pack cache misses.
	packCacheMemoryDivisor = 24
)

var (
	readPackMethod = transport.Method[packRequest, packcache.Response]{Name: "restore.read_pack"}
	errNoPackCache = errors.New("the node has no pack cache for this restore")
)

// packRequest asks a staging node for a range of a pack in the source of the operation OperationID.
type packRequest struct {
	OperationID uint64
	repository.PackRange
}

// packServer is the packcache.Server of one job.
type packServer struct {
	*packcache.Server
	operationID uint64
}

// startPackCache serves this node's blocks until ctx ends, because other nodes can need them after this one has finished.
// It returns nil if the job has no cache.
func (j *stagingJob) startPackCache(ctx context.Context) repository.PackCacheFunc {
	if len(j.request.CacheNodes) == 0 {
		return nil
	}
	if err := j.startPackServer(ctx); err != nil && ctx.Err() == nil {
		j.service.Logger.Warn("this node caches no packs for the restore", "error", err.Error())
	}
	return packcache.NewClient(j.request.CacheNodes, func(ctx context.Context, node base.NodeID, stored repository.PackRange) (packcache.Response, error) {
		request := packRequest{j.request.OperationID, stored}
		if node == j.service.Member.GetID() {
			return j.service.handlePackRequest(ctx, request)
		}
		return readPackMethod.Call(ctx, j.service.Transport, node, request)
	}, j.service.MemoryBytes/packCacheMemoryDivisor).ReadRange
}

func (j *stagingJob) startPackServer(ctx context.Context) error {
	j.engineMutex.RLock()
	defer j.engineMutex.RUnlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s := j.service
	store, err := j.openDriver(ctx, j.request.Repository, nil)
	if err != nil {
		return err
	}
	file, err := s.Engine.CreateTemporaryFile()
	if err != nil {
		return errors.Join(err, store.Close())
	}
	server := &packServer{packcache.NewServer(ctx, packcache.ServerConfig{
		ReadObject: store.ReadAt, File: file, MemoryBytes: s.MemoryBytes / packCacheMemoryDivisor,
		DiskBytes: min(s.Engine.GetDiskSpace().GetUsableBytes(storage.UseHistory)/packCacheDiskDivisor, maxPackCacheBytes),
	}), j.request.OperationID}
	s.packServer.Store(server)
	context.AfterFunc(ctx, func() {
		s.packServer.CompareAndSwap(server, nil)
		_ = store.Close()
	})
	return nil
}

// closePackCacheIfSpaceIsShort gives the space of the cache to the staged shards, before they or the checkpoints lack it.
func (s *Service) closePackCacheIfSpaceIsShort() {
	if server := s.packServer.Load(); server != nil && s.Engine.GetDiskSpace().GetUsableBytes(storage.UseHistory) < 0 {
		server.Close()
	}
}

func (s *Service) handlePackRequest(ctx context.Context, request packRequest) (packcache.Response, error) {
	server := s.packServer.Load()
	if server == nil || server.operationID < request.OperationID { // This node's job is about to start.
		return packcache.Response{IsPending: true}, syncutil.Sleep(ctx, retryDelay)
	}
	if server.operationID != request.OperationID {
		return packcache.Response{}, errNoPackCache
	}
	s.closePackCacheIfSpaceIsShort()
	return server.ReadRange(ctx, request.PackRange)
}

// selectCacheNodes returns StageRequest.CacheNodes for stagingNodes. A directory has no limit on requests.
func (c *Coordinator) selectCacheNodes(operation Operation, stagingNodes []base.NodeID) []base.NodeID {
	if driver.IsS3(operation.Repository) && c.term.GetTopology().ClusterVersion.Supports(base.FeaturePackCache) {
		return stagingNodes
	}
	return nil
}
