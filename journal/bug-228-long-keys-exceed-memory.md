# Long keys with a common prefix exceed the memory budget

**Found by** an independent model that tested the core. With 220,000 keys of 16 KB that differ only in their last 20 bytes, reads took a node with `--memory 512MiB` to 757 MiB, and up to 7 s each.

**Cause.** Each such key fills a block, and its separator cannot be shortened. A file's top-level index therefore holds every second key uncompressed, while the file's size limit counts
compressed bytes. 1,000 keys gave a file of 2 MB with an index block of 8 MB. No memory account covers that block.

**Still open.** No fix was built. Pebble fixes its block sizes when it opens, and larger ones would slow every uncached read. A reservation would serialize the reads, but not bound one block.

**Test.** `TestKnownIssueLongCommonPrefixesMakeHugeIndexBlocks`.
