# `verify --from` and `changes` did not warn of partial transactions

**Found by** a model that compared the documents with the code.

**Symptom.** The audit of a period reported only "every interval has an intact snapshot", although `shard recover` had marked some of them. `changes` and `tools/read_snapshot.py` were silent too.

**Cause.** The warning was printed where one cut is opened by its selector, and these read manifests on other paths.

**Fix.** All three warn. `changes` names the first point of each marked run, and the JSON of a period has `may_have_partial_transactions` for a snapshot.
The exit status stays 0, because such a snapshot is what the cluster held.

**Cost.** None.

**Test.** `TestEveryReaderWarnsOfACutWithPartialTransactions` in `cmd/stillpoint`.
