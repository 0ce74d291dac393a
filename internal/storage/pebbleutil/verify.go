package pebbleutil

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// VerifyFile checks the checksum of every block of file that info uses, and closes file. It bypasses the block cache.
func (c *FileCache) VerifyFile(file sstable.ReadableFile, info *pebble.SSTableInfo) error {
	reader, err := openReader(file, c.options.MakeReaderOptions())
	if err != nil {
		return err
	}
	if info.Virtual { // A damaged block may lie in an excised part of the file.
		return cmp.Or(verifyKeyRange(reader, info.Smallest.UserKey, info.Largest.UserKey), reader.Close())
	}
	return cmp.Or(reader.ValidateBlockChecksums(), reader.Close())
}

// verifyKeyRange reads the blocks that all keys share, and the index and data blocks of the keys from first to last.
func verifyKeyRange(reader *sstable.Reader, first, last []byte) error {
	ctx := context.Background()
	if _, err := reader.ReadPropertiesBlock(ctx, nil); err != nil {
		return err
	}
	if spans, err := reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv); err != nil {
		return err
	} else if spans != nil {
		spans.Close()
	}
	iterator, err := reader.NewPointIter(ctx, sstable.IterOptions{
		Upper: append(slices.Clone(last), 0), FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(reader),
	})
	if err != nil {
		return err
	}
	iterator.SeekPrefixGE(first, first, 0) // Only this kind of seek reads the filter.
	if err := iterator.Error(); err != nil {
		return cmp.Or(err, iterator.Close())
	}
	for version := iterator.SeekGE(first, 0); version != nil && bytes.Compare(version.K.UserKey, last) < 0; {
		version = iterator.Next()
	}
	return cmp.Or(iterator.Error(), iterator.Close())
}
