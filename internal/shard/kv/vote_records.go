package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxPagedVoteBytes is the size beyond which a vote gets its own record, whose effects end with its intent.
	maxPagedVoteBytes = 1 << 10
	// maxVotePageBytes is the size at which a page takes no more votes. One undecided vote retains that much.
	maxVotePageBytes = 4 << 10
)

// voteRecords writes the records of a voteTable. A page exists until all its votes are released, and the
// updates of a page that does not exist are zero.
type voteRecords struct {
	exec        *execution
	records     *shardRecords
	pageNumbers numberAllocator
	blocks      []pageBlock
	// openNumber names the page in exec.votePage, which has openCount votes.
	openNumber uint32
	openCount  uint8
	// changedBlocks lists those that the executing command has yet to store.
	changedBlocks []uint32
}

// pageBlock is the state of record.UpdateBlockPageCount pages.
type pageBlock struct {
	updates          record.UpdateBlock
	unreleasedCounts [record.UpdateBlockPageCount]uint8
}

// prefetch loads what a command with votes will use.
func (r *voteRecords) prefetch() {
	cpucache.PrefetchElements(r.blocks, 4)
	cpucache.PrefetchElements(r.pageNumbers.used, 1)
	cpucache.PrefetchElements(r.changedBlocks[:cap(r.changedBlocks)], 1)
}

// findPage returns the state of the page with number, which is valid until the next call.
func (r *voteRecords) findPage(number uint32) (updates *record.PageUpdates, unreleasedCount *uint8) {
	for int(number/record.UpdateBlockPageCount) >= len(r.blocks) {
		r.blocks = append(r.blocks, pageBlock{})
	}
	block, index := &r.blocks[number/record.UpdateBlockPageCount], number%record.UpdateBlockPageCount
	return &block.updates[index], &block.unreleasedCounts[index]
}

// loadPagedVote counts a vote that reader has found in the page with number.
func (r *voteRecords) loadPagedVote(reader *record.VoteReader, number uint32) {
	r.pageNumbers.reserve(number)
	updates, unreleasedCount := r.findPage(number)
	*updates = reader.Blocks[number/record.UpdateBlockPageCount][number%record.UpdateBlockPageCount]
	*unreleasedCount++
}

func (r *voteRecords) encodeVote(stored *record.Intent) []byte {
	r.exec.valueBuffer = record.AppendIntent(r.exec.valueBuffer[:0], stored)
	r.exec.entryOutputBytes += len(r.exec.valueBuffer)
	return r.exec.valueBuffer
}

func (r *voteRecords) addVote(stored *record.Intent) record.VoteLocation {
	encoded := r.encodeVote(stored)
	if !r.exec.isVersion4 || len(encoded) > maxPagedVoteBytes {
		return record.VoteLocation{Number: r.records.storeNumbered(record.KindIntent, encoded)}
	}
	if r.openCount == record.MaxPageVoteCount || len(r.exec.votePage) >= maxVotePageBytes {
		r.closePage()
	}
	if r.openCount == 0 {
		r.openNumber = r.pageNumbers.allocate()
		r.exec.votePage = record.AppendPageHeader(r.exec.votePage, r.openNumber)
	}
	r.exec.votePage = base.AppendBytes(r.exec.votePage, encoded)
	_, unreleasedCount := r.findPage(r.openNumber)
	*unreleasedCount++
	r.openCount++
	return record.VoteLocation{Number: r.openNumber, IsPaged: true, Index: r.openCount - 1}
}

func (r *voteRecords) closePage() {
	if r.openCount > 0 {
		r.exec.writer.Set(r.records.formatNumberedKey(record.KindVotePage, r.openNumber), r.exec.votePage)
		r.exec.votePage, r.openCount = r.exec.votePage[:0], 0
	}
}

// settleVote replaces the intent at location with settled, which has no effects.
func (r *voteRecords) settleVote(location record.VoteLocation, settled *record.Intent) {
	switch {
	case !location.IsPaged:
		encoded := r.encodeVote(settled)
		r.exec.writer.Set(r.records.formatNumberedKey(record.KindIntent, location.Number), encoded)
	case settled.State == record.VoteCommitted:
		r.updatePagedVote(location, record.UpdateCommitted)
	default:
		r.updatePagedVote(location, record.UpdateRefused)
	}
}

func (r *voteRecords) deleteVote(location record.VoteLocation) {
	if !location.IsPaged {
		r.records.deleteNumbered(record.KindIntent, location.Number)
		return
	}
	r.updatePagedVote(location, record.UpdateReleased)
	updates, unreleasedCount := r.findPage(location.Number)
	*unreleasedCount--
	if *unreleasedCount > 0 {
		return
	}
	if location.Number == r.openNumber {
		r.closePage()
	}
	*updates = 0
	r.pageNumbers.release(location.Number)
	r.exec.writer.Delete(r.records.formatNumberedKey(record.KindVotePage, location.Number))
}

func (r *voteRecords) updatePagedVote(location record.VoteLocation, update record.VoteUpdate) {
	updates, _ := r.findPage(location.Number)
	*updates = updates.WithUpdate(location.Index, update)
	if number := location.Number / record.UpdateBlockPageCount; !slices.Contains(r.changedBlocks, number) {
		r.changedBlocks = append(r.changedBlocks, number)
	}
}

// storeChanges ends each command.
func (r *voteRecords) storeChanges() {
	r.closePage()
	for _, number := range r.changedBlocks {
		key, updates := r.records.formatNumberedKey(record.KindVoteUpdates, number), &r.blocks[number].updates
		if *updates == (record.UpdateBlock{}) {
			r.exec.writer.Delete(key)
			continue
		}
		r.exec.valueBuffer = record.AppendUpdateBlock(r.exec.valueBuffer[:0], number, updates)
		r.exec.writer.Set(key, r.exec.valueBuffer)
	}
	r.changedBlocks = r.changedBlocks[:0]
}
