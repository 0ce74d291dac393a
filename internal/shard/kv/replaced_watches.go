package kv

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/big"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxReplacedEntryCount bounds the digests and the keys of a UserWatches, because every node gets them with its topology.
const maxReplacedEntryCount = 1024

// ReplacedWatches summarizes the watches and digests of the shards that a restore replaces. It is a stored
// format and a peer message. A *big.Int is a set of slots, and may be nil.
type ReplacedWatches struct {
	Users map[string]*UserWatches `json:"users,omitempty"`
	// UnreadSlots are those of the shards that had no leader. Any user may have had any digest there.
	UnreadSlots *big.Int `json:"unread_slots,omitempty"`
	// EndMillis is the Unix time at which the retention ends.
	EndMillis int64 `json:"end_millis,omitempty"`
}

// UserWatches is the part of ReplacedWatches for one user.
type UserWatches struct {
	// OpenSlots has the slots of open watches, and KeyHashes the CRC-32 of up to maxReplacedEntryCount of their keys.
	OpenSlots *big.Int `json:"open_slots,omitempty"`
	KeyHashes []uint32 `json:"key_hashes,omitempty"`
	// Digests has those of watched EXECs, except in UnlistedSlots, where there were too many.
	Digests       []ReplacedDigest `json:"digests,omitempty"`
	UnlistedSlots *big.Int         `json:"unlisted_slots,omitempty"`
}

// ReplacedDigest is the part of a record.ExecDigest that outlasts a restore.
type ReplacedDigest struct {
	Digest    uint64    `json:"digest"`
	Slot      base.Slot `json:"slot"`
	IsApplied bool      `json:"applied,omitempty"`
}

// addSlots returns slots with [start, end) added. It may modify slots.
func addSlots(slots *big.Int, start, end base.Slot) *big.Int {
	slots = cmp.Or(slots, new(big.Int))
	for slot := start; slot < end; slot++ {
		slots.SetBit(slots, int(slot), 1)
	}
	return slots
}

func mergeSlots(slots, other *big.Int) *big.Int {
	if other == nil {
		return slots
	}
	return new(big.Int).Or(cmp.Or(slots, other), other)
}

func hasSlot(slots *big.Int, slot base.Slot) bool { return slots != nil && slots.Bit(int(slot)) != 0 }

func (w *ReplacedWatches) getOrAddUser(user string) *UserWatches {
	if w.Users == nil {
		w.Users = map[string]*UserWatches{}
	}
	if w.Users[user] == nil {
		w.Users[user] = &UserWatches{}
	}
	return w.Users[user]
}

func (u *UserWatches) addKeyHash(hash uint32) {
	if position, isFound := slices.BinarySearch(u.KeyHashes, hash); !isFound && len(u.KeyHashes) < maxReplacedEntryCount {
		u.KeyHashes = slices.Insert(u.KeyHashes, position, hash)
	}
}

func (u *UserWatches) addDigest(added ReplacedDigest) {
	if len(u.Digests) < maxReplacedEntryCount {
		u.Digests = append(u.Digests, added)
	} else {
		u.UnlistedSlots = addSlots(u.UnlistedSlots, added.Slot, added.Slot+1)
	}
}

// Merge adds the watches of other shards.
func (w *ReplacedWatches) Merge(other ReplacedWatches) {
	w.UnreadSlots = mergeSlots(w.UnreadSlots, other.UnreadSlots)
	for user, added := range other.Users {
		merged := w.getOrAddUser(user)
		merged.OpenSlots, merged.UnlistedSlots = mergeSlots(merged.OpenSlots, added.OpenSlots), mergeSlots(merged.UnlistedSlots, added.UnlistedSlots)
		for _, hash := range added.KeyHashes {
			merged.addKeyHash(hash)
		}
		for _, digest := range added.Digests {
			merged.addDigest(digest)
		}
	}
}

// AddUnreadShard records that the watches of the slots [start, end) are unknown.
func (w *ReplacedWatches) AddUnreadShard(start, end base.Slot) {
	w.UnreadSlots = addSlots(w.UnreadSlots, start, end)
}

// ReadReplacedWatches summarizes reader, a state of the shard with the slots [start, end). It fails unless that is fenced at epoch.
func ReadReplacedWatches(reader storage.Reader, start, end base.Slot, epoch uint64) (summary ReplacedWatches, err error) {
	header, err := record.ReadHeader(reader, start)
	if err != nil || !header.IsFenced || header.FenceEpoch != epoch {
		return summary, cmp.Or(err, fmt.Errorf("the shard at slot %d has not applied the fence of epoch %d", start, epoch))
	}
	var buckets execBuckets
	scanErr := reader.Scan(record.AppendKey(nil, start, record.KindWatch, nil), record.AppendKey(nil, start, record.KindWatch+1, nil), func(_, data []byte) bool {
		if isExecBucketsRecord(data) {
			buckets, err = decodeExecBuckets(data)
		} else if bytes.HasPrefix(data, []byte{ownedWatchVersion}) {
			err = summary.addWatch(data, start, end)
		}
		return err == nil
	})
	if err := cmp.Or(scanErr, err); err != nil {
		return summary, err
	}
	err = summary.addDigests(reader, buckets, start, end)
	return summary, err
}

