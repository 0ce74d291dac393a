package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A staged file ends once 1/longKeyDivisor of it consists of long keys, and the next one has large blocks.
const longKeyDivisor = 8

func selectBlockSizes(hasLongKeys bool) pebbleutil.BlockSizes {
	if hasLongKeys {
		return pebbleutil.LongKeyBlockSizes
	}
	return pebbleutil.BlockSizes{DataBytes: blockBytes, IndexBytes: indexBlockBytes}
}

// noteCompactionBegin runs under Pebble's mutex, possibly before open has returned.
func (d *database) noteCompactionBegin(info pebble.CompactionInfo) {
	e := d.engine
	if !d.isOpen.Load() || e.snapshot.Load() == nil {
		d.blockSizer.CompactionBegin(nil, pebbleutil.BlockSizes{})
		return
	}
	hasLongKeys, sizes := false, e.sizes.Load()
	for _, level := range info.Input {
		for _, file := range level.Tables {
			for space := d.number.decodeKeyspace(file.Smallest.UserKey); sizes.hasLongKeys && space <= d.number.decodeKeyspace(file.Largest.UserKey); space++ {
				hasLongKeys = hasLongKeys || sizes.byKeyspace[space].hasLongKeys
			}
		}
	}
	d.blockSizer.CompactionBegin(d.DB, selectBlockSizes(hasLongKeys))
}

// observeKey ends the current file, if its blocks are too small for the long keys of space.
func (s *stagedFiles) observeKey(space keyspace, key []byte) {
	if len(key) < pebbleutil.LongKeyBytes || s.longKeySpace == space {
		return
	}
	s.longKeyBytes += int64(len(key))
	if s.longKeyBytes >= max(pebbleutil.MinLongKeyFileBytes, (s.addedBytes-s.startBytes)/longKeyDivisor) {
		s.longKeySpace, s.endBytes = space, 0
	}
}
