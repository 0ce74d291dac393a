# valkey-glide resent a refused write after later ones

**Found by** an independent model that tested clients.

**Symptom.** During a short pause of writes, `SET k 1` and `SET k 2` both returned `OK`, and the key could end as 1. No leader changed.

**Cause.** The library resends a single command after `TRYAGAIN`.

**Fix.** The example sends each command as a batch of one, which is not resent after an error reply. The same script then had 7,539 rounds in order. Replies and errors of 20 sample commands were the same in both forms.

**Cost.** The application now sees `TRYAGAIN`.

**Test.** clients `TestGlideResendsOnlyTransfers`.
