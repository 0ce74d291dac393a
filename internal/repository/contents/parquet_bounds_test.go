package contents

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestParquetStatisticsAreShortAndBoundEveryValue(t *testing.T) {
	snapshot, _ := createDumpSnapshot(t)
	var output bytes.Buffer
	_, err := snapshot.DumpParquet(t.Context(), ScanOptions{}, &output)
	mustSucceed(t, err)
	checkParquetStatistics(t, output.Bytes())
}

// One encoder writes several row groups, whose statistics must not share memory.
func TestParquetStatisticsBelongToTheirRowGroup(t *testing.T) {
	var output bytes.Buffer
	file := parquet.NewWriter(&output, parquet.SchemaOf(parquetRow{}))
	encoder := parquetEncoder{fileMutex: new(sync.Mutex), group: file.BeginRowGroup()}
	for _, text := range []string{"text", "\xff", "other"} {
		mustSucceed(t, errors.Join(encoder.addEntry(Entry{Key: []byte(text), Value: []byte(text)}), encoder.flushEntries()))
	}
	mustSucceed(t, file.Close())
	checkParquetStatistics(t, output.Bytes())
}

func checkParquetStatistics(t *testing.T, data []byte) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	mustSucceed(t, err)
	for _, group := range file.RowGroups() {
		for _, chunk := range group.ColumnChunks() {
			index, err := chunk.ColumnIndex()
			mustSucceed(t, err)
			stored, _ := chunk.(*parquet.FileColumnChunk)
			lower, upper, _ := stored.Bounds()
			if length := len(lower.Bytes()) + len(upper.Bytes()); length > 3*maxBoundBytes {
				t.Errorf("the bounds of column %d have %d bytes", chunk.Column(), length)
			}
			pages, compare := chunk.Pages(), chunk.Type().Compare
			for pageIndex := range index.NumPages() {
				page, err := pages.ReadPage()
				mustSucceed(t, err)
				lowest, highest, hasValues := page.Bounds()
				if hasValues == index.NullPage(pageIndex) || page.NumNulls() != index.NullCount(pageIndex) ||
					hasValues && max(compare(index.MinValue(pageIndex), lowest), compare(lower, lowest), compare(highest, index.MaxValue(pageIndex)), compare(highest, upper)) > 0 {
					t.Fatalf("the statistics of page %d of column %d exclude its values %.20q to %.20q", pageIndex, chunk.Column(), lowest.String(), highest.String())
				}
			}
			mustSucceed(t, pages.Close())
		}
	}
}

func TestParquetDumpOf30TerabytesFitsInItsRowGroups(t *testing.T) {
	const totalBytes int64 = 30e12
	if groupCount := totalBytes * 4 / 3 / int64(computeRowGroupBytes(totalBytes)); groupCount > parquet.MaxRowGroups-1000 {
		t.Errorf("the dump needs %d row groups, the limit is %d", groupCount, parquet.MaxRowGroups)
	}
}
