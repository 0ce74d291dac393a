package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// readBackCostDivisor scales the bytes that the pacer is charged, because a read needs no local disk and no compression.
const readBackCostDivisor = 4

// A pack that was just stored is read again for absentPackTimeout, because a server can answer NoSuchKey during an outage.
const (
	absentPackTimeout       = 5 * time.Second
	absentPackRetryInterval = 500 * time.Millisecond
)

// readBackPieces fails unless the repository returns each piece of results as it was written. No cut then builds on
// a piece that nothing has read, although no cut can read all that it needs.
func (s *Service) readBackPieces(ctx context.Context, request export.Request, results []export.Result) error {
	ctx = driver.WithTransferProgress(ctx, func() { request.OnProgress(0) })
	piecesByPack := map[repository.Pack][]repository.Piece{}
	for _, result := range results {
		for _, piece := range result.Pieces {
			piecesByPack[piece.Pack] = append(piecesByPack[piece.Pack], piece)
		}
	}
	for pack, pieces := range piecesByPack {
		if err := retryWhileAbsent(ctx, func() error { return s.readBackPack(ctx, request, pieces) }); err != nil {
			return fmt.Errorf("read %s back: %w", pack.GetPath(), err)
		}
	}
	return nil
}

// retryWhileAbsent returns the last result of read.
func retryWhileAbsent(ctx context.Context, read func() error) error {
	err := read()
	for deadline := time.Now().Add(absentPackTimeout); errors.Is(err, repository.ErrNotFound) || errors.Is(err, repository.ErrEmpty); err = read() {
		if !time.Now().Before(deadline) || syncutil.Sleep(ctx, absentPackRetryInterval) != nil {
			break
		}
	}
	return err
}

func (s *Service) readBackPack(ctx context.Context, request export.Request, pieces []repository.Piece) error {
	bufferCount, readBytes := s.planCheckBuffers(pieces, true)
	// A slow scrub can hold all of s.scrubMemory.
	if err := s.config.Memory.ReserveBytes(ctx, bufferCount*readBytes); err != nil {
		return err
	}
	defer s.config.Memory.ReleaseBytes(bufferCount * readBytes)
	checker := repository.NewPackChecker(request.Repository).WithCheckBuffers(int(bufferCount)).WithReadBytes(readBytes)
	damages, err := checker.CheckPieces(ctx, pieces, func(ctx context.Context, byteCount int) error {
		request.OnProgress(0)
		return request.Pacer.WaitForBytes(ctx, request.Priority, byteCount/readBackCostDivisor)
	})
	return cmp.Or(err, cmp.Or(damages...))
}
