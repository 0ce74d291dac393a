# Pipelined increments overflowed behind their decrements

**Found by** an independent model that tested the documented limits: over 2,000 of 3,000 at the limit of int64.

**Cause.** Unguarded increments of one connection may overtake each other, but they do not commute where one can overflow.

**Fix.** From command version 3, an increment that may have overtaken another is refused if its key can reach the outer half of the range. It is then
repeated in order, as for a key with an expiry.

**Cost.** Pipelined increments beyond 2^62 run one at a time. It needs `upgrade finalize`.

**Test.** kv `TestIncrementCannotOvertakeNearAnOverflow`.
