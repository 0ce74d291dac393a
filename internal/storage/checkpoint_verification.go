package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// VerifyFiles reads every block of the checkpoint from the disk, and deletes the checkpoints that have a damaged file.
// It calls beforeRead, concurrently, with the size of each file. An error from that ends it.
func (r *CheckpointReader) VerifyFiles(ctx context.Context, beforeRead func(byteCount int64) error) error {
	e, s := r.engine, &r.engine.checkpoints
	verifyFile := func(info *pebble.SSTableInfo) error {
		if err := cmp.Or(ctx.Err(), e.lifetime.Err(), beforeRead(int64(info.Size))); err != nil {
			return err
		}
		path := s.getPath(r.Number, fmt.Sprintf("%06d.sst", uint64(info.BackingSSTNum)))
		file, err := e.options.FileSystem.Open(path, vfs.SequentialReadsOption)
		if err != nil {
			return err
		}
		evictFromPageCache(file)
		err = e.files.VerifyFile(file, info)
		if index := slices.IndexFunc(r.Files, func(file checkpointFile) bool { return file.Number == uint64(info.BackingSSTNum) }); index >= 0 && isCorruption(err) {
			s.deleteCheckpointsOfFile(r.Files[index], path, err)
		}
		return err
	}
	return r.useDatabase(func(database *pebble.DB) error {
		levels, err := database.SSTables()
		if err != nil {
			return err
		}
		var reads *errgroup.Group
		reads, ctx = errgroup.WithContext(ctx)
		reads.SetLimit(runtime.GOMAXPROCS(0))
		for _, info := range slices.Concat(levels...) {
			reads.Go(func() error { return verifyFile(&info) })
		}
		return reads.Wait()
	})
}

// deleteCheckpointsOfFile follows verifyErr, which proves damage of the file at path.
func (s *checkpointStore) deleteCheckpointsOfFile(file checkpointFile, path string, verifyErr error) {
	slog.Error("deleting the checkpoints of a damaged file", "path", path, "error", verifyErr.Error())
	for _, checkpoint := range s.getList() {
		if slices.Contains(checkpoint.Files, file) {
			s.deleteCheckpoint(checkpoint.Number, "it is damaged")
		}
	}
}
