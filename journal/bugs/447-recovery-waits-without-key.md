# `shard recover` waited for ever without the decryption key

**Found by** an independent model that tested the operator's tools.

**Symptom.** The plan chose an encrypted cut, excluded the lost nodes, and never ended. Only the log of the loading node named the key.

**Cause.** The plan reads only manifests and tables, which need no key.

**Fix.** While planning, each node that is to load shards reads their headers, for up to 2 s. A failure refuses the plan.
Release 0.2.0 lacks that call, and cannot open a FAILED snapshot, which made a mixed cluster wait in the same way. For such a node, the planning node
checks that the cut can be opened as that release would. Its key is not checked.

**Test.** membership `TestRecoveryIsRefusedIfItsNodeCannotDecryptTheCut`; recovery `TestFormerReleaseIsGivenOnlyACutThatItCanOpen`.
