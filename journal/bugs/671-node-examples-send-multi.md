# The Node.js examples sent `MULTI` as a single command

**Found by** an independent model that read the examples. No wrong result was reproduced.

**Cause.** `send` routes each command by its first argument. `MULTI` has none, so the commands behind it could take another connection and run one by one.
It also left a shared connection in a transaction.

**Fix.** `send` refuses `MULTI`.

**Rejected.** The same model suspected that ioredis follows `MOVED` for a command that has timed out. That needs no fix: after a timeout a write may still take effect.

**Cost.** With node-redis and valkey-glide, an atomic group of writes needs `TXN`.

**Test.** Each round of the clients' scenario sends `MULTI`.
