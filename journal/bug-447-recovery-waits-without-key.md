# `shard recover` waited for ever without the decryption key

**Found by** an independent model that tested the operator's tools.

**Symptom.** The plan chose an encrypted cut, excluded the lost nodes, and never ended. Only the log of the loading node named the key.

**Cause.** The plan reads only manifests and tables, which need no key.

**Fix.** While planning, each node that is to load shards reads their headers, for up to 2 s. A failure refuses the plan. It needs cluster version 3.

**Test.** membership `TestRecoveryIsRefusedIfItsNodeCannotDecryptTheCut`.
