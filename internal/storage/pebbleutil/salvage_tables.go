package pebbleutil

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Table is the part [Lower, Upper) of the sstable in the file Name.
type Table struct {
	Name  string `json:"name"`
	Lower []byte `json:"lower"`
	Upper []byte `json:"upper"`
}

// TableSet is the input of SalvageIterators. It is not safe for concurrent use.
type TableSet struct {
	FileSystem vfs.FS
	Options    sstable.ReaderOptions
	Directory  string
	// Tables has the order of PinTables.
	Tables []Table
	// rebuiltIndexes is indexed by Table.Name.
	rebuiltIndexes map[string]rebuiltIndex
}

// PinTables returns the tables of database that overlap [lower, upper). Of two tables with the same key, the earlier one has
// the newer version. Their files exist until release is called. It does no I/O.
func PinTables(database *pebble.DB, lower, upper []byte) (tables []Table, release func(), err error) {
	for {
		// A table that is listed both before and after the creation of an iterator is among those that the iterator retains.
		before, err := listTables(database, lower, upper)
		if err != nil {
			return nil, nil, err
		}
		iterator, err := database.NewIter(nil)
		if err != nil {
			return nil, nil, err
		}
		release = func() { _ = iterator.Close() } // It has read nothing.
		if tables, err = listTables(database, lower, upper); err != nil {
			release()
			return nil, nil, err
		}
		if slices.EqualFunc(before, tables, func(first, second Table) bool { return first.Name == second.Name }) {
			return tables, release, nil
		}
		release()
	}
}

func listTables(database *pebble.DB, lower, upper []byte) (tables []Table, err error) {
	levels, err := database.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	for level, infos := range levels {
		if level == 0 {
			slices.Reverse(infos) // Pebble lists level 0 from oldest to newest.
		}
		for _, info := range infos {
			table := Table{info.BackingSSTNum.String() + ".sst", bytes.Clone(info.Smallest.UserKey), bytes.Clone(info.Largest.UserKey)}
			if !info.Largest.IsExclusiveSentinel() {
				table.Upper = append(table.Upper, 0)
			}
			tables = append(tables, table.restrictBounds(lower, upper))
		}
	}
	return tables, err
}

func (t Table) restrictBounds(lower, upper []byte) Table {
	if bytes.Compare(lower, t.Lower) > 0 {
		t.Lower = lower
	}
	if bytes.Compare(upper, t.Upper) < 0 {
		t.Upper = upper
	}
	return t
}

// computeSuccessor returns the least key above key.
func computeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

// GetDirectory returns the directory of database.
func GetDirectory(database *pebble.DB) string {
	return getField(reflect.ValueOf(database), "dirname").String()
}
