package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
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
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// A batch of pieces goes to one node, and ends at either limit.
	scrubBatchBytes  = 256 << 20
	scrubBatchLength = 1024
	// scrubParallelism is the number of packs that one node reads at a time, each with requests of up to maxScrubReadBytes.
	scrubParallelism  = 8
	maxScrubReadBytes = 8 << 20
	// A cut lists its pieces by shard. Up to scrubGroupingLength small ones wait for the others of their packs.
	scrubGroupingLength = 1 << 18
	// scrubConfirmationDelay separates the two failed reads that count as damage.
	scrubConfirmationDelay = time.Second
	// A node has scrubBatchTimeout for a batch, plus a second for each minScrubBytesPerSecond, plus
	// scrubPieceTimeout for the requests of each piece.
	scrubBatchTimeout      = time.Minute
	scrubPieceTimeout      = 4 * time.Second
	minScrubBytesPerSecond = 512 << 10
)

var scrubMethod = transport.Method[scrubRequest, []string]{Name: "snapshot.scrub"}

// scrubRequest asks a node to read pieces. The response describes the suspected damage of each, or has "" for none.
type scrubRequest struct {
	catalog.Target
	Pieces         []repository.Piece
	BytesPerSecond int64
	// IsUrgent is set if a snapshot waits for the result, which a later scrub confirms.
	IsUrgent bool `json:",omitempty"`
}

// scrubPieces reads each piece once. The coordinator confirms what it reports.
func (s *Service) scrubPieces(ctx context.Context, request scrubRequest) ([]string, error) {
	return s.readPieces(ctx, request, false)
}

