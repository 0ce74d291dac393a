# 2476: `import` did not name CR line ends

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A CSV file with CR line ends gave `unknown column "value_acct:1"`.

**Cause.** `encoding/csv` ends a line only at an LF, so the whole file was the header.

**Fix.** A header that ends with a CR alone is refused with that cause.

**Test.** `TestReaderNamesCRLineEnds`.
