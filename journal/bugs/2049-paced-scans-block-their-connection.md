# Paced scans blocked the reads and payments of their connection

**Found by** an independent model that tested overload. With 300 `PREFIXSCAN`s a second on a multiplexed connection, its `GET`s and `TXN`s waited up to 9 s.

**Cause.** The reader of the connection slept for its turn in one queue of all scans, without a bound. Each `PREFIXSCAN` also waited there for all earlier writes.

**Fix.** Replies are in order, so pacing the call in place of the reader would have delayed them as much. Only a connection that has sent nothing but scans for a second,
one at a time, is paced, and by at most 50 ms a command. `PREFIXSCAN` waits only for the writes of its slot. The slowest request of that load then took 24 ms.

**Cost.** Scans that are pipelined, or share their connection, are not slowed down for the latency of writes, just as `GET`s are not.

**Tests.** frontend `scan_pacing_test.go`.
