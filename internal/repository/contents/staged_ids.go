package contents

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// GrantFunc returns the transaction ids for which any shard has a grant: at least those of the ChangeOptions that include slot.
type GrantFunc func(ctx context.Context, slot base.Slot) ([][]byte, error)

// DelegateGrantedIDs spares a ScanChanges of a few slots the votes of all other shards. Call it before any read.
func (s *Snapshot) DelegateGrantedIDs(delegate GrantFunc) {
	s.grantDelegate, s.lookupTokens = delegate, make(chan struct{}, changeParallelism)
}

// listGrantedIDs returns the sorted record keys, in bucket 0, of the ids of slots for which any shard has a grant.
func (s *Snapshot) listGrantedIDs(ctx context.Context, slots slotRange) ([][]byte, error) {
	if s.grantDelegate != nil {
		ids, err := s.grantDelegate(ctx, slots.start)
		keys := make([][]byte, len(ids))
		for index, id := range ids {
			keys[index] = record.AppendTransactionKey(nil, id)
		}
		return selectKeys(sortKeys(keys), slots), err
	}
	keys, err := s.grantedIDs.loadValue(func() ([][]byte, error) {
		keysByShard := make([][][]byte, s.Manifest.ShardCount)
		loads, ctx := errgroup.WithContext(ctx)
		loads.SetLimit(changeParallelism)
		for index := range keysByShard {
			loads.Go(func() error {
				state, err := s.getState(ctx, base.ShardID(index+1))
				if err != nil {
					return err
				}
				for id := range state.ListGrantedIDs() {
					keysByShard[index] = append(keysByShard[index], record.AppendTransactionKey(nil, []byte(id)))
				}
				return nil
			})
		}
		err := loads.Wait()
		return sortKeys(slices.Concat(keysByShard...)), err
	})
	return selectKeys(keys, slots), err
}

// sortKeys sorts recordKeys in place, and drops duplicates.
func sortKeys(recordKeys [][]byte) [][]byte {
	slices.SortFunc(recordKeys, bytes.Compare)
	return slices.CompactFunc(recordKeys, bytes.Equal)
}

// selectKeys returns the part of sorted record keys that lies in slots.
func selectKeys(recordKeys [][]byte, slots slotRange) [][]byte {
	start, _ := slices.BinarySearchFunc(recordKeys, record.AppendKey(nil, slots.start, record.KindHeader, nil), bytes.Compare)
	end, _ := slices.BinarySearchFunc(recordKeys, record.AppendKey(nil, slots.end, record.KindHeader, nil), bytes.Compare)
	return recordKeys[start:end]
}

// findStagedCommits returns the record key of each id of slots whose record in chain is staged, and which its grants commit.
func (s *Snapshot) findStagedCommits(ctx context.Context, chain []repository.Piece, header *record.Header, slots slotRange) (map[string][]byte, error) {
	cached, _ := s.stagedCommits.Load(slots)
	if recordKeys, isCached := cached.(map[string][]byte); isCached {
		return recordKeys, nil
	}
	grantedIDs, err := s.listGrantedIDs(ctx, slots)
	if err != nil {
		return nil, err
	}
	recordKeys := map[string][]byte{}
	records := bucketReader{seekers: map[string]*chainSeeker{}, newSeeker: func() *chainSeeker { return s.newChainSeeker(ctx, chain, slots) }}
	for _, key := range grantedIDs {
		id := key[record.PrefixLength:]
		slot := base.ComputeSlot(id)
		stored, bucket, err := header.FindTransaction(records, nil, id)
		var resolved []byte
		if stored != nil {
			resolved, err = record.ResolveTransaction(cutReader{ctx, s}, slot, stored)
		}
		if err != nil {
			return nil, err
		}
		if resolved != nil && !bytes.Equal(resolved, stored) {
			recordKeys[string(id)] = bucket.AppendKey(nil, slot, id)
		}
	}
	if s.grantDelegate != nil {
		s.stagedCommits.Store(slots, recordKeys)
	}
	return recordKeys, nil
}

// bucketReader is a record.Getter for transaction records whose keys ascend within each bucket.
type bucketReader struct {
	seekers   map[string]*chainSeeker
	newSeeker func() *chainSeeker
}

func (b bucketReader) Get(recordKey []byte) ([]byte, bool, error) {
	_, _, id, err := record.ParseKey(recordKey)
	if err != nil {
		return nil, false, err
	}
	bucket := string(recordKey[record.PrefixLength : len(recordKey)-len(id)])
	if b.seekers[bucket] == nil {
		b.seekers[bucket] = b.newSeeker()
	}
	found, err := b.seekers[bucket].findRecord(recordKey)
	if found == nil || found.IsTombstone() {
		return nil, false, err
	}
	return found.Value(), true, nil
}