func (w *ReplacedWatches) addWatch(data []byte, start, end base.Slot) error {
	stored, err := decodeWatch(0, data)
	if err != nil {
		return err
	}
	user := w.getOrAddUser(stored.origin.user)
	if stored.state > watchBroken { // Its record has no slot. A watch whose EXEC only read has no digest.
		if stored.execDigest != 0 {
			user.UnlistedSlots = addSlots(user.UnlistedSlots, start, end)
		}
		return nil
	}
	slot := stored.getUserSlot().slot
	user.OpenSlots = addSlots(user.OpenSlots, slot, slot+1)
	for _, key := range stored.keys {
		user.addKeyHash(crc32.ChecksumIEEE(key))
	}
	return nil
}

// addDigests reads at most maxReplacedEntryCount records, because clients are refused meanwhile.
func (w *ReplacedWatches) addDigests(reader storage.Reader, buckets execBuckets, start, end base.Slot) (err error) {
	if len(buckets.live) == 0 {
		return nil
	}
	recordCount := 0
	lower, upper := record.AppendExecBucketKey(nil, start, buckets.firstNumber), record.AppendExecBucketKey(nil, start, buckets.getEndNumber())
	scanErr := reader.Scan(lower, upper, func(recordKey, data []byte) bool {
		digest, user, keyErr := record.ParseExecDigestKey(recordKey)
		stored, dataErr := record.DecodeExecDigest(data)
		if err = cmp.Or(keyErr, dataErr); err == nil && stored.IsWatched {
			w.getOrAddUser(user).addDigest(ReplacedDigest{Digest: digest, Slot: stored.Slot, IsApplied: stored.IsApplied})
		}
		recordCount++
		return err == nil && recordCount < maxReplacedEntryCount
	})
	unlisted := buckets.live[:buckets.lostCount]
	if recordCount >= maxReplacedEntryCount {
		unlisted = buckets.live
	}
	for _, bucket := range unlisted {
		for _, name := range bucket.users {
			user := w.getOrAddUser(name)
			user.UnlistedSlots = addSlots(user.UnlistedSlots, start, end)
		}
	}
	return cmp.Or(scanErr, err)
}

// AppendReplacedWatches returns document, a list of ReplacedWatches, with added and without those that have expired.
// The current time is between earliest and latest. The result is nil if the list is empty.
func AppendReplacedWatches(document []byte, added ReplacedWatches, earliest, latest time.Time) ([]byte, error) {
	summaries, err := decodeReplacedWatches(document)
	if err != nil {
		return nil, err
	}
	summaries = slices.DeleteFunc(summaries, func(earlier ReplacedWatches) bool { return earlier.EndMillis <= earliest.UnixMilli() })
	if len(added.Users) > 0 || added.UnreadSlots != nil {
		for _, user := range added.Users {
			user.Digests = slices.DeleteFunc(user.Digests, func(digest ReplacedDigest) bool { return hasSlot(user.UnlistedSlots, digest.Slot) })
		}
		added.EndMillis = latest.Add(watchRetention).UnixMilli()
		summaries = append(summaries, added)
	}
	if len(summaries) == 0 {
		return nil, nil
	}
	return json.Marshal(summaries)
}

func decodeReplacedWatches(document []byte) (summaries []ReplacedWatches, err error) {
	if len(document) > 0 {
		if err := json.Unmarshal(document, &summaries); err != nil {
			return nil, fmt.Errorf("decode the watches that a restore has replaced: %w", err)
		}
	}
	return summaries, nil
}

// cachedReplacedWatches is one decoded result of Config.GetReplacedWatches.
type cachedReplacedWatches struct {
	document  []byte
	summaries []ReplacedWatches
}

// checkReplacedWatches reports whether request may have lost a watch of an earlier generation. The error
// is ErrRepeatedExec if its original may have been applied there.
func (s *Service) checkReplacedWatches(local *shard, request *Request) (hasOpenWatch bool, err error) {
	if s.config.GetReplacedWatches == nil {
		return false, nil
	}
	document, cached := s.config.GetReplacedWatches(), s.replacedWatches.Load()
	if cached == nil || !bytes.Equal(cached.document, document) {
		cached = &cachedReplacedWatches{document: document}
		if cached.summaries, err = decodeReplacedWatches(document); err != nil {
			return false, err
		}
		s.replacedWatches.Store(cached)
	}
	for _, summary := range cached.summaries {
		if local.estimateTimeMillis() >= summary.EndMillis {
			continue
		}
		status := summary.checkExec(request)
		if status == statusRepeatedExec {
			return false, ErrRepeatedExec
		}
		hasOpenWatch = hasOpenWatch || status != StatusDone
	}
	return hasOpenWatch, nil
}

func (w *ReplacedWatches) checkExec(request *Request) (status Status) {
	user, slot := cmp.Or(w.Users[request.Sender.User], &UserWatches{}), request.findSlot()
	if len(request.Watches) > 0 {
		if hasSlot(user.OpenSlots, slot) && slices.ContainsFunc(request.listUnwatchedKeys(), func(key []byte) bool {
			_, isFound := slices.BinarySearch(user.KeyHashes, crc32.ChecksumIEEE(key))
			return isFound
		}) {
			return statusUnfinishedWatch
		}
		return StatusDone
	}
	if hasSlot(w.UnreadSlots, slot) || hasSlot(user.UnlistedSlots, slot) {
		return statusRepeatedExec
	}
	if hasSlot(user.OpenSlots, slot) {
		status = statusUnfinishedWatch
	}
	digest := computeExecDigest(request.Operations)
	for _, replaced := range user.Digests {
		if replaced.Digest == digest && replaced.IsApplied {
			return statusRepeatedExec
		} else if replaced.Digest == digest {
			status = statusUnfinishedWatch
		}
	}
	return status
}
