package driver

import (
	"context"
	"sync"
)

// CacheBlockBytes makes one request cover many small pieces of a pack.
const CacheBlockBytes = 256 << 10

type cacheKey struct {
	name   string
	offset int64
}

type cacheBlock struct {
	// loaded is closed once the other fields are set.
	loaded chan struct{}
	data   []byte
	err    error
	// isCancelled is set if the context of the loader has ended, so that err concerns no other reader.
	isCancelled bool
}

type cachedDriver struct {
	Driver
	capacityBytes int64

	mutex  sync.Mutex
	blocks map[cacheKey]*cacheBlock
	// order lists the loaded blocks, oldest first.
	order     []cacheKey
	byteCount int64
}

// WithCache returns a driver that reads store in aligned blocks and keeps up to capacityBytes of
// them. It does not notice that a cached object was deleted.
func WithCache(store Driver, capacityBytes int64) Driver {
	return &cachedDriver{Driver: store, capacityBytes: capacityBytes, blocks: map[cacheKey]*cacheBlock{}}
}

func (c *cachedDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := offset + int64(count)
		start := position % CacheBlockBytes
		data, err := c.getBlock(ctx, cacheKey{name, position - start})
		if err != nil || start >= int64(len(data)) {
			return count, err
		}
		count += copy(buffer[count:], data[start:])
	}
	return count, nil
}

func (c *cachedDriver) getBlock(ctx context.Context, key cacheKey) ([]byte, error) {
	c.mutex.Lock()
	block, isShared := c.blocks[key]
	if !isShared {
		block = &cacheBlock{loaded: make(chan struct{})}
		c.blocks[key] = block
	}
	c.mutex.Unlock()
	if !isShared {
		c.loadBlock(ctx, key, block)
	} else if <-block.loaded; block.isCancelled {
		return c.getBlock(ctx, key)
	}
	return block.data, block.err
}

func (c *cachedDriver) loadBlock(ctx context.Context, key cacheKey, block *cacheBlock) {
	defer close(block.loaded)
	buffer := make([]byte, CacheBlockBytes)
	count, err := c.Driver.ReadAt(ctx, key.name, buffer, key.offset)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		block.err, block.isCancelled = err, ctx.Err() != nil
		delete(c.blocks, key)
		return
	}
	block.data = append([]byte(nil), buffer[:count]...)
	c.order, c.byteCount = append(c.order, key), c.byteCount+int64(count)
	for ; c.byteCount > c.capacityBytes; c.order = c.order[1:] {
		c.byteCount -= int64(len(c.blocks[c.order[0]].data))
		delete(c.blocks, c.order[0])
	}
}
