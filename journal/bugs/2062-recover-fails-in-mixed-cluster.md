# 2062: `shard recover` failed during a rolling upgrade

**Found by** an independent model that tested upgrades.

**Symptom.** If the best survivor of the system group ran 0.2.1, the command exited with `unknown field "MayTakeIncarnation"`.

**Cause.** The request always had that field, and nodes reject unknown ones.

**Fix.** Only a node whose release claims incarnations gets it.

**Test.** `TestReformRequestHasOnlyTheFieldsThatItsReceiverKnows`.
