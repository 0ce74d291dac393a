# Long keys that expired together took four times --memory

**Found by** an independent model that tested storage: up to 1,980 MiB with `--memory 512MiB` and keys of 16,000 bytes.

**Cause.** Every replica kept 512 due keys, and every leader proposed them, whatever their length.

**Fix.** The due keys of a replica are also bounded to 32 KiB, which bounds the command too.

**Cost.** Keys of over about 50 bytes are deleted in more commands. They stop being visible as early as before.

**Test.** kv `TestLongDueKeysAreDeletedInSmallCommands`.
