package contents

import (
	"context"
	"encoding/base64"
	"io"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
)

const (
	// rowGroupBytes is the size of the keys and values in a row group. Each worker holds one in memory.
	rowGroupBytes = 32 << 20
	// rowBatchBytes is the same for one call of the Parquet library.
	rowBatchBytes = 64 << 10
	// rowOverheadBytes counts toward both for each row.
	rowOverheadBytes = 32
)

// parquetRow has the columns of DumpParquet.
type parquetRow struct {
	Key             *string    `parquet:"key"`
	Value           *string    `parquet:"value"`
	KeyBase64       *string    `parquet:"key_base64"`
	ValueBase64     *string    `parquet:"value_base64"`
	ExpiresAt       *time.Time `parquet:"expires_at,timestamp(millisecond)"`
	ExpiresAtMillis *int64     `parquet:"expires_at_ms"`
}

// DumpParquet is Dump in Parquet, with one optional column for each field. The metadata of the file has
// the snapshot's id, cut time and manifest hash, and the row count.
func (s *Snapshot) DumpParquet(ctx context.Context, options ScanOptions, output io.Writer) (rowCount int64, err error) {
	schema := parquet.SchemaOf(parquetRow{})
	file := parquet.NewWriter(output, parquet.NewSchema(schema.Name(), shortBoundsNode{schema}), parquet.Compression(&parquet.Snappy), parquet.DataPageStatistics(false))
	fileMutex := new(sync.Mutex)
	rowCount, err = s.dumpEntries(ctx, options, func() entryEncoder {
		fileMutex.Lock()
		defer fileMutex.Unlock()
		return &parquetEncoder{fileMutex: fileMutex, group: file.BeginRowGroup()}
	})
	if err != nil {
		return 0, err
	}
	file.SetKeyValueMetadata("stillpoint.id", s.Manifest.ID)
	file.SetKeyValueMetadata("stillpoint.cut_time", s.Manifest.CutTime.Format(time.RFC3339Nano))
	file.SetKeyValueMetadata("stillpoint.manifest_hash", s.Manifest.GetLink().Hash.String())
	file.SetKeyValueMetadata("stillpoint.row_count", strconv.FormatInt(rowCount, 10))
	return rowCount, file.Close()
}

type parquetEncoder struct {
	fileMutex  *sync.Mutex
	group      *parquet.ConcurrentRowGroupWriter
	groupBytes int

	// The rows of the current batch are slices of cells, whose bytes are in text.
	rows  []parquet.Row
	cells []parquet.Value
	text  []byte
}

func (p *parquetEncoder) addEntry(entry Entry) error {
	var cells [6]parquet.Value
	cells[0], cells[2] = p.copyText(entry.Key)
	cells[1], cells[3] = p.copyText(entry.Value)
	if entry.ExpiresAtMillis != 0 {
		cells[4] = parquet.Int64Value(min(entry.ExpiresAtMillis, maxTimeMillis))
	}
	if entry.ExpiresAtMillis > maxTimeMillis {
		cells[5] = parquet.Int64Value(entry.ExpiresAtMillis)
	}
	for column, cell := range cells {
		definitionLevel := 1
		if cell.IsNull() {
			definitionLevel = 0
		}
		p.cells = append(p.cells, cell.Level(0, definitionLevel, column))
	}
	p.rows = append(p.rows, p.cells[len(p.cells)-len(cells):])
	if p.countBatchBytes() < rowBatchBytes {
		return nil
	}
	if p.groupBytes < rowGroupBytes {
		return p.writeBatch()
	}
	return p.flushEntries()
}

// copyText returns data in one of two cells. The other is null.
func (p *parquetEncoder) copyText(data []byte) (text, encoded parquet.Value) {
	start := len(p.text)
	if utf8.Valid(data) {
		p.text = append(p.text, data...)
		return parquet.ByteArrayValue(p.text[start:]), parquet.Value{}
	}
	p.text = base64.StdEncoding.AppendEncode(p.text, data)
	return parquet.Value{}, parquet.ByteArrayValue(p.text[start:])
}

func (p *parquetEncoder) countBatchBytes() int { return len(p.text) + rowOverheadBytes*len(p.rows) }

func (p *parquetEncoder) writeBatch() error {
	_, err := p.group.WriteRows(p.rows)
	p.groupBytes += p.countBatchBytes()
	p.rows, p.cells, p.text = p.rows[:0], p.cells[:0], p.text[:0]
	return err
}

func (p *parquetEncoder) flushEntries() error {
	if err := p.writeBatch(); err != nil {
		return err
	}
	p.groupBytes = 0
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	_, err := p.group.Commit()
	return err
}
