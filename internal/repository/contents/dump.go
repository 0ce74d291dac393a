package contents

import (
	"context"
	"io"
)

// Dump writes each entry to output as one line of JSON, in no particular order. It has the fields
// key and value, or key_base64 and value_base64 where the bytes are not UTF-8, and expires_at if set.
func (s *Snapshot) Dump(ctx context.Context, options ScanOptions, output io.Writer) error {
	writer := lineWriter{output: output}
	return runPass(ctx, options.Progress, []*Snapshot{s}, func(ctx context.Context, slots slotRange) error {
		var lines []byte
		err := s.scanRange(ctx, slots, options.Prefix, func(entry Entry) (err error) {
			lines, err = writer.endLine(entry.AppendJSON(lines))
			return err
		})
		if err != nil {
			return err
		}
		return writer.write(lines)
	})
}
