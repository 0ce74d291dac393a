package driver

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

const (
	partChunkBytes = 256 << 10
	// A part is sent sendRateFactor times as fast as it was written, and at minSendBytesPerSecond or more.
	// Otherwise paced writes would leave in bursts of s3PartBytes, ahead of the node's replication messages.
	sendRateFactor        = 1.25
	minSendBytesPerSecond = 16 << 20
)

var partChunkPool = sync.Pool{New: func() any { return new([partChunkBytes]byte) }}

// s3Part holds the body of one upload request in pooled chunks, which are charged to account.
type s3Part struct {
	account   *memory.Account
	chunks    []*[partChunkBytes]byte
	size      int
	startTime time.Time
}

// appendBytes returns the end of data that exceeds maxBytes, which is a multiple of partChunkBytes.
func (p *s3Part) appendBytes(data []byte, maxBytes int) (rest []byte) {
	if p.size == 0 {
		p.startTime = time.Now()
	}
	for len(data) > 0 && p.size < maxBytes {
		if p.size%partChunkBytes == 0 {
			p.account.ChargeBytes(partChunkBytes)
			p.chunks = append(p.chunks, partChunkPool.Get().(*[partChunkBytes]byte))
		}
		count := copy(p.chunks[len(p.chunks)-1][p.size%partChunkBytes:], data)
		p.size, data = p.size+count, data[count:]
	}
	return data
}

// ReadAt implements io.ReaderAt for a range that lies within the part.
func (p *s3Part) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := int(offset) + count
		count += copy(buffer[count:], p.chunks[position/partChunkBytes][position%partChunkBytes:])
	}
	return count, nil
}

func (p *s3Part) newReader() io.ReadSeeker { return io.NewSectionReader(p, 0, int64(p.size)) }

// limitSendRate returns the context for the requests that send the finished part.
func (p *s3Part) limitSendRate(ctx context.Context) context.Context {
	writeRate := float64(p.size) / max(time.Since(p.startTime), time.Microsecond).Seconds()
	return context.WithValue(ctx, sendRateKey{}, max(sendRateFactor*writeRate, minSendBytesPerSecond))
}

// releaseChunks empties the part. The SDK reads no request body after its call has returned.
func (p *s3Part) releaseChunks() {
	for _, chunk := range p.chunks {
		partChunkPool.Put(chunk)
	}
	p.account.ReleaseBytes(int64(len(p.chunks)) * partChunkBytes)
	p.chunks, p.size = nil, 0
}