// readPieces describes the damage of each piece. A confirmation waits until a failing read succeeds or proves damage.
func (s *Service) readPieces(ctx context.Context, request scrubRequest, isConfirmation bool) ([]string, error) {
	store, err := s.openRepository(ctx, request.Repository)
	if err != nil {
		return nil, err
	}
	checker, wait := repository.NewPackChecker(store), s.newScrubPacer(request)
	if !isConfirmation {
		checker = checker.WithoutRereads()
	}
	indexesByPack := map[repository.Pack][]int{}
	for index, piece := range request.Pieces {
		indexesByPack[piece.Pack] = append(indexesByPack[piece.Pack], index)
	}
	descriptions := make([]string, len(request.Pieces))
	readers, readContext := errgroup.WithContext(driver.WithBackgroundPriority(ctx))
	readers.SetLimit(scrubParallelism)
	if request.IsUrgent && !isConfirmation {
		readContext = driver.WithTryLimit(readContext, pieceCheckTryCount)
	}
	for _, indexes := range indexesByPack {
		readers.Go(func() error {
			var pieces []repository.Piece
			for _, index := range indexes {
				pieces = append(pieces, request.Pieces[index])
			}
			bufferCount, readBytes := s.planCheckBuffers(pieces, request.IsUrgent)
			if err := s.scrubMemory.ReserveBytes(readContext, bufferCount*readBytes); err != nil {
				return err
			}
			defer s.scrubMemory.ReleaseBytes(bufferCount * readBytes)
			damages, err := checker.WithCheckBuffers(int(bufferCount)).WithReadBytes(readBytes).CheckPieces(readContext, pieces, wait)
			for position, damage := range damages {
				if damage != nil {
					descriptions[indexes[position]] = damage.Error()
				}
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil || cmp.Or(descriptions...) == "" {
		return descriptions, err
	}
	// This tells lost objects from a node that sees another directory.
	return descriptions, store.CheckCluster(ctx, request.Series)
}

// planCheckBuffers returns the number and the size of the concurrent reads for pieces of one pack. Few large reads
// cost least, and many small ones end soonest.
func (s *Service) planCheckBuffers(pieces []repository.Piece, isUrgent bool) (bufferCount, readBytes int64) {
	memoryBytes := max(min(s.scrubMemory.GetLimitBytes()/2, maxScrubReadBytes), repository.CheckBufferBytes)
	if isUrgent && slices.ContainsFunc(pieces, func(piece repository.Piece) bool { return piece.Length >= pieceCheckBatchBytes }) {
		return memoryBytes >> 20, 1 << 20
	}
	return 1, min(max(pieces[0].Pack.Size, 1), memoryBytes)
}

func (s *Service) newScrubPacer(request scrubRequest) repository.Pacer {
	limiter := rate.NewLimiter(rate.Limit(request.BytesPerSecond), 2<<20)
	return func(ctx context.Context, byteCount int) error {
		defer recordProgress(ctx, 0) // The previous read has ended.
		priority := pace.PriorityBulk
		if !request.IsUrgent {
			priority = pace.PriorityScrub
			scrubbedBytes.Add(float64(byteCount))
		}
		return errors.Join(syncutil.Sleep(ctx, limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay()), s.config.Pacer.WaitForBytes(ctx, priority, byteCount))
	}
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
	coordinator    *coordinator
	batch          scrubRequest
	batchBytes     int64
	batchPackCount int
	// pending has the pieces that are in no batch yet.
	pending      map[repository.Pack][]repository.Piece
	pendingCount int
	pendingBytes int64
	// scrubBytesPerSecond is the rate that is expected of a node. The batch may permit more.
	scrubBytesPerSecond int64
	idleNodes           chan base.NodeID
	repeater            batchRepeater
	calls               sync.WaitGroup
	// hasNoTryLimit makes the coordinator repeat a failed urgent batch with all the retries of the driver.
	hasNoTryLimit bool
	// readsWholeCut lets the small pieces of an urgent check wait for the others of their packs.
	readsWholeCut bool
	// onChecked, unless nil, receives each piece that was read, with its damage or "". It runs with mutex held.
	onChecked func(piece *repository.Piece, damage string)

	mutex        sync.Mutex
	damages      map[pieceKey]string
	checkedBytes int64
	err          error
}

func (c *coordinator) newPieceChecker(header *catalog.Header, isUrgent bool) *pieceChecker {
	nodes := c.system.GetTopology().Nodes
	checker := &pieceChecker{coordinator: c, idleNodes: make(chan base.NodeID, len(nodes)+1), damages: map[pieceKey]string{}, pending: map[repository.Pack][]repository.Piece{},
		repeater: newBatchRepeater(), batch: scrubRequest{Target: header.GetTarget(), BytesPerSecond: header.Settings.ScrubBytesPerSecond, IsUrgent: isUrgent}}
	checker.scrubBytesPerSecond = header.Settings.ScrubBytesPerSecond
	if isUrgent {
		speedup := int64(max(1, min(maxPieceCheckSpeedup, pieceCheckNodeCount/len(nodes))))
		checker.batch.BytesPerSecond = speedup * min(checker.scrubBytesPerSecond, 1<<40) // The setting has no maximum.
	}
	checker.idleNodes <- c.member.id
	for _, node := range nodes {
		if !node.IsDown && node.ID != c.member.id && (!isUrgent || !node.IsBlamed) {
			checker.idleNodes <- node.ID
		}
	}
	return checker
}

// limitNodeCount keeps the coordinator and a random sample of the other nodes. Call it before addPiece.
func (p *pieceChecker) limitNodeCount(maxNodeCount int) {
	nodes := make([]base.NodeID, len(p.idleNodes))
	for index := range nodes {
		nodes[index] = <-p.idleNodes
	}
	others := nodes[1:]
	rand.Shuffle(len(others), func(first, second int) { others[first], others[second] = others[second], others[first] })
	for _, node := range nodes[:min(len(nodes), maxNodeCount)] {
		p.idleNodes <- node
	}
}

// addPiece may block until a node is idle.
func (p *pieceChecker) addPiece(ctx context.Context, piece repository.Piece) error {
	if piece.Length >= maxScrubReadBytes {
		return p.addToBatch(ctx, []repository.Piece{piece})
	}
	p.pending[piece.Pack] = append(p.pending[piece.Pack], piece)
	p.pendingCount, p.pendingBytes = p.pendingCount+1, p.pendingBytes+piece.Length
	// An urgent check of a sample must be able to end after any batch.
	if p.pendingCount >= scrubGroupingLength || p.batch.IsUrgent && !p.readsWholeCut && p.fillsBatch(p.pendingCount, len(p.pending), p.pendingBytes) {
		return p.batchPendingPieces(ctx)
	}
	return nil
}

func (p *pieceChecker) fillsBatch(pieceCount, packCount int, byteCount int64) bool {
	if p.batch.IsUrgent && (packCount >= pieceCheckBatchPackCount || byteCount >= pieceCheckBatchBytes) {
		return true
	}
	return pieceCount >= scrubBatchLength || byteCount >= scrubBatchBytes
}

func (p *pieceChecker) batchPendingPieces(ctx context.Context) error {
	p.pendingCount, p.pendingBytes = 0, 0
	defer clear(p.pending)
	for _, pieces := range p.pending {
		for part := range slices.Chunk(pieces, scrubBatchLength) {
			if err := p.addToBatch(ctx, part); err != nil {
				return err
			}
		}
	}
	return nil
}

// addToBatch adds pieces of one pack, and sends the batch if it is then full.
func (p *pieceChecker) addToBatch(ctx context.Context, pieces []repository.Piece) error {
	p.batch.Pieces, p.batchPackCount = append(p.batch.Pieces, pieces...), p.batchPackCount+1
	for _, piece := range pieces {
		p.batchBytes += piece.Length
	}
	if p.fillsBatch(len(p.batch.Pieces), p.batchPackCount, p.batchBytes) {
		p.sendBatch(ctx)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err
}

// waitForBatches returns when all added pieces are checked. Until the next addPiece, damages needs no lock.
func (p *pieceChecker) waitForBatches(ctx context.Context) error {
	if p.batchPendingPieces(ctx) == nil {
		p.sendLastBatch(ctx)
	}
	p.calls.Wait()
	return p.err
}

// sendLastBatch divides the batch, which is the only one of a small cut, among the idle nodes. Each part has its whole timeout.
func (p *pieceChecker) sendLastBatch(ctx context.Context) {
	pieces, byteCount := p.batch.Pieces, p.batchBytes
	partLength := len(pieces)/max(len(p.idleNodes), 1) + 1
	if p.batch.IsUrgent {
		partLength = len(pieces) // The first batch is the coordinator's, so a small snapshot waits for no other node.
	}
	for len(pieces) > 0 {
		end := min(partLength, len(pieces))
		for end < len(pieces) && pieces[end].Pack == pieces[end-1].Pack {
			end++
		}
		p.batch.Pieces, p.batchBytes, pieces = pieces[:end], byteCount, pieces[end:]
		p.sendBatch(ctx)
	}
}

func computeBatchTimeout(pieceCount int, byteCount int64) time.Duration {
	return scrubBatchTimeout + time.Duration(byteCount/minScrubBytesPerSecond)*time.Second + time.Duration(pieceCount)*scrubPieceTimeout/scrubParallelism
}

func (p *pieceChecker) sendBatch(ctx context.Context) {
	request, timeout, node := p.batch, computeBatchTimeout(len(p.batch.Pieces), p.batchBytes), <-p.idleNodes
	byteCount := p.batchBytes
	p.batch.Pieces, p.batchBytes, p.batchPackCount = nil, 0, 0
	p.calls.Go(func() {
		c := p.coordinator
		var damages []string
		var err error
		isNodeUsable := true
		readLocally := func(ctx context.Context) ([]string, error) { return p.readOnCoordinator(ctx, request, timeout) }
		if node == c.member.id {
			damages, err = readLocally(ctx)
		} else {
			lateDuration := timeout
			if request.IsUrgent {
				lateDuration = pieceCheckNodeTimeout + time.Duration(byteCount/p.scrubBytesPerSecond)*time.Second
				recordProgress(ctx, lateDuration)
			}
			readOnNode := func(ctx context.Context) ([]string, error) { return c.callScrubbingNode(ctx, node, request, timeout) }
			damages, isNodeUsable, err = p.repeater.readBatch(ctx, lateDuration, readOnNode, readLocally)
		}
		if isNodeUsable { // Otherwise the node gets no further batch in this pass.
			defer func() { p.idleNodes <- node }()
		}
		if err == nil {
			err = c.confirmDamages(ctx, request, damages, timeout)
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
			if p.onChecked != nil {
				p.onChecked(&request.Pieces[index], damage)
			}
		}
	})
}

func (p *pieceChecker) readOnCoordinator(ctx context.Context, request scrubRequest, timeout time.Duration) ([]string, error) {
	c := p.coordinator
	damages, err := c.callScrubbingNode(ctx, c.member.id, request, timeout)
	if err != nil && p.hasNoTryLimit && ctx.Err() == nil {
		return c.readPiecesWhileBytesMove(ctx, request)
	}
	return damages, err
}

// readPiecesWhileBytesMove is a confirming readPieces that fails after scrubBatchTimeout without progress.
func (s *Service) readPiecesWhileBytesMove(ctx context.Context, request scrubRequest) ([]string, error) {
	results := make(chan []string, 1)
	err := runWithProgressTimeout(ctx, scrubBatchTimeout, func(ctx context.Context) error {
		damages, err := s.readPieces(ctx, request, true)
		results <- damages
		return err
	})
	if err != nil {
		return nil, err
	}
	return <-results, nil
}

// confirmDamages replaces each damage that a node has reported with what the coordinator then finds. That
// node may see an outdated copy of the repository, or have a fault of its own.
func (c *coordinator) confirmDamages(ctx context.Context, request scrubRequest, damages []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The first read starts the periods of failure of all unreadable packs, so that the second waits for them together.
	if err := c.rereadDamagedPieces(ctx, request, damages, false); err != nil || cmp.Or(damages...) == "" {
		return err
	}
	if !request.IsUrgent {
		if err := syncutil.Sleep(ctx, scrubConfirmationDelay); err != nil {
			return err
		}
	}
	return c.rereadDamagedPieces(ctx, request, damages, true)
}

func (c *coordinator) rereadDamagedPieces(ctx context.Context, request scrubRequest, damages []string, isConfirmation bool) error {
	var indexes []int
	var pieces []repository.Piece
	for index, damage := range damages {
		if damage != "" {
			indexes, pieces = append(indexes, index), append(pieces, request.Pieces[index])
		}
	}
	request.Pieces = pieces
	confirmed, err := c.readPieces(ctx, request, isConfirmation)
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
