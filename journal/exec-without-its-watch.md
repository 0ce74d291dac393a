# An EXEC without its WATCH

## Problem

With default settings, redis-py 7.4, ioredis 6.2, node-redis 6.4 and valkey-glide 2.5 send `MULTI ... EXEC` on whatever connection they have. After a dropped connection, a killed leader or a
moved leadership, that is not the connection of the `WATCH`. In `TestLibraryWithDefaultSettingsOverwritesNoWatchedKey`, 10 of these 12 cases overwrote an acknowledged write. Release 0.2.1
fixed that only in the documented example clients ([bug 13](bugs/013-exec-resent-without-watch.md)).

The resend has the bytes of a `MULTI` that never had a watch. So some of those must be refused too, and the question is how few.

## Options

| Refuse an `EXEC` without a watch | Result |
|---|---|
| Always | Ends plain `MULTI`. |
| If a watch of its slot is unfinished | Also covers a `MULTI` that names no watched key, but refuses keys that nobody watches. |
| If the same user has any unfinished watch of one of its keys | A `MULTI` could never break another client's watch, and would starve on a key that always has a watcher. |
| Only if that watch's connection is known to have ended | The client can see the break first. |
| **If that watch has failed, and is not finished within 50 ms** | Chosen. Only this one was built. |

## The rule of 0.3.0

From cluster version 4 on, a watch has its user in its record, and stays after it has failed. The leader lists the user's watches on those keys of an `EXEC` that it does not watch itself,
and waits up to 50 ms for them to end. A watch that its own connection finishes was not lost. Later watches do not count, so the `EXEC` cannot starve. The command names the watches that
remain, and apply refuses it unless all are intact. A resend on an unchanged key therefore succeeds, except after a change of leader.

- **A lost reply.** The first design ended a watch at its `EXEC`. But if the reply null is lost, the resend overwrites the key, and that is the likely moment under load. So the watch then keeps a digest
  of the commands in place of its keys, until the connection's next `WATCH`, `MULTI`, `UNWATCH` or `QUIT`. Only an identical `EXEC` is refused, and not if the first connection is open and TCP has
  acknowledged its output. If the first one succeeded, the reply is `UNKNOWN`: after `TRYAGAIN` the application would debit again.
- **Older connections.** A library with one connection for each node resends on a new one. So a watch whose connection seems open does not affect a connection that is older than it. That keeps
  Valkey's replies for long-lived connections, as `TestRepliesMatchValkey` needs. redis-py can take an old connection from its pool, and is recognized by its library name.
- **`TRYAGAIN`, not null.** A program that never watches does not check for null, and its write would be dropped silently. ioredis and valkey-glide repeat the refused `EXEC` a few times. After its own timeout,
  valkey-glide sent nothing more in 70 s.
- **Retention.** A lost watch stays for a minute, which exceeds the libraries' default retries. redis-py has no socket timeout by default, and TCP takes about 16 minutes to give up on a silent machine. So the
  watches of a leader that stays unreachable are kept for 20 minutes. Using that time always would stop a plain `MULTI` on a watched key that long after each balancing of leaders.

## Results and cost

All 12 cases now leave the key unchanged, and the next attempt succeeds. On one node, eight clients incremented a key with `WATCH` while a ninth sent each plain `MULTI` on a new connection, which is the worst case:
298 watched and 200 plain transactions committed, and none was refused.

A watched transaction now logs a third small command, which releases the watch and which nothing waits for. A plain `MULTI` on a key with an idle watcher can take 50 ms longer.

Not covered: a `MULTI` that names none of its watched keys, a resend after the retention, and a proxy that drops a reply but keeps its connection to the node open.

## The rules of 0.3.1

The rule above guessed which `EXEC` is a resend, and whether a client has its reply. Bugs 2035 to 2041 were mostly wrong guesses. Cluster version 5 makes none:

1. An unwatched `EXEC` that writes never runs while an earlier watch of its user and slot is open. A watched one is checked only for the keys that it names without watching them.
2. A watched `EXEC` replaces its watches by a digest of its commands. An identical unwatched one of that user on another connection is refused. Only time deletes a digest.
3. A refusal fences its digest, so that the delayed original gets null. Otherwise `TRYAGAIN` would be false.
4. A restore keeps the effect of both.

`models/watch/resent_exec.py` searches two breaks, a client that notices first, pipelining, lost replies, two watches, a `TXN`, a change of leader and a restore. It also rejects these variants:

| Variant | Violation |
|---|---|
| A check by key, or an exemption for older connections | Lost update |
| A later request, a TCP acknowledgement or both as proof of delivery | Double execution |
| The resend consumes intact watches | Lost update |
| The resend runs on intact watches and stores its digest | None, but repeated plain `MULTI`s would get `UNKNOWN`, which is not retryable |

Digests are on disk, in buckets of 4 minutes that are discarded whole. They share the record kind of evidence, so no backup has them and no repository format has changed. Each replica times watches and buckets with its own
monotonic clock, so a change of leader does not start every period again. Only the summary of a restore ends by the wall clock.

A watched `EXEC` does not wait for a watch whose own `EXEC` has arrived. Two transfers in opposite directions would otherwise wait for each other until the timeout.
