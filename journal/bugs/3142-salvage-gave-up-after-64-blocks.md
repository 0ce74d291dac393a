# 3142: The dump gave up a table without an index after 64 damaged blocks

**Symptom.** If a table of a shard's last replica had a damaged index and over 64 damaged blocks, the dump lacked the rest of it.

**Cause.** A block's end was found by its checksum, so each damaged block cost a pass over the rest of the file, and a count bounded those passes.

**Fix.** A block's header bounds its length: the offset of the last column of a plain block, or the elements of a Snappy block. The search now costs about the
size of the damaged blocks, and never gives up. It also offers a damaged block far fewer positions for a false checksum.

**What failed.** With only the declared lengths, 70 damaged blocks of 70 kB still lost 152 of 160 keys, in 16 to 27 s. I first blamed runs of zeros. A trace showed two other
false headers: the start of the plain header inside Snappy's first literal, and the byte before a block, which extends its decoded length 128-fold in half of the cases.
Checking all column headers and walking the Snappy elements removed both. That case now loses 70 keys, and its whole test takes 3 s.

**Limit.** A damaged value can be full of false headers. Once those have cost 64 passes over the file, the search skips blocks of over 64 KiB, and marks the older values in their range.

**Test.** `TestSalvageReadsATableWithoutAnIndexPastAnyNumberOfDamagedBlocks`, which replaces the expected failure.
