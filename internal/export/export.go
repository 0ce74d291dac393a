// Package export writes the pinned state of shards to a repository, as pieces in a few packs.
package export

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/pace"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	defaultPackBytes = 256 << 20
	// stepBytes is the work between two calls of the pacer. It takes about half a millisecond of CPU.
	stepBytes = 128 << 10
	// maxStepDuration ends a step early on a slow disk, so that progress is still reported.
	maxStepDuration = 500 * time.Millisecond
)

// Request describes one member's part of one snapshot attempt.
type Request struct {
	// Pin includes the groups of all Shards. The caller closes it after Run.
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
	writer    *repository.PackWriter
	packCount int
	// pending has the shards whose newest piece is in writer, in the order of those pieces.
	pending []repository.Shard

	stepStart time.Time
	stepBytes int
}

// Run exports request.Shards in the calling goroutine, which also runs the callbacks.
func Run(ctx context.Context, request Request) error {
	if request.PackBytes <= 0 {
		request.PackBytes = defaultPackBytes
	}
	e := &exporter{Request: request, ctx: ctx, stepStart: time.Now()}
	defer func() {
		if e.writer != nil {
			e.writer.Abort()
		}
	}()
	for _, previous := range request.Shards {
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
	if err := e.openPack(); err != nil {
		return err
	}
	if err := e.writeAllRecords(group); err != nil {
		return err
	}
	e.pending = append(e.pending, repository.Shard{ID: previous.ID, AppliedIndex: applied.Index, Term: applied.Term, Node: e.Node})
	return e.writer.FinishPiece(applied.Index)
}

func (e *exporter) writeAllRecords(group base.GroupID) error {
	var writeErr error
	scanErr := e.Pin.GetReader(group).Scan(nil, nil, func(key, value []byte) bool {
		if writeErr = e.writer.Add(key, value); writeErr == nil {
			writeErr = e.recordWork(len(key) + len(value))
		}
		return writeErr == nil
	})
	return errors.Join(scanErr, writeErr)
}

func (e *exporter) openPack() (err error) {
	if e.writer == nil {
		e.writer, err = e.Repository.NewPackWriter(e.ctx, e.SnapshotID, fmt.Sprintf("n%d-%d", e.Node, e.packCount), e.Recipients)
		e.packCount++
	}
	return err
}

func (e *exporter) commitPack() error {
	if e.writer == nil {
		return e.ctx.Err()
	}
	pieces, err := e.writer.Commit()
	if err != nil {
		return err
	}
	shards := e.pending
	e.writer, e.pending = nil, nil
	for index := range shards {
		shards[index].Pieces = append(shards[index].Pieces, pieces[index])
	}
	e.OnShards(shards)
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
	err := e.Pacer.Wait(e.ctx, e.stepBytes)
	e.stepStart, e.stepBytes = time.Now(), 0
	return err
}
