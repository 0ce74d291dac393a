package repository

import (
	"bytes"
	"slices"
	"sort"
)

// frameReader reads the frames of the blocks of one piece in ascending order, several in one request.
type frameReader struct {
	maxWindowBytes int64
	// isScan makes it read the next window in the background, up to the block that holds upperBound.
	isScan     bool
	upperBound []byte

	reader      *packReader
	pieceOffset int64
	blocks      []blockEntry
	// No block from readaheadEnd on is read before it is needed.
	readaheadEnd int

	current, next frameWindow
	// nextResult is not nil while next is being filled. Until then, reader belongs to that goroutine.
	nextResult chan error
}

// frameWindow holds the frames of the blocks [start, end).
type frameWindow struct {
	start, end int
	data       []byte
}

func (f *frameReader) start(reader *packReader, pieceOffset int64, blocks []blockEntry) {
	f.reader, f.pieceOffset, f.blocks = reader, pieceOffset, blocks
	f.readaheadEnd = sort.Search(len(blocks), func(index int) bool {
		return f.upperBound != nil && bytes.Compare(blocks[index].separator, f.upperBound) >= 0
	})
}

// readFrame returns the frame of a block, which is valid until the next call.
func (f *frameReader) readFrame(index int) ([]byte, error) {
	if index >= f.current.end {
		if err := f.advanceWindow(index); err != nil {
			return nil, err
		}
	}
	windowOffset := f.blocks[f.current.start].start
	return f.current.data[f.blocks[index].start-windowOffset : f.blocks[index].end-windowOffset], nil
}

func (f *frameReader) advanceWindow(index int) error {
	if f.nextResult != nil {
		err := <-f.nextResult
		f.current, f.next, f.nextResult = f.next, f.current, nil
		if err != nil {
			return err
		}
	}
	if index >= f.current.end {
		// Without isScan, the window grows with each sequential read, so a lookup reads one block.
		var windowBytes int64
		if f.isScan {
			windowBytes = f.maxWindowBytes
		} else if index == f.current.end {
			windowBytes = min(int64(len(f.current.data))*5/2, f.maxWindowBytes)
		}
		if err := f.fillWindow(&f.current, index, windowBytes); err != nil {
			return err
		}
	}
	if start := f.current.end; f.isScan && start < f.readaheadEnd {
		result := make(chan error, 1)
		f.nextResult = result
		go func() { result <- f.fillWindow(&f.next, start, f.maxWindowBytes) }()
	}
	return nil
}

// fillWindow reads the block at start, and those after it that fit in windowBytes.
func (f *frameReader) fillWindow(window *frameWindow, start int, windowBytes int64) error {
	offset, end := f.blocks[start].start, start+1
	for end < f.readaheadEnd && f.blocks[end].end-offset <= windowBytes {
		end++
	}
	length := int(f.blocks[end-1].end - offset)
	*window = frameWindow{start, end, slices.Grow(window.data[:0], length)[:length]}
	return f.reader.readPlaintext(window.data, f.pieceOffset+offset)
}
