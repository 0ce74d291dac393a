package restore

import (
	"cmp"
	"context"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// stagedShard is one shard of a stagingJob.
type stagedShard struct {
	job        *stagingJob
	group      base.GroupID
	start, end base.Slot
	countsKeys bool
	// counts is the part of job.counts that the current attempt has added. job.mutex guards it.
	counts StagingCounts
}

func (j *stagingJob) newStagedShard(assigned AssignedShard) *stagedShard {
	shard := &stagedShard{job: j, group: base.NewGroupID(j.request.Generation, assigned.ID), countsKeys: assigned.Source == 0}
	shard.start, shard.end = base.GetSlotRange(assigned.ID, j.request.ShardCount)
	return shard
}

// runAttempt takes back the progress of an attempt that fails.
func (s *stagedShard) runAttempt(attempt func() error) error {
	s.job.addToCount(&s.job.activeCount, 1)
	defer s.job.addToCount(&s.job.activeCount, -1)
	err := attempt()
	if err != nil {
		s.addCounts(StagingCounts{SlotCount: -s.counts.SlotCount, ByteCount: -s.counts.ByteCount, KeyCount: -s.counts.KeyCount})
	}
	return err
}

func (j *stagingJob) addToCount(count *int, addend int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	*count += addend
}

func (s *stagedShard) addCounts(added StagingCounts) {
	s.job.mutex.Lock()
	defer s.job.mutex.Unlock()
	for _, counts := range [...]*StagingCounts{&s.counts, &s.job.counts} {
		counts.SlotCount += added.SlotCount
		counts.ByteCount += added.ByteCount
		counts.KeyCount += added.KeyCount
		counts.ClonedCount += added.ClonedCount
		counts.UncountedShardCount += added.UncountedShardCount
	}
}

// loadGroup installs the records that fill adds to a new loader.
func (s *stagedShard) loadGroup(fill func(*storage.Loader) error) error {
	loader, err := s.job.service.Engine.NewLoader(s.group)
	if err != nil {
		return err
	}
	defer loader.Discard()
	if !s.job.request.IsPaced {
		loader.UseLargeWritebacks()
	}
	if err := fill(loader); err != nil {
		return err
	}
	if err := loader.Finish(storage.Applied{}); err != nil {
		return err
	}
	if err := fault.Inject("restore.member.install"); err != nil {
		return err
	}
	defer s.job.service.installations.Notify()
	return s.job.service.Member.InstallStagedGroup(s.group.Generation(), loader.Install)
}

func (s *stagedShard) readRepository(ctx context.Context) error {
	if s.job.request.Generation == 0 {
		return s.readParts(ctx, nil)
	}
	return s.loadGroup(func(loader *storage.Loader) error { return s.readParts(ctx, loader) })
}

// readParts reads the shard in several slot ranges at once. loader is nil in a dry run.
func (s *stagedShard) readParts(ctx context.Context, loader *storage.Loader) error {
	slotCount := int(s.end - s.start)
	partCount := min(s.job.maxPartCount, slotCount)
	if err := s.job.readers.Acquire(ctx, int64(partCount)); err != nil {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	for index := range partCount {
		var part *storage.LoaderPart
		if loader != nil {
			part = loader.NewPart()
		}
		parts.Go(func() error {
			defer s.job.readers.Release(1)
			return s.readPart(ctx, s.start+base.Slot(index*slotCount/partCount), s.start+base.Slot((index+1)*slotCount/partCount), part)
		})
	}
	return parts.Wait()
}

func (s *stagedShard) readPart(ctx context.Context, start, end base.Slot, part *storage.LoaderPart) error {
	stream := startRecordStream(ctx, func(visit func(recordKey, value []byte) error) (err error) {
		if start == s.start {
			err = s.job.request.visitHeader(ctx, s.job.snapshot, s.group.Shard(), visit)
		}
		if err == nil {
			err = s.job.snapshot.ScanRecords(ctx, start, end, visit)
		}
		if err := cmp.Or(err, fault.Inject("restore.member.read")); err != nil {
			return sourceError{err}
		}
		return nil
	})
	counter := recordCounter{shard: s, slot: start}
	err := stream.visitChunks(ctx, func(chunk []byte) error {
		err := s.job.getPacer().WaitForBytes(ctx, pace.PriorityRedundancy, len(chunk))
		readBytes.Add(float64(len(chunk)))
		if part == nil {
			s.estimateDiskBytes(chunk)
		} else if err == nil {
			err = s.job.waitForSpace(ctx)
		}
		for decoder := base.NewDecoder(chunk); decoder.Len() > 0 && err == nil; {
			recordKey, value := decoder.ReadBytes(), decoder.ReadBytes()
			counter.addRecord(recordKey, value)
			if part != nil {
				err = part.Add(recordKey, value)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	counter.publishCounts(end)
	if part == nil {
		return nil
	}
	return part.Finish()
}

func (s *stagedShard) estimateDiskBytes(chunk []byte) {
	sample := chunk[:min(len(chunk), sampleBytes)]
	diskBytes := int64(len(chunk)) * int64(len(snappy.Encode(nil, sample))) / int64(len(sample))
	s.job.mutex.Lock()
	defer s.job.mutex.Unlock()
	s.job.diskBytes[s.group.Shard()] += diskBytes
}

// recountGroup counts a group that was staged earlier, which also checks its files. pacer may be nil.
func (s *stagedShard) recountGroup(ctx context.Context, pacer *pace.Pacer) error {
	pin, err := s.job.service.Engine.Pin([]base.GroupID{s.group})
	if err != nil {
		return err
	}
	defer pin.Close()
	counter := recordCounter{shard: s, slot: s.start}
	defer counter.publishCounts(s.end)
	return pin.OpenState(s.group)(ctx, func(record base.Record) error {
		if counter.addRecord(record.Key, record.Value) {
			return pacer.WaitForBytes(ctx, pace.PriorityRedundancy, chunkBytes)
		}
		return nil
	})
}

// recordCounter accumulates the progress of one slot range, and adds it to the shard's in batches.
type recordCounter struct {
	shard *stagedShard
	// slot is the first slot that is not yet published.
	slot   base.Slot
	counts StagingCounts
}

// addRecord reports whether the record completes a batch of chunkBytes.
func (c *recordCounter) addRecord(recordKey, value []byte) (isBatchComplete bool) {
	slot, kind, _, _ := record.ParseKey(recordKey) // package contents has validated the key
	c.counts.ByteCount += int64(len(recordKey) + len(value))
	if kind == record.KindValue && c.shard.countsKeys {
		c.counts.KeyCount++
	}
	isBatchComplete = c.counts.ByteCount >= chunkBytes
	if isBatchComplete {
		c.publishCounts(slot)
	}
	return isBatchComplete
}

// publishCounts reports the slots before end as staged.
func (c *recordCounter) publishCounts(end base.Slot) {
	c.counts.SlotCount = int64(end - c.slot)
	c.shard.addCounts(c.counts)
	stagedBytes.Add(float64(c.counts.ByteCount))
	c.slot, c.counts = end, StagingCounts{}
}
