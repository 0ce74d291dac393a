# 2071: `read_snapshot.py` rejected intact cuts, and the format page omitted a field

**Found by.** an independent model that wrote a reader from the format page.

**Cause.** The script checked a chain from its first table, although a later base starts it anew. The page lacked the time at which the open bucket was opened.

**Fix.** A base, as an entry or as a piece of a later entry, ends the need for a parent. Handling only the entry was not enough. The page has the field.

**Test.** `TestPythonReaderReadsCutsWhoseShardsHaveReplacedAnInheritedBase`.
