package snapshot

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// A batch of pieces goes to one node, and ends at either limit.
	scrubBatchBytes  = 256 << 20
	scrubBatchLength = 1024
	// scrubParallelism is the number of pieces that one node reads at a time.
	scrubParallelism = 8
	// scrubConfirmationDelay separates the two failed reads that count as damage.
	scrubConfirmationDelay = time.Second
	// A node has scrubBatchTimeout for a batch, plus a second for each minScrubBytesPerSecond, plus
	// scrubPieceTimeout for the requests of each piece.
	scrubBatchTimeout      = time.Minute
	scrubPieceTimeout      = 4 * time.Second
	minScrubBytesPerSecond = 512 << 10
)

var scrubMethod = transport.Method[scrubRequest, []string]{Name: "snapshot.scrub"}

// scrubRequest asks a node to read pieces. The response describes the damage of each, or has "" for none.
type scrubRequest struct {
	catalog.Target
	Pieces         []repository.Piece
	BytesPerSecond int64
	// IsUrgent is set if a snapshot waits for the result, which a later scrub confirms. A node of release 0.2.0
	// refuses it, and the coordinator reads instead.
	IsUrgent bool `json:",omitempty"`
}

func (s *Service) scrubPieces(ctx context.Context, request scrubRequest) ([]string, error) {
	store, err := s.openRepository(ctx, request.Repository)
	if err != nil {
		return nil, err
	}
	limiter := rate.NewLimiter(rate.Limit(request.BytesPerSecond), 2<<20)
	wait := func(ctx context.Context, byteCount int) error {
		priority := pace.PriorityBulk
		if !request.IsUrgent {
			priority = pace.PriorityScrub
			scrubbedBytes.Add(float64(byteCount))
		}
		return errors.Join(syncutil.Sleep(ctx, limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay()), s.config.Pacer.WaitForBytes(ctx, priority, byteCount))
	}
	damages := make([]string, len(request.Pieces))
	readPieces := func(isConfirmation bool) error {
		var readers errgroup.Group
		readers.SetLimit(scrubParallelism)
		sizeChecks := map[repository.Pack]func() error{}
		for index, piece := range request.Pieces {
			if isConfirmation && damages[index] == "" {
				continue
			}
			damages[index] = ""
			checkSize := sizeChecks[piece.Pack]
			if checkSize == nil {
				checkSize = sync.OnceValue(func() error { return repository.NewPackChecker(store).CheckPackSize(ctx, piece.Pack) })
				sizeChecks[piece.Pack] = checkSize
			}
			bufferCount := int64(1)
			if request.IsUrgent && piece.Length >= pieceCheckBatchBytes {
				bufferCount = max(1, min(scrubParallelism, s.scrubMemory.GetLimitBytes()/repository.CheckBufferBytes/2))
			}
			readers.Go(func() error {
				if err := s.scrubMemory.ReserveBytes(ctx, bufferCount*repository.CheckBufferBytes); err != nil {
					return err
				}
				defer s.scrubMemory.ReleaseBytes(bufferCount * repository.CheckBufferBytes)
				err := checkSize()
				if err == nil {
					err = repository.NewPackChecker(store).WithCheckBuffers(int(bufferCount)).CheckPiece(ctx, piece, wait)
				}
				if repository.IsDamage(err) {
					damages[index], err = err.Error(), nil
				}
				return err
			})
		}
		return readers.Wait()
	}
	if err := readPieces(false); err != nil || request.IsUrgent || slices.Max(append(damages, "")) == "" {
		return damages, err
	}
	// The last check tells lost objects from a node that sees another directory.
	return damages, errors.Join(syncutil.Sleep(ctx, scrubConfirmationDelay), readPieces(true), store.CheckCluster(ctx, request.Series))
}

// pieceKey identifies a piece among the millions of a large cut.
type pieceKey uint64

var pieceKeySeed = maphash.MakeSeed()

func computePieceKey(piece *repository.Piece) pieceKey {
	type location struct {
		id, name string
		offset   int64
	}
	return pieceKey(maphash.Comparable(pieceKeySeed, location{piece.Pack.SnapshotID, piece.Pack.Name, piece.Offset}))
}

// pieceChecker spreads batches of pieces over the nodes, one batch for each at a time.
type pieceChecker struct {
	coordinator *coordinator
	batch       scrubRequest
	batchBytes  int64
	// scrubBytesPerSecond is the rate that is expected of a node. The batch may permit more.
	scrubBytesPerSecond int64
	idleNodes           chan base.NodeID
	calls               sync.WaitGroup

	mutex        sync.Mutex
	damages      map[pieceKey]string
	checkedBytes int64
	err          error
}

