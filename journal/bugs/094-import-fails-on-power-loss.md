# Bug 94: import fails when a node loses power

**Found by** an independent model that tested clients.

**Symptom.** It made no progress for 81 s and exited with 1.

**Cause.** go-redis redialed the dead node within one pipeline, without reloading the slot map.

**Fix.** The library makes one attempt, and `import` reloads the map between its own. The same case now ends 3 s after the fault.

**Test.** clients `TestImportReloadsTheSlotMapInsteadOfRedialingADeadNode`.
