# `bench` wrote into a real ledger

`--key-prefix` applied only to the `set` workload. `ledger` and `payment` wrote under `acct:` and `journal:`, the layout that the
docs recommend, so a default `payment` run added 1,000,000,000 to `snapshot sum --prefix acct:` of a real ledger.

Every name now comes from `Ledger.appendName`, which starts with the prefix; the default is `bench:`. That makes each key and id 6 bytes
longer, so comparisons with earlier releases must use one build of `bench` for both. Tests:
`TestEveryKeyOfEveryWorkloadHasThePrefix`, `TestEveryTransactionIDHasTheKeyPrefix`.