func (c *coordinator) newPieceChecker(header *catalog.Header, isUrgent bool) *pieceChecker {
	nodes := c.system.GetTopology().Nodes
	checker := &pieceChecker{coordinator: c, idleNodes: make(chan base.NodeID, len(nodes)+1), damages: map[pieceKey]string{},
		batch: scrubRequest{Target: header.GetTarget(), BytesPerSecond: header.Settings.ScrubBytesPerSecond, IsUrgent: isUrgent}}
	checker.scrubBytesPerSecond = header.Settings.ScrubBytesPerSecond
	if isUrgent {
		speedup := int64(max(1, min(maxPieceCheckSpeedup, pieceCheckNodeCount/len(nodes))))
		checker.batch.BytesPerSecond = speedup * min(checker.scrubBytesPerSecond, 1<<40) // The setting has no maximum.
	}
	checker.idleNodes <- c.member.id
	for _, node := range nodes {
		if !node.IsDown && node.ID != c.member.id && (!isUrgent || !node.IsSlow) {
			checker.idleNodes <- node.ID
		}
	}
	return checker
}

// addPiece may block until a node is idle.
func (p *pieceChecker) addPiece(ctx context.Context, piece repository.Piece) error {
	p.batch.Pieces, p.batchBytes = append(p.batch.Pieces, piece), p.batchBytes+piece.Length
	maxLength, maxBytes := scrubBatchLength, int64(scrubBatchBytes)
	if p.batch.IsUrgent {
		maxLength, maxBytes = pieceCheckBatchLength, pieceCheckBatchBytes
	}
	if len(p.batch.Pieces) < maxLength && p.batchBytes < maxBytes {
		return nil
	}
	p.sendBatch(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err
}

// waitForBatches returns when all added pieces are checked. Until the next addPiece, damages needs no lock.
func (p *pieceChecker) waitForBatches(ctx context.Context) error {
	if p.batch.IsUrgent && len(p.batch.Pieces) > 0 {
		p.sendBatch(ctx) // The first batch is the coordinator's, so a small snapshot waits for no other node.
	}
	// The idle nodes share the last batch, which is the only one of a small cut. Each part has its whole timeout.
	pieces, byteCount := p.batch.Pieces, p.batchBytes
	for part := range slices.Chunk(pieces, len(pieces)/max(len(p.idleNodes), 1)+1) {
		p.batch.Pieces, p.batchBytes = part, byteCount
		p.sendBatch(ctx)
	}
	p.calls.Wait()
	return p.err
}

func computeBatchTimeout(pieceCount int, byteCount int64) time.Duration {
	return scrubBatchTimeout + time.Duration(byteCount/minScrubBytesPerSecond)*time.Second + time.Duration(pieceCount)*scrubPieceTimeout/scrubParallelism
}

func (p *pieceChecker) sendBatch(ctx context.Context) {
	request, timeout, node := p.batch, computeBatchTimeout(len(p.batch.Pieces), p.batchBytes), <-p.idleNodes
	byteCount := p.batchBytes
	p.batch.Pieces, p.batchBytes = nil, 0
	p.calls.Go(func() {
		c := p.coordinator
		nodeTimeout := timeout
		if request.IsUrgent && node != c.member.id {
			nodeTimeout = pieceCheckNodeTimeout + time.Duration(byteCount/p.scrubBytesPerSecond)*time.Second
		}
		damages, err := c.callScrubbingNode(ctx, node, request, nodeTimeout)
		if err == nil && node != c.member.id {
			err = c.confirmDamages(ctx, request, damages, timeout)
		}
		if err == nil || node == c.member.id {
			p.idleNodes <- node
		} else {
			damages, err = c.callScrubbingNode(ctx, c.member.id, request, timeout) // The node gets no further batch in this pass.
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err != nil {
			p.err = err
			return
		}
		p.checkedBytes += byteCount
		for index, damage := range damages {
			if damage != "" {
				p.damages[computePieceKey(&request.Pieces[index])] = damage
			}
		}
	})
}

// confirmDamages replaces each damage that another node has reported with what the coordinator finds. That
// node may see an outdated copy of the repository, or have a fault of its own.
func (c *coordinator) confirmDamages(ctx context.Context, request scrubRequest, damages []string, timeout time.Duration) error {
	var indexes []int
	var pieces []repository.Piece
	for index, damage := range damages {
		if damage != "" {
			indexes, pieces = append(indexes, index), append(pieces, request.Pieces[index])
		}
	}
	if len(pieces) == 0 {
		return nil
	}
	request.Pieces = pieces
	confirmed, err := c.callScrubbingNode(ctx, c.member.id, request, timeout)
	if err != nil {
		return err
	}
	for position, index := range indexes {
		damages[index] = confirmed[position]
	}
	return nil
}

// cancelWhenDown calls cancel once node is down or removed. It returns when ctx ends.
func (c *coordinator) cancelWhenDown(ctx context.Context, cancel context.CancelFunc, node base.NodeID) {
	for syncutil.Sleep(ctx, time.Second) == nil {
		if entry := c.system.GetTopology().GetNode(node); entry == nil || entry.IsDown {
			cancel()
		}
	}
}

// callScrubbingNode ends early if the node falls silent.
func (c *coordinator) callScrubbingNode(ctx context.Context, node base.NodeID, request scrubRequest, timeout time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	go c.cancelWhenDown(ctx, cancel, node)
	damages, err := scrubMethod.Call(ctx, c.config.Transport, node, request)
	if err == nil && len(damages) != len(request.Pieces) {
		err = fmt.Errorf("node %d checked %d pieces, expected %d", node, len(damages), len(request.Pieces))
	}
	return damages, err
}
