package contents

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// minRowGroupBytes is the size of the keys and values in a row group. Each worker holds one in memory.
	minRowGroupBytes = 32 << 20
	// pagesPerRowGroup bounds the page index, which stays in memory until the end.
	pagesPerRowGroup = 128
	// rowBatchBytes is the size of the keys and values in one call of the Parquet library.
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
	var totalBytes int64
	err = s.VisitShards(ctx, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			totalBytes += piece.LogicalBytes + rowOverheadBytes*piece.RecordCount
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("snapshot %s: %w", s.Manifest.ID, err)
	}
	maxGroupBytes := computeRowGroupBytes(totalBytes)
	schema := parquet.SchemaOf(parquetRow{})
	file := parquet.NewWriter(output, parquet.NewSchema(schema.Name(), shortBoundsNode{schema}), parquet.Compression(&parquet.Snappy),
		parquet.DataPageStatistics(false), parquet.PageBufferSize(maxGroupBytes/pagesPerRowGroup))
	fileMutex := new(sync.Mutex)
	rowCount, err = s.dumpEntries(ctx, options, func() entryEncoder {
		fileMutex.Lock()
		defer fileMutex.Unlock()
		return &parquetEncoder{fileMutex: fileMutex, group: file.BeginRowGroup(), maxGroupBytes: maxGroupBytes}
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

// computeRowGroupBytes keeps a file within the number of row groups that Parquet allows. Base64 can add a third to totalBytes.
func computeRowGroupBytes(totalBytes int64) int {
	return int(max(totalBytes*3/2/parquet.MaxRowGroups, minRowGroupBytes))
}

type parquetEncoder struct {
	fileMutex                 *sync.Mutex
	group                     *parquet.ConcurrentRowGroupWriter
	groupBytes, maxGroupBytes int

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
	if p.groupBytes < p.maxGroupBytes {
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
