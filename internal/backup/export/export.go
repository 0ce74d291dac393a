// Package export writes the pinned state of shards to a repository, as pieces in a few packs. A
// shard with a base gets an increment of the keys in its change log.
package export

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	defaultPackBytes = 256 << 20
	// stepBytes is the work between two calls of the pacer. It takes about 0.1 ms of CPU.
	stepBytes = 32 << 10
	// maxStepDuration ends a step early on a slow disk, so that progress is still reported.
	maxStepDuration = 500 * time.Millisecond
)

// Request describes one member's part of one snapshot attempt.
type Request struct {
	// Pin includes the groups of all Shards. Run releases each exported group, and the caller
	// closes the pin.
	Pin        *storage.Pin
	Repository *repository.Repository
	SnapshotID string
	Node       base.NodeID
	Generation base.Generation
	// Recipients are the age public keys for which packs are encrypted.
	Recipients []string
	Pacer      *pace.Pacer
	// Shards has the ID of each shard to export and, unless AppliedIndex is 0, its base: the result
	// of an earlier export of the same cluster and generation, by any node.
	Shards []repository.Shard
	// PackBytes is the size from which a pack takes no further piece. The default is 256 MiB.
	PackBytes int64
	// OnShards receives each shard once, as soon as all of its pieces are durable.
	OnShards func([]repository.Shard)
	// OnProgress, unless nil, receives the bytes of work done since its previous call. Calls are
	// less than a second apart unless the disk or the repository stalls.
	OnProgress func(byteCount int)
}

// exporter is the state of one Run.
type exporter struct {
	Request
	ctx       context.Context
	pacer     *pace.ExportPacer
	writer    *repository.PackWriter
	packCount int
	// rewriteCount is the number of shards that were re-based or merged.
	rewriteCount int
	// pending has the shards whose newest piece is in writer, in the order of those pieces.
	pending []pendingShard
	// unchanged has the shards that need no new piece and are not yet reported.
	unchanged []repository.Shard

	stepStart time.Time
	stepBytes int
}

// pendingShard is a shard without its newest piece.
type pendingShard struct {
	shard     repository.Shard
	liveBytes int64
}

// Run exports request.Shards in the calling goroutine, which also runs the callbacks.
func Run(ctx context.Context, request Request) error {
	if request.PackBytes <= 0 {
		request.PackBytes = defaultPackBytes
	}
	pacer := request.Pacer.NewExportPacer()
	e := &exporter{Request: request, ctx: driver.WithUploadPacer(ctx, pacer.WaitForUpload), pacer: pacer, stepStart: time.Now()}
	defer func() {
		if e.writer != nil {
			e.writer.Abort()
		}
	}()
	for _, previous := range request.Shards {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := e.exportShard(previous); err != nil {
			return fmt.Errorf("export shard %d: %w", previous.ID, err)
		}
		if e.writer != nil && e.writer.Size() >= e.PackBytes {
			if err := e.commitPack(); err != nil {
				return err
			}
		}
	}
	return e.commitPack()
}

func (e *exporter) exportShard(previous repository.Shard) error {
	group := base.NewGroupID(e.Generation, previous.ID)
	applied, err := e.Pin.GetApplied(group)
	if err != nil {
		return err
	}
	defer e.Pin.Release(group)
	plan, err := e.planShard(group, applied.Index, previous)
	if err != nil {
		return err
	}
	shardsCounter.WithLabelValues(plan.kind).Inc()
	if plan.kind == kindRebase || plan.kind == kindMerge {
		e.rewriteCount++
	}
	shard := repository.Shard{ID: previous.ID, AppliedIndex: applied.Index, Term: applied.Term, Node: e.Node, Pieces: slices.Clone(plan.kept)}
	if plan.kind == kindUnchanged {
		e.unchanged = append(e.unchanged, shard)
		return nil
	}
	if err := e.openPack(); err != nil {
		return err
	}
	if len(plan.kept) == 0 {
		err = e.scanRecords(group, e.writer.Add)
	} else {
		err = e.writeChanges(group, plan.afterIndex)
	}
	if err != nil {
		return err
	}
	e.pending = append(e.pending, pendingShard{shard, plan.liveBytes})
	return e.writer.FinishPiece(applied.Index)
}

func (e *exporter) openPack() (err error) {
	if e.writer == nil {
		e.writer, err = e.Repository.NewPackWriter(e.ctx, e.SnapshotID, fmt.Sprintf("n%d-%d", e.Node, e.packCount), e.Recipients)
		e.packCount++
	}
	return err
}

// commitPack makes the open pack durable, if there is one, and reports all finished shards.
func (e *exporter) commitPack() error {
	shards := e.unchanged
	if e.writer != nil {
		pieces, err := e.writer.Commit()
		if err != nil {
			return err
		}
		for index, pending := range e.pending {
			piece := pieces[index]
			if piece.LiveBytes = pending.liveBytes; len(pending.shard.Pieces) == 0 {
				piece.LiveBytes = piece.LogicalBytes
			}
			pending.shard.Pieces = append(pending.shard.Pieces, piece)
			shards = append(shards, pending.shard)
		}
	}
	e.writer, e.pending, e.unchanged = nil, nil, nil
	if len(shards) > 0 {
		e.OnShards(shards)
	}
	return nil
}

// recordWork accounts for byteCount bytes of work, and waits for the pacer at the end of a step.
func (e *exporter) recordWork(byteCount int) error {
	const clockInterval = 4 << 10 // Bytes between two readings of the clock.
	previousBytes := e.stepBytes
	e.stepBytes += byteCount
	if e.stepBytes < stepBytes && (e.stepBytes/clockInterval == previousBytes/clockInterval || time.Since(e.stepStart) < maxStepDuration) {
		return nil
	}
	if e.OnProgress != nil {
		e.OnProgress(e.stepBytes)
	}
	err := e.pacer.Wait(e.ctx, e.stepBytes)
	e.stepStart, e.stepBytes = time.Now(), 0
	return err
}
