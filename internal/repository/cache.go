package repository

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// cacheEntryBytes approximates the memory of a cache entry apart from its data.
const cacheEntryBytes = 512

// readerCaches holds what the iterators of one pass would otherwise read again. The zero value holds nothing.
type readerCaches struct {
	roots *Cache[Piece, *root]
	// blocks has the decompressed blocks of lookups, by their hashes.
	blocks *Cache[Hash, []byte]
	// chunks has the ciphertext that several reads of an encrypted pack need.
	chunks *Cache[chunkKey, []byte]
	// smallPieces reads packs in cached blocks, with room for maxSmallPieceCount pieces of a chain.
	smallPieces        driver.Driver
	maxSmallPieceCount int
}

// WithReaderCaches returns a client that shares the connections of r, and keeps up to capacityBytes of
// roots and of the blocks of lookups. It suits a pass that opens a piece once per slot range or lookup.
// If r already has such caches, it is returned itself.
func (r *Repository) WithReaderCaches(capacityBytes int64) *Repository {
	if r.caches.roots != nil {
		return r
	}
	measureBytes := func(data []byte) int64 { return int64(cap(data)) }
	cached, smallPieceBytes := *r, min(capacityBytes/3, maxSmallPieceCacheBytes)
	capacityBytes -= smallPieceBytes
	cached.caches = readerCaches{
		roots:       NewCache[Piece](capacityBytes/2, func(cached *root) int64 { return cached.size + int64(len(cached.blocks))*blockEntryBytes }),
		blocks:      NewCache[Hash](capacityBytes/4, measureBytes),
		chunks:      NewCache[chunkKey](capacityBytes/4, measureBytes),
		smallPieces: driver.WithCache(r.driver, smallPieceBytes), maxSmallPieceCount: int(smallPieceBytes / driver.CacheBlockBytes / 2),
	}
	return &cached
}

// Cache is a bounded cache of immutable values, with random eviction. A nil Cache stores nothing. It is
// safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	capacityBytes int64
	measureBytes  func(Value) int64

	mutex     sync.Mutex
	values    map[Key]Value
	byteCount int64
	// loads has a channel for each running load, which is closed at its end.
	loads map[Key]chan struct{}
}

// NewCache returns a cache for up to capacityBytes, or for one larger value.
func NewCache[Key comparable, Value any](capacityBytes int64, measureBytes func(Value) int64) *Cache[Key, Value] {
	return &Cache[Key, Value]{capacityBytes: capacityBytes, measureBytes: measureBytes, values: map[Key]Value{}, loads: map[Key]chan struct{}{}}
}

// LoadValue returns the cached value of key, or else the result of load. Concurrent calls for one key
// share a successful load.
func (c *Cache[Key, Value]) LoadValue(key Key, load func() (Value, error)) (Value, error) {
	if c == nil {
		return load()
	}
	c.mutex.Lock()
	for running := c.loads[key]; running != nil; running = c.loads[key] {
		c.mutex.Unlock()
		<-running
		c.mutex.Lock()
	}
	if value, isCached := c.values[key]; isCached {
		c.mutex.Unlock()
		return value, nil
	}
	done := make(chan struct{})
	c.loads[key] = done
	c.mutex.Unlock()

	value, err := load()
	if err == nil {
		c.addValue(key, value)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, key)
	close(done)
	return value, err
}

// GetValue returns the cached value of key, or the zero value.
func (c *Cache[Key, Value]) GetValue(key Key) (value Value) {
	if c == nil {
		return value
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[key]
}

func (c *Cache[Key, Value]) addValue(key Key, value Value) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.values[key]; isCached {
		return
	}
	c.byteCount += c.measureBytes(value) + cacheEntryBytes
	for evictedKey, evicted := range c.values {
		if c.byteCount <= c.capacityBytes {
			break
		}
		c.byteCount -= c.measureBytes(evicted) + cacheEntryBytes
		delete(c.values, evictedKey)
	}
	c.values[key] = value
}
