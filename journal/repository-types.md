# Repository is split into types of one package

**Problem.** `Repository` had 156 methods, and every job could reach every field.

| Option | Result |
|---|---|
| Subpackages | Not built. Selection, auditing and collection need the unexported envelope and naming functions, and share one model cluster in their tests. All of that would be exported. |
| Types in the package | Chosen. A script moved 71 methods to `Selector`, `Auditor`, `CutChecker`, `PackChecker`, `PieceReader`, `Collector`, `Prober`, `markerStore` and `objectStore`. |

`PackChecker`, `PieceReader` and `Prober` hold only an `objectStore`. The others hold the whole `Repository`, so the compiler does not keep them
apart. `Repository` embeds `objectStore`, and keeps manifests, shard tables, statements and the history.
