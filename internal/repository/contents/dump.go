package contents

import (
	"context"
	"io"
	"sync"
)

// entryEncoder writes the entries that one worker reads. The encoders of a dump share its output.
type entryEncoder interface {
	addEntry(Entry) error
	flushEntries() error
}

// dumpEntries passes each entry to one of the encoders that newEncoder returns, and counts them.
func (s *Snapshot) dumpEntries(ctx context.Context, options ScanOptions, newEncoder func() entryEncoder) (rowCount int64, err error) {
	var mutex sync.Mutex
	var idleEncoders []entryEncoder
	takeEncoder := func() entryEncoder {
		mutex.Lock()
		defer mutex.Unlock()
		if len(idleEncoders) == 0 {
			return newEncoder()
		}
		encoder := idleEncoders[len(idleEncoders)-1]
		idleEncoders = idleEncoders[:len(idleEncoders)-1]
		return encoder
	}
	filter := options.newKeyFilter()
	err = runPass(ctx, options.Progress, []*Snapshot{s}, func(ctx context.Context, slots slotRange) error {
		encoder, count := takeEncoder(), int64(0)
		err := s.scanRange(ctx, slots, filter, func(entry Entry) error {
			count++
			return encoder.addEntry(entry)
		})
		mutex.Lock()
		defer mutex.Unlock()
		idleEncoders, rowCount = append(idleEncoders, encoder), rowCount+count
		return err
	})
	for index := 0; index < len(idleEncoders) && err == nil; index++ {
		err = idleEncoders[index].flushEntries()
	}
	return rowCount, err
}

// Dump writes each entry to output as one line of JSON, in no particular order. It has the fields
// key and value, or key_base64 and value_base64 where the bytes are not UTF-8, and expires_at if set.
func (s *Snapshot) Dump(ctx context.Context, options ScanOptions, output io.Writer) (rowCount int64, err error) {
	writer := &lineWriter{output: output}
	return s.dumpEntries(ctx, options, func() entryEncoder { return &jsonEncoder{writer: writer} })
}

type jsonEncoder struct {
	writer *lineWriter
	lines  []byte
}

func (j *jsonEncoder) addEntry(entry Entry) (err error) {
	j.lines, err = j.writer.endLine(entry.AppendJSON(j.lines))
	return err
}

func (j *jsonEncoder) flushEntries() error { return j.writer.write(j.lines) }
